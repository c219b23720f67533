package org.tidewater.server.http.caller;

import java.util.Optional;
import java.util.function.Supplier;

/** Bounds one replica's listings. */
public final class ListingRoom {
  /** Each holds a reference to all that was open when it began. */
  private static final int MAX_UNDER_WAY = 8;

  private int underWay;

  /** Runs a listing's first step, unless there is no room for it. */
  public <T> Optional<T> admit(Supplier<T> first) {
    return underWay < MAX_UNDER_WAY ? Optional.of(first.get()) : Optional.empty();
  }

  /** A listing waits for a later turn. */
  public void enter() {
    underWay++;
  }

  public void leave() {
    underWay--;
  }
}
