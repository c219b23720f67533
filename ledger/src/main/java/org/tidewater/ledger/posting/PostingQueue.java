package org.tidewater.ledger.posting;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Postable;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Has the postings to children's omnibuses written {@link Behind} a busy ledger, many at a time. No
 * decision reads a posting, so the ledger goes on. Until {@link #catchUp}, the writer and the end
 * of its tape belong to that work. See journal/threads-under-one-log.md.
 */
final class PostingQueue {
  /** Stands in for an omnibus, so that the writer never touches the book. */
  private static final class StandIn implements Postable {
    private final Account account;
    private final int id;
    private final int pathHash;
    private final ByteWriter path = new ByteWriter(32);
    private int trailEnd;

    StandIn(Account account) {
      this.account = account;
      this.id = account.id();
      this.pathHash = account.pathHash();
      this.trailEnd = account.trailEnd(Trails.Kind.POSTINGS);
      account.writePath(path);
    }

    @Override
    public int id() {
      return id;
    }

    @Override
    public int pathHash() {
      return pathHash;
    }

    @Override
    public void writePath(ByteWriter out) {
      out.writeRaw(path.array(), 0, path.size());
    }

    @Override
    public int extendPostings(int stretch) {
      int before = trailEnd;
      trailEnd = stretch;
      return before;
    }

    void end() {
      var _ = account.extendPostings(trailEnd);
    }
  }

  /**
   * Waking another thread takes as long as writing hundreds, so this many times the fewest wait.
   */
  private static final int BATCHES = 32;

  /** Postings that wait are under no checksum. */
  private static final int MOST_ENTRIES = 32;

  private static final int RECENT = 64;

  private record Posting(
      long millis, StandIn omnibus, Asset asset, long amount, long balance, Cause cause) {}

  private final Behind behind;
  private final LineWriter lines;
  private final Tape tape;

  /** By their accounts' ids. There are none while it has caught up. */
  private final Map<Integer, StandIn> standIns = new LinkedHashMap<>();

  /** Some of the same, by their ids' lowest bits. */
  private final @Nullable StandIn[] recent = new StandIn[RECENT];

  /** Not yet handed over. */
  private List<Posting> postings = new ArrayList<>();

  private int entries;
  private int offered;
  private boolean isBusy;

  PostingQueue(Behind behind, LineWriter lines, Tape tape) {
    this.behind = behind;
    this.lines = lines;
    this.tape = tape;
  }

  /** False if the caller is to write it. */
  boolean offer(long millis, Account account, Asset asset, long amount, long balance, Cause cause) {
    if (cause.childPosition() == 0) {
      return false;
    }
    offered++;
    if (isBusy) {
      postings.add(new Posting(millis, standInFor(account), asset, amount, balance, cause));
    }
    return isBusy;
  }

  private StandIn standInFor(Account omnibus) {
    int id = omnibus.id();
    StandIn standIn = recent[id & (RECENT - 1)];
    if (standIn == null || standIn.id != id) {
      standIn = standIns.computeIfAbsent(id, _ -> new StandIn(omnibus));
      recent[id & (RECENT - 1)] = standIn;
    }
    return standIn;
  }

  boolean hasCaughtUp() {
    return standIns.isEmpty();
  }

  void endEntry() {
    entries = postings.isEmpty() ? 0 : entries + 1;
    if (entries == MOST_ENTRIES || postings.size() >= BATCHES * behind.fewestPostings()) {
      entries = 0;
      List<Posting> all = postings;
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
      standIns.values().forEach(StandIn::end);
      standIns.clear();
      Arrays.fill(recent, null);
    }
  }

  private void write(List<Posting> all) {
    for (Posting one : all) {
      lines.post(
          one.millis(), one.omnibus(), one.asset(), one.amount(), one.balance(), one.cause());
    }
    tape.checkAll();
  }
}
