package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/**
 * Loads the records of one tree that some messages are about to need, and finds their holders. They
 * are listed by what will be done with them, so that no loop has to ask.
 */
public final class RecordLookahead {
  /** Hears of the instructions that hold records. */
  public interface Owners {
    void told(int slot);

    void posted(int slot, Direction direction);
  }

  /** Records that one stretch names. */
  private final class Named {
    /** Their digests, and then the slots of those that are found. */
    final long[] keys;

    int size;

    Named(int most) {
      keys = new long[most];
    }

    void add(HashLock hash, long qualifier) {
      keys[size++] = records.digestOf(hash, qualifier);
    }

    long loadKeys() {
      return records.index().touch(keys, size);
    }

    long loadRows() {
      int found = 0;
      for (int i = 0; i < size; i++) {
        int slot = records.index().guess(keys[i]);
        keys[found] = slot;
        found += slot == Rows.NONE ? 0 : 1;
      }
      size = found;
      long sum = 0;
      for (int i = 0; i < found; i++) {
        sum += records.rows().touch(slot(i));
      }
      return sum;
    }

    int slot(int place) {
      return (int) keys[place];
    }
  }

  private final Records records;
  private final Children children;
  private final HoldingLookahead holdings;
  private final Named added;
  private final Named read;

  /** They end, and their accounts change. */
  private final Named posted;

  /** Those whose outboxes are yet to be loaded. */
  private final int[] childSlots;

  private int childCount;

  /** A bit for each child that this entry has named. One that shares a bit only misses its load. */
  private long seenChildren;

  RecordLookahead(Records records, Children children, HoldingLookahead holdings, int mostKeys) {
    this.records = records;
    this.children = children;
    this.holdings = holdings;
    this.added = new Named(mostKeys);
    this.read = new Named(mostKeys);
    this.posted = new Named(mostKeys);
    this.childSlots = new int[mostKeys];
  }

  public void note(Link sender, MessageView message) {
    Named list =
        switch (message.type()) {
          case EXPECT, LOCK -> added;
          case SETTLED, REFUNDED -> posted;
          case READY, LOCKED, CLAIM, WITHDRAW, GONE, DECLINE -> read;
        };
    list.add(message.hash(), Records.qualifierOf(message));
    Child child = message.type() == MessageView.Type.LOCK ? children.on(sender) : null;
    if (child != null) {
      holdings.note(child.account, message.asset(), false);
    }
  }

  /** An instruction here is about to send it, as for the next. */
  public void ownExpect(HashLock hash) {
    added.add(hash, Records.RECEIVER);
  }

  public void ownLock(HashLock hash, long cutoffMillis) {
    added.add(hash, cutoffMillis);
  }

  public long loadKeys() {
    return added.loadKeys()
        + read.loadKeys()
        + posted.loadKeys()
        + records.rows().touchFree(added.size);
  }

  public long loadRows() {
    return read.loadRows() + posted.loadRows();
  }

  /** Notes what each record's holder will need, and forgets the records. */
  public long findHolders(@Nullable Owners owners) {
    Rows<Void> rows = records.rows();
    for (int i = 0; i < read.size; i++) {
      int holder = OpenRecord.holderSlot(rows, read.slot(i));
      if (!OpenRecord.isOwn(rows, read.slot(i))) {
        noteChild(holder);
      } else if (owners != null) {
        owners.told(holder);
      }
    }
    for (int i = 0; i < posted.size; i++) {
      int slot = posted.slot(i);
      int holder = OpenRecord.holderSlot(rows, slot);
      if (!OpenRecord.isOwn(rows, slot)) {
        noteChild(holder);
        holdings.note(children.at(holder).account, OpenRecord.asset(rows, slot), false);
      } else if (owners != null) {
        owners.posted(holder, OpenRecord.direction(rows, slot));
      }
    }
    // A chain of five loads leads to an outbox, and only a loop this short has many on their way.
    long sum = 0;
    for (int i = 0; i < childCount; i++) {
      sum += children.at(childSlots[i]).link.touch();
    }
    childCount = 0;
    added.size = 0;
    read.size = 0;
    posted.size = 0;
    return sum;
  }

  private void noteChild(int slot) {
    childSlots[childCount] = slot;
    childCount += (int) (~seenChildren >>> slot) & 1;
    seenChildren |= 1L << slot;
  }
}
