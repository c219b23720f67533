package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What needs a second person. While it is on, so do new credentials, new cards and a change to the
 * rule, since any of those would let one person get round it.
 *
 * @param payments transfers out of the ledger, of cash or of securities
 * @param moves with issues, redemptions, and the internal instructions that could stand for one
 * @param tradesAbove the most that a trade may be in each currency. Unless it is empty, that is
 *     nothing for a currency that it lacks
 * @param salesAbove the most whole units of each ISIN that a sale may deliver. A ledger knows no
 *     prices, so a sale's cash says little of what it gives away. If it is empty, a sale under
 *     {@code tradesAbove} must fetch half a unit of currency for each
 */
public record ApprovalRule(
    boolean on,
    boolean payments,
    boolean moves,
    List<Ceiling> tradesAbove,
    SortedMap<String, Long> salesAbove) {
  /** In place of an ISIN, for all that have no quantity of their own. */
  public static final String OTHER = "other";

  /** How the rule's first byte is stored. */
  private enum Form {
    OFF,
    ON,
    WITH_QUANTITIES
  }

  /** Unlike a leg, it may be of nothing. */
  public record Ceiling(Asset asset, Amount amount) {
    boolean admits(Leg cash, boolean mayRise, Rulebook rulebook) {
      long units = cash.amount().units();
      return asset.equals(cash.asset())
          && units <= amount.units()
          && !(mayRise
              && amount.units() < Long.MAX_VALUE
              && rulebook.toleranceOf(asset).allows(units, amount.units() + 1));
    }

    void write(ByteWriter out) {
      asset.write(out);
      out.writeLong(amount.units());
    }

    static Ceiling read(ByteReader in) {
      return new Ceiling(Asset.read(in), new Amount(in.readLong()));
    }
  }

  public static final ApprovalRule OFF = new ApprovalRule(false, false, false, List.of());

  public ApprovalRule {
    tradesAbove =
        tradesAbove.stream().sorted(Comparator.comparing(limit -> limit.asset().code())).toList();
    salesAbove = Collections.unmodifiableSortedMap(new TreeMap<>(salesAbove));
    if (!on && (payments || moves || !tradesAbove.isEmpty() || !salesAbove.isEmpty())) {
      throw new IllegalArgumentException("a rule that is off covers nothing");
    }
  }

  /** One with no quantities. */
  public ApprovalRule(boolean on, boolean payments, boolean moves, List<Ceiling> tradesAbove) {
    this(on, payments, moves, tradesAbove, new TreeMap<>());
  }

  public boolean covers(Order order, Rulebook rulebook) {
    if (!on) {
      return false;
    }
    if (!(order instanceof Order.Settle settle)) {
      return moves;
    } else if (moves && settle.scope().isInternal() && settle.gives() != null) {
      return true;
    } else if (settle.kind() == Kind.TRANSFER) {
      return payments && settle.gives() != null;
    } else if (settle.side() == Side.DELIVER
        && givesTooMuch(
            requireNonNull(settle.securities()).leg(), requireNonNull(settle.cash()).leg())) {
      return true;
    } else if (tradesAbove.isEmpty()) {
      return false;
    }
    Leg cash = requireNonNull(settle.cash()).leg();
    // A buyer by name pays the seller's figure, which may be higher by the tolerance.
    boolean mayRise = settle.byName() != null && settle.side() == Side.RECEIVE;
    return tradesAbove.stream().noneMatch(limit -> limit.admits(cash, mayRise, rulebook));
  }

  /** Whether a purchase that was within its threshold is above it at this price. */
  public boolean isCrossedAt(long units, Leg stated) {
    return tradesAbove.stream()
        .anyMatch(limit ->
            limit.asset().equals(stated.asset())
                && stated.amount().units() <= limit.amount().units()
                && units > limit.amount().units());
  }

  private boolean givesTooMuch(Leg sold, Leg cash) {
    long quantity = Math.ceilDiv(sold.amount().units(), oneOf(sold.asset()));
    if (salesAbove.isEmpty()) {
      // Half, since a bond's quantity is its face amount, and it may sell below par.
      return !tradesAbove.isEmpty()
          && cash.amount().units() / oneOf(cash.asset()) < Math.ceilDiv(quantity, 2);
    }
    return quantity
        > salesAbove.getOrDefault(sold.asset().code(), salesAbove.getOrDefault(OTHER, 0L));
  }

  private static long oneOf(Asset asset) {
    return Math.powExact(10L, CurrencyScales.ALL.getOrDefault(asset, asset.decimals()));
  }

  public void write(ByteWriter out) {
    out.writeEnum(!on ? Form.OFF : salesAbove.isEmpty() ? Form.ON : Form.WITH_QUANTITIES)
        .writeBoolean(payments)
        .writeBoolean(moves)
        .writeList(tradesAbove, Ceiling::write);
    if (!salesAbove.isEmpty()) {
      out.writeList(
          salesAbove.entrySet(),
          (most, _) -> out.writeString(most.getKey()).writeLong(most.getValue()));
    }
  }

  public static ApprovalRule read(ByteReader in) {
    Form form = in.readEnum(Form.values());
    boolean payments = in.readBoolean();
    boolean moves = in.readBoolean();
    List<Ceiling> tradesAbove = in.readList(Ceiling::read);
    SortedMap<String, Long> salesAbove = new TreeMap<>();
    for (int left = form == Form.WITH_QUANTITIES ? in.readCount() : 0; left > 0; left--) {
      salesAbove.put(in.readString(), in.readLong());
    }
    return new ApprovalRule(form != Form.OFF, payments, moves, tradesAbove, salesAbove);
  }
}
