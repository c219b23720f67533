package org.tidewater.ledger.recovery;

import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.ledger.view.Loss;

/**
 * What a ledger does once it has accepted that work was lost. A cancel, a hold or a revocation in
 * the lost span left no trace outside. So the ledger acts on no old request, for no old
 * instruction, and for no old credential.
 */
public final class Precautions {

  private final Context context;
  private final Archive archive;
  private final Credentials credentials;
  private final Allocator allocator;
  private final Partials partials;
  private final LostWork lostWork;

  public Precautions(
      Context context,
      Archive archive,
      Credentials credentials,
      Allocator allocator,
      Partials partials,
      LostWork lostWork) {
    this.partials = partials;
    this.context = context;
    this.archive = archive;
    this.credentials = credentials;
    this.allocator = allocator;
    this.lostWork = lostWork;
  }

  /** Before the books serve again. */
  public void take(Loss loss) {
    context.beginEpoch(loss);
    lostWork.noteLoss();
    allocator.pauses().policies().forgetAll();
    partials.policies().forgetAll();
    credentials.revokeAllAfterRestore();
    archive.resumeFromBackup();
  }
}
