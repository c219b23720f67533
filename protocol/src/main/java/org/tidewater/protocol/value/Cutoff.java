package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** T: a claim counts only if it is logged before this moment on the deciding clock. */
public record Cutoff(long epochMillis) {
  public Cutoff {
    Deadline.checkMoment(epochMillis);
  }

  public boolean hasPassed(long clockMillis) {
    return clockMillis >= epochMillis;
  }

  public void write(ByteWriter out) {
    out.writeLong(epochMillis);
  }

  public static Cutoff read(ByteReader in) {
    return new Cutoff(in.readLong());
  }
}
