package org.tidewater.ledger.posting;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Postable;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Has the postings to children's omnibuses written {@link Behind} a busy ledger, an entry's at a
 * time. No decision reads a posting, so the ledger goes on. Until {@link #catchUp}, the writer and
 * the end of its tape belong to that work. See journal/threads-under-one-log.md.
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

  private record Posting(
      long millis, StandIn omnibus, Asset asset, long amount, long balance, Cause cause) {}

  private final Behind behind;
  private final LineWriter lines;
  private final Tape tape;

  /** By their accounts' ids. There are none while it has caught up. */
  private final Map<Integer, StandIn> standIns = new LinkedHashMap<>();

  /** Of this entry, and not yet handed over. */
  private List<Posting> postings = new ArrayList<>();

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
    StandIn standIn = standIns.get(omnibus.id());
    if (standIn == null) {
      standIn = new StandIn(omnibus);
      standIns.put(standIn.id(), standIn);
    }
    return standIn;
  }

  boolean hasCaughtUp() {
    return standIns.isEmpty();
  }

  void endEntry() {
    if (!postings.isEmpty()) {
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
    }
  }

  private void write(List<Posting> all) {
    for (Posting one : all) {
      lines.post(one.millis(), one.omnibus(), one.asset(), one.amount(), one.balance(), one.cause());
    }
    tape.checkAll();
  }
}
