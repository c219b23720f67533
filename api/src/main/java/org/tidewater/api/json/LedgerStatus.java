package org.tidewater.api.json;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Remedies;

/**
 * One replica's own view of itself and its ledger.
 *
 * @param replica its place among the ledger's replicas, from 0, as is {@code leader}
 * @param backlog requests submitted here that have no answer yet
 * @param lastEvent the number of the caller's newest event
 * @param alarms how often each has been raised since they were last cleared
 * @param keeper absent from a release before 0.4.0
 * @param stateHash if asked for; equal on replicas at one {@code appliedIndex}
 */
public record LedgerStatus(
    String ledger,
    int replica,
    Phase role,
    @Nullable Integer leader,
    int term,
    long appliedIndex,
    int backlog,
    long lastEvent,
    boolean frozen,
    Map<String, Long> alarms,
    List<String> stalledLinks,
    Work work,
    @Nullable Cover keeper,
    @Nullable String stateHash) {

  /** A replica counts as failed until it is a follower or the leader. */
  public enum Phase {
    PROBING,
    CATCHING_UP,
    FOLLOWER,
    LEADER,
    /** Its books are not the group's, so it has stopped. */
    DIVERGED
  }

  /**
   * The sizes of the ledger's tables.
   *
   * @param overdueLocks locks past their rung
   * @param matching records held as the ledger that decides
   * @param unacknowledged messages in all outboxes
   * @param settledLocks locks ended by a settlement since the ledger began; likewise refunded
   * @param attemptWindow at the cash root, how many attempts it may run at once
   * @param queuedTrades at the cash root, trades that wait for an attempt
   * @param lapsedAttempts at the cash root, those ever opened that reached their cut-off unclaimed
   */
  public record Work(
      int accounts,
      int openInstructions,
      int expects,
      int locks,
      int overdueLocks,
      int matching,
      long unacknowledged,
      long settledLocks,
      long refundedLocks,
      int attemptWindow,
      int queuedTrades,
      long openedAttempts,
      long lapsedAttempts) {}

  public boolean isLeader() {
    return role == Phase.LEADER;
  }

  /** The cause and the remedy, if this replica waits for others before its ledger has a leader. */
  public Optional<String> whyLeaderless() {
    boolean waits =
        leader == null
            && role != Phase.DIVERGED
            && (keeper == null
                || (keeper.state() != Cover.State.LOADING && keeper.state() != Cover.State.HALTED));
    String remedy =
        role == Phase.PROBING ? Remedies.ofRestart(ledger, replica) : Remedies.ofNoLeader(ledger);
    return waits && !alarms.containsKey("halted")
        ? Optional.of("replica " + replica + " " + remedy)
        : Optional.empty();
  }

  public boolean isCaughtUp() {
    return role == Phase.LEADER || role == Phase.FOLLOWER;
  }
}
