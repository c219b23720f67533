package org.tidewater.rigs.meter;

import java.util.Locale;

/** How the two instructions of a trade find each other. */
enum Pairing {
  /** By name, with a common id. */
  NAME,
  TICKET,
  /** By name, with no common id. */
  NO_ID;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
