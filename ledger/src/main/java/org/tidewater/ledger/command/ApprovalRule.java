package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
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
 */
public record ApprovalRule(boolean on, boolean payments, boolean moves, List<Ceiling> tradesAbove) {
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
    if (!on && (payments || moves || !tradesAbove.isEmpty())) {
      throw new IllegalArgumentException("a rule that is off covers nothing");
    }
  }

  public boolean covers(Order order, Rulebook rulebook) {
    if (!(order instanceof Order.Settle settle)) {
      return moves;
    } else if (moves && settle.scope().isInternal() && settle.gives() != null) {
      return true;
    } else if (settle.kind() == Kind.TRANSFER) {
      return payments && settle.gives() != null;
    } else if (tradesAbove.isEmpty()) {
      return false;
    }
    Leg cash = requireNonNull(settle.cash()).leg();
    // A buyer by name pays the seller's figure, which may be higher by the tolerance.
    boolean mayRise = settle.byName() != null && settle.side() == Side.RECEIVE;
    return tradesAbove.stream().noneMatch(limit -> limit.admits(cash, mayRise, rulebook));
  }

  public void write(ByteWriter out) {
    out.writeBoolean(on)
        .writeBoolean(payments)
        .writeBoolean(moves)
        .writeList(tradesAbove, Ceiling::write);
  }

  public static ApprovalRule read(ByteReader in) {
    return new ApprovalRule(
        in.readBoolean(), in.readBoolean(), in.readBoolean(), in.readList(Ceiling::read));
  }
}
