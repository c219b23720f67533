package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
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

  /** A level above the first, and then the order as it would be at the first. */
  private static final int LATER_LEVEL = 8;

  private static final int OPENING_MOVE = 9;
  private static final int OPENING_ISSUE = 10;

  private static final int SETTLE = 0x80;
  private static final int HASH_BYTES = 4 * Long.BYTES;

  // Flags beside SETTLE.
  private static final int RECEIVES = 0x01;
  private static final int SECURITIES = 0x02;
  private static final int CASH = 0x04;

  /** Its ticket repeats its own terms, so only the hash is given. */
  private static final int MATCHING_TICKET = 0x08;

  private static final int OTHER_TICKET = 0x10;

  /** Its {@link Options} are not the usual ones. */
  private static final int OPTIONS = 0x20;

  /** Without it, the order is of level 0, which has no names. */
  private static final int LEVEL_ONE = 0x40;

  /** The terms that most orders leave out. */
  private record Options(
      Scope scope,
      int priority,
      boolean held,
      SettlementDate date,
      PartyNames names,
      Remarks remarks,
      boolean endsWithItsDay) {
    private static final int HELD = 1;
    private static final int ACCRUES = 2;
    private static final int ENDS_WITH_ITS_DAY = 4;
    private static final int REMARKS = 8;
    private static final int REALLOCATED = 0x10;
    private static final int ALLOWS_PARTS = 0x20;
    private static final int LEAST_PART = 0x40;
    private static final int WHOLE = 0x80;

    static final Options USUAL =
        new Options(
            Scope.NETWORK, 0, false, SettlementDate.NONE, PartyNames.NONE, Remarks.NONE, false);

    void write(int level, ByteWriter out) {
      scope.write(out);
      out.writeByte(priority)
          .writeByte(
              (held ? HELD : 0)
                  | (remarks.accruedUnits() == 0 ? 0 : ACCRUES)
                  | (remarks.isOnlyTerms() ? 0 : REMARKS)
                  | (remarks.reallocation().equals(Reallocation.NONE) ? 0 : REALLOCATED)
                  | (remarks.partRule().least() == null ? 0 : LEAST_PART)
                  | flagOf(remarks.partRule().stance())
                  | (endsWithItsDay ? ENDS_WITH_ITS_DAY : 0));
      if (level > 0) {
        date.write(out);
        names.write(out);
      } else {
        Compact.writeNumber(date.encodedMillis(), out);
      }
      if (remarks.accruedUnits() != 0) {
        out.writeVarint(remarks.accruedUnits());
      }
      if (!remarks.isOnlyTerms()) {
        remarks.writeRest(out);
      }
      if (!remarks.reallocation().equals(Reallocation.NONE)) {
        remarks.reallocation().write(out);
      }
      Leg least = remarks.partRule().least();
      if (least != null) {
        least.write(out);
      }
    }

    private static int flagOf(PartRule.Stance stance) {
      return switch (stance) {
        case UNSTATED -> 0;
        case ALLOWS -> ALLOWS_PARTS;
        case WHOLE -> WHOLE;
      };
    }

    private static Remarks readRemarks(int flags, ByteReader in) {
      Remarks remarks = readAllButPartRule(flags, in);
      if (!has(flags, LEAST_PART | WHOLE | ALLOWS_PARTS)) {
        return remarks;
      }
      Leg least = has(flags, LEAST_PART) ? Leg.read(in) : null;
      return remarks.splitting(
          has(flags, ALLOWS_PARTS)
              ? new PartRule(least, PartRule.Stance.ALLOWS)
              : new PartRule(least, has(flags, WHOLE)));
    }

    private static Remarks readAllButPartRule(int flags, ByteReader in) {
      long accruedUnits = has(flags, ACCRUES) ? in.readVarint() : 0;
      Remarks remarks = accruedUnits == 0 ? Remarks.NONE : Remarks.NONE.withAccrued(accruedUnits);
      if (has(flags, REMARKS)) {
        remarks = Remarks.readRest(accruedUnits, in);
      }
      return has(flags, REALLOCATED) ? remarks.reallocated(Reallocation.read(in)) : remarks;
    }

    static Options read(int level, ByteReader in) {
      Scope scope = Scope.read(in);
      int priority = in.readByte();
      int flags = in.readByte();
      return new Options(
          scope,
          priority,
          has(flags, HELD),
          level > 0 ? SettlementDate.read(in) : SettlementDate.utc(Compact.readNumber(in)),
          level > 0 ? PartyNames.read(in) : PartyNames.NONE,
          readRemarks(flags, in),
          has(flags, ENDS_WITH_ITS_DAY));
    }
  }

  private OrderCodec() {}

  public static void write(Order order, ByteWriter out) {
    switch (order) {
      case Order.Settle settle -> write(settle, true, out);
      case Order.Move move -> {
        Compact.writeText(move.from().value(), out.writeByte(move.opening() ? OPENING_MOVE : MOVE));
        write(move.to(), move.leg(), out);
      }
      case Order.Issue issue ->
          write(
              issue.account(), issue.leg(), out.writeByte(issue.opening() ? OPENING_ISSUE : ISSUE));
      case Order.Redeem redeem -> write(redeem.account(), redeem.leg(), out.writeByte(REDEEM));
    }
  }

  /** A checksum of what it asks for, which tells a copy from another request. */
  public static int contentOf(Order order) {
    ByteWriter out = new ByteWriter();
    Order plain = order instanceof Order.Settle settle ? settle.withUtcTimes() : order;
    write(plain.simplified(), out);
    return Damage.checksum(out.toArray(), 0, out.size());
  }

  /** For a record that has the hash, from which a ticket that only repeats the terms follows. */
  public static void writeBesideItsHash(Order.Settle order, LoggedOrder logged, ByteWriter out) {
    int flags = logged.isPresent() ? logged.bytes()[logged.from()] : 0;
    if (has(flags, SETTLE)) {
      int length = logged.to() - logged.from() - (has(flags, MATCHING_TICKET) ? HASH_BYTES : 0);
      out.writeByte(flags & ~MATCHING_TICKET & 0xff)
          .writeRaw(logged.bytes(), logged.from() + 1, length - 1);
    } else {
      write(order, false, out);
    }
  }

  private static void write(Order.Settle order, boolean withHash, ByteWriter out) {
    if (order.level() > Ticket.LEVEL) {
      out.writeByte(LATER_LEVEL).writeByte(order.level());
    }
    // Taken apart, so that this does not compile until a new term has its place.
    switch (order) {
      case Order.Settle(
              var side,
              var securities,
              var cash,
              var until,
              var scope,
              var priority,
              var ticket,
              var date,
              var held,
              var names,
              var level,
              var remarks) -> {
        Deadline deadline = until.deadline();
        Options options =
            new Options(
                scope, priority, held, date, names, remarks, until instanceof Until.EndOfDay);
        int flags =
            SETTLE
                | (side == Side.RECEIVE ? RECEIVES : 0)
                | (securities == null ? 0 : SECURITIES)
                | (cash == null ? 0 : CASH)
                | (options.equals(Options.USUAL) ? 0 : OPTIONS)
                | (level == 0 ? 0 : LEVEL_ONE)
                | ticketFlag(order, withHash);
        out.writeByte(flags);
        write(securities, null, out);
        write(cash, securities, out);
        Compact.writeNumber(deadline.epochMillis(), out);
        if (has(flags, OPTIONS)) {
          options.write(level, out);
        }
        if (ticket != null) {
          write(ticket, flags, out);
        }
      }
    }
  }

  private static int ticketFlag(Order.Settle order, boolean withHash) {
    Ticket ticket = order.ticket();
    if (ticket == null) {
      return 0;
    } else if (!ticket.equals(order.ticketFor(ticket.hash()))) {
      return OTHER_TICKET;
    }
    return withHash ? MATCHING_TICKET : 0;
  }

  private static void write(Ticket ticket, int flags, ByteWriter out) {
    if (has(flags, MATCHING_TICKET)) {
      ticket.hash().write(out);
    } else if (has(flags, OTHER_TICKET) && has(flags, LEVEL_ONE)) {
      ticket.write(out);
    } else if (has(flags, OTHER_TICKET)) {
      ticket.writeLevelZero(out);
    }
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
      case MOVE, OPENING_MOVE ->
          new Order.Move(readAccount(in), readAccount(in), readLeg(in), first == OPENING_MOVE);
      case ISSUE, OPENING_ISSUE ->
          new Order.Issue(readAccount(in), readLeg(in), first == OPENING_ISSUE);
      case REDEEM -> new Order.Redeem(readAccount(in), readLeg(in));
      case LATER_LEVEL -> readSettle(in.readByte(), in.readByte(), in, abridgement);
      default ->
          has(first, SETTLE)
              ? readSettle(has(first, LEVEL_ONE) ? 1 : 0, first, in, abridgement)
              : VersionOneOrders.read(first, in, abridgement);
    };
  }

  private static Order.Settle readSettle(
      int level, int flags, ByteReader in, Abridgement abridgement) {
    Side side = has(flags, RECEIVES) ? Side.RECEIVE : Side.DELIVER;
    Shares first = has(flags, SECURITIES) ? readShares(null, in) : null;
    Split securities = first == null ? null : first.split(abridgement, null);
    Split cash = has(flags, CASH) ? readShares(first, in).split(abridgement, securities) : null;
    Deadline deadline = new Deadline(Compact.readNumber(in));
    Options options = has(flags, OPTIONS) ? Options.read(level, in) : Options.USUAL;
    Ticket other =
        !has(flags, OTHER_TICKET) ? null : level == 0 ? Ticket.readLevelZero(in) : Ticket.read(in);
    Order.Settle order =
        new Order.Settle(
            side,
            securities,
            cash,
            options.endsWithItsDay
                ? new Until.EndOfDay(deadline)
                : Until.decode(deadline, other == null ? options.date : other.date(), level),
            options.scope,
            options.priority,
            other,
            options.date,
            options.held,
            options.names,
            level,
            options.remarks);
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
