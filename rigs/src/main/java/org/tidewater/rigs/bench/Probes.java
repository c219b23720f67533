package org.tidewater.rigs.bench;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a run measures besides its trades.
 *
 * @param every how often the nodes are asked for their own figures, if at all
 */
record Probes(int readsPerSecond, @Nullable Duration every) {
  static final Probes NONE = new Probes(0, null);
}
