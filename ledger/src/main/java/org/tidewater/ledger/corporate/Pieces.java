package org.tidewater.ledger.corporate;

import java.util.ArrayList;
import java.util.List;

/**
 * The amounts and the moments at which vouchers are sold. Every ledger sells in the same few
 * amounts, so a root sees how many of each came through a child, and not which belong together.
 * journal/blurred-proceeds.md has what that hides.
 */
final class Pieces {
  private static final long STEP_MILLIS = 300;
  private static final int MOST_STEPS = 10;

  private Pieces() {}

  /** The fewest of 1, 2, 5, 10, 20 and so on. Less any one, they are still the fewest. */
  static List<Long> of(long units) {
    List<Long> pieces = new ArrayList<>();
    for (long rest = units, power = 1; rest > 0; rest /= 10, power *= 10) {
      long digit = rest % 10;
      for (long size : List.of(5L, 2L, 2L, 1L)) {
        if (size <= digit) {
          digit -= size;
          pieces.add(size * power);
        }
      }
    }
    return pieces;
  }

  static long draw(long units, long bits) {
    List<Long> pieces = of(units);
    return pieces.get(Math.floorMod(bits, pieces.size()));
  }

  /** Nearly without memory, so the time since one sale says little of whose the next is. */
  static long gapMillis(long bits) {
    int steps = Math.min(Long.numberOfTrailingZeros(bits), MOST_STEPS);
    return steps * STEP_MILLIS + (bits >>> Integer.SIZE) % STEP_MILLIS;
  }
}
