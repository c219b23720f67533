package org.tidewater.ledger.config;

import java.util.HexFormat;
import org.tidewater.protocol.value.Dialect;

/**
 * Names the code that applies a log. Other code might make other books from the same entries, so no
 * replica replays or follows a log under rules but those that wrote it.
 */
public record Rules(long stamp, Dialect dialect) {
  /** For a ledger whose log never outlives the program that runs it, as in the simulator. */
  public static final Rules UNSTAMPED = new Rules(0);

  public Rules(long stamp) {
    this(stamp, Dialect.OF_THIS_RELEASE);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(stamp);
  }
}
