package org.tidewater.ledger.match;

import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteWriter;

/** What the cash root keeps of a buyer's tagged lock, beside the relay's record of it. */
final class Bid extends Row {
  enum Stage {
    /** No seller has been told of it. */
    WAITING,
    /** The seller has been sent LOCKED. It settles on both of the next two. */
    TAKEN,
    CLAIMED,
    /** The securities root has matched the shares to the bidder's EXPECT. */
    VOUCHED,
    /** The seller has been let go, and the buyer's refund is not due yet. */
    DECLINED
  }

  static final Stage[] STAGES = Stage.values();

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide HASH = LAYOUT.wide();
  private static final Field CUTOFF = LAYOUT.moment();
  private static final Field STAGE = LAYOUT.bits(3);
  private static final Field TAG = LAYOUT.word();
  private static final Field REFUND = LAYOUT.word();
  private static final Field SERIAL = LAYOUT.word();
  private static final RowLayout.Wide SECRET = LAYOUT.wide();

  /** It has gone to the seller before the secret comes. */
  private static final Field PROOF = SECRET.firstWord();

  private static final Field MEMO_0 = LAYOUT.word();
  private static final Field MEMO_1 = LAYOUT.word();
  private static final Field MEMO_2 = LAYOUT.word();
  static final int WIDTH = LAYOUT.words();

  Bid(Rows<Void> rows, int slot) {
    super(rows, slot);
  }

  void fill(long serial, Attempt attempt, Tag tag, long refundMillis) {
    set(SERIAL, serial);
    set(HASH, attempt.hash());
    set(CUTOFF, attempt.cutoff().epochMillis());
    set(TAG, tag.bits());
    set(REFUND, refundMillis);
  }

  /** Greater for a younger bid. */
  long serial() {
    return get(SERIAL);
  }

  boolean hasHash(HashLock hash) {
    return holds(HASH, hash);
  }

  HashLock hash() {
    return getHash(HASH);
  }

  long cutoffMillis() {
    return get(CUTOFF);
  }

  Attempt attempt() {
    return new Attempt(hash(), new Cutoff(cutoffMillis()));
  }

  Tag tag() {
    return new Tag(get(TAG));
  }

  Stage stage() {
    return get(STAGE, STAGES);
  }

  void become(Stage stage) {
    set(STAGE, stage);
  }

  boolean hasSeller() {
    return stage() != Stage.WAITING && stage() != Stage.DECLINED;
  }

  /** When it is refunded, if nothing changes. */
  long endMillis() {
    return hasSeller() ? cutoffMillis() : get(REFUND);
  }

  /** Of one that is {@link Stage#WAITING}. */
  Proof proof() {
    return new Proof(get(PROOF));
  }

  void setProof(Proof proof) {
    set(PROOF, proof.bits());
  }

  /** Of one that is {@link Stage#CLAIMED}. */
  Secret secret() {
    return getSecret(SECRET);
  }

  void setSecret(Secret secret) {
    set(SECRET, secret);
  }

  /** Of one that is {@link Stage#VOUCHED}. */
  Memo memo() {
    return new Memo(get(MEMO_0), get(MEMO_1), get(MEMO_2));
  }

  void setMemo(Memo memo) {
    set(MEMO_0, memo.word0());
    set(MEMO_1, memo.word1());
    set(MEMO_2, memo.word2());
  }

  void write(ByteWriter out) {
    attempt().write(out);
    tag().write(out);
    secret().write(out.writeLong(get(REFUND)).writeEnum(stage()));
  }
}
