package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A finished instruction as it is stored. The client, the event and the reference come first, so
 * that a search can pass over a record without decoding the rest.
 *
 * @param client its number in this ledger's archive
 */
record StoredOutcome(int client, Instruction instruction) {
  private static final Status[] STATUSES = Status.values();

  // The byte after the order. Release 0.1 had a boolean there.
  private static final int STATUS = 0x0f;
  private static final int CANCEL_REQUESTED = 0x10;
  private static final int TAKERS_DATE = 0x20;
  private static final int AS_LOST = 0x40;
  private static final int VERSION_TWO = 0x80;

  /** What follows the order. */
  private record End(
      @Nullable HashLock hash,
      Status status,
      boolean cancelRequested,
      long finishedMillis,
      @Nullable Milestones timeline) {}

  /** Chooses among records by their first three fields. */
  interface Filter {
    /** {@code rest} is at the reference, and must stay there. */
    boolean wants(int client, long event, ByteReader rest);
  }

  boolean hasBooked() {
    return instruction.status() == Status.SETTLED
        || instruction.status() == Status.PARTLY_SETTLED
        || instruction.status() == Status.IRREGULAR;
  }

  boolean heldSecret() {
    return instruction.order() instanceof Order.Settle settle && settle.holdsSecret();
  }

  @Nullable HashLock usedHash() {
    return usedHash(instruction.hash(), heldSecret(), instruction.status());
  }

  /** The hash that rule 10 must remember. A ticket may be used again after a cancel or a loss. */
  static @Nullable HashLock usedHash(@Nullable HashLock hash, boolean heldSecret, Status status) {
    return heldSecret || (status != Status.CANCELLED && status != Status.LOST) ? hash : null;
  }

  static void write(int client, long event, Ending ending, long finishedMillis, ByteWriter out) {
    Compact.writeNumber(client, out);
    Compact.writeNumber(event, out);
    out.writeRaw(ending.stored(), 0, ending.stored().length);
    out.writeByte(flags(ending));
    Compact.writeNear(finishedMillis, ending.deadlineMillis(), out);
    if (ending.hash() != null) {
      ending.hash().write(out);
      write(requireNonNull(ending.timeline()), finishedMillis, ending.deadlineMillis(), out);
    }
    if (ending.match() != null) {
      ending.match().write(ending.deadlineMillis(), out);
    }
    if (ending.takersDate().isStated()) {
      ending.takersDate().write(out);
    }
    if (ending.asLost() != null) {
      out.writeBoolean(ending.asLost().held());
      out.writeByte(ending.asLost().priority());
    }
  }

  @SuppressWarnings("EnumOrdinal") // Statuses are only ever appended.
  private static int flags(Ending ending) {
    return VERSION_TWO
        | (ending.cancelRequested() ? CANCEL_REQUESTED : 0)
        | (ending.takersDate().isStated() ? TAKERS_DATE : 0)
        | (ending.asLost() != null ? AS_LOST : 0)
        | ending.status().ordinal();
  }

  /** Each time is given by its distance from the one that is usually nearest. */
  private static void write(Milestones times, long finishedMillis, long deadline, ByteWriter out) {
    Compact.writeNear(times.instructedMillis(), finishedMillis, out);
    Compact.writeNear(times.expiryMillis(), deadline, out);
    Compact.writeNear(times.fundedMillis(), times.instructedMillis(), out);
    Compact.writeNumber(times.attempts(), out);
    Compact.writeNear(times.lockedMillis(), times.attempts() == 0 ? 0 : finishedMillis, out);
    Compact.writeNear(times.cutoffMillis(), times.lockedMillis(), out);
    Compact.writeNear(times.rungMillis(), times.cutoffMillis(), out);
  }

  static @Nullable StoredOutcome read(ByteReader in, Filter filter, Abridgement abridgement) {
    int client = (int) Compact.readNumber(in);
    long event = Compact.readNumber(in);
    if (!filter.wants(client, event, in)) {
      return null;
    }
    String reference = Compact.readText(in);
    Order order = OrderCodec.read(in, abridgement);
    boolean hasTakersDate = (in.peekByte(0) & TAKERS_DATE) != 0;
    boolean isLost = (in.peekByte(0) & AS_LOST) != 0;
    End end = (in.peekByte(0) & VERSION_TWO) != 0 ? readEnd(order, in) : readVersionOneEnd(in);
    Match match =
        order instanceof Order.Settle named && named.byName() != null
            ? Match.read(named.deadline().epochMillis(), in)
            : null;
    if (order instanceof Order.Settle settle && !settle.needsSecret() && settle.ticket() == null) {
      order = settle.withTicket(settle.ticketFor(requireNonNull(end.hash())));
    }
    return new StoredOutcome(
        client,
        new Instruction(
            new Reference(reference),
            order,
            end.hash(),
            end.status(),
            end.cancelRequested(),
            0,
            event,
            end.finishedMillis(),
            end.timeline(),
            null,
            match,
            hasTakersDate ? SettlementDate.read(in) : SettlementDate.NONE,
            isLost ? new AsLost(in.readBoolean(), in.readByte(), false) : null));
  }

  private static End readEnd(Order order, ByteReader in) {
    int flags = in.readByte();
    Status status = STATUSES[flags & STATUS];
    boolean cancelRequested = (flags & CANCEL_REQUESTED) != 0;
    if (!(order instanceof Order.Settle settle)) {
      return new End(null, status, cancelRequested, Compact.readNear(in, 0), null);
    }
    long deadlineMillis = settle.deadline().epochMillis();
    long finishedMillis = Compact.readNear(in, deadlineMillis);
    HashLock hash = HashLock.read(in);
    Milestones timeline = readTimeline(in, finishedMillis, deadlineMillis);
    return new End(hash, status, cancelRequested, finishedMillis, timeline);
  }

  private static Milestones readTimeline(ByteReader in, long finishedMillis, long deadlineMillis) {
    long instructed = Compact.readNear(in, finishedMillis);
    long expiry = Compact.readNear(in, deadlineMillis);
    long funded = Compact.readNear(in, instructed);
    int attempts = (int) Compact.readNumber(in);
    long locked = Compact.readNear(in, attempts == 0 ? 0 : finishedMillis);
    long cutoff = Compact.readNear(in, locked);
    long rung = Compact.readNear(in, cutoff);
    return new Milestones(instructed, expiry, funded, attempts, locked, cutoff, rung);
  }

  private static End readVersionOneEnd(ByteReader in) {
    HashLock hash = in.readNullable(HashLock::read);
    var _ = in.readBoolean(); // Whether it had a ticket, which follows from the order.
    Status status = in.readEnum(STATUSES);
    boolean cancelRequested = in.readBoolean();
    long finishedMillis = Compact.readNumber(in);
    Milestones timeline = in.readNullable(_ -> readVersionOneTimeline(in, finishedMillis));
    return new End(hash, status, cancelRequested, finishedMillis, timeline);
  }

  private static Milestones readVersionOneTimeline(ByteReader in, long finishedMillis) {
    return new Milestones(
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        (int) Compact.readNumber(in),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis));
  }
}
