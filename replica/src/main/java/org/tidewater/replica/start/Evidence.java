package org.tidewater.replica.start;

import static java.util.Comparator.comparing;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.ReplicaStanding;

/** All that a starting replica knows of its group's disks. */
public record Evidence(Own own, Peers peers, Keeper keeper, boolean vouched) {
  /**
   * The replica itself.
   *
   * @param damaged its start found damage on its disk
   * @param firstStart something apart from its disk shows that it has never run
   * @param millis the log's time in its books
   */
  public record Own(
      int replica,
      ReplicaStanding standing,
      boolean damaged,
      boolean firstStart,
      boolean hasReferee,
      long millis) {}

  /**
   * The other replicas.
   *
   * @param overdue the rest have been silent for a while, and these still answer
   * @param haltedSince one has halted since it first answered, so this disk was there at that start
   */
  public record Peers(
      int count, List<ReplicaStanding> heard, boolean overdue, boolean haltedSince) {}

  /** What has come of asking the keeper. */
  public sealed interface Keeper {
    /** The furthest that it has shown the log to be committed. */
    Position committed();

    /** The ledger has none. */
    record Absent() implements Keeper {
      @Override
      public Position committed() {
        return Position.START;
      }
    }

    /** It has not had time to answer. */
    record Awaited(Position committed) implements Keeper {}

    /** {@code hasLastTurn}: this log is the best, and the referee knows of no turn beyond it. */
    record Silent(Position committed, boolean hasLastTurn) implements Keeper {}

    /**
     * It has answered.
     *
     * @param unreadable why its named run cannot be loaded, if it cannot
     * @param mayHaveLastTurn the referee has had time to show a turn beyond this log, and has not
     */
    record Heard(
        Position committed,
        KeeperFrame.Holdings holdings,
        @Nullable Obstacle unreadable,
        boolean mayHaveLastTurn)
        implements Keeper {}
  }

  public Stream<ReplicaStanding> all() {
    return Stream.concat(Stream.of(own.standing()), peers.heard().stream());
  }

  /** The replica whose log is most up to date. */
  public ReplicaStanding best() {
    return all().max(comparing(ReplicaStanding::last)).orElseThrow();
  }

  /**
   * The end of a log that halted while the disks of a majority were missing, and that has no work
   * beyond these books. Its later term must not outrank those disks, now that they are back.
   */
  @Nullable Position deadEnd() {
    return missedHalts()
        .filter(halt -> own.millis() >= halt.millis())
        .filter(halt -> isMajority(all().filter(one -> hasMissed(one, halt))))
        .map(ReplicaStanding.Halt::applied)
        .max(Position::compareTo)
        .orElse(null);
  }

  /** Whether peers have halted without work that these books have, or without this disk. */
  boolean isAheadOfAHalt() {
    return missedHalts()
        .anyMatch(halt ->
            own.millis() > halt.millis()
                || (own.millis() == halt.millis() && !peers.haltedSince()));
  }

  private Stream<ReplicaStanding.Halt> missedHalts() {
    return peers.heard().stream()
        .flatMap(peer -> Stream.ofNullable(peer.halt()))
        .filter(halt -> hasMissed(own.standing(), halt));
  }

  private static boolean hasMissed(ReplicaStanding replica, ReplicaStanding.Halt halt) {
    return !replica.restored()
        && !isEmpty(replica)
        && !isOld(replica)
        && replica.last().term() < halt.applied().term();
  }

  public Position latestMark() {
    return all().map(one -> one.mark()).max(Position::compareTo).orElseThrow();
  }

  public boolean lacksMarkedWork() {
    return latestMark().isAfter(best().last());
  }

  boolean isBehindKeeper() {
    return keeper.committed().isAfter(best().last());
  }

  boolean areAllHeard() {
    return peers.heard().size() == peers.count();
  }

  boolean isMajorityHeard() {
    return isMajority(all());
  }

  /** Each of them has passed this rule, and any majority that held an entry includes one. */
  boolean isMajorityVoting() {
    return isMajority(peers.heard().stream().filter(ReplicaStanding::voting));
  }

  /** A peer holds this replica's pledge, and so has all that it can have acknowledged. */
  boolean isPledgeHeld() {
    return peers.heard().stream().anyMatch(peer -> peer.pledgeOf() == own.replica())
        && !lacksMarkedWork();
  }

  /** They may have been the only ones to hold an entry. */
  public boolean isMajorityLost() {
    return isMajority(all().filter(one -> isEmpty(one) || isOld(one))) && !isNewLedger();
  }

  boolean areAllEmpty() {
    return isEmpty(best());
  }

  boolean isNewLedger() {
    return areAllEmpty() && own.firstStart();
  }

  boolean haveAllSaved(Loss loss, Position end) {
    return all().allMatch(one -> one.losses().has(loss, end.term()));
  }

  static boolean isEmpty(ReplicaStanding replica) {
    return replica.last().equals(Position.START);
  }

  static boolean isOld(ReplicaStanding replica) {
    return replica.mark().isAfter(replica.last());
  }

  private boolean isMajority(Stream<ReplicaStanding> replicas) {
    return replicas.count() > (peers.count() + 1) / 2;
  }
}
