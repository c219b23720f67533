package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Timeline;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A finished instruction as it is stored. The client, the event and the reference come first, so
 * that a search can pass over a record without decoding the rest.
 *
 * @param client its number in this ledger's archive
 */
record Outcome(int client, Instruction instruction) {
  private static final Status[] STATUSES = Status.values();

  /** Chooses among records by their first three fields. */
  interface Filter {
    boolean wants(int client, long event, String reference);
  }

  boolean heldSecret() {
    return instruction.order() instanceof Order.Settle settle && settle.holdsSecret();
  }

  @Nullable HashLock usedHash() {
    return usedHash(instruction.hash(), heldSecret(), instruction.status());
  }

  /** The hash that rule 10 must remember. A ticket may be used again after a cancellation. */
  static @Nullable HashLock usedHash(@Nullable HashLock hash, boolean heldSecret, Status status) {
    return heldSecret || status != Status.CANCELLED ? hash : null;
  }

  static void write(int client, long event, Ending ending, long finishedMillis, ByteWriter out) {
    Compact.writeNumber(client, out);
    Compact.writeNumber(event, out);
    out.writeRaw(ending.stored(), 0, ending.stored().length);
    boolean impliesTicket = ending.hash() != null && !ending.heldSecret();
    out.writeNullable(ending.hash(), HashLock::write).writeBoolean(impliesTicket);
    out.writeEnum(ending.status()).writeBoolean(ending.cancelRequested());
    Compact.writeNumber(finishedMillis, out);
    Timeline timeline = ending.timeline();
    out.writeBoolean(timeline != null);
    if (timeline != null) {
      write(timeline, finishedMillis, out);
    }
  }

  static @Nullable Outcome read(ByteReader in, Filter filter) {
    int client = (int) Compact.readNumber(in);
    long event = Compact.readNumber(in);
    String reference = Compact.readText(in);
    if (!filter.wants(client, event, reference)) {
      return null;
    }
    Order order = OrderCodec.read(in);
    HashLock hash = in.readNullable(HashLock::read);
    if (in.readBoolean()) {
      Order.Settle settle = (Order.Settle) order;
      order = settle.withTicket(settle.ticketFor(requireNonNull(hash)));
    }
    Status status = in.readEnum(STATUSES);
    boolean cancelRequested = in.readBoolean();
    long finishedMillis = Compact.readNumber(in);
    Timeline timeline = in.readNullable(_ -> readTimeline(in, finishedMillis));
    return new Outcome(
        client,
        new Instruction(
            new Reference(reference),
            order,
            hash,
            status,
            cancelRequested,
            0,
            event,
            finishedMillis,
            timeline,
            null));
  }

  private static void write(Timeline timeline, long finishedMillis, ByteWriter out) {
    Compact.writeNear(timeline.instructedMillis(), finishedMillis, out);
    Compact.writeNear(timeline.expiryMillis(), finishedMillis, out);
    Compact.writeNear(timeline.fundedMillis(), finishedMillis, out);
    Compact.writeNumber(timeline.attempts(), out);
    Compact.writeNear(timeline.lockedMillis(), finishedMillis, out);
    Compact.writeNear(timeline.cutoffMillis(), finishedMillis, out);
    Compact.writeNear(timeline.rungMillis(), finishedMillis, out);
  }

  private static Timeline readTimeline(ByteReader in, long finishedMillis) {
    return new Timeline(
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        (int) Compact.readNumber(in),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis),
        Compact.readNear(in, finishedMillis));
  }
}
