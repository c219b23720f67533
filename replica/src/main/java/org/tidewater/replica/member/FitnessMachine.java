package org.tidewater.replica.member;

import static org.tidewater.replica.answer.Fitness.CATCHING_UP;
import static org.tidewater.replica.answer.Fitness.DIVERGED;
import static org.tidewater.replica.answer.Fitness.INSTALLING;
import static org.tidewater.replica.answer.Fitness.PROBING;
import static org.tidewater.replica.answer.Fitness.SERVING;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.kept.Comeback;

/**
 * The one owner of a replica's {@link Fitness}. The replica's own progress follows the table in
 * {@link Event}. Once it is level, its group's log says whether the books may serve.
 */
final class FitnessMachine {
  /** Each is a row of the table: the state that it leads to, and then those that it may come in. */
  enum Event {
    /** Enough peers, and the keeper if need be, have said how far the log had got. */
    HEARD_ENOUGH(CATCHING_UP, PROBING),
    /** Those who held the end of that log have lost it. */
    MUST_ASK_AGAIN(PROBING, CATCHING_UP),
    /** It votes, and its own disk holds all that a leader has committed. */
    LEVEL(SERVING, CATCHING_UP),
    NEEDS_A_COPY(CATCHING_UP, CATCHING_UP, SERVING),
    COPY_ARRIVED(INSTALLING, CATCHING_UP, SERVING),
    COPY_INSTALLED(CATCHING_UP, INSTALLING),
    /** No event leads out of this. */
    BOOKS_DIFFER(DIVERGED, PROBING, CATCHING_UP, INSTALLING, SERVING);

    private final Fitness to;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<Fitness> from;

    Event(Fitness to, Fitness... from) {
      this.to = to;
      this.from = Set.of(from);
    }
  }

  private final AppliedLog log;
  private final Start start;
  private final CrossCheck crossCheck;
  private final @Nullable Comeback comeback;

  /** Here {@code SERVING} stands for any state that the log gives. */
  private Fitness state = PROBING;

  FitnessMachine(AppliedLog log, Start start, CrossCheck crossCheck, @Nullable Comeback comeback) {
    this.log = log;
    this.start = start;
    this.crossCheck = crossCheck;
    this.comeback = comeback;
  }

  void on(Event event) {
    if (event.from.contains(state)) {
      state = event.to;
    } else if (state != DIVERGED) {
      throw new IllegalStateException(
          log.ledger().config().name() + ": " + event + " while " + state);
    }
  }

  Fitness now() {
    if (state == DIVERGED) {
      return DIVERGED;
    } else if (state == SERVING) {
      return crossCheck.isDisputed() ? CATCHING_UP : Fitness.of(log.ledger().recovery());
    } else if (start.isHalted()) {
      return Fitness.DISKS_OLD;
    }
    return isProbing() && comeback != null && comeback.status() != null
        ? Fitness.WITH_KEEPER
        : state;
  }

  boolean isProbing() {
    return state == PROBING;
  }

  /** Whether its Raft node takes part in the group. */
  boolean isRunning() {
    return state == CATCHING_UP || state == SERVING;
  }

  boolean isLevel() {
    return state == SERVING;
  }

  boolean isInstalling() {
    return state == INSTALLING;
  }

  boolean isDiverged() {
    return state == DIVERGED;
  }
}
