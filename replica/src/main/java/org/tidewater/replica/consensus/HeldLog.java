package org.tidewater.replica.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;

/** The entries that a replica holds, and how far they are committed and applied. */
public final class HeldLog {
  private final RaftContext context;
  private final RaftLog log;
  private final Retention retention;
  private final CommitMark commitMark;
  private long committed;
  private long polled;

  HeldLog(RaftContext context, RaftLog log, Retention retention, long applied) {
    this.context = context;
    this.log = log;
    this.retention = retention;
    commitMark = new CommitMark(context.store(), applied, log.lastIndex());
    committed = applied;
    polled = applied;
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  /** One that it holds. */
  public Entry entry(long index) {
    return log.entry(index);
  }

  long committed() {
    return committed;
  }

  void commitThrough(long index) {
    committed = Math.max(committed, index);
  }

  /** Drops what nobody needs, and returns when the commit is next to be saved. */
  long flush(@Nullable Replication leading, long nowMillis) {
    retention.trim(leading, polled, nowMillis);
    return commitMark.step(log.last(), committed, nowMillis);
  }

  /** Makes the log agree with a run, and returns false if the run does not join on to it. */
  boolean take(EntryRun run) {
    if (run.previous().index() > log.lastIndex() || log.contradicts(run.previous())) {
      return false;
    }
    List<Entry> entries = run.entries();
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.index() > log.lastIndex() || log.contradicts(entry.position())) {
        if (entry.index() <= committed) {
          return false;
        }
        append(new EntryRun(log.position(entry.index() - 1), entries.subList(i, entries.size())));
        break;
      }
    }
    return true;
  }

  void append(EntryRun run) {
    run.entries().forEach(log::add);
    commitMark.save(run, committed);
  }

  /** Whether it still has all that follows this index. */
  public boolean reachesBackTo(long index) {
    return index >= log.start().index();
  }

  /** Whether its log has this very entry, and all that follows it. */
  public boolean continuesFrom(Position entry) {
    return reachesBackTo(entry.index()) && holds(entry);
  }

  /** From an index that it reaches back to, up to the entry that fills {@code mostBytes}. */
  public EntryRun entriesAfter(long index, long mostBytes) {
    return log.after(index, mostBytes);
  }

  /**
   * What a leader's log has between two of its positions, or null unless this one is sure to have
   * the same. Two logs that have the same entry agree up to it.
   */
  public @Nullable EntryRun between(Position previous, Position last) {
    return previous.index() <= last.index() && continuesFrom(previous) && holds(last)
        ? log.between(previous.index(), last.index())
        : null;
  }

  public long bytesBetween(long after, long through) {
    return log.bytesBetween(after, through);
  }

  /** Takes a keeper's entries, before it follows anybody. Returns whether they joined on. */
  public boolean absorb(EntryRun run, long committedThere) {
    retention.trim(null, polled, context.clock().monotonicMillis());
    if (!take(run)) {
      return false;
    }
    committed = Math.max(committed, Math.min(committedThere, run.last().index()));
    return true;
  }

  boolean holds(Position entry) {
    return entry.index() <= log.lastIndex() && !log.contradicts(entry);
  }

  /** Has the next sync record all that is known to be committed. */
  public void saveCommitted() {
    commitMark.saveNow(log.last(), committed);
  }

  public boolean hasCommitted() {
    return polled < committed;
  }

  /** How many committed entries have yet to be applied. */
  public long unpolled() {
    return committed - polled;
  }

  public long unpolledBytes() {
    return log.bytesBetween(polled, committed);
  }

  /** The next entry to apply. */
  public @Nullable Entry pollCommitted() {
    return hasCommitted() ? log.entry(++polled) : null;
  }

  /** The log after a position that it holds, or null if that part has been trimmed. */
  public @Nullable EntryRun after(Position position) {
    if (position.index() < log.start().index()) {
      return null;
    }
    return position.index() >= log.lastIndex()
        ? EntryRun.emptyAfter(position)
        : new EntryRun(position, log.after(position.index(), Long.MAX_VALUE).entries());
  }
}
