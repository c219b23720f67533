package org.tidewater.ledger.trade;

import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.view.Loss;

/**
 * What a ledger does once it has accepted that work was lost. A cancel, a hold or a revocation in
 * the lost span left no trace outside. So the ledger acts on no old request, for no old
 * instruction, and for no old credential.
 */
public final class Precautions {
  private final Context context;
  private final Parties parties;
  private final Reception reception;
  private final Archive archive;

  public Precautions(Context context, Parties parties, Reception reception, Archive archive) {
    this.context = context;
    this.parties = parties;
    this.reception = reception;
    this.archive = archive;
  }

  /** In the very command that lets the books serve again. */
  public void take(Loss loss) {
    context.beginEpoch(loss);
    reception.lostWork().noteLoss();
    parties.allocator().pauses().policies().forgetAll();
    reception.credentials().revokeAllAfterRestore();
    archive.resumeFromBackup();
  }
}
