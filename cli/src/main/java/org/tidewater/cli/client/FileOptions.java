package org.tidewater.cli.client;

import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.FileReport.Format;
import org.tidewater.api.json.Json;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.server.translate.FileRules;
import picocli.CommandLine.Option;

/** How {@code instruct} is to read a file, and what it is to do with it. */
final class FileOptions {
  static final List<String> NAMES =
      List.of(
          "--check",
          "--dry-run",
          "--out",
          "--decimal-mark",
          "--date-order",
          "--zone",
          "--ignore-columns");

  private static final int AFTER_ONE_INSTRUCTION = 70;

  @Option(
      names = "--check",
      order = AFTER_ONE_INSTRUCTION,
      description = "Needs no network: prints FILE's instructions as JSON lines, or its errors.")
  boolean check;

  @Option(
      names = "--dry-run",
      order = AFTER_ONE_INSTRUCTION,
      description = "Asks the ledger what it would say to each row of FILE, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--out",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "ANSWER",
      description = "Writes each row's ticket or error to a .csv, .xml (sese.024) or .json file.")
  @Nullable Path out;

  @Option(
      names = "--decimal-mark",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "point|comma",
      description = "If FILE does not show which it uses.")
  private @Nullable DecimalMark decimalMark;

  @Option(
      names = "--date-order",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "dmy|mdy",
      description = "If FILE does not show which it uses.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--zone",
      order = AFTER_ONE_INSTRUCTION,
      paramLabel = "ZONE",
      description = "Of FILE's times that state none, such as Europe/London (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Option(
      names = "--ignore-columns",
      order = AFTER_ONE_INSTRUCTION,
      split = ",",
      paramLabel = "TITLE",
      description = "Columns of FILE that have no bearing on settlement.")
  private List<String> ignored = new ArrayList<>();

  Conventions conventions() {
    return new Conventions(decimalMark, dateOrder, zone, ignored);
  }

  List<InstructionRow> read(Path file, byte[] bytes) {
    return InstructionFile.read(
        file.toString(), bytes, conventions(), new FileRules(), InstructionFile.MAX_ROWS);
  }

  /** The same choices, as the API takes them. */
  Map<String, String> parameters() {
    Map<String, String> parameters = new HashMap<>();
    parameters.put("dry_run", String.valueOf(dryRun));
    parameters.put("format", Json.name(format()));
    parameters.put("zone", zone.getId());
    if (decimalMark != null) {
      parameters.put("decimal_mark", Json.name(decimalMark));
    }
    if (dateOrder != null) {
      parameters.put("date_order", Json.name(dateOrder));
    }
    if (!ignored.isEmpty()) {
      parameters.put("ignore_columns", String.join(",", ignored));
    }
    return parameters;
  }

  Format format() {
    String name = out == null ? ".json" : out.toString().toLowerCase(Locale.ROOT);
    return name.endsWith(".json")
        ? Format.JSON
        : name.endsWith(".xml") ? Format.SESE024 : Format.CSV;
  }
}
