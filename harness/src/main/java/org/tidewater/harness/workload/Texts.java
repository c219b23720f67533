package org.tidewater.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.tidewater.network.holding.LongTable;

/** Millions of short strings, end to end, so that they are not millions of objects. */
final class Texts {
  private final LongTable ends = new LongTable(1);
  private byte[] bytes = new byte[64];
  private int length;

  void add(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    int end = Math.addExact(length, encoded.length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * end, 0, Integer.MAX_VALUE - 8));
    }
    System.arraycopy(encoded, 0, bytes, length, encoded.length);
    length = end;
    ends.add(end);
  }

  String get(int index) {
    int start = index == 0 ? 0 : (int) ends.get(index - 1, 0);
    return new String(bytes, start, (int) ends.get(index, 0) - start, UTF_8);
  }
}
