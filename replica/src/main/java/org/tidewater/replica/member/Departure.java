package org.tidewater.replica.member;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Rules;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Observer;

/**
 * One replica's way out of its rules. It has either <em>stopped</em>, by applying a Stop, or been
 * <em>left behind</em>, by hearing of one that its log lacks. Both end with a snapshot, since the
 * next rules can replay nothing that these wrote.
 *
 * <p>One that is left behind first applies all of its log that leads up to the Stop. So it loses
 * only entries that can never commit, and may go on voting.
 */
public final class Departure {
  /** Time for the last answers to leave, and for followers to hear of the commit. */
  private static final int LEAST_STAY_MILLIS = 30;

  /** A follower or a keeper that is slower than this will need a copy of the books. */
  private static final int MOST_STAY_MILLIS = 400;

  /** A log that ends in a term older still is only cut back further. A majority hold the rest. */
  private static final int MOST_TERMS = 64;

  private static final int LOOK_MILLIS = 10;
  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;
  private final AppliedLog log;
  private final Gate gate;
  private final Observer observer;
  private final Runnable wake;
  private final long rules;

  /** A ledger may come back to the same rules, so only a Stop after this counts. */
  private final Position arrivedAt;

  private Command.@Nullable Stop heard;
  private long sinceMillis = NEVER;
  private boolean savesStopped;
  private boolean saving;
  private boolean saved;

  /** What the books had promised their neighbours when a release was staged, while one is. */
  private OptionalInt rehearsedLevel = OptionalInt.empty();

  Departure(
      RaftContext context,
      AppliedLog log,
      Gate gate,
      Arrival arrival,
      Observer observer,
      Runnable wake) {
    this.observer = observer;
    this.context = context;
    this.log = log;
    this.gate = gate;
    this.wake = wake;
    this.rules = log.ledger().config().rules().stamp();
    Command.Stop passed = arrival.stops().get(context.ledger());
    this.arrivedAt = passed == null ? Position.START : Position.of(passed);
  }

  /** The Stop that ends these rules, once it is known to be committed. */
  public Command.@Nullable Stop stop() {
    return isStopped() ? log.ledger().lastStop() : heard;
  }

  /** A staged release is about to judge these books. It may speak fewer levels than they offer. */
  public void stage() {
    rehearsedLevel = OptionalInt.of(log.ledger().levels().highestPromised());
  }

  public void unstage() {
    rehearsedLevel = OptionalInt.empty();
    wake.run();
  }

  public boolean isStaged() {
    return rehearsedLevel.isPresent();
  }

  /** Whether a leader with nothing staged has promised a higher level since. */
  public boolean isRehearsalStale() {
    return isStaged() && log.ledger().levels().highestPromised() > rehearsedLevel.getAsInt();
  }

  /** For a ready leader to propose. */
  public Command.Stop nextEntryFor(long next) {
    List<Command.Stop.TermEnd> ends =
        log.books().lineage().termEnds().reversed().stream()
            .limit(MOST_TERMS)
            .map(end -> new Command.Stop.TermEnd(end.term(), end.index()))
            .toList();
    return new Command.Stop(rules, next, log.raft().term(), log.raft().last().index() + 1, ends);
  }

  public boolean isUnderWay() {
    return stop() != null;
  }

  public boolean isStopped() {
    Command.Stop last = log.ledger().lastStop();
    return last != null && ends(last);
  }

  private boolean ends(Command.Stop stop) {
    return stop.from() == rules && Position.of(stop).isAfter(arrivedAt);
  }

  /** It must then take no entry, since it could not keep one. */
  boolean isLeftBehind() {
    return heard != null && !isStopped() && !log.raft().log().continuesFrom(Position.of(heard));
  }

  /** Hears that a peer, or a base at the keeper, is under the rules that followed this Stop. */
  public void hear(Command.Stop stop) {
    if (!isUnderWay() && ends(stop) && Position.of(stop).isAfter(log.applied())) {
      heard = stop;
      wake.run();
    }
  }

  /** No peer of the next rules can tell it that the term of any entries that it drops is over. */
  void beginTurn() {
    if (heard != null) {
      log.raft().hearOfTerm(heard.term());
    }
  }

  /** Returns when more is due. */
  long step(long nowMillis) {
    Command.Stop stop = stop();
    if (stop == null) {
      return NEVER;
    }
    if (sinceMillis == NEVER) {
      sinceMillis = nowMillis;
      observer.notice(
          "%s: its rules end at entry %d, and %s follow"
              .formatted(context.ledger(), stop.index(), new Rules(stop.to())));
      observer.switching();
    }
    if (!context.store().isWritingSnapshot()) {
      requireNonNull(log.raft().log().after(log.applied())).entries().stream()
          .filter(entry -> stop.covers(entry.term(), entry.index()))
          .forEach(entry -> log.raft().learnCommitted(entry.position()));
      log.applyCommitted();
      // A leader takes nobody's word for a commit, so one that is left behind first resigns.
      boolean leads = log.raft().leader() == context.self();
      if (isStopped() ? !savesStopped : isLeftBehind() && !saving && !leads) {
        saving = true;
        saved = false;
        savesStopped = isStopped();
        context.store().snapshot(() -> saved = true);
      }
    }
    return isReady(nowMillis) ? NEVER : nowMillis + LOOK_MILLIS;
  }

  /** Whether the next rules may take over the disk. */
  public boolean isReady(long nowMillis) {
    if (!saved || context.store().isWritingSnapshot()) {
      return false;
    }
    if (!savesStopped) {
      return isLeftBehind();
    }
    return nowMillis - sinceMillis >= (isKnownToAll() ? LEAST_STAY_MILLIS : MOST_STAY_MILLIS);
  }

  private boolean isKnownToAll() {
    long index = log.applied().index();
    return gate.clearedIndex() >= index
        && (log.raft().leader() != context.self()
            || log.raft().holders(index).count() == context.size() - 1);
  }
}
