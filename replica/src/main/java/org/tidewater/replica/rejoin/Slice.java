package org.tidewater.replica.rejoin;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * A piece of one of a copy's parts. It travels after a byte that says whether it ends that part.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Slice(byte[] part, int from, int length) {
  /** They share the parts' bytes. */
  static List<Slice> of(List<byte[]> parts) {
    List<Slice> slices = new ArrayList<>();
    for (byte[] part : parts) {
      int from = 0;
      do {
        slices.add(new Slice(part, from, Math.min(FetchWindow.SLICE_BYTES, part.length - from)));
        from += FetchWindow.SLICE_BYTES;
      } while (from < part.length);
    }
    return slices;
  }

  byte[] toBytes() {
    byte[] bytes = new byte[1 + length];
    bytes[0] = (byte) (from + length == part.length ? 1 : 0);
    System.arraycopy(part, from, bytes, 1, length);
    return bytes;
  }

  /** Adds what arrived to a part, and returns whether that is now whole. */
  static boolean addTo(ByteArrayOutputStream part, byte[] bytes) {
    part.write(bytes, 1, bytes.length - 1);
    return bytes[0] == 1;
  }
}
