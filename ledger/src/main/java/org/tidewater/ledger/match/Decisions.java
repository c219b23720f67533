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
  private static final int WIDTH = LAYOUT.words();

  /** The seller's record points to it, or the lock's while that has no seller. */
  static final class Decision extends Row {
    private Decision(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    private Decision(Rows<Void> rows, Stage stage, Tag tag, Proof proof, long refundMillis) {
      super(rows, WIDTH, Unfilled.ROW);
      fill(REFUND, refundMillis);
      fill(STAGE, stage);
      fill(TAG, tag.bits());
      fill(PROOF, proof.bits());
      fill(SECRET, 0, 0, 0, 0);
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

    private void keep(Secret words) {
      set(SECRET, words);
    }

    private StoredTrade stored(OpenRecord record) {
      Secret kept = stage().hasSeller() ? secret() : new Secret(get(PROOF), 0, 0, 0);
      return new StoredTrade(record.attempt(), tag(), refundMillis(), stage(), kept);
    }
  }

  private final Rows<Void> rows;

  Decisions() {
    this(new Rows<>(WIDTH));
  }

  private Decisions(Rows<Void> rows) {
    this.rows = rows;
  }

  Decision begin(OpenRecord record, Stage stage, Tag tag, Proof proof, long refundMillis) {
    Decision decision = new Decision(rows, stage, tag, proof, refundMillis);
    record.setDecisionSlot(decision.slot());
    return decision;
  }

  @Nullable Decision of(OpenRecord record) {
    return record.decisionSlot() == Rows.NONE ? null : at(record);
  }

  /** Of a record that has one. */
  Decision at(OpenRecord record) {
    return new Decision(rows, record.decisionSlot());
  }

  void end(OpenRecord record) {
    if (record.decisionSlot() != Rows.NONE) {
      rows.remove(record.decisionSlot());
      record.setDecisionSlot(Rows.NONE);
    }
  }

  /** Only starts its load. */
  long touch(int slot) {
    return rows.touch(slot);
  }

  long touchFree(int count) {
    return rows.touchFree(count);
  }

  long heapBytes() {
    return (long) ROW_BYTES * rows.size();
  }

  /** As they are now, for any one thread to read. */
  Decisions freeze() {
    return new Decisions(rows.freeze());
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
