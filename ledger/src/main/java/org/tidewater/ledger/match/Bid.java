package org.tidewater.ledger.match;

import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/** What the cash root keeps of a buyer's tagged lock while it has no seller. */
final class Bid extends Row {
  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide HASH = LAYOUT.wide();
  private static final Field CUTOFF = LAYOUT.moment();
  private static final Field STAGE = LAYOUT.bits(3);
  private static final Field TAG = LAYOUT.word();
  private static final Field REFUND = LAYOUT.word();
  private static final Field SERIAL = LAYOUT.word();
  private static final Field PROOF = LAYOUT.word();
  static final int WIDTH = LAYOUT.words();

  Bid(Rows<Void> rows, int slot) {
    super(rows, slot, WIDTH);
  }

  void fill(long serial, Attempt attempt, Tag tag, long refundMillis, Stage stage) {
    set(SERIAL, serial);
    set(HASH, attempt.hash());
    set(CUTOFF, attempt.cutoff().epochMillis());
    set(TAG, tag.bits());
    set(REFUND, refundMillis);
    set(STAGE, stage);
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

  Attempt attempt() {
    return new Attempt(hash(), new Cutoff(get(CUTOFF)));
  }

  Tag tag() {
    return new Tag(get(TAG));
  }

  Stage stage() {
    return get(STAGE, Stage.ALL);
  }

  long refundMillis() {
    return get(REFUND);
  }

  Proof proof() {
    return new Proof(get(PROOF));
  }

  void setProof(Proof proof) {
    set(PROOF, proof.bits());
  }

  StoredTrade stored() {
    return new StoredTrade(
        attempt(), tag(), refundMillis(), stage(), new Secret(get(PROOF), 0, 0, 0));
  }
}
