package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a block was gathered from. They are one text, since most who read a block's order
 * want none of them.
 */
public record PartList(String lines) {
  public static final PartList NONE = new PartList("");

  /**
   * One account's instruction, as it was sent.
   *
   * @param quantity has no scale of its own, since its ISIN may be listed later
   * @param cashAccount empty for a free delivery
   */
  public record Part(
      String reference,
      String account,
      BigDecimal quantity,
      String cashAccount,
      long cashUnits,
      long accruedUnits,
      String description) {
    static Part of(Reference reference, Order.Settle order) {
      Split securities = requireNonNull(order.securities());
      Split cash = order.cash();
      return new Part(
          reference.value(),
          securities.allocations().getFirst().account().value(),
          BigDecimal.valueOf(securities.units(), securities.asset().decimals()),
          cash == null ? "" : cash.allocations().getFirst().account().value(),
          cash == null ? 0 : cash.units(),
          order.accruedUnits(),
          order.remarks().description());
    }

    boolean hasShareOf(Part other) {
      return account.equals(other.account)
          && quantity.compareTo(other.quantity) == 0
          && cashAccount.equals(other.cashAccount)
          && cashUnits == other.cashUnits
          && accruedUnits == other.accruedUnits;
    }

    private Part replaced() {
      return new Part(reference, "", BigDecimal.ZERO, "", 0, 0, "");
    }

    private String toLine() {
      return Stream.of(
              reference,
              account,
              quantity.toPlainString(),
              cashAccount,
              cashUnits,
              accruedUnits,
              description)
          .map(String::valueOf)
          .collect(joining("\t", "\n", ""));
    }

    private static Part parse(String line) {
      String[] cells = line.split("\t", -1);
      return new Part(
          cells[0],
          cells[1],
          new BigDecimal(cells[2]),
          cells[3],
          Long.parseLong(cells[4]),
          Long.parseLong(cells[5]),
          cells[6]);
    }
  }

  static PartList of(List<Part> parts) {
    return new PartList(parts.stream().map(Part::toLine).collect(joining()));
  }

  /** All but those whose shares a later version has replaced. */
  public List<Part> all() {
    return withTheReplaced().filter(part -> !part.account.isEmpty()).toList();
  }

  private Stream<Part> withTheReplaced() {
    return Stream.of(lines.split("\n", -1)).skip(1).map(Part::parse);
  }

  /** For the next version of its block. A part whose share has changed keeps only its reference. */
  PartList after(Order.Settle block, Order.Settle next) {
    if (equals(NONE)) {
      return NONE;
    }
    Set<Part> staying =
        Reallocation.hasTheSums(block, next) && block.accruedUnits() == next.accruedUnits()
            ? stayingIn(requireNonNull(next.securities()), next.cash())
            : Set.of();
    return of(withTheReplaced().map(one -> staying.contains(one) ? one : one.replaced()).toList());
  }

  private Set<Part> stayingIn(Split securities, @Nullable Split cash) {
    Map<String, Long> quantities = unitsByAccount(securities);
    int decimals = securities.asset().decimals();
    List<Part> same = new ArrayList<>(all());
    same.removeIf(part ->
        BigDecimal.valueOf(quantities.getOrDefault(part.account, 0L), decimals)
                .compareTo(part.quantity)
            != 0);
    // Those that share a cash account stay only if it can still pay for them all.
    Map<String, Long> left = cash == null ? new LinkedHashMap<>() : unitsByAccount(cash);
    same.forEach(part -> left.merge(part.cashAccount, -part.cashUnits, Long::sum));
    same.removeIf(part -> requireNonNull(left.get(part.cashAccount)) < 0);
    return new LinkedHashSet<>(same);
  }

  private static Map<String, Long> unitsByAccount(Split leg) {
    Map<String, Long> units = new LinkedHashMap<>();
    leg.allocations().forEach(one -> units.put(one.account().value(), one.amount().units()));
    return units;
  }

  /** A list of that part alone, or {@link #NONE}. */
  public PartList only(Reference reference) {
    int from = lines.indexOf("\n" + reference.value() + "\t");
    int to = lines.indexOf('\n', from + 1);
    return from < 0 ? NONE : new PartList(lines.substring(from, to < 0 ? lines.length() : to));
  }
}
