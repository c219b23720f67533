package org.tidewater.replica.wire;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A stretch of one replica's life, in which it has neither restarted nor heard of a restart.
 *
 * @param incarnation drawn anew whenever its log may have been replaced
 * @param round in a group of five, counts the restarts of peers that it has heard of
 */
public record Epoch(long incarnation, int round) {
  public static final Epoch UNKNOWN = new Epoch(0, 0);

  void write(ByteWriter out) {
    out.writeLong(incarnation).writeInt(round);
  }

  static Epoch read(ByteReader in) {
    return new Epoch(in.readLong(), in.readInt());
  }
}
