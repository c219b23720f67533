package org.tidewater.ledger.match;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/**
 * What a venue keeps beside a record: the marks of a lock that waits for its receiver, and at the
 * cash root what it has towards deciding each trade whose seller has been sent READY or LOCKED.
 */
final class Decisions {
  private static final int ROW_BYTES = 64;

  private static final RowLayout LAYOUT = new RowLayout();
  private static final Field REFUND = LAYOUT.moment();
  private static final Field STAGE = LAYOUT.bits(3);
  private static final Field TAG = LAYOUT.word();
  private static final Field PROOF = LAYOUT.word();
  private static final RowLayout.Wide SECRET = LAYOUT.wide();

  // Only the first to come of the secret and the memo is kept.
  private static final Field MEMO_0 = SECRET.word(0);
  private static final Field MEMO_1 = SECRET.word(1);
  private static final Field MEMO_2 = SECRET.word(2);

  /** A lock that waits has neither, and keeps its record's slot there. */
  private static final Field LOCK = SECRET.word(0);

  private static final int WIDTH = LAYOUT.words();

  /** The seller's record points to it, or the lock's while that has no seller. */
  static final class Decision extends Row {
    private Decision(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    private Decision(
        Rows<Void> rows, Stage stage, Tag tag, Proof proof, long refundMillis, int lock) {
      super(rows, WIDTH, Unfilled.ROW);
      fill(REFUND, refundMillis);
      fill(STAGE, stage);
      fill(TAG, tag.bits());
      fill(PROOF, proof.bits());
      fill(SECRET, lock, 0, 0, 0);
      filled(WIDTH);
    }

    /** Of its lock. An attempt that began with READY has none. */
    Tag tag() {
      return new Tag(get(TAG));
    }

    /** A seller by ticket on an old route adds no tag. After READY nobody has one. */
    boolean goesWith(Tag matched) {
      long difference = get(TAG) ^ matched.bits();
      return difference == get(PROOF) || difference == 0;
    }

    /** When its lock is refunded, if no receiver takes it. */
    long refundMillis() {
      return get(REFUND);
    }

    Stage stage() {
      return get(STAGE, Stage.ALL);
    }

    Secret secret() {
      return getSecret(SECRET);
    }

    Memo memo() {
      return new Memo(get(MEMO_0), get(MEMO_1), get(MEMO_2));
    }

    void claimed(Secret secret) {
      set(STAGE, Stage.CLAIMED);
      set(SECRET, secret);
    }

    void vouched(Memo memo) {
      set(STAGE, Stage.VOUCHED);
      set(MEMO_0, memo.word0());
      set(MEMO_1, memo.word1());
      set(MEMO_2, memo.word2());
    }

    Proof proof() {
      return new Proof(get(PROOF));
    }

    void restoreTag(Tag tag) {
      set(TAG, tag.bits());
    }

    private void set(Proof proof) {
      set(PROOF, proof.bits());
    }

    private int lock() {
      return (int) get(LOCK);
    }

    private void keep(Secret words) {
      set(SECRET, words);
    }

    private StoredTrade stored(OpenRecord record) {
      Secret kept = stage().hasSeller() ? secret() : new Secret(get(PROOF), 0, 0, 0);
      return new StoredTrade(record.attempt(), tag(), refundMillis(), stage(), kept);
    }
  }

  private final Rows<Void> rows;

  /** Few wait at a time, so apart from the rest they and their timers stay in the cache. */
  private final Rows<Void> waiting;

  private final Timers waits = new Timers();

  Decisions() {
    this(new Rows<>(WIDTH), new Rows<>(WIDTH));
  }

  private Decisions(Rows<Void> rows, Rows<Void> waiting) {
    this.rows = rows;
    this.waiting = waiting;
  }

  /** Of a seller. */
  Decision begin(OpenRecord record, Stage stage, Tag tag, Proof proof, long refundMillis) {
    Decision decision = new Decision(rows, stage, tag, proof, refundMillis, 0);
    record.setDecisionSlot(decision.slot());
    return decision;
  }

  void beginWait(OpenRecord lock, Stage stage, Tag tag, Proof proof, long refundMillis) {
    int slot = new Decision(waiting, stage, tag, proof, refundMillis, lock.slot()).slot();
    lock.setDecisionSlot(slot);
    waits.set(slot, refundMillis, lock.serial());
  }

  /** Returns its marks, which can be read until another lock waits. */
  Decision endWait(OpenRecord lock) {
    Decision marks = at(lock);
    waits.clear(marks.slot());
    waiting.remove(marks.slot());
    lock.setDecisionSlot(Rows.NONE);
    return marks;
  }

  int waitingLocks() {
    return waiting.size();
  }

  /** The slot of the first lock's record that has waited its time, or {@link Rows#NONE}. */
  int firstDue(long nowMillis) {
    return waits.isDue(nowMillis) ? new Decision(waiting, waits.first()).lock() : Rows.NONE;
  }

  /** The earlier of this time and the end of the first wait. */
  long nextMillis(long latestMillis) {
    return waits.nextMillis(latestMillis);
  }

  @Nullable Decision of(OpenRecord record) {
    return record.decisionSlot() == Rows.NONE ? null : at(record);
  }

  /** Of a record that has one. */
  Decision at(OpenRecord record) {
    return new Decision(record.isPayment() ? waiting : rows, record.decisionSlot());
  }

  void end(OpenRecord seller) {
    if (seller.decisionSlot() != Rows.NONE) {
      rows.remove(seller.decisionSlot());
      seller.setDecisionSlot(Rows.NONE);
    }
  }

  /** Only starts the load of a seller's. */
  long touch(int slot) {
    return rows.touch(slot);
  }

  long touchFree(int count) {
    return rows.touchFree(count);
  }

  long heapBytes() {
    return (long) ROW_BYTES * (rows.size() + waiting.size());
  }

  /** As they are now, for any one thread to read. */
  Decisions freeze() {
    return new Decisions(rows.freeze(), waiting.freeze());
  }

  StoredTrade stored(OpenRecord record) {
    return at(record).stored(record);
  }

  static List<OpenRecord> sellers(FrozenRecords records) {
    return records.oldestFirst(record -> !record.isPayment() && record.decisionSlot() != Rows.NONE);
  }

  /** Version 4 had none, so they are stored apart. */
  Section proofs(Supplier<FrozenRecords> records) {
    return new Section(
        "bid-proofs",
        () -> {
          Decisions frozen = freeze();
          FrozenRecords all = records.get();
          return out -> sellers(all).forEach(seller -> frozen.at(seller).proof().write(out));
        },
        in -> sellers(records.get()).forEach(seller -> at(seller).set(Proof.read(in))));
  }

  void restore(OpenRecord seller, StoredTrade stored) {
    begin(seller, stored.stage(), stored.tag(), Proof.NONE, stored.refundMillis())
        .keep(stored.kept());
  }
}
