package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.AsLost;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * How an instruction ended, with what the archive must know of it without decoding its order.
 *
 * @param stored its reference and order, from {@link StoredOrder}
 * @param hash absent for moves, issuance and redemption, as is {@code timeline}
 * @param deadlineMillis 0 if it had none
 * @param match present exactly if it went by name
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
public record Ending(
    Reference reference,
    byte[] stored,
    int weight,
    @Nullable HashLock hash,
    boolean heldSecret,
    long deadlineMillis,
    Status status,
    boolean cancelRequested,
    @Nullable AsLost asLost,
    @Nullable Milestones timeline,
    @Nullable Match match,
    SettlementDate takersDate) {

  /** Of a move, an issue or a redemption, which ends at once. */
  public static Ending local(Reference reference, Order order, Status status, ByteWriter scratch) {
    byte[] stored = StoredOrder.encode(reference, order, scratch);
    return new Ending(
        reference, stored, 1, null, false, 0, status, false, null, null, null, SettlementDate.NONE);
  }

  /** Of a trade or a transfer, as the archive will give it back. */
  public Instruction asOutcome(long event, long finishedMillis) {
    return new Instruction(
        reference,
        StoredOrder.order(stored, requireNonNull(hash), Abridgement.NONE),
        hash,
        status,
        cancelRequested,
        0,
        event,
        finishedMillis,
        timeline,
        null,
        match,
        takersDate,
        asLost);
  }

  /** Its order, only if it went in parts. */
  Order.@Nullable Settle divided() {
    return match == null || match.parts() == null
        ? null
        : StoredOrder.order(stored, requireNonNull(hash), Abridgement.NONE);
  }

  @Nullable HashLock usedHash() {
    return StoredOutcome.usedHash(hash, heldSecret, status);
  }
}
