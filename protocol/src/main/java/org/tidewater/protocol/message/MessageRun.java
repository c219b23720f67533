package org.tidewater.protocol.message;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Messages that stay as bytes from one ledger's outbox to the next one's log. Only their tags have
 * been checked, so reading one may throw {@link MalformedException}.
 */
public final class MessageRun extends AbstractList<Message> {
  public static final MessageRun EMPTY = new MessageRun(new byte[0], 0, 0, 0);

  /** Each message is in one of these, or in neither if its fields are impossible. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Decoded(@Nullable MessageView[] views, @Nullable Message[] others) {}

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final int size;

  /** Null unless they were {@linkplain #decodeAhead decoded ahead}. */
  private @Nullable Decoded decoded;

  private MessageRun(byte[] bytes, int start, int end, int size) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.size = size;
  }

  /** Keeps the array, which holds so many messages as {@link MessageCodec} wrote them. */
  public static MessageRun wrap(byte[] bytes, int size) {
    return new MessageRun(bytes, 0, bytes.length, size);
  }

  public static MessageRun of(List<Message> messages) {
    if (messages instanceof MessageRun run) {
      return run;
    }
    ByteWriter out = new ByteWriter();
    messages.forEach(message -> MessageCodec.write(message, out));
    return wrap(out.toArray(), messages.size());
  }

  public static MessageRun read(ByteReader in) {
    MessageRun run = readInPlace(in);
    return wrap(Arrays.copyOfRange(run.bytes, run.start, run.end), run.size);
  }

  /** It keeps the reader's whole array, which must not change afterwards. */
  public static MessageRun readInPlace(ByteReader in) {
    int size = in.readCount();
    int length = 0;
    for (int i = 0; i < size; i++) {
      length += MessageCodec.bytesOf(in.peekByte(length));
    }
    return in.share(length, (shared, from, to) -> new MessageRun(shared, from, to, size));
  }

  public void write(ByteWriter out) {
    out.writeInt(size).writeRaw(bytes, start, end - start);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Message get(int index) {
    int at = skip(start, Objects.checkIndex(index, size));
    return MessageCodec.read(new ByteReader(bytes, at, end - at));
  }

  @Override
  public MessageRun subList(int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    int first = skip(start, from);
    return new MessageRun(bytes, first, to == size ? end : skip(first, to - from), to - from);
  }

  /** All of them, with null for any whose fields are impossible. */
  public @Nullable Message[] decode(Hasher hasher) {
    @Nullable Message[] messages = new Message[size];
    Decoder decoder = decoder(hasher);
    for (int i = 0; i < size; i++) {
      messages[i] = decoder.next();
    }
    return messages;
  }

  /**
   * Checks and hashes every message now, so that {@link Decoder#decodeInto} need not. Any one
   * thread may call it before it hands the run over.
   */
  public void decodeAhead(Hasher hasher) {
    Decoded all = new Decoded(new MessageView[size], new Message[size]);
    decoder(hasher).decodeInto(all.views(), all.others(), 0, size);
    decoded = all;
  }

  public Decoder decoder(Hasher hasher) {
    return new Decoder(hasher);
  }

  /** Gives the same one at a time. */
  public final class Decoder {
    private final Hasher hasher;
    private int at = start;
    private int taken;

    private Decoder(Hasher hasher) {
      this.hasher = hasher;
    }

    public boolean hasNext() {
      return taken < size;
    }

    /**
     * Puts each of the next messages at its place in one of the arrays, and null in the other: in
     * {@code views} if it is about a relay's record. One whose fields are impossible is in neither.
     * Returns how many it took. Do not mix it with {@link #next}.
     */
    public int decodeInto(
        @Nullable MessageView[] views, @Nullable Message[] others, int place, int most) {
      int count = Math.min(most, size - taken);
      if (decoded != null) {
        System.arraycopy(decoded.views(), taken, views, place, count);
        System.arraycopy(decoded.others(), taken, others, place, count);
        taken += count;
        return count;
      }
      for (int i = place; i < place + count; i++) {
        Layout layout = Layout.of(bytes[at]);
        views[i] = layout == null ? null : nextView(layout);
        others[i] = layout == null ? next() : null;
      }
      return count;
    }

    private @Nullable MessageView nextView(Layout layout) {
      try {
        return MessageView.read(bytes, advance(), layout, hasher);
      } catch (IllegalArgumentException e) {
        return null;
      }
    }

    public @Nullable Message next() {
      int from = advance();
      try {
        return MessageCodec.read(new ByteReader(bytes, from, at - from), hasher);
      } catch (MalformedException e) {
        return null;
      }
    }

    private int advance() {
      int from = at;
      taken++;
      at += MessageCodec.bytesOf(bytes[from]);
      return from;
    }
  }

  private int skip(int from, int count) {
    return skip(bytes, from, count);
  }

  /** Where so many messages end. */
  public static int skip(byte[] bytes, int from, int count) {
    int at = from;
    for (int i = 0; i < count; i++) {
      at += MessageCodec.bytesOf(bytes[at]);
    }
    return at;
  }
}
