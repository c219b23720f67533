package org.tidewater.ledger.link;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.wire.ByteWriter;

/** Messages that a neighbour has yet to acknowledge, already as the bytes that it will be sent. */
final class Outbox {
  private static final int FEWEST = 16;

  /** An empty outbox that once held more than this gives its memory back. */
  private static final int MOST_KEPT = 1 << 13;

  private final IntConsumer onGrowth;
  private ByteWriter bytes = new ByteWriter();

  /** Where each message starts, and then where the last one ends. */
  private int[] starts = new int[FEWEST];

  /** Of each message. The running digest has it as it was made, and not as it is sent. */
  private int[] checksums = new int[FEWEST];

  private int count;

  /** Acknowledged messages at the front, removed in bulk. */
  private int spent;

  Outbox(IntConsumer onGrowth) {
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
    MessageCodec.write(message, bytes);
    if (++count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
      checksums = Arrays.copyOf(checksums, 2 * count);
    }
    starts[count] = bytes.size();
    byte[] written = bytes.copy(starts[count - 1], starts[count]);
    checksums[count - 1] = Damage.checksum(written, 0, written.length);
  }

  MessageRun copy(int skipped, int limit) {
    int from = spent + skipped;
    int size = Math.min(limit, count - from);
    byte[] run = bytes.copy(starts[from], starts[from + size]);
    for (int i = from; i < from + size; i++) {
      int checksum = Damage.checksum(run, starts[i] - starts[from], starts[i + 1] - starts[i]);
      Damage.check(checksum == checksums[i], "a message in an outbox");
    }
    return MessageRun.wrap(run, size);
  }

  void drop(int oldest) {
    onGrowth.accept(-oldest);
    spent += oldest;
    if (spent < size()) {
      return;
    }
    int dropped = starts[spent];
    bytes.discard(dropped);
    count -= spent;
    for (int i = 0; i <= count; i++) {
      starts[i] = starts[spent + i] - dropped;
    }
    System.arraycopy(checksums, spent, checksums, 0, count);
    spent = 0;
    if (count == 0 && starts.length > MOST_KEPT) {
      bytes = new ByteWriter();
      starts = new int[FEWEST];
      checksums = new int[FEWEST];
    }
  }
}
