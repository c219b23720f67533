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

  /** Of each record's child. */
  private final int[] childSlots;

  private int size;
  private int added;

  RecordLookahead(Records records, Children children, HoldingLookahead holdings, int mostKeys) {
    this.childSlots = new int[mostKeys];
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

  public void payment(HashLock hash, long cutoffMillis, Use use) {
    note(hash, cutoffMillis, use);
  }

  private void note(HashLock hash, long qualifier, Use use) {
    added += use == Use.ADD ? 1 : 0;
    uses[size] = use;
    digests[size++] = records.digestOf(hash, qualifier);
  }

  public void omnibus(Link sender, Asset asset) {
    Child child = children.on(sender);
    if (child != null) {
      holdings.note(child.account, asset, false);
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
    int held = 0;
    for (int i = 0; i < size; i++) {
      if (slots[i] != Rows.NONE) {
        held += noteHolder(records.at(slots[i]), uses[i] == Use.POST, owners, held) ? 1 : 0;
      }
    }
    // A chain of five loads leads to an outbox, and only a loop this short has many on their way.
    long sum = 0;
    for (int i = 0; i < held; i++) {
      sum += children.at(childSlots[i]).link.touch();
    }
    size = 0;
    added = 0;
    return sum;
  }

  /** True if that is a child, which then takes this place in the arrays. */
  private boolean noteHolder(OpenRecord record, boolean posts, @Nullable Owners owners, int place) {
    if (!record.isOwn()) {
      if (posts) {
        holdings.note(children.at(record.holderSlot()).account, record.asset(), false);
      }
      childSlots[place] = record.holderSlot();
    } else if (owners != null && posts) {
      owners.posted(record.holderSlot(), record.direction());
    } else if (owners != null) {
      owners.told(record.holderSlot());
    }
    return !record.isOwn();
  }
}
