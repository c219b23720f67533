package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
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
 * @param moves with issues and redemptions
 * @param tradesAbove the most that a trade may be in each currency. Unless it is empty, that is
 *     nothing for a currency that it lacks
 */
public record ApprovalRule(boolean on, boolean payments, boolean moves, List<Ceiling> tradesAbove) {
  /** Unlike a leg, it may be of nothing. */
  public record Ceiling(Asset asset, Amount amount) {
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

  public boolean covers(Order order) {
    if (!(order instanceof Order.Settle settle)) {
      return moves;
    } else if (settle.kind() == Kind.TRANSFER) {
      return payments && settle.gives() != null;
    } else if (tradesAbove.isEmpty()) {
      return false;
    }
    Leg cash = requireNonNull(settle.cash()).leg();
    return tradesAbove.stream()
        .noneMatch(limit ->
            limit.asset().equals(cash.asset()) && cash.amount().units() <= limit.amount().units());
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
