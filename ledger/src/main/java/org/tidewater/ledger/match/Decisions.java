package org.tidewater.ledger.match;

import java.util.function.Supplier;
import java.util.stream.Stream;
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
 * What the cash root has towards deciding each trade whose seller has been sent READY or LOCKED.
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

  /** The seller's record points to it. */
  static final class Decision extends Row {
    private Decision(Rows<Void> rows, int slot) {
      super(rows, slot, WIDTH);
    }

    /** Of its bid. An attempt that began with READY has none. */
    Tag tag() {
      return new Tag(get(TAG));
    }

    /** A seller by ticket on an old route adds no tag. After READY nobody has one. */
    boolean goesWith(Tag matched) {
      long difference = get(TAG) ^ matched.bits();
      return difference == get(PROOF) || difference == 0;
    }

    /** When its bid is refunded, if the seller declines. */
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

    private Proof proof() {
      return new Proof(get(PROOF));
    }

    void setProof(Proof proof) {
      set(PROOF, proof.bits());
    }

    private void fill(Tag tag, long refundMillis) {
      set(STAGE, Stage.TAKEN);
      set(TAG, tag.bits());
      set(REFUND, refundMillis);
    }

    private void restore(StoredTrade stored) {
      set(STAGE, stored.stage());
      set(SECRET, stored.kept());
    }
  }

  private final Rows<Void> rows = new Rows<>(WIDTH);

  Decision begin(OpenRecord seller, Tag tag, long refundMillis) {
    Decision decision = new Decision(rows, rows.add());
    decision.fill(tag, refundMillis);
    seller.setDecisionSlot(decision.slot());
    return decision;
  }

  @Nullable Decision of(OpenRecord seller) {
    return seller.decisionSlot() == Rows.NONE ? null : new Decision(rows, seller.decisionSlot());
  }

  void end(OpenRecord seller) {
    if (seller.decisionSlot() != Rows.NONE) {
      rows.remove(seller.decisionSlot());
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

  Supplier<Stream<StoredTrade>> freeze(FrozenRecords records) {
    Rows<Void> frozen = rows.freeze();
    return () ->
        sellers(records)
            .map(seller -> {
              Decision one = new Decision(frozen, seller.decisionSlot());
              return new StoredTrade(
                  seller.attempt(), one.tag(), one.refundMillis(), one.stage(), one.secret());
            });
  }

  private static Stream<OpenRecord> sellers(FrozenRecords records) {
    return records.oldestFirst(record -> record.decisionSlot() != Rows.NONE).stream();
  }

  /** Version 4 had none, so they are stored apart. */
  Section proofs(Supplier<FrozenRecords> records) {
    return new Section(
        "bid-proofs",
        () -> {
          Rows<Void> frozen = rows.freeze();
          FrozenRecords all = records.get();
          return out ->
              sellers(all)
                  .forEach(
                      seller -> new Decision(frozen, seller.decisionSlot()).proof().write(out));
        },
        in ->
            sellers(records.get())
                .forEach(
                    seller -> new Decision(rows, seller.decisionSlot()).setProof(Proof.read(in))));
  }

  void restore(OpenRecord seller, StoredTrade stored) {
    begin(seller, stored.tag(), stored.refundMillis()).restore(stored);
  }
}
