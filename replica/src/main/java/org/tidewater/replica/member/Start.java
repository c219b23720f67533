package org.tidewater.replica.member;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.start.Evidence;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Verdict;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.KeptRun;

/**
 * Gathers the evidence for {@link StartRule} and carries out its verdicts, until a replica votes.
 */
final class Start {
  private final RaftContext context;
  private final ReplicaStore store;
  private final Observer observer;
  private final Sessions sessions;
  private final Rejoin rejoin;
  private final @Nullable Comeback comeback;
  private final Supplier<Evidence.Own> own;

  private boolean halted;
  private @Nullable KeptRun reachedRun;
  private CoverTag cutRun = CoverTag.NONE;

  /** A verdict that rests on what the peers lack, and when they were asked to say so again. */
  private @Nullable Verdict unconfirmed;

  private long askedMillis;

  Start(
      MemberParts parts,
      Sessions sessions,
      Rejoin rejoin,
      @Nullable Comeback comeback,
      Supplier<Evidence.Own> own) {
    this.context = parts.context();
    this.store = context.store();
    this.observer = parts.observer();
    this.sessions = sessions;
    this.rejoin = rejoin;
    this.comeback = comeback;
    this.own = own;
  }

  Evidence evidence(boolean vouched) {
    Evidence.Keeper keeper =
        comeback == null ? new Evidence.Keeper.Absent() : comeback.evidence(now());
    return new Evidence(own.get(), rejoin.peers(now()), keeper, vouched);
  }

  void advance() {
    Evidence evidence = evidence(false);
    Verdict verdict = StartRule.decide(evidence);
    if (verdict instanceof Verdict.AwaitKeeper) {
      rejoin.dropGoalBeyond(evidence.best().last());
    }
    if (comeback != null) {
      comeback.setNeeded(!rejoin.heardEnough() && needsKeeper(verdict));
      if (comeback.isLoading()) {
        return;
      } else if (!(verdict instanceof Verdict.Load)) {
        comeback.report(verdict instanceof Verdict.AwaitKeeper wait ? wait.obstacle() : null);
      }
    }
    carryOut(verdict, evidence);
  }

  private static boolean needsKeeper(Verdict verdict) {
    return !(verdict instanceof Verdict.AwaitPeers || verdict instanceof Verdict.SetAside)
        && verdict != Verdict.Join.BY_WORKING_MAJORITY
        && verdict != Verdict.Join.BY_RESTORE;
  }

  private void carryOut(Verdict verdict, Evidence evidence) {
    boolean wasHalted = halted;
    halted = verdict instanceof Verdict.Halt || (halted && verdict instanceof Verdict.Refuse);
    switch (verdict) {
      case Verdict.AwaitPeers _, Verdict.AwaitKeeper _ -> {}
      case Verdict.SetAside(Position deadEnd) -> {
        if (isConfirmed(verdict)) {
          rejoin.setAside(deadEnd);
        }
      }
      case Verdict.Close close -> {
        if (!close.takes() || isConfirmed(close)) {
          requireNonNull(comeback).close(close.run(), close.takes());
        }
      }
      case Verdict.Save(Loss loss, Position end) -> {
        if (!store.losses().has(loss, end.term()) && isConfirmed(verdict)) {
          store.save(store.losses().with(loss, end.term()));
          sessions.greetAllAtOnce();
        }
      }
      case Verdict.Load(KeptRun run) -> requireNonNull(comeback).beginLoading(run);
      case Verdict.Halt(Position lacked) -> {
        if (!wasHalted) {
          warn(
              "stands still, since its group's disks are old: all lack entry %d, which was once applied; see docs/operate/disaster.md"
                  .formatted(lacked.index()));
        }
      }
      case Verdict.Join basis -> join(basis, evidence);
      case Verdict.Refuse(String reason) -> warn("refused an operator's word, since " + reason);
    }
  }

  /** The peers may have gone on since they answered, and only seem to lack something. */
  private boolean isConfirmed(Verdict verdict) {
    if (!verdict.equals(unconfirmed)) {
      unconfirmed = verdict;
      askedMillis = now();
      sessions.renew();
      sessions.greetAll();
    }
    return rejoin.oldestAnswerMillis() > askedMillis;
  }

  private void join(Verdict.Join basis, Evidence evidence) {
    if (evidence.keeper() instanceof Evidence.Keeper.Heard keeper
        && keeper.unreadable() == null
        && (basis == Verdict.Join.BY_ALL_DISKS || basis == Verdict.Join.BY_RUN)) {
      reachedRun = keeper.holdings().named();
    }
    if (evidence.keeper() instanceof Evidence.Keeper.Heard keeper
        && basis == Verdict.Join.BY_ALL_DISKS) {
      KeptRun cover = keeper.holdings().find(evidence.best().run());
      boolean isCut = cover == null || cover.status() == KeptRun.Status.BROKEN;
      cutRun = isCut ? evidence.best().run() : CoverTag.NONE;
    }
    rejoin.join(basis, evidence, reachedRun == null ? 0 : reachedRun.term());
    if (comeback != null) {
      comeback.setNeeded(false);
    }
  }

  /** Returns false if anything shows that the disk is not the one that the replica last wrote. */
  boolean vouch() {
    Evidence evidence = evidence(true);
    Verdict verdict =
        isLoading()
            ? new Verdict.Refuse("it is loading the keeper's run")
            : StartRule.decide(evidence);
    carryOut(verdict, evidence);
    if (verdict == Verdict.Join.VOUCHED_FOR_KEEPER && !rejoin.isVoting()) {
      warn("an operator has vouched for these disks in the keeper's place");
    } else if (verdict instanceof Verdict.Join) {
      warn("an operator has vouched for this disk");
    }
    return verdict instanceof Verdict.Join;
  }

  /** Returns false unless the group stands still for work that neither disk nor keeper has. */
  boolean giveUpMarkedWork() {
    Evidence evidence = evidence(false);
    if (isLoading() || !(StartRule.decide(evidence) instanceof Verdict.Halt(Position lacked))) {
      return false;
    }
    warn("an operator has given up the writes that its disks lack");
    store.save(
        store.losses().with(Loss.GIVEN_UP, lacked.term()).with(Loss.GIVEN_UP_HERE, lacked.term()));
    sessions.greetAllAtOnce();
    return true;
  }

  boolean isLoading() {
    return comeback != null && comeback.isLoading();
  }

  /** Whether every disk of the group is known to lack a request that was once applied. */
  boolean isHalted() {
    return halted && !rejoin.isVoting();
  }

  /** The keeper's run that this start closed, and whose end the group's best log reached. */
  @Nullable KeptRun reachedRun() {
    return reachedRun;
  }

  /** The run that covered the group's best log, if this start found it broken or gone. */
  CoverTag cutRun() {
    return cutRun;
  }

  private void warn(String text) {
    observer.warn(context.ledger() + ": " + text);
  }

  private long now() {
    return context.clock().monotonicMillis();
  }
}
