package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Encodes orders, in the log, in snapshots and among outcomes. Every replica writes each order to
 * its disk twice, so it says nothing that is usual or that it has already said.
 */
public final class OrderCodec {
  // An order's first byte. Lower ones are those of VersionOneOrders.
  private static final int MOVE = 5;
  private static final int ISSUE = 6;
  private static final int REDEEM = 7;
  private static final int SETTLE = 0x80;

  // Flags beside SETTLE.
  private static final int RECEIVES = 0x01;
  private static final int SECURITIES = 0x02;
  private static final int CASH = 0x04;

  /** Its ticket repeats its own terms, so only the hash is given. */
  private static final int MATCHING_TICKET = 0x08;

  private static final int OTHER_TICKET = 0x10;

  /** It has a scope, a priority, a settlement date or a hold. */
  private static final int OPTIONS = 0x20;

  private OrderCodec() {}

  public static void write(Order order, ByteWriter out) {
    switch (order) {
      case Order.Settle settle -> write(settle, settle.ticket(), out);
      case Order.Move move -> {
        Compact.writeText(move.from().value(), out.writeByte(MOVE));
        write(move.to(), move.leg(), out);
      }
      case Order.Issue issue -> write(issue.account(), issue.leg(), out.writeByte(ISSUE));
      case Order.Redeem redeem -> write(redeem.account(), redeem.leg(), out.writeByte(REDEEM));
    }
  }

  /** Writes it with this ticket in place of its own. */
  public static void write(Order.Settle order, @Nullable Ticket ticket, ByteWriter out) {
    int flags = flags(order, ticket);
    out.writeByte(flags);
    write(order.securities(), null, out);
    write(order.cash(), order.securities(), out);
    Compact.writeNumber(order.deadline().epochMillis(), out);
    if (has(flags, OPTIONS)) {
      order.scope().write(out);
      out.writeByte(order.priority()).writeBoolean(order.held());
      Compact.writeNumber(order.notBeforeMillis(), out);
    }
    if (ticket != null && has(flags, MATCHING_TICKET)) {
      ticket.hash().write(out);
    } else if (ticket != null) {
      ticket.write(out);
    }
  }

  private static int flags(Order.Settle order, @Nullable Ticket ticket) {
    boolean plain =
        !order.scope().isInternal()
            && order.priority() == 0
            && order.notBeforeMillis() == 0
            && !order.held();
    return SETTLE
        | (order.side() == Side.RECEIVE ? RECEIVES : 0)
        | (order.securities() == null ? 0 : SECURITIES)
        | (order.cash() == null ? 0 : CASH)
        | (plain ? 0 : OPTIONS)
        | (ticket == null
            ? 0
            : ticket.equals(order.ticketFor(ticket.hash())) ? MATCHING_TICKET : OTHER_TICKET);
  }

  /** An account that has the same place in the {@code earlier} leg is written as no text. */
  private static void write(@Nullable Split split, @Nullable Split earlier, ByteWriter out) {
    if (split == null) {
      return;
    }
    Compact.writeNumber(split.asset().packed(), out);
    Compact.writeNumber(split.allocations().size(), out);
    for (int place = 0; place < split.allocations().size(); place++) {
      Allocation share = split.allocations().get(place);
      boolean repeated = earlier != null && share.account().equals(earlier.accountAt(place));
      Compact.writeText(repeated ? "" : share.account().value(), out);
      Compact.writeNumber(share.amount().units(), out);
    }
  }

  private static void write(AccountPath account, Leg leg, ByteWriter out) {
    Compact.writeText(account.value(), out);
    Compact.writeNumber(leg.asset().packed(), out);
    Compact.writeNumber(leg.amount().units(), out);
  }

  public static Order read(ByteReader in) {
    return read(in, Abridgement.NONE);
  }

  public static Order read(ByteReader in, Abridgement abridgement) {
    int first = in.readByte();
    return switch (first) {
      case MOVE -> new Order.Move(readAccount(in), readAccount(in), readLeg(in));
      case ISSUE -> new Order.Issue(readAccount(in), readLeg(in));
      case REDEEM -> new Order.Redeem(readAccount(in), readLeg(in));
      default ->
          has(first, SETTLE)
              ? readSettle(first, in, abridgement)
              : VersionOneOrders.read(first, in, abridgement);
    };
  }

  private static Order.Settle readSettle(int flags, ByteReader in, Abridgement abridgement) {
    Side side = has(flags, RECEIVES) ? Side.RECEIVE : Side.DELIVER;
    Shares first = has(flags, SECURITIES) ? readShares(null, in) : null;
    Split securities = first == null ? null : first.split(abridgement, null);
    Split cash = has(flags, CASH) ? readShares(first, in).split(abridgement, securities) : null;
    Deadline deadline = new Deadline(Compact.readNumber(in));
    boolean options = has(flags, OPTIONS);
    Scope scope = options ? Scope.read(in) : Scope.NETWORK;
    int priority = options ? in.readByte() : 0;
    boolean held = options && in.readBoolean();
    long notBeforeMillis = options ? Compact.readNumber(in) : 0;
    Ticket other = has(flags, OTHER_TICKET) ? Ticket.read(in) : null;
    Order.Settle order =
        new Order.Settle(
            side, securities, cash, deadline, scope, priority, other, notBeforeMillis, held);
    return has(flags, MATCHING_TICKET)
        ? order.withTicket(order.ticketFor(HashLock.read(in)))
        : order;
  }

  private static Shares readShares(@Nullable Shares earlier, ByteReader in) {
    Shares shares = new Shares(new Asset(Compact.readNumber(in)), Compact.readNumber(in), earlier);
    for (int place = 0; place < shares.count(); place++) {
      shares.set(
          place, in.share((int) Compact.readNumber(in), Shares.Name::new), Compact.readNumber(in));
    }
    return shares;
  }

  private static AccountPath readAccount(ByteReader in) {
    return new AccountPath(Compact.readText(in));
  }

  private static Leg readLeg(ByteReader in) {
    return new Leg(new Asset(Compact.readNumber(in)), new Amount(Compact.readNumber(in)));
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
