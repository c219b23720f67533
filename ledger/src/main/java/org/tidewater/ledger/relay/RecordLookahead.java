package org.tidewater.ledger.relay;

import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;

/** Loads the records of one tree that some messages are about to need, and finds their holders. */
public final class RecordLookahead {
  /** Hears of the instructions that hold records. */
  public interface Owners {
    void party(int slot, boolean posts);
  }

  private final Records records;
  private final Children children;
  private final HoldingLookahead holdings;
  private final Digests digests;
  private final boolean[] posting;
  private final int[] slots;

  RecordLookahead(Records records, Children children, HoldingLookahead holdings, int mostKeys) {
    this.records = records;
    this.children = children;
    this.holdings = holdings;
    this.digests = new Digests(mostKeys);
    this.posting = new boolean[mostKeys];
    this.slots = new int[mostKeys];
  }

  /** {@code posts} says that the record's accounts will change too. */
  public void receiver(HashLock hash, boolean posts) {
    note(hash, Records.RECEIVER, posts);
  }

  public void payment(Attempt attempt, boolean posts) {
    note(attempt.hash(), attempt.cutoff().epochMillis(), posts);
  }

  private void note(HashLock hash, long qualifier, boolean posts) {
    posting[digests.size()] = posts;
    digests.add(records.digestOf(hash, qualifier));
  }

  public void omnibus(Link sender, Asset asset) {
    Child child = children.on(sender);
    if (child != null) {
      holdings.note(child.omnibus.id(), asset);
    }
  }

  public long run(Owners owners) {
    int size = digests.size();
    Index index = records.index();
    long sum = digests.touch(index);
    for (int i = 0; i < size; i++) {
      slots[i] = index.guess(digests.get(i));
    }
    for (int i = 0; i < size; i++) {
      sum += slots[i] == Rows.NONE ? 0 : records.touch(slots[i]);
    }
    for (int i = 0; i < size; i++) {
      if (slots[i] != Rows.NONE) {
        sum += follow(records.at(slots[i]), posting[i], owners);
      }
    }
    return sum;
  }

  private long follow(OpenRecord record, boolean posts, Owners owners) {
    if (record.isOwn()) {
      owners.party(record.holderSlot(), posts);
      return 0;
    }
    Child child = children.at(record.holderSlot());
    if (posts) {
      holdings.note(child.omnibus.id(), record.leg().asset());
    }
    return child.link.touch();
  }
}
