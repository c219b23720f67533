package org.tidewater.ledger.link;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Messages that a neighbour has yet to acknowledge, already as the bytes that it will be sent. They
 * are checksummed in runs, since the running digest has a message as it was made, and not as it is
 * sent. Most copies and acknowledgements end where a run does.
 */
final class Outbox {
  private static final String WHAT = "a message in an outbox";

  /** An empty outbox that once held more than this gives its memory back. */
  private static final int MOST_BYTES_KEPT = 1 << 19;

  /** A smaller one is seldom worth closing up, since it soon empties. */
  private static final int FEWEST_BYTES_MOVED = 1 << 12;

  /** So that sending a few messages never checks many. */
  private static final int MOST_IN_A_RUN = 64;

  // A run is how many messages and bytes lie before its end, and its checksum.
  private static final int MESSAGES = 0;
  private static final int BYTES = 1;
  private static final int CHECKSUM = 2;
  private static final int WIDTH = 3;
  private static final int FEWEST_RUNS = 4;

  private final IntConsumer onGrowth;
  private final Consumer<Outbox> onUnchecked;
  private final Runnable fillBlanks;
  private ByteWriter bytes = new ByteWriter();

  /** The first is empty, and stands for the beginning. */
  private int[] runs = new int[FEWEST_RUNS * WIDTH];

  private int lastRun;

  /** How many are in runs. The rest were added by the entry that is being applied. */
  private int checked;

  private final CheckedNumber count = new CheckedNumber();

  /** Acknowledged messages at the front, removed in bulk. */
  private final CheckedNumber spent = new CheckedNumber();

  /** {@code fillBlanks} completes the messages that have been added. */
  Outbox(IntConsumer onGrowth, Consumer<Outbox> onUnchecked, Runnable fillBlanks) {
    this.fillBlanks = fillBlanks;
    this.onUnchecked = onUnchecked;
    this.onGrowth = onGrowth;
  }

  int size() {
    return count.asInt() - spent.asInt();
  }

  long touch() {
    byte[] all = bytes.array();
    // A message may reach into the next line of the cache.
    return (long) all[Math.min(bytes.size(), all.length - 1)]
        + all[Math.min(bytes.size() + 64, all.length - 1)]
        + get(lastRun, CHECKSUM);
  }

  /** Counts one more message, which the caller must write here at once. */
  ByteWriter next() {
    onGrowth.accept(1);
    int unchecked = count.asInt() - checked;
    if (unchecked == 0) {
      onUnchecked.accept(this);
    } else if (unchecked == MOST_IN_A_RUN) {
      closeRun();
    }
    count.add(1);
    return bytes;
  }

  /** Where the last message ends in {@link #array}. */
  int end() {
    return bytes.size();
  }

  byte[] array() {
    return bytes.array();
  }

  void add(Message message) {
    MessageCodec.write(message, next());
  }

  /**
   * Takes the checksum of what has been added. To read each message just after writing it would
   * wait for every earlier store that has missed the cache.
   */
  void closeRun() {
    if (checked == count.asInt()) {
      return;
    }
    fillBlanks.run();
    if (++lastRun * WIDTH == runs.length) {
      runs = Arrays.copyOf(runs, 2 * runs.length);
    }
    runs[lastRun * WIDTH + MESSAGES] = count.asInt();
    runs[lastRun * WIDTH + BYTES] = bytes.size();
    runs[lastRun * WIDTH + CHECKSUM] = checksumOf(lastRun);
    checked = count.asInt();
  }

  private int get(int run, int field) {
    return runs[run * WIDTH + field];
  }

  private int checksumOf(int run) {
    int from = get(run - 1, BYTES);
    int to = get(run, BYTES);
    Damage.check(0 <= from && from < to && to <= bytes.size(), WHAT);
    return Damage.checksum(bytes.array(), from, to - from)
        + (get(run, MESSAGES) - get(run - 1, MESSAGES));
  }

  private void verify(int run) {
    Damage.check(run <= lastRun && checksumOf(run) == get(run, CHECKSUM), WHAT);
  }

  /** The last run that ends at or before this message. */
  private int runBefore(int message) {
    int low = 0;
    for (int high = lastRun; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (get(middle, MESSAGES) <= message) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  MessageRun copy(int skipped, int limit) {
    closeRun();
    int from = spent.asInt() + skipped;
    int to = from + Math.min(limit, count.asInt() - from);
    if (from == to) {
      return MessageRun.EMPTY;
    }
    int before = runBefore(from);
    int last = before;
    do {
      verify(++last);
    } while (get(last, MESSAGES) < to);
    int end = startOf(to, get(last, MESSAGES) == to ? last : last - 1);
    return MessageRun.wrap(bytes.copy(startOf(from, before), end), to - from);
  }

  private int startOf(int message, int runBefore) {
    return MessageRun.skip(
        bytes.array(), get(runBefore, BYTES), message - get(runBefore, MESSAGES));
  }

  void drop(int oldest) {
    fillBlanks.run();
    onGrowth.accept(-oldest);
    spent.add(oldest);
    if (spent.asInt() == count.asInt()) {
      clear();
    } else if (spent.asInt() >= size() && bytes.size() > FEWEST_BYTES_MOVED) {
      dropRuns(runBefore(spent.asInt()));
    }
  }

  private void clear() {
    bytes.clear();
    lastRun = 0;
    count.set(0);
    spent.set(0);
    checked = 0;
    if (bytes.array().length > MOST_BYTES_KEPT) {
      bytes = new ByteWriter();
      runs = new int[FEWEST_RUNS * WIDTH];
    }
  }

  private void dropRuns(int whole) {
    if (whole == 0) {
      return;
    }
    // What is left will be measured from this run's end.
    verify(whole);
    int messages = get(whole, MESSAGES);
    int length = get(whole, BYTES);
    bytes.discard(length);
    lastRun -= whole;
    for (int run = 1; run <= lastRun; run++) {
      runs[run * WIDTH + MESSAGES] = get(whole + run, MESSAGES) - messages;
      runs[run * WIDTH + BYTES] = get(whole + run, BYTES) - length;
      runs[run * WIDTH + CHECKSUM] = get(whole + run, CHECKSUM);
    }
    count.add(-messages);
    spent.add(-messages);
    checked -= messages;
  }
}
