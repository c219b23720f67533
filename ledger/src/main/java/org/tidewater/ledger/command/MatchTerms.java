package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * All that a counterparty is told of an instruction by name.
 *
 * @param side of the party that instructed it
 * @param deadline its {@link Order.Settle#latestDeadline}, so that one which the other side states
 *     is the earlier
 * @param tradeDay as in {@link ByName}
 * @param commonId its {@link CommonId#digest}, or {@link CommonId#NONE}
 */
public record MatchTerms(
    Side side,
    @Nullable Leg securities,
    @Nullable Leg cash,
    Deadline deadline,
    SettlementDate date,
    int tradeDay,
    long commonId) {

  public MatchTerms {
    if ((securities == null && cash == null)
        || (securities != null && securities.tree() != Tree.SECURITIES)
        || (cash != null && cash.tree() != Tree.CASH)) {
      throw new IllegalArgumentException("terms have a securities leg, a cash leg or both");
    }
    if (tradeDay < 0
        || tradeDay > ByName.LAST_TRADE_DAY
        || (commonId != CommonId.NONE && commonId % 2 == 0)) {
      throw new IllegalArgumentException("no instruction has that trade date or common id");
    }
  }

  /** Of an order by name. */
  public static MatchTerms of(Order.Settle order) {
    return of(order, new Hasher());
  }

  public static MatchTerms of(Order.Settle order, Hasher hasher) {
    ByName byName = requireNonNull(order.byName());
    return new MatchTerms(
        order.side(),
        order.securities() == null ? null : order.securities().leg(),
        order.cash() == null ? null : order.cash().leg(),
        order.latestDeadline(),
        order.date(),
        byName.tradeDay(),
        byName.commonId() == null ? CommonId.NONE : byName.commonId().digest(hasher));
  }

  /** Null if it ends with a cut-off. */
  public @Nullable Deadline statedDeadline() {
    return isByTheDay() ? null : date.asWritten(deadline);
  }

  /** Whether it names a day and no deadline, and so settles only in business hours. */
  public boolean isByTheDay() {
    return date.isDayThatEndsAt(deadline.epochMillis() - Order.Settle.MOST_LATE_MILLIS);
  }

  /** 0 if no cash moves. */
  public long cashUnits() {
    return cash == null ? 0 : cash.amount().units();
  }

  /** This amount, within both sides' times. */
  public Match.Agreed agreedWith(Deadline otherDeadline, SettlementDate otherDate) {
    Deadline earlier =
        otherDeadline.epochMillis() < deadline.epochMillis() ? otherDeadline : deadline;
    return new Match.Agreed(cashUnits(), earlier, date.orLater(otherDate));
  }

  public MatchTerms at(Match.Agreed times) {
    return new MatchTerms(
        side, securities, cash, times.deadline(), times.date(), tradeDay, commonId);
  }

  public MatchTerms withoutCommonId() {
    return new MatchTerms(side, securities, cash, deadline, date, tradeDay, CommonId.NONE);
  }

  /** As {@link Order#rescaled}. */
  public MatchTerms rescaled(UnaryOperator<Asset> scale) {
    Leg other = securities == null ? null : securities.rescaled(scale.apply(securities.asset()));
    return new MatchTerms(side, other, cash, deadline, date, tradeDay, commonId);
  }

  /** At most 60 bytes. */
  public void write(ByteWriter out) {
    writeShared(out.writeEnum(side));
  }

  /** All but the side, so both sides of a trade that agree exactly write the same. */
  public void writeShared(ByteWriter out) {
    out.writeByte((securities == null ? 0 : 1) | (cash == null ? 0 : 2));
    if (securities != null) {
      out.writeLong(securities.asset().packed()).writeVarint(securities.amount().units());
    }
    if (cash != null) {
      out.writeVarint(cash.asset().packed()).writeVarint(cash.amount().units());
    }
    date.write(out.writeVarint(deadline.epochMillis()));
    out.writeVarint(tradeDay).writeLong(commonId);
  }

  public static MatchTerms read(ByteReader in) {
    Side side = in.readEnum(Side.values());
    int legs = in.readByte();
    return new MatchTerms(
        side,
        (legs & 1) == 0 ? null : new Leg(Asset.read(in), new Amount(in.readVarint())),
        (legs & 2) == 0 ? null : new Leg(new Asset(in.readVarint()), new Amount(in.readVarint())),
        new Deadline(in.readVarint()),
        SettlementDate.read(in),
        (int) in.readVarint(),
        in.readLong());
  }

  public boolean isTrade() {
    return securities != null && cash != null;
  }

  /** As {@link Order.Settle#holdsSecret}. */
  public boolean holdsSecret() {
    return isTrade() == (side == Side.DELIVER);
  }
}
