package org.tidewater.ledger.seal;

import javax.crypto.Cipher;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Memo;

/**
 * Makes a batch of vias, memos and marks, each masked with AES of its lock. Places count from 0,
 * and none may be skipped.
 */
public final class Masks {
  /** How many places a memo takes. */
  public static final int OF_A_MEMO = 2;

  // What a mask is for.
  private static final int VIA = 0;
  private static final int MEMO = 1;
  static final int MARK = 3;

  /** Stands for a via that comes to zero, which would read as none. */
  private static final int ILLEGIBLE = 1;

  private final Blocks blocks;

  Masks(Cipher cipher) {
    blocks = new Blocks(cipher);
  }

  /** {@code cutoffMillis} is 0 for an EXPECT. */
  public void setVia(int place, HashLock hash, long cutoffMillis) {
    set(place, hash, cutoffMillis, VIA);
  }

  public void setMemo(int place, HashLock hash, long cutoffMillis) {
    set(place, hash, cutoffMillis, MEMO);
    set(place + 1, hash, cutoffMillis, MEMO + 1);
  }

  void setMark(int place, HashLock ticket) {
    set(place, ticket, 0, MARK);
  }

  private void set(int place, HashLock hash, long cutoffMillis, int use) {
    blocks.set(place, hash.word0(), hash.word1() ^ (cutoffMillis << 2 | use));
  }

  /** Of the first so many places. */
  public void compute(int count) {
    blocks.encrypt(count);
  }

  /** It is never zero. */
  public int via(int place, int holder) {
    long mask = blocks.high(place);
    int via = (int) (mask >>> Integer.SIZE) + ((int) mask | 1) * holder;
    return via == 0 ? ILLEGIBLE : via;
  }

  int holderOf(int place, int via) {
    long mask = blocks.high(place);
    return via == ILLEGIBLE
        ? HolderCode.UNKNOWN
        : (via - (int) (mask >>> Integer.SIZE)) * (int) Macs.inverse(mask | 1);
  }

  /** Doing it again undoes it. */
  public Memo memo(int place, Memo plain) {
    return new Memo(
        plain.word0() ^ blocks.high(place),
        plain.word1() ^ blocks.low(place),
        plain.word2() ^ blocks.high(place + 1));
  }

  long mark(int place) {
    return blocks.high(place);
  }
}
