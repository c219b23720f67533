package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.tidewater.files.Claim;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;

/** The totals that a CSV file states, kept as written until its spelling of numbers is known. */
final class StatedTotals {
  private static final int MAX_STATED = 100;

  private record Stated(long row, Total total, String text, char separator) {}

  private final List<Stated> stated = new ArrayList<>();

  void clear() {
    stated.clear();
  }

  void keep(long row, Map<Total, String> totals, char separator, Problems problems) {
    totals.forEach((total, text) -> stated.add(new Stated(row, total, text, separator)));
    if (stated.size() > MAX_STATED) {
      throw problems.stop(row, "a file states at most " + MAX_STATED + " totals");
    }
  }

  /** {@code scales} gives the most decimals that a sum may have. */
  void claim(
      NumberSpelling numbers,
      ToIntFunction<Total> scales,
      Problems problems,
      Consumer<Claim> claims) {
    for (Stated each : stated) {
      int scale = each.total == Total.COUNT ? 0 : scales.applyAsInt(each.total);
      BigDecimal figure;
      try {
        figure = new BigDecimal(numbers.plainTotal(each.text, scale, each.separator));
      } catch (IllegalArgumentException e) {
        String message = Problems.quote(each.text) + ": " + e.getMessage();
        problems.add(new Problem(each.row, each.total.parameter(), message));
        continue;
      }
      claims.accept(new Claim(each.total, List.of(figure), "row " + each.row, 0));
    }
  }
}
