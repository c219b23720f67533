package org.tidewater.files.instruct;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problems;

/**
 * How to read what a CSV file leaves open.
 *
 * @param zone of times that state none
 * @param ignoredColumns titles that the user says have no bearing on settlement
 */
public record Conventions(
    @Nullable DecimalMark decimalMark,
    @Nullable DateOrder dateOrder,
    ZoneId zone,
    List<String> ignoredColumns) {
  public static final Conventions DEFAULT = new Conventions(null, null, ZoneOffset.UTC, List.of());

  public Conventions {
    ignoredColumns = List.copyOf(ignoredColumns);
  }

  /** Whoever gives one of these with a sese.023 expects a reading that it would not get. */
  void refuseForXml(Problems problems) {
    refuse(decimalMark == DecimalMark.COMMA, "decimal-mark", problems);
    refuse(dateOrder != null, "date-order", problems);
    refuse(!zone.normalized().equals(ZoneOffset.UTC), "zone", problems);
    refuse(!ignoredColumns.isEmpty(), "ignore-columns", problems);
  }

  private static void refuse(boolean given, String option, Problems problems) {
    if (given) {
      throw problems.stop(
          0,
          "--%s (%s in the API) is for CSV, and has no effect on a sese.023"
              .formatted(option, option.replace('-', '_')));
    }
  }
}
