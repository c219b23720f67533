package org.tidewater.ledger.posting;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.DetachedAccount;
import org.tidewater.ledger.book.LaterTrails;
import org.tidewater.ledger.book.Postable;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.value.Asset;

/**
 * Has postings and actions written {@link Behind} a busy ledger, many at a time. No decision reads
 * a posting, so the ledger goes on. Until {@link #catchUp}, the writer and the end of its tape
 * belong to that work. See journal/threads-under-one-log.md.
 */
final class PostingQueue {
  /**
   * Waking another thread takes as long as writing hundreds, so this many times the fewest wait.
   */
  private static final int BATCHES = 32;

  /** Postings that wait are under no checksum. */
  private static final int MOST_ENTRIES = 32;

  private static final int RECENT = 256;

  /** After so many it catches up, so that telling the book of their trails takes about 2 ms. */
  private static final int MOST_DETACHED = 1 << 16;

  private sealed interface Line {}

  private record Posting(
      long millis, Postable account, Asset asset, long amount, long balance, Cause cause)
      implements Line {}

  private record Act(long millis, Action action) implements Line {}

  private final Behind behind;
  private final LineWriter lines;
  private final Tape tape;
  private final LaterTrails trails;

  /** Omnibuses come again and again. By their ids' lowest bits; none while it has caught up. */
  private final @Nullable DetachedAccount[] recent = new DetachedAccount[RECENT];

  /** Not yet handed over. */
  private List<Line> postings = new ArrayList<>();

  private int entries;
  private int offered;
  private int detached;
  private boolean isBusy;
  private boolean hasCaughtUp = true;

  PostingQueue(Behind behind, LineWriter lines, Tape tape, LaterTrails trails) {
    this.trails = trails;
    this.behind = behind;
    this.lines = lines;
    this.tape = tape;
  }

  /** False if the caller is to write it. */
  boolean offer(long millis, Account account, Asset asset, long amount, long balance, Cause cause) {
    offered++;
    if (isBusy) {
      Postable postable = cause.childPosition() != 0 ? detachOnce(account) : detach(account);
      add(new Posting(millis, postable, asset, amount, balance, cause));
    }
    return isBusy;
  }

  /** The same. */
  boolean offer(long millis, Action action) {
    if (isBusy) {
      add(new Act(millis, action));
    }
    return isBusy;
  }

  private void add(Line line) {
    postings.add(line);
    hasCaughtUp = false;
  }

  private DetachedAccount detach(Account account) {
    detached++;
    return account.detached(trails);
  }

  private DetachedAccount detachOnce(Account omnibus) {
    int id = omnibus.id();
    DetachedAccount known = recent[id & (RECENT - 1)];
    if (known == null || known.id() != id) {
      known = detach(omnibus);
      recent[id & (RECENT - 1)] = known;
    }
    return known;
  }

  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  void endEntry() {
    entries = postings.isEmpty() ? 0 : entries + 1;
    if (detached >= MOST_DETACHED) {
      catchUp();
    } else if (entries == MOST_ENTRIES || postings.size() >= BATCHES * behind.fewestPostings()) {
      entries = 0;
      List<Line> all = postings;
      postings = new ArrayList<>(all.size());
      behind.add(() -> write(all));
    }
    // Entries of other messages may lie between those that settle.
    isBusy = offered == 0 ? isBusy : offered >= behind.fewestPostings();
    offered = 0;
  }

  /** Returns once every posting is on the tape, and every trail in the book. */
  void catchUp() {
    if (!hasCaughtUp()) {
      behind.await();
      write(postings);
      postings.clear();
      Arrays.fill(recent, null);
      trails.tellTheBook();
      detached = 0;
      hasCaughtUp = true;
    }
  }

  private void write(List<Line> all) {
    for (Line line : all) {
      if (line instanceof Posting one) {
        lines.post(
            one.millis(), one.account(), one.asset(), one.amount(), one.balance(), one.cause());
      } else if (line instanceof Act one) {
        lines.record(one.millis(), one.action());
      }
    }
    tape.checkAll();
  }
}
