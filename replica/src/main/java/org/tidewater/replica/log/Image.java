package org.tidewater.replica.log;

import java.util.List;

/**
 * A ledger frozen at one position, and the log that follows it.
 *
 * @param state the ledger's snapshot at {@code tail.previous()}
 */
public record Image(List<byte[]> state, Run tail) {
  public Position position() {
    return tail.previous();
  }
}
