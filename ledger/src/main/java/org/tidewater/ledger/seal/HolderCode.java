package org.tidewater.ledger.seal;

import java.nio.charset.StandardCharsets;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.value.LedgerName;

/**
 * Names the holder of a record inside a seal. A child's code is odd, and follows from its name,
 * since books that went back may admit their children in another order.
 */
public final class HolderCode {
  /** One of the ledger's own instructions. */
  public static final int OWN = 0;

  /** The value came from the parent, or went there. */
  public static final int ABOVE = 2;

  public static final int UNKNOWN = 4;

  private HolderCode() {}

  public static int of(LedgerName child) {
    byte[] name = child.value().getBytes(StandardCharsets.UTF_8);
    return Damage.checksum(name, 0, name.length) | 1;
  }

  public static boolean isChild(int code) {
    return (code & 1) == 1;
  }
}
