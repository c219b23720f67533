package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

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

  public List<Part> all() {
    return Stream.of(lines.split("\n", -1)).skip(1).map(Part::parse).toList();
  }

  /** A list of that part alone, or {@link #NONE}. */
  public PartList only(Reference reference) {
    int from = lines.indexOf("\n" + reference.value() + "\t");
    int to = lines.indexOf('\n', from + 1);
    return from < 0 ? NONE : new PartList(lines.substring(from, to < 0 ? lines.length() : to));
  }
}
