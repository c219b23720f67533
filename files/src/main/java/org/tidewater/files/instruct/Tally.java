package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.Claim;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;

/** Adds up a file's rows, and holds them to each total that was stated. */
final class Tally {
  /** At each index, the sum of that many rows. */
  private final List<BigDecimal> amounts = new ArrayList<>(List.of(BigDecimal.ZERO));

  private final List<BigDecimal> quantities = new ArrayList<>(List.of(BigDecimal.ZERO));

  /** For how many rows from the file's start each total has been stated. */
  private final Map<Total, Integer> stated = new EnumMap<>(Total.class);

  private final Problems problems;
  private boolean hasFreeTransfer;
  private int mismatches;

  Tally(Problems problems) {
    this.problems = problems;
  }

  void add(InstructionRequest row) {
    add(row.amount(), row.quantity());
    hasFreeTransfer |= row.amount() == null;
  }

  void add(@Nullable String amount, @Nullable String quantity) {
    addTo(amounts, amount);
    addTo(quantities, quantity);
  }

  /** A message that is no instruction counts, and adds to no sum. */
  void addOther() {
    add(null, null);
  }

  void check(Claim claim) {
    if (problems.count() > mismatches) {
      return; // A row that could not be read is missing from the sums.
    }
    int before = Math.toIntExact(claim.rowsBefore());
    BigDecimal found =
        switch (claim.total()) {
          case COUNT -> BigDecimal.valueOf(rows() - before);
          case CONTROL_TOTAL -> amounts.getLast().subtract(amounts.get(before));
          case QUANTITY_TOTAL -> quantities.getLast().subtract(quantities.get(before));
        };
    if (claim.readings().stream().noneMatch(reading -> reading.compareTo(found) == 0)) {
      mismatches++;
      problems.add(mismatch(claim, found));
    }
    if (before == 0) {
      stated.put(claim.total(), rows());
    }
  }

  /** Every row must count in some total that covers the whole file. */
  void requireTotals() {
    if (problems.count() > 0) {
      return;
    }
    if (!covers(Total.CONTROL_TOTAL)) {
      problems.add(
          lacking(
              Total.CONTROL_TOTAL,
              "this ledger takes a file only with the sum of all its amounts; state that in the"
                  + " file, or give --control-total (control_total in the API)"));
    }
    if (hasFreeTransfer && !covers(Total.COUNT) && !covers(Total.QUANTITY_TOTAL)) {
      problems.add(
          lacking(
              Total.COUNT,
              "this ledger requires totals, and a row with no amount is in none; state the number"
                  + " of rows in the file, or give --count (count in the API)"));
    }
  }

  private boolean covers(Total total) {
    return stated.getOrDefault(total, -1) == rows();
  }

  private int rows() {
    return amounts.size() - 1;
  }

  private static Problem lacking(Total total, String message) {
    return new Problem(0, total.parameter(), message);
  }

  private static Problem mismatch(Claim claim, BigDecimal found) {
    String measured =
        switch (claim.total()) {
          case COUNT -> "the rows number";
          case CONTROL_TOTAL -> "the amounts add up to";
          case QUANTITY_TOTAL -> "the quantities add up to";
        };
    return new Problem(
        0,
        claim.total().parameter(),
        "%s gives %s, but %s %s, so the file may have been cut off or changed"
            .formatted(
                claim.origin(),
                claim.readings().getFirst().toPlainString(),
                measured,
                found.toPlainString()));
  }

  private static void addTo(List<BigDecimal> sums, @Nullable String figure) {
    sums.add(figure == null ? sums.getLast() : sums.getLast().add(new BigDecimal(figure)));
  }
}
