package org.tidewater.replica.member;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Rejoin;

/** Judges an operator's word for a replica that cannot prove its disk by itself. */
public final class Vouching {
  private final RaftContext context;
  private final AppliedLog log;
  private final Rejoin rejoin;
  private final @Nullable Comeback comeback;
  private final Observer observer;
  private final BooleanSupplier isProbing;
  private final Runnable goOn;

  Vouching(
      RaftContext context,
      AppliedLog log,
      Rejoin rejoin,
      @Nullable Comeback comeback,
      Observer observer,
      BooleanSupplier isProbing,
      Runnable goOn) {
    this.context = context;
    this.log = log;
    this.rejoin = rejoin;
    this.comeback = comeback;
    this.observer = observer;
    this.isProbing = isProbing;
    this.goOn = goOn;
  }

  /**
   * Returns false if the disk is known to be damaged or old: nobody's word brings back what it
   * lost.
   */
  public boolean vouch() {
    if (rejoin.isVoting()) {
      return true;
    }
    if (isBehindKeeper()) {
      observer.warn(
          context.ledger()
              + ": refused an operator's word, since the keeper has entries that these disks lack");
      return false;
    } else if (rejoin.waiveKeeper()) {
      observer.warn(
          context.ledger() + ": an operator has vouched for these disks in the keeper's place");
    } else if (rejoin.lacked() != null) {
      observer.warn(context.ledger() + ": refused an operator's word, since all its disks are old");
      return false;
    } else if (context.store().isDoubted()) {
      observer.warn(context.ledger() + ": refused an operator's word, since this disk is damaged");
      return false;
    } else if (log.mark().work().isAfter(log.raft().last())) {
      observer.warn(
          "%s: refused an operator's word, since this disk lacks entry %d, which this replica once applied"
              .formatted(context.ledger(), log.mark().work().index()));
      return false;
    } else {
      Position lacked = rejoin.vouch();
      String loss = lacked == null ? "" : ", though it lacks entry " + lacked.index();
      observer.warn(context.ledger() + ": an operator has vouched for this disk" + loss);
    }
    goOn.run();
    return true;
  }

  private boolean isBehindKeeper() {
    return comeback != null && isProbing.getAsBoolean() && comeback.provesOld(rejoin.bestLast());
  }

  /** Returns false unless the group stands still for work that neither disk nor keeper has. */
  public boolean giveUpMarkedWork() {
    if (rejoin.lacked() == null || isBehindKeeper()) {
      return false;
    }
    observer.warn(context.ledger() + ": an operator has given up the writes that its disks lack");
    rejoin.waive();
    goOn.run();
    return true;
  }
}
