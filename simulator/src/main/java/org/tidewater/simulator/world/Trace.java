package org.tidewater.simulator.world;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A run's story for a reader, and a digest of its bytes that shows whether a replay is exact. */
public final class Trace {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Scheduler timeline;
  private final CRC32C checksum = new CRC32C();
  private @Nullable Consumer<String> reader;
  private long digest;

  Trace(Scheduler timeline) {
    this.timeline = timeline;
  }

  /** Reading the story never changes the run. */
  public void tell(Consumer<String> reader) {
    this.reader = reader;
  }

  /** Tells this story to whoever reads the other. */
  public void continueFrom(Trace earlier) {
    reader = earlier.reader;
  }

  public void note(Supplier<String> line) {
    if (reader != null) {
      reader.accept(seconds(timeline.micros()) + "  " + line.get());
    }
  }

  /** Covers the time and contents of every packet sent and every disk write so far. */
  public long digest() {
    return digest;
  }

  public static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.6fs", micros / 1e6);
  }

  void absorb(byte[] bytes) {
    checksum.reset();
    checksum.update(bytes);
    digest = (Long.rotateLeft(digest, 23) + timeline.micros()) * ODD_MULTIPLIER;
    digest ^= checksum.getValue();
  }
}
