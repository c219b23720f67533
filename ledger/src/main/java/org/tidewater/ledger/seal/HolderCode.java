package org.tidewater.ledger.seal;

import java.nio.charset.StandardCharsets;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.value.LedgerName;

/**
 * Names the holder of a record inside a seal. A child's code is odd, and follows from its name,
 * since books that went back may admit their children in another order.
 */
public final class HolderCode {
  /** One of the ledger's own instructions, with no word of which. */
  public static final int OWN = 0;

  /** The value came from the parent, or went there. */
  public static final int ABOVE = 2;

  public static final int UNKNOWN = 4;

  /** These bits are zero in every own code. */
  private static final int OWN_BITS = 0xff;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private HolderCode() {}

  /**
   * For the lock of one of the ledger's own instructions. It follows from the client and reference
   * alone, and never from an account. See journal/bugs/first-claim-takes-legs.md.
   */
  public static int of(ClientId client, Reference reference) {
    return (int) (stir(stir(0, client.value()), reference.composed()) >>> Integer.SIZE) & ~OWN_BITS;
  }

  /**
   * For a lock that such an instruction makes after a reallocation. See
   * journal/bugs/lost-reallocation-books-old-accounts.md.
   */
  public static int reallocated(int first, int reallocation) {
    return first ^ (reallocation << Byte.SIZE);
  }

  /** The reallocation whose lock bore this code, or -1 if it was another instruction's. */
  public static int reallocationOf(int code, int first) {
    int number = (code ^ first) >>> Byte.SIZE;
    return number <= Reallocation.LAST ? number : -1;
  }

  private static long stir(long state, String text) {
    long sum = state + text.length();
    for (int i = 0; i < text.length(); i++) {
      sum = (Long.rotateLeft(sum, 23) ^ text.charAt(i)) * GOLDEN_RATIO;
    }
    return (sum ^ (sum >>> Integer.SIZE)) * GOLDEN_RATIO;
  }

  public static boolean isOwn(int code) {
    return (code & OWN_BITS) == 0;
  }

  public static int of(LedgerName child) {
    byte[] name = child.value().getBytes(StandardCharsets.UTF_8);
    return Damage.checksum(name, 0, name.length) | 1;
  }

  /** What a via may hide. An institution's does not depend on which fund it is for. */
  public static int forParent(int code, Role role) {
    return isChild(code) && !role.isHub() ? UNKNOWN : code;
  }

  public static boolean isChild(int code) {
    return (code & 1) == 1;
  }
}
