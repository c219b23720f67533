package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** (H, T): one try at settling a trade. */
public record Attempt(HashLock hash, Cutoff cutoff) implements Comparable<Attempt> {
  public void write(ByteWriter out) {
    hash.write(out);
    cutoff.write(out);
  }

  public static Attempt read(ByteReader in) {
    return new Attempt(HashLock.read(in), Cutoff.read(in));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Attempt that && compareTo(that) == 0;
  }

  @Override
  public int hashCode() {
    return hash.hashCode() ^ Long.hashCode(cutoff.epochMillis());
  }

  /** Earliest cut-off first. */
  @Override
  public int compareTo(Attempt other) {
    int byTime = Long.compare(cutoff.epochMillis(), other.cutoff.epochMillis());
    return byTime != 0 ? byTime : hash.compareTo(other.hash);
  }
}
