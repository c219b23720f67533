package org.tidewater.replica.start;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting.Cause;
import org.tidewater.ledger.operate.Protection.Finding;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.start.Evidence.Keeper;
import org.tidewater.replica.start.Verdict.Join;
import org.tidewater.replica.start.Word.Weight;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.KeptRun.Status;
import org.tidewater.replica.wire.ReplicaStanding;

/**
 * Decides whether a start may go on. It has no state: a replica asks it afresh until it votes, so
 * no verdict outlasts the evidence for it. {@code model/start.pml} has the same rule.
 */
public final class StartRule {
  private StartRule() {}

  public static Verdict decide(Evidence evidence) {
    Position deadEnd = evidence.deadEnd();
    if (evidence.vouched()) {
      return withVouch(evidence);
    } else if (deadEnd != null) {
      return new Verdict.SetAside(deadEnd);
    } else if (evidence.isAheadOfAHalt()) {
      return new Verdict.AwaitPeers(); // To join them would fork it. More right disks may follow.
    } else if (evidence.isMajorityVoting()) {
      return Join.BY_WORKING_MAJORITY;
    } else if (!evidence.areAllHeard()) {
      return withoutSomePeers(evidence);
    } else if (evidence.best().restored()) {
      return Join.BY_RESTORE;
    }
    return switch (evidence.keeper()) {
      case Keeper.Absent _ -> byMarks(evidence);
      case Keeper.Awaited _ -> new Verdict.AwaitKeeper(null);
      case Keeper.Silent silent ->
          mayDoWithout(silent, evidence)
              ? byDisks(evidence, Loss.UNWITNESSED)
              : new Verdict.AwaitKeeper(Obstacle.KEEPER_SILENT);
      case Keeper.Heard keeper -> withKeeper(evidence, keeper);
    };
  }

  /** An operator's word replaces evidence that is missing, and never any that is against it. */
  private static Verdict withVouch(Evidence evidence) {
    ReplicaStanding own = evidence.own().standing();
    if (evidence.isBehindKeeper()) {
      return new Verdict.Refuse("the keeper has entries that these disks lack");
    } else if (evidence.own().damaged()) {
      return new Verdict.Refuse("this disk is damaged");
    } else if (Evidence.isOld(own)) {
      return new Verdict.Refuse(
          "this disk lacks entry " + own.mark().index() + ", which this replica once applied");
    } else if (evidence.lacksMarkedWork()) {
      return new Verdict.Refuse(
          "these disks lack entry "
              + evidence.latestMark().index()
              + ", which a peer once applied");
    } else if (Evidence.isEmpty(own) && !evidence.isNewLedger()) {
      return new Verdict.Refuse("this disk is empty");
    }
    return evidence.areAllHeard() ? Join.VOUCHED_FOR_KEEPER : Join.VOUCHED_FOR_PEERS;
  }

  private static Verdict withoutSomePeers(Evidence evidence) {
    if (evidence.isPledgeHeld() && !mayPactBeOverruled(evidence)) {
      return Join.BY_WORKING_MAJORITY;
    } else if (mayRunStandIn(evidence)) {
      return withSilentPeers(evidence);
    }
    return evidence.isPledgeHeld() ? new Verdict.AwaitKeeper(null) : new Verdict.AwaitPeers();
  }

  /**
   * The run may have stood in for the pledge's holder, at a start that it never heard of. That
   * closed the run, as a keeper's own stop does too, and named another. If the keeper cannot say,
   * the referee refuses these books their next turn.
   */
  private static boolean mayPactBeOverruled(Evidence evidence) {
    CoverTag cover = evidence.best().run();
    if (cover.equals(CoverTag.NONE) || !evidence.own().hasReferee()) {
      return false;
    }
    return switch (evidence.keeper()) {
      case Keeper.Absent _, Keeper.Silent _ -> false;
      case Keeper.Awaited _ -> true;
      case Keeper.Heard keeper -> {
        KeptRun run = keeper.holdings().find(cover);
        KeptRun named = keeper.holdings().named();
        yield named != null
            && !named.tag().equals(cover)
            && (run == null || run.status() == Status.CLOSED);
      }
    };
  }

  /** If anything shows a disk to be old, a silent peer may have the one copy of an entry. */
  private static boolean mayRunStandIn(Evidence evidence) {
    CoverTag run = evidence.best().run();
    return evidence.isMajorityHeard()
        && evidence.peers().overdue()
        && evidence.own().hasReferee()
        && !evidence.own().damaged()
        && !run.equals(CoverTag.NONE)
        && run.equals(evidence.own().standing().run())
        && !evidence.lacksMarkedWork()
        && evidence.peers().heard().stream().allMatch(peer -> peer.leader() == Vote.NOBODY);
  }

  private static Verdict withSilentPeers(Evidence evidence) {
    return switch (evidence.keeper()) {
      case Keeper.Absent _ -> new Verdict.AwaitPeers();
      case Keeper.Awaited _ -> new Verdict.AwaitKeeper(null);
      case Keeper.Silent _ -> new Verdict.AwaitKeeper(Obstacle.KEEPER_SILENT);
      case Keeper.Heard keeper -> {
        KeptRun run = keeper.holdings().named();
        if (run == null
            || !run.tag().equals(evidence.best().run())
            || run.status() == Status.BROKEN
            || keeper.unreadable() != null
            || evidence.isBehindKeeper()) {
          yield new Verdict.AwaitKeeper(keeper.unreadable());
        } else if (keeper.holdings().hasOpenRun()) {
          yield new Verdict.Close(run.tag(), false);
        } else if (isLonger(run, evidence)) {
          yield new Verdict.Load(run);
        }
        // A later term on a log that lacks a turn would outrank the silent peer that has it.
        yield keeper.mayHaveLastTurn() ? Join.BY_RUN : new Verdict.AwaitKeeper(null);
      }
    };
  }

  /**
   * Only uncovered books that show no sign of being old. An election would put entries in the
   * places of the keeper's, which could then not be loaded.
   */
  private static boolean mayDoWithout(Keeper.Silent keeper, Evidence evidence) {
    return evidence.best().run().equals(CoverTag.NONE)
        && (!evidence.areAllEmpty() || evidence.isNewLedger())
        && !evidence.lacksMarkedWork()
        && !evidence.isBehindKeeper()
        && (hasSurvivor(evidence) || keeper.hasLastTurn());
  }

  private static boolean hasSurvivor(Evidence evidence) {
    return evidence.all().anyMatch(ReplicaStanding::voting);
  }

  private static Verdict withKeeper(Evidence evidence, Keeper.Heard keeper) {
    KeptRun run = keeper.holdings().named();
    KeptRun newest = keeper.holdings().newest();
    Obstacle unreadable = keeper.unreadable();
    boolean behind = evidence.isBehindKeeper();
    if (run == null && keeper.holdings().damaged() && evidence.areAllEmpty()) {
      return new Verdict.AwaitKeeper(Obstacle.DAMAGED_RUN);
    } else if (run != null && unreadable != null && mayLackSomeOf(run, unreadable, evidence)) {
      return new Verdict.AwaitKeeper(unreadable);
    } else if (unreadable != null && unreadable != Obstacle.DAMAGED_RUN) {
      // A damaged run still says truly where it ends, and a peer may have loaded it since.
      boolean isReached =
          unreadable == Obstacle.OTHER_RULES && run != null && !isLonger(run, evidence);
      return byDisks(evidence, isReached ? ofMajority(keeper, evidence) : Loss.UNWITNESSED);
    } else if (run != null && behind && !run.taken() && !hasSurvivor(evidence)) {
      return new Verdict.Close(run.tag(), true);
    } else if (newest != null && newest.status() == Status.OPEN) {
      return new Verdict.Close(newest.tag(), false);
    } else if (run != null && isLonger(run, evidence)) {
      // Entries that the run does not call committed may just have overtaken the disks.
      Loss loss = run.status() == Status.BROKEN ? Loss.BROKEN_RUN : Loss.RELOADED;
      return behind && !evidence.haveAllSaved(loss, run.last())
          ? new Verdict.Save(loss, run.last())
          : new Verdict.Load(run);
    }
    return byDisks(evidence, ofMajority(keeper, evidence));
  }

  private static Loss ofMajority(Keeper.Heard keeper, Evidence evidence) {
    KeptRun cover = keeper.holdings().find(evidence.best().run());
    return cover != null && cover.status() == Status.CLOSED ? Loss.MAJORITY : Loss.UNWITNESSED;
  }

  /** An upgrade keeps all that was committed, and drops the rest, unless a peer is loading it. */
  private static boolean mayLackSomeOf(KeptRun run, Obstacle unreadable, Evidence evidence) {
    boolean isBeingLoaded = evidence.best().losses().has(Loss.RELOADED, run.last().term());
    return (unreadable == Obstacle.OTHER_RULES && !isBeingLoaded)
        ? evidence.isBehindKeeper()
        : isLonger(run, evidence);
  }

  private static boolean isLonger(KeptRun run, Evidence evidence) {
    return run.last().isAfter(evidence.best().last());
  }

  /** The keeper has nothing to add. */
  private static Verdict byDisks(Evidence evidence, Loss ofMajority) {
    Verdict verdict = byMarks(evidence);
    Position end = evidence.best().last();
    boolean isLoss = evidence.isMajorityLost() && !evidence.areAllEmpty();
    return verdict instanceof Join && isLoss && !evidence.haveAllSaved(ofMajority, end)
        ? new Verdict.Save(ofMajority, end)
        : verdict;
  }

  private static Verdict byMarks(Evidence evidence) {
    Position mark = evidence.latestMark();
    if (!evidence.lacksMarkedWork()) {
      return Join.BY_ALL_DISKS;
    } else if (!evidence.own().standing().losses().has(Loss.GIVEN_UP_HERE, mark.term())) {
      return new Verdict.Halt(mark);
    }
    return evidence.haveAllSaved(Loss.GIVEN_UP, mark)
        ? Join.BY_ALL_DISKS
        : new Verdict.Save(Loss.GIVEN_UP, mark);
  }

  /**
   * What the next leader makes of the losses that were saved. If nothing halts its books here, they
   * serve only once the referee has shown, by a tag of their own, that no turn followed them.
   *
   * @param reliedOnKeeper whether work may have left with no later tag at a neighbour to show it
   */
  public static @Nullable Cause whyToHalt(
      Set<Loss> losses, boolean hasReferee, boolean reliedOnKeeper) {
    if (losses.contains(Loss.GIVEN_UP)) {
      return Cause.GIVEN_UP;
    } else if (losses.contains(Loss.BROKEN_RUN)) {
      return Cause.BROKEN_RUN;
    } else if (losses.contains(Loss.RELOADED) && !hasReferee) {
      return Cause.NO_REFEREE;
    }
    return losses.contains(Loss.UNWITNESSED) && reliedOnKeeper ? Cause.MAJORITY_LOST : null;
  }

  /** What a leader makes of a neighbour's word, at a start or at any later time. */
  public static Weight weigh(Word word) {
    return switch (word) {
      case Word.Tag(Finding finding, boolean givenUp, boolean reloaded) ->
          switch (finding) {
            case CURRENT -> Weight.CONFIRMS;
            case EARLIER -> Weight.PROVES_NOTHING;
            case FORGOTTEN -> reloaded && !givenUp ? Weight.DISPROVES : Weight.PROVES_NOTHING;
            case UNKNOWN -> givenUp ? Weight.PROVES_NOTHING : Weight.DISPROVES;
          };
      case Word.Bookmark mark when mark.erasAhead() < 0 -> Weight.PROVES_NOTHING;
      case Word.Bookmark mark ->
          mark.erasAhead() == 0 && mark.reached() ? Weight.CONFIRMS : Weight.DISPROVES;
      case Word.Link link when !link.gap() ->
          link.witness() && !link.wentBack() ? Weight.CONFIRMS : Weight.PROVES_NOTHING;
      case Word.Link link when !link.parent() -> Weight.DISPUTES;
      case Word.Link link -> link.witness() || !link.serving() ? Weight.DISPROVES : Weight.DOUBTS;
    };
  }
}
