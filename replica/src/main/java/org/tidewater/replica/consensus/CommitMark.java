package org.tidewater.replica.consensus;

import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.store.ReplicaStore;

/**
 * Saves how much of the log is committed: beside later entries, before a client is answered, or
 * else once the group has come to rest. A start takes what the disk does not call committed for
 * entries that a leader may replace, so after a wrong vouch the last holder of a write would give
 * it up in silence.
 */
final class CommitMark {
  /** It costs a sync, which the next entry would make needless. */
  private static final int REST_MILLIS = 1_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final ReplicaStore store;
  private long saved;

  /** The last entry that may hold anything. */
  private long lastWork;

  private long dueMillis = NEVER;

  CommitMark(ReplicaStore store, long applied, long lastIndex) {
    this.store = store;
    this.saved = applied;
    this.lastWork = lastIndex;
  }

  void save(EntryRun run, long committed) {
    store.save(run, committed);
    saved = committed;
    dueMillis = NEVER;
    if (run.entries().stream().anyMatch(entry -> entry.body().length > 0)) {
      lastWork = run.last().index();
    }
  }

  /** Returns when it is next due. */
  long step(Position last, long committed, long nowMillis) {
    if (committed < last.index() || saved >= Math.min(lastWork, committed)) {
      return NEVER;
    }
    dueMillis = Math.min(dueMillis, nowMillis + REST_MILLIS);
    if (nowMillis >= dueMillis) {
      saveNow(last, committed);
    }
    return dueMillis;
  }

  void saveNow(Position last, long committed) {
    if (saved < committed) {
      store.saveCommitted(last, committed);
      saved = committed;
      dueMillis = NEVER;
    }
  }
}
