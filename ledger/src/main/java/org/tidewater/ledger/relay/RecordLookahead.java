package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/** Loads the records of one tree that some messages are about to need, and finds their holders. */
public final class RecordLookahead {
  /** What will be done with a record. */
  public enum Use {
    ADD,
    READ,
    /** It ends, and its accounts change. */
    POST
  }

  /** Hears of the instructions that hold records. */
  public interface Owners {
    void told(int slot);

    void posted(int slot, Direction direction);
  }

  private final Records records;
  private final Children children;
  private final HoldingLookahead holdings;
  private final long[] digests;
  private final Use[] uses;
  private final int[] slots;
  private int size;
  private int added;

  RecordLookahead(Records records, Children children, HoldingLookahead holdings, int mostKeys) {
    this.records = records;
    this.children = children;
    this.holdings = holdings;
    this.digests = new long[mostKeys];
    this.uses = new Use[mostKeys];
    this.slots = new int[mostKeys];
  }

  public void receiver(HashLock hash, Use use) {
    note(hash, Records.RECEIVER, use);
  }

  public void payment(Attempt attempt, Use use) {
    note(attempt.hash(), attempt.cutoff().epochMillis(), use);
  }

  private void note(HashLock hash, long qualifier, Use use) {
    added += use == Use.ADD ? 1 : 0;
    uses[size] = use;
    digests[size++] = records.digestOf(hash, qualifier);
  }

  public void omnibus(Link sender, Asset asset) {
    Child child = children.on(sender);
    if (child != null) {
      holdings.note(child.omnibus.id(), asset, false);
    }
  }

  public long loadKeys() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += records.index().touch(digests[i]);
    }
    return sum + records.rows().touchFree(added);
  }

  public long loadRows() {
    for (int i = 0; i < size; i++) {
      slots[i] = uses[i] == Use.ADD ? Rows.NONE : records.index().guess(digests[i]);
    }
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += slots[i] == Rows.NONE ? 0 : records.rows().touch(slots[i]);
    }
    return sum;
  }

  /** Notes what each record's holder will need, and forgets the records. */
  public long findHolders(@Nullable Owners owners) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      if (slots[i] != Rows.NONE) {
        sum += findHolder(records.at(slots[i]), uses[i] == Use.POST, owners);
      }
    }
    size = 0;
    added = 0;
    return sum;
  }

  private long findHolder(OpenRecord record, boolean posts, @Nullable Owners owners) {
    if (!record.isOwn()) {
      Child child = children.at(record.holderSlot());
      if (posts) {
        holdings.note(child.omnibus.id(), record.asset(), false);
      }
      return child.link.touch();
    } else if (owners != null && posts) {
      owners.posted(record.holderSlot(), record.direction());
    } else if (owners != null) {
      owners.told(record.holderSlot());
    }
    return 0;
  }
}
