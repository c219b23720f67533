package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.KeptRun.Status;

/**
 * One run. It takes appends as a Raft follower would. Entries that a later leader may replace stay
 * in memory until they are committed or the run is closed, and in the vault's notes.
 */
final class Run {
  /** A leader has far fewer in flight. */
  private static final int MOST_UNCOMMITTED = 256;

  private static final int READ_BYTES = 1 << 20;
  private static final int READ_ENTRIES = 2_048;

  private final Locker locker;
  private final CoverTag tag;
  private final byte[] label;
  private final Chain chain;
  private final List<Entry> tail = new ArrayList<>();

  /** The index in each note since the first that is not in the chain. */
  private final Queue<Long> noted = new ArrayDeque<>();

  private Status status = Status.OPEN;
  private boolean taken;
  private int term;
  private Position committed;

  /** Where it ended when it was closed, if its files have since lost any of that. */
  private @Nullable Position lostEnd;

  Run(Locker locker, CoverTag tag, byte[] label, int term, Chain chain) {
    this.locker = locker;
    this.tag = tag;
    this.label = label;
    this.term = term;
    this.chain = chain;
    this.committed = chain.end();
  }

  /** One that was not closed has whatever reached the disk. */
  static Run broken(Locker locker, KeptRun saved, Chain chain) throws IOException {
    Run run =
        new Run(
            locker, saved.tag(), saved.label(), Math.max(saved.term(), chain.end().term()), chain);
    run.taken = saved.taken();
    run.status = Status.BROKEN;
    run.replayNotes();
    return run;
  }

  private void replayNotes() throws IOException {
    for (byte[] bytes : locker.vault().notes(locker.ledger())) {
      TailNote note = TailNote.of(bytes);
      if (note.run().equals(tag)
          && note.entry().index() > committed.index()
          && joinsAt(note.previous())) {
        var _ = hold(note.entry());
        commitThrough(Math.min(note.committed(), note.entry().index()));
      }
    }
  }

  /** It was whole on disk before it was called closed, so anything that it lacks is damage. */
  static Run closed(Locker locker, KeptRun saved, Chain chain) {
    Run run = new Run(locker, saved.tag(), saved.label(), saved.term(), chain);
    run.taken = saved.taken();
    run.status = Status.CLOSED;
    run.committed = saved.committed();
    try {
      for (long index = saved.committed().index() + 1; index <= saved.last().index(); index++) {
        run.tail.add(locker.readEntry(run.tailFile(), run.tail.size(), index));
      }
      run.lostEnd = chain.reaches(saved.committed()) ? null : saved.last();
    } catch (IOException e) {
      run.lostEnd = saved.last();
    }
    return run;
  }

  boolean isDamaged() {
    return lostEnd != null;
  }

  CoverTag tag() {
    return tag;
  }

  Chain chain() {
    return chain;
  }

  long committedIndex() {
    return committed.index();
  }

  KeptRun account() {
    return new KeptRun(tag, label, status, taken, term, committed, last(), chain.base());
  }

  private Position last() {
    if (lostEnd != null) {
      return lostEnd;
    }
    return tail.isEmpty() ? committed : tail.getLast().position();
  }

  /** Whether a leader of this term may write to it. If so, none of an earlier one may again. */
  boolean follows(int leaderTerm) {
    if (status != Status.OPEN || leaderTerm < term) {
      return false;
    }
    term = leaderTerm;
    return true;
  }

  boolean canBeContinuedFrom(Position from) {
    return status != Status.BROKEN
        && !isDamaged()
        && chain.base() != null
        && chain.end().equals(from);
  }

  /** Returns whether the entries joined on. */
  boolean append(EntryRun entries, long leaderCommitted) throws IOException {
    if (!joinsAt(entries.previous())
        || entries.last().index() - leaderCommitted > MOST_UNCOMMITTED) {
      return false;
    }
    Position previous = entries.previous();
    for (Entry entry : entries.entries()) {
      if (entry.index() == committed.index() && contradicts(entry.position())) {
        return false;
      }
      if (hold(entry)) {
        noted.add(entry.index());
        byte[] note = new TailNote(tag, previous, leaderCommitted, entry).toBytes();
        locker.vault().note(locker.ledger(), note, noted.size());
      }
      previous = entry.position();
    }
    commitThrough(Math.min(leaderCommitted, entries.last().index()));
    return true;
  }

  private boolean joinsAt(Position previous) {
    return previous.index() <= last().index() && !contradicts(previous);
  }

  /** Returns whether it is new here. */
  private boolean hold(Entry entry) {
    if (contradicts(entry.position())) {
      tail.subList(place(entry.index()), tail.size()).clear();
    }
    return entry.index() > last().index() && tail.add(entry);
  }

  private void commitThrough(long through) throws IOException {
    if (through > committed.index()) {
      List<Entry> done = tail.subList(0, place(through) + 1);
      for (Entry entry : done) {
        chain.add(entry);
      }
      done.clear();
      committed = chain.end();
    }
    while (!noted.isEmpty() && noted.element() <= through) {
      noted.remove();
    }
  }

  private boolean contradicts(Position other) {
    if (other.index() < committed.index() || other.index() > last().index()) {
      return false;
    }
    return other.index() == committed.index()
        ? !other.equals(committed)
        : tail.get(place(other.index())).term() != other.term();
  }

  private int place(long index) {
    return Math.toIntExact(index - committed.index() - 1);
  }

  /** Returns whether that is news. */
  boolean take() {
    boolean news = !taken;
    taken = true;
    return news;
  }

  void close() throws IOException {
    if (status == Status.OPEN) {
      status = Status.CLOSED;
      for (Entry entry : tail) {
        locker.append(tailFile(), entry);
      }
      locker.fence();
    }
  }

  boolean isOpen() {
    return status == Status.OPEN;
  }

  /** Its leader is then refused, and opens another run with a whole new base. */
  void abandon() {
    status = Status.BROKEN;
  }

  boolean isTaken() {
    return taken;
  }

  KeeperFrame.Found read(long nonce, Position after) throws IOException {
    if (isDamaged()) {
      throw new IOException("its files have lost some of what they held when it was closed");
    }
    KeptRun.Base base = chain.base();
    if (base == null || after.index() < base.position().index()) {
      return new KeeperFrame.Missing(nonce, KeeperFrame.Lack.TRIMMED);
    }
    if (after.index() > last().index()
        || !after.equals(
            after.index() == base.position().index()
                ? base.position()
                : entry(after.index()).position())) {
      return new KeeperFrame.Missing(nonce, KeeperFrame.Lack.FORKED);
    }
    List<Entry> entries = new ArrayList<>();
    long end = Math.min(last().index(), after.index() + READ_ENTRIES);
    long bytes = 0;
    for (long index = after.index() + 1; index <= end && bytes < READ_BYTES; index++) {
      entries.add(entry(index));
      bytes += entries.getLast().body().length;
    }
    return new KeeperFrame.Entries(nonce, new EntryRun(after, entries));
  }

  private Entry entry(long index) throws IOException {
    return index <= committed.index() ? chain.entry(index) : tail.get(place(index));
  }

  Stream<String> files() {
    return Stream.concat(chain.files(), Stream.of(tailFile()));
  }

  private String tailFile() {
    return Locker.name("tail", tag.bits());
  }
}
