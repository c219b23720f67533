package org.tidewater.server.loop;

/**
 * Whether a process has cores to itself beyond its one loop's. Its loop then keeps only the
 * deciding, and other threads carry its peers' connections, decode its entries and spell its long
 * answers.
 *
 * <p>It is off by default, because each hand-over costs the process more than it saves the loop.
 * Turn it on for a busy ledger that has two cores or more, as {@code provision} does. See
 * journal/institutions-loop.md.
 */
public final class SpareCores {
  public static final String PROPERTY = "tidewater.spare-cores";

  private SpareCores() {}

  public static boolean areGranted() {
    return Boolean.getBoolean(PROPERTY);
  }
}
