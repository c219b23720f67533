package org.tidewater.ledger.posting;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;

/** Text where it lies on a page. Most is passed over, so it is decoded only when it is wanted. */
final class Spelt<T> {
  private final byte[] page;
  private final int from;
  private final int to;
  private @Nullable T value;

  private Spelt(byte[] page, int from, int to) {
    this.page = page;
    this.from = from;
    this.to = to;
  }

  static <T> Spelt<T> read(ByteReader in) {
    return in.share((int) Compact.readNumber(in), Spelt<T>::new);
  }

  boolean isEmpty() {
    return from == to;
  }

  /** Whether it is this path, or one under it. */
  boolean isWithin(byte[] path) {
    int end = from + path.length;
    return (end == to || (end < to && page[end] == '/'))
        && Arrays.equals(page, from, end, path, 0, path.length);
  }

  T get(Function<String, T> type) {
    if (value == null) {
      value = type.apply(new ByteReader(page, from, to - from).readString(to - from));
    }
    return value;
  }
}
