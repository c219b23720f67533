package org.tidewater.replica.consensus;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.PeerSender;

/**
 * What a replica's Raft node is built on, and what outlasts it when a copy replaces the log.
 *
 * @param self this replica's number among {@code size}
 * @param leaders the replicas that should lead, best first, or none if any may
 * @param relays whether other ledgers' trades pass through this one
 * @param bulkMessages from so many neighbours' messages a second, a leader sends its log only once
 * @param sharesHost whether other ledgers have replicas on its host
 */
public record RaftContext(
    LedgerName ledger,
    int self,
    int size,
    List<Integer> leaders,
    boolean relays,
    int retainedEntries,
    long retainedBytes,
    long bulkMessages,
    boolean sharesHost,
    SteadyClock clock,
    Stalls stalls,
    RandomGenerator random,
    ReplicaStore store,
    PeerSender peers,
    Observer observer) {
  /** From here a machine's threads wait for a processor longer than they run. */
  static final int CROWDED_PERCENT = 85;

  /** A machine that is less busy than this has time to spare. */
  static final int SPACIOUS_PERCENT = 60;

  /** A machine is sound if it loses less than this to other tenants. */
  static final int SOUND_PERCENT = 15;

  boolean isAtEase(long nowMillis) {
    return !stalls.isFlooded(nowMillis)
        && clock.busyPercent() < SPACIOUS_PERCENT
        && clock.stolenPercent() < SOUND_PERCENT;
  }

  void notice(String text) {
    observer.notice(ledger + ": " + text);
  }

  boolean isCrowded() {
    return clock.busyPercent() >= CROWDED_PERCENT;
  }

  public int majority() {
    return size / 2 + 1;
  }

  /** The most entries that are saved up for a spare follower. */
  int lagEntries() {
    return Math.min(64, retainedEntries / 4);
  }

  public IntStream others() {
    return IntStream.range(0, size).filter(peer -> peer != self);
  }
}
