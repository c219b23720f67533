package org.tidewater.replica.kept;

/**
 * Lets a few of a host's ledgers send a base at a time. A keeper that has crashed needs one from
 * each, and all at once they would stall the host's loop and fill its heap.
 */
public final class BaseQuota {
  private static final int AT_ONCE = 4;

  private int taken;

  boolean hasRoom() {
    return taken < AT_ONCE;
  }

  void take() {
    taken++;
  }

  void giveBack() {
    taken--;
  }
}
