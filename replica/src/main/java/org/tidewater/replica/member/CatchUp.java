package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.FitnessMachine.Event;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;

/** Brings a replica level with its group, by a copy where entries cannot. */
final class CatchUp {
  private final RaftContext context;
  private final AppliedLog log;
  private final Sessions sessions;
  private final Rejoin rejoin;
  private final FitnessMachine fitness;
  private final Confirmation confirmation;
  private final Observer observer;
  private final Consumer<String> diverge;
  private final Copies copies;
  private boolean awaitsOwnDisk;

  CatchUp(MemberParts parts, Admission admission, Confirmation confirmation) {
    this.context = parts.context();
    this.log = parts.log();
    this.sessions = admission.sessions();
    this.rejoin = admission.rejoin();
    this.fitness = admission.fitness();
    this.confirmation = confirmation;
    this.observer = parts.observer();
    this.diverge = parts.diverge();
    copies =
        new Copies(
            context,
            sessions,
            log,
            parts.crossCheck(),
            confirmation,
            parts.keeper(),
            observer,
            this::install);
  }

  Copies copies() {
    return copies;
  }

  /** {@code leader} is the ready one, or nobody. */
  void step(long nowMillis, int leader) {
    if (!rejoin.isVoting()
        && raft().leader() == Vote.NOBODY
        && fitness.now() != Fitness.DISKS_OLD) {
      startFetch(rejoin.peerToCopy(raft().last(), nowMillis));
    }
    if (!fitness.isLevel() && !awaitsOwnDisk && holdsAllCommitted(nowMillis, leader)) {
      // An operator takes "caught up" to mean that another replica may go, so it must be durable.
      awaitsOwnDisk = true;
      long index = applied().index();
      context.store().afterSync(() -> syncedThrough(index));
    }
  }

  private boolean holdsAllCommitted(long nowMillis, int leader) {
    return rejoin.isVoting()
        && !copies.isAwaited(nowMillis)
        && leader != Vote.NOBODY
        && applied().index() >= raft().leaderCommitted();
  }

  private void syncedThrough(long index) {
    awaitsOwnDisk = false;
    if (fitness.isRunning() && !copies.isAwaited(context.clock().monotonicMillis())) {
      fitness.on(Event.LEVEL);
      observer.notice(context.ledger() + ": caught up at index " + index);
    }
  }

  void startFetch(int peer) {
    if (copies.startFetch(peer, fitness.isLevel())) {
      fitness.on(Event.NEEDS_A_COPY);
    }
  }

  /** A log that is more up to date holds every committed entry of this one, whoever sent it. */
  private void install(Copy copy) {
    LedgerImage image = copy.image();
    if (fitness.isProbing()) {
      return;
    }
    if (Fork.isShownBy(image.position(), image.lineage(), applied())) {
      diverge.accept(Fork.REASON);
      return;
    }
    if (!image.tail().last().isAfter(raft().last())) {
      return;
    }
    if (Fork.isShownBy(image.tail(), applied())) {
      // An entry from before the term of this commit may be one that never committed itself.
      if (image.tail().last().term() >= log.commitTerm()) {
        diverge.accept(Fork.REASON);
      } else {
        copies.rest();
      }
      return;
    }
    log.applyIncludedIn(image);
    fitness.on(Event.COPY_ARRIVED);
    raft().recount(); // Or a sync that is under way could end in a commit.
    confirmation.reset();
    if (image.position().index() <= applied().index()) {
      resume(log.books(), copy);
    } else {
      context.store().install(image, replay -> resume(replay, copy));
    }
  }

  private void resume(LogReplay replay, Copy copy) {
    if (fitness.isDiverged()) {
      return;
    }
    log.continueWith(replay, copy);
    confirmation.reset();
    fitness.on(Event.COPY_INSTALLED);
    sessions.renew();
    raft().start(Math.max(copy.term(), rejoin.highestTerm()));
    sessions.greetAll();
  }

  private RaftGroup raft() {
    return log.raft();
  }

  private Position applied() {
    return log.applied();
  }
}
