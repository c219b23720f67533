package org.tidewater.files.instruct;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problems;

/**
 * How to read what a file leaves open.
 *
 * @param zone of times that state none
 * @param ignoredColumns titles that the user says have no bearing on settlement
 * @param ignoredElements the same, for the wrapper of an XML file and for terms agreed elsewhere
 * @param byName whether trades go by name where the file does not say
 */
public record Conventions(
    @Nullable DecimalMark decimalMark,
    @Nullable DateOrder dateOrder,
    ZoneId zone,
    List<String> ignoredColumns,
    List<String> ignoredElements,
    boolean byName) {
  public static final Conventions DEFAULT =
      new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of());

  public Conventions {
    ignoredColumns = List.copyOf(ignoredColumns);
    ignoredElements = List.copyOf(ignoredElements);
  }

  public Conventions(
      @Nullable DecimalMark decimalMark,
      @Nullable DateOrder dateOrder,
      ZoneId zone,
      List<String> ignoredColumns,
      List<String> ignoredElements) {
    this(decimalMark, dateOrder, zone, ignoredColumns, ignoredElements, false);
  }

  /** The options that were given, and that promise a reading which a sese.023 would not get. */
  public List<String> onlyForCsv() {
    return Stream.of(
            decimalMark == DecimalMark.COMMA ? "decimal-mark" : "",
            dateOrder != null ? "date-order" : "",
            zone.normalized().equals(ZoneOffset.UTC) ? "" : "zone",
            ignoredColumns.isEmpty() ? "" : "ignore-columns")
        .filter(option -> !option.isEmpty())
        .toList();
  }

  void refuseForCsv(Problems problems) {
    if (!ignoredElements.isEmpty()) {
      throw problems.stop(
          0, "--ignore-elements (ignore_elements in the API) is for XML, and has no effect on CSV");
    }
  }

  void refuseForXml(Problems problems) {
    if (!onlyForCsv().isEmpty()) {
      String option = onlyForCsv().getFirst();
      throw problems.stop(
          0,
          "--%s (%s in the API) is for CSV, and has no effect on a sese.023"
              .formatted(option, option.replace('-', '_')));
    }
  }
}
