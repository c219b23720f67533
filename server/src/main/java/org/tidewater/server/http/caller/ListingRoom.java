package org.tidewater.server.http.caller;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * Bounds one replica's listings. A listing looks at every desk's open work, so all credentials'
 * listings have one share of the loop.
 */
public final class ListingRoom {
  /** Each holds a reference to all that was open when it began. */
  private static final int MAX_UNDER_WAY = 8;

  private final LoopShare share = new LoopShare(4);
  private int underWay;

  /** Runs a listing's first step, unless there is no room for it. */
  public <T> Optional<T> admit(Supplier<T> first) {
    return underWay < MAX_UNDER_WAY ? share.spend(first) : Optional.empty();
  }

  /** Runs a later step, unless the share is used up. Returns whether it ran. */
  public boolean allow(Runnable step) {
    return share.allow(step);
  }

  /** A listing waits for a later turn. */
  public void enter() {
    underWay++;
  }

  public void leave() {
    underWay--;
  }
}
