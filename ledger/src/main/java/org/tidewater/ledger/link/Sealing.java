package org.tidewater.ledger.link;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.RunningDigest;
import org.tidewater.ledger.seal.Macs;
import org.tidewater.ledger.seal.Masks;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The seals, vias and memos that messages in the outboxes still lack. A message is written with a
 * blank at its end, and the blanks are filled together, which takes a tenth of the time. An outbox
 * has that done before it moves, checks or gives out any byte.
 */
final class Sealing {
  /** Any that is not zero, since that marks the message as having one. */
  static final int BLANK = 1;

  /** Of each kind, so that their blocks stay in the cache. */
  private static final int MOST_BLANKS = 128;

  /** Stands for the code in the blank of a memo, which holds its own plain text. */
  private static final long MEMO = -1;

  /** Where the blanks of one batch are, and the code that each hides. */
  private static final class Blanks {
    long[] words = new long[2];
    int count;

    void add(int link, int at, long code) {
      if (2 * count == words.length) {
        words = Arrays.copyOf(words, 4 * count);
      }
      words[2 * count] = (long) link << Integer.SIZE | at;
      words[2 * count++ + 1] = code;
    }

    int link(int blank) {
      return (int) (words[2 * blank] >>> Integer.SIZE);
    }

    int at(int blank) {
      return (int) words[2 * blank];
    }

    long code(int blank) {
      return words[2 * blank + 1];
    }
  }

  private final Seals seals;
  private final IntFunction<byte[]> outboxes;
  private final Blanks toSeal = new Blanks();
  private final Blanks toMask = new Blanks();
  private @Nullable Macs macs;
  private @Nullable Masks masks;
  private int maskPlaces;

  /** Of all that this command has filled in, so that it is the same wherever a batch ends. */
  private long sum;

  /** {@code outboxes} gives the bytes of each, by the number of its link. */
  Sealing(Seals seals, IntFunction<byte[]> outboxes) {
    this.seals = seals;
    this.outboxes = outboxes;
  }

  /** Until then, messages have no blanks. */
  boolean hasKey() {
    return seals.hasKey();
  }

  /** For the message that ends at this place in that link's outbox, as are the next two. */
  void seal(int link, int end, Seals.Subject subject, int other) {
    macs = macs == null ? seals.newMacs() : macs;
    macs.set(toSeal.count, subject);
    toSeal.add(link, end - Long.BYTES, other);
    if (toSeal.count == MOST_BLANKS) {
      fillSeals();
    }
  }

  void via(int link, int end, HashLock hash, long cutoffMillis, int holder) {
    masks().setVia(maskPlaces++, hash, cutoffMillis);
    addMasked(link, end - Integer.BYTES, Integer.toUnsignedLong(holder));
  }

  void memo(int link, int end, HashLock hash, long cutoffMillis) {
    masks().setMemo(maskPlaces, hash, cutoffMillis);
    maskPlaces += Masks.OF_A_MEMO;
    addMasked(link, end - Memo.BYTES, MEMO);
  }

  private Masks masks() {
    if (masks == null) {
      masks = seals.newMasks();
    }
    return masks;
  }

  private void addMasked(int link, int at, long code) {
    toMask.add(link, at, code);
    if (toMask.count == MOST_BLANKS) {
      fillMasks();
    }
  }

  void fill() {
    if (toSeal.count > 0) {
      fillSeals();
    }
    if (toMask.count > 0) {
      fillMasks();
    }
  }

  void endCommand(RunningDigest digest) {
    fill();
    if (sum != 0) {
      digest.sealed(sum);
      sum = 0;
    }
  }

  private void fillSeals() {
    Macs batch = requireNonNull(macs);
    batch.compute(toSeal.count);
    for (int blank = 0; blank < toSeal.count; blank++) {
      long seal = batch.seal(blank, (int) toSeal.code(blank));
      ByteWriter.putLong(outboxes.apply(toSeal.link(blank)), toSeal.at(blank), seal);
      sum += seal;
    }
    toSeal.count = 0;
  }

  private void fillMasks() {
    Masks batch = masks();
    batch.compute(maskPlaces);
    for (int blank = 0, place = 0; blank < toMask.count; blank++) {
      byte[] bytes = outboxes.apply(toMask.link(blank));
      if (toMask.code(blank) == MEMO) {
        fillMemo(batch, place, bytes, toMask.at(blank));
        place += Masks.OF_A_MEMO;
      } else {
        int via = batch.via(place++, (int) toMask.code(blank));
        ByteWriter.putInt(bytes, toMask.at(blank), via);
        sum += via;
      }
    }
    toMask.count = 0;
    maskPlaces = 0;
  }

  private void fillMemo(Masks batch, int place, byte[] bytes, int at) {
    Memo memo = batch.memo(place, Memo.at(bytes, at));
    memo.put(bytes, at);
    sum += memo.word0() + memo.word1() + memo.word2();
  }
}
