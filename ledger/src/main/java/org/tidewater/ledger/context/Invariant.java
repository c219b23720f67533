package org.tidewater.ledger.context;

/** Checks that stay on in production. Only a bug can fail one, and it halts the replica. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String broken) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + broken);
    }
  }
}
