package org.tidewater.ledger.trade;

import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/**
 * Says which instruction may have a lost settlement's legs. An issuer's secret and a mark name one
 * reference. A ticket or a guess does not, since another may use it once the first is cancelled.
 */
record Rivals(Parties parties, Archive archive) {

  /** Whether an instruction has had its outcome or a leg under this hash, in this part. */
  boolean isTaken(HashLock hash, boolean holdsSecret) {
    return parties.table().firstPlayer(hash, holdsSecret, Rivals::hasALeg) != null
        || archive.hasPlayed(hash, holdsSecret);
  }

  private static boolean hasALeg(PartyRow row) {
    return row.isBooked(Direction.OUT) || row.isBooked(Direction.IN);
  }

  /** Whether it is known that whatever settled under its ticket was another's. */
  boolean hasLostItsTicket(PartyRow row) {
    return !row.isByName()
        && (row.quarantine() == Quarantine.RULED_OUT
            || (row.isShadowed() && isTaken(row.hash(), false)));
  }

  /** Whether another instruction could have settled under its hash. */
  boolean mayShareItsHash(PartyRow row) {
    return !hasALeg(row)
        && (row.isByName()
            ? parties.naming().guessOf(row.order()).anyMatch(row.hash()::equals)
            : !row.holdsSecret());
  }

  /** For one that fits legs in suspense. If it has a rival, it waits for the operator's choice. */
  boolean claims(PartyRow row) {
    if (!mayShareItsHash(row)) {
      return true;
    } else if (row.quarantine() == Quarantine.IN_FORCE) {
      return false;
    }
    row.become(hasRival(row) ? Quarantine.CONTESTED : Quarantine.NONE);
    return row.quarantine() == Quarantine.NONE && !row.isShadowed();
  }

  private boolean hasRival(PartyRow row) {
    return parties.table().players(row.hash(), row.holdsSecret()).stream()
        .anyMatch(one -> one.number() != row.number() && one.quarantine() != Quarantine.RULED_OUT);
  }

  /** Whether this cancel is the operator's word that it did not settle. */
  boolean isRuledOutByCancel(PartyRow row, Subtree sender) {
    return row.quarantine() == Quarantine.CONTESTED && sender.isWhole() && hasRival(row);
  }

  /**
   * Whether it was on hold from its start to its cancel, and so has given way to a rival. That is
   * known only once every client's releases have been sent again.
   */
  boolean wasNeverReleased(PartyRow row) {
    return row.isCancelRequested()
        && row.order().held()
        && row.hold().changes() == 1
        && hasRival(row);
  }

  /**
   * Whether its client's earlier use of its ticket has no cancel, though all has been sent again.
   */
  boolean hadBeenRefused(PartyRow row) {
    return row.isShadowed()
        && !row.isFinished()
        && parties.table().players(row.hash(), false).stream()
            .anyMatch(one ->
                one.number() < row.number()
                    && one.client().equals(row.client())
                    && !one.isCancelRequested());
  }

  /** One by name may still turn out to have settled through its offer. */
  void ruleOut(PartyRow row) {
    row.become(Quarantine.RULED_OUT);
    if (row.isByName()) {
      parties.naming().enterAgain(row);
      parties.rehash(row, parties.naming().offerOf(row));
    }
  }

  /**
   * Whether a cancel may have freed its ticket in the books that were lost. An approver's or an
   * operator's may be sent again after the desk's next use of the ticket.
   */
  boolean mayHaveGivenWay(PartyRow row) {
    LostWork lostWork = parties.lostWork();
    return row.quarantine().stops()
        && (row.isCancelRequested() || lostWork.isHalfFound(row) || lostWork.mayHaveLegsAbove());
  }
}
