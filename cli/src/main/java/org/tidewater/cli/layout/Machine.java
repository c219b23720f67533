package org.tidewater.cli.layout;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.server.config.Address;

/**
 * A machine that processes may be put on.
 *
 * @param name the name or IP address by which others reach it
 * @param site its zone or data centre; empty if there is only one
 */
public record Machine(String name, int cores, long memoryMib, String site) {
  private static final CsvTable TABLE =
      new CsvTable(
          List.of("host", "cores", "memory_gb"),
          List.of("site"),
          Map.of(
              "site",
              Pattern.compile(
                  "(?<!web|[oi])site|(?<!time)zone|region|(?<!al)location|datacent(er|re)"
                      + "|^(az|dc|city|campus|facility)(id|name|code)?$")));
  private static final int MOST = 100_000;

  /** Checks what a user gave. */
  public static Machine of(String name, int cores, int memoryGb, String site) {
    return new Machine(
        checkName(name), checkSize(cores), 1_024L * checkSize(memoryGb), plain(site));
  }

  public static Machine thisOne() {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new Machine("localhost", Runtime.getRuntime().availableProcessors(), bytes >> 20, "");
  }

  /**
   * The first two sites that are listed are taken to be near each other. Leaders go there, so that
   * no commit waits for a distant follower.
   */
  static List<String> nearSites(Stream<String> listed) {
    return listed.distinct().limit(2).toList();
  }

  /** Reads a table of {@code host,cores,memory_gb} and, if it has one, {@code site}. */
  public static List<Machine> readAll(Path file) throws IOException {
    List<Machine> machines = new ArrayList<>();
    TABLE.read(
        file,
        row ->
            machines.add(
                of(
                    row.parse("host", Machine::checkName),
                    size(row, "cores"),
                    size(row, "memory_gb"),
                    row.text("site"))));
    return machines;
  }

  private static int size(CsvRow row, String column) {
    long number = row.wholeNumber(column);
    return row.parse(column, _ -> checkSize(number));
  }

  /** Two spellings of one site would pass for two, and could be given a majority of replicas. */
  private static String plain(String site) {
    return Normalizer.normalize(site, Normalizer.Form.NFKC)
        .toLowerCase(Locale.ROOT)
        .replaceAll("[^\\p{L}\\p{M}\\p{N}]+", " ")
        .strip()
        .replace(' ', '-');
  }

  private static String checkName(String name) {
    var _ = Address.parse(name + ":1");
    return name;
  }

  private static int checkSize(long size) {
    if (size < 1 || size > MOST) {
      throw new IllegalArgumentException("a host's cores and GB are each from 1 to " + MOST);
    }
    return (int) size;
  }
}
