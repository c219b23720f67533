package org.tidewater.ledger.link;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.wire.ByteWriter;

/** Messages that a neighbour has yet to acknowledge, already as the bytes that it will be sent. */
final class Outbox {
  private static final int FEWEST = 16;
  private static final String WHAT = "a message in an outbox";

  /** An empty outbox that once held more than this gives its memory back. */
  private static final int MOST_KEPT = 1 << 13;

  /** So that sending a few messages never checks many. */
  private static final int MOST_IN_A_RUN = 64;

  private final IntConsumer onGrowth;
  private final Consumer<Outbox> onUnchecked;
  private ByteWriter bytes = new ByteWriter();

  /** Where each message starts, and then where the last one ends. */
  private int[] starts = new int[FEWEST];

  /**
   * At the first message of each run, its length above its checksum, and elsewhere 0. The running
   * digest has a message as it was made, and not as it is sent.
   */
  private long[] runs = new long[FEWEST];

  /** How many are in runs. The rest were added by the entry that is being applied. */
  private int checked;

  private int count;

  /** Acknowledged messages at the front, removed in bulk. */
  private int spent;

  Outbox(IntConsumer onGrowth, Consumer<Outbox> onUnchecked) {
    this.onUnchecked = onUnchecked;
    this.onGrowth = onGrowth;
  }

  int size() {
    return count - spent;
  }

  long touch() {
    return (long) starts[count] + bytes.size();
  }

  void add(Message message) {
    onGrowth.accept(1);
    if (checked == count) {
      onUnchecked.accept(this);
    }
    MessageCodec.write(message, bytes);
    if (++count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
      runs = Arrays.copyOf(runs, 2 * count);
    }
    starts[count] = bytes.size();
  }

  /**
   * Takes the checksum of what has been added. To read a message just after writing it would wait
   * for every earlier store that has missed the cache.
   */
  void closeRun() {
    while (checked < count) {
      int end = Math.min(count, checked + MOST_IN_A_RUN);
      runs[checked] =
          (long) (end - checked) << Integer.SIZE | Integer.toUnsignedLong(checksum(checked, end));
      checked = end;
    }
  }

  private int checksum(int from, int to) {
    return Damage.checksum(bytes.view().array(), starts[from], starts[to] - starts[from]);
  }

  private int startOfRun(int message) {
    int first = message;
    while (first > 0 && first < checked && runs[first] == 0) {
      first--;
    }
    return first;
  }

  MessageRun copy(int skipped, int limit) {
    closeRun();
    int from = spent + skipped;
    int to = from + Math.min(limit, count - from);
    byte[] copy = bytes.copy(starts[from], starts[to]);
    for (int first = startOfRun(from); first < to; ) {
      int end = first + (int) (runs[first] >>> Integer.SIZE);
      Damage.check(first < end && end <= count && checksum(first, end) == (int) runs[first], WHAT);
      first = end;
    }
    checkStart(from);
    checkStart(to);
    return MessageRun.wrap(copy, to - from);
  }

  /** A run's checksum says nothing of where the messages inside it start. */
  private void checkStart(int message) {
    if (message < count && runs[message] == 0) {
      int before = starts[message - 1];
      Damage.check(
          starts[message] == before + MessageCodec.bytesOf(bytes.view().get(before)), WHAT);
    }
  }

  void drop(int oldest) {
    onGrowth.accept(-oldest);
    spent += oldest;
    int whole = spent < size() ? 0 : startOfRun(spent);
    if (whole == 0) {
      return;
    }
    int dropped = starts[whole];
    bytes.discard(dropped);
    count -= whole;
    for (int i = 0; i <= count; i++) {
      starts[i] = starts[whole + i] - dropped;
    }
    System.arraycopy(runs, whole, runs, 0, count);
    Arrays.fill(runs, count, count + whole, 0);
    spent -= whole;
    checked = Math.max(0, checked - whole);
    if (count == 0 && starts.length > MOST_KEPT) {
      bytes = new ByteWriter();
      starts = new int[FEWEST];
      runs = new long[FEWEST];
    }
  }
}
