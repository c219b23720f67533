package org.tidewater.server.http.side;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Gathers many megabytes without the copying, and the spare room, of an array that doubles. */
public final class ByteChunks extends OutputStream {
  private static final int PIECE_BYTES = 16 << 10;

  private final List<byte[]> pieces = new ArrayList<>();
  private int size;

  public int size() {
    return size;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    for (int done = 0; done < length; ) {
      int used = size % PIECE_BYTES;
      if (used == 0) {
        pieces.add(new byte[PIECE_BYTES]);
      }
      int count = Math.min(length - done, PIECE_BYTES - used);
      System.arraycopy(bytes, from + done, pieces.getLast(), used, count);
      done += count;
      size += count;
    }
  }

  /** Gives up all that it holds. */
  public byte[] take() {
    ByteBuffer whole = ByteBuffer.allocate(size);
    pieces.forEach(piece -> whole.put(piece, 0, Math.min(PIECE_BYTES, whole.remaining())));
    pieces.clear();
    size = 0;
    return whole.array();
  }
}
