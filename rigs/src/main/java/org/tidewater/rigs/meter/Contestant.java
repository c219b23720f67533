package org.tidewater.rigs.meter;

import java.util.Map;

/**
 * One build's part in a race. Each build has its own copy of every class but this one, so only the
 * JDK's types can cross it.
 */
public interface Contestant {
  /** Applies the next few entries. Returns false once there are none. */
  boolean takeTurn();

  /** Microseconds a trade, by tier. */
  Map<String, Double> micros();

  /** Builds that did the same give the same. */
  Map<String, String> digests();
}
