package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/** Rows under one reference, each of which is one account's share of a single instruction. */
final class Block {
  private static final Set<String> OWN_TO_EACH_ROW =
      Set.of(
          Column.QUANTITY.title(),
          Column.AMOUNT.title(),
          Column.ACCRUED_INTEREST.title(),
          Column.SECURITIES_ACCOUNT.title(),
          Column.CASH_ACCOUNT.title());

  private final InstructionRow first;
  private final Map<String, BigDecimal> securities = new LinkedHashMap<>();
  private final Map<String, BigDecimal> cash = new LinkedHashMap<>();

  private BigDecimal accrued = BigDecimal.ZERO;

  Block(InstructionRow first) {
    this.first = first;
    allocate(first.instruction());
  }

  void add(InstructionRow row, Problems problems) {
    Map<String, String> mine = first.columns();
    Map<String, String> theirs = row.columns();
    for (Column column : Column.values()) {
      String name = column.title();
      boolean namedOnce =
          (column == Column.PARTY || column == Column.COUNTERPARTY) && !theirs.containsKey(name);
      if (!OWN_TO_EACH_ROW.contains(name)
          && !namedOnce
          && !(column == Column.WHOLE && !isWhole(first) && !isWhole(row))
          && !Objects.equals(mine.get(name), theirs.get(name))) {
        problems.add(
            new Problem(
                row.number(), name, "differs from row " + first.number() + " of its block"));
      }
    }
    // Funds may share a cash account, but a row that was pasted twice must not double a share.
    InstructionRequest share = row.instruction();
    boolean cashOnly = share.isin() == null;
    if (cashOnly
        ? cash.containsKey(share.cashAccount())
        : securities.containsKey(share.securitiesAccount())) {
      Column account = cashOnly ? Column.CASH_ACCOUNT : Column.SECURITIES_ACCOUNT;
      problems.add(new Problem(row.number(), account.title(), "is in this block already"));
    } else {
      allocate(share);
    }
  }

  private static boolean isWhole(InstructionRow row) {
    return Boolean.TRUE.equals(row.instruction().whole());
  }

  /** The whole instruction, or null if it has a problem. */
  @Nullable InstructionRow finish(ApiRules rules, Problems problems) {
    try {
      return first.with(
          rules.plainest(
              NamedAccounts.with(
                  first
                      .instruction()
                      .with(
                          InstructionField.ACCRUED_INTEREST,
                          accrued.signum() == 0 ? null : accrued.toPlainString()),
                  null,
                  null,
                  shares(securities),
                  shares(cash))));
    } catch (ApiException e) {
      problems.add(new Problem(first.number(), Column.BLOCK.title(), e.error().message()));
      return null;
    }
  }

  private void allocate(InstructionRequest share) {
    add(securities, share.securitiesAccount(), share.quantity());
    add(cash, share.cashAccount(), share.amount());
    accrued = accrued.add(new BigDecimal(Objects.requireNonNullElse(share.accruedInterest(), "0")));
  }

  private static void add(
      Map<String, BigDecimal> leg, @Nullable String account, @Nullable String amount) {
    if (account != null && amount != null) {
      leg.merge(account, new BigDecimal(amount), BigDecimal::add);
    }
  }

  private static @Nullable List<Share> shares(Map<String, BigDecimal> leg) {
    return leg.isEmpty()
        ? null
        : leg.entrySet().stream()
            .map(share -> new Share(share.getKey(), share.getValue().toPlainString()))
            .toList();
  }
}
