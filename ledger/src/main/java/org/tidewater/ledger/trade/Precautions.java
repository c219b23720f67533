package org.tidewater.ledger.trade;

import org.tidewater.ledger.archive.Archive;

/**
 * What a ledger does once it has accepted that work was lost. A cancel, a hold or a revocation in
 * the lost span left no trace outside. So the ledger acts on no old instruction, and for no old
 * credential, until it is told again.
 */
public final class Precautions {
  private final Parties parties;
  private final Reception reception;
  private final Archive archive;

  public Precautions(Parties parties, Reception reception, Archive archive) {
    this.parties = parties;
    this.reception = reception;
    this.archive = archive;
  }

  public void take() {
    reception.lostWork().quarantines().impose();
    // The hold that was lost may have been anyone's, so no desk may release this one.
    parties.holdAll(parties.oldestFirst().stream(), HoldState::doubtedBy);
    parties.allocator().pauses().policies().forgetAll();
    reception.credentials().revokeAllAfterRestore();
    reception.proposals().dropOperatorsRequests();
    archive.resumeFromBackup();
  }

  /** Follows {@link #take}, with the start of the lost span and the time when the ledger serves. */
  public void resume(long lostFromMillis, long timeMillis) {
    parties.oversight().prolongMoves(lostFromMillis, timeMillis);
    parties.holdAll(parties.oldestFirst().stream(), (hold, _) -> hold.afterLoss(timeMillis));
  }
}
