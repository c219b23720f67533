package org.tidewater.replica.write;

import java.util.BitSet;
import java.util.function.Predicate;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;

/**
 * The instructions that this replica has put off while its host was flooded. It errs only by taking
 * a new one for a retry, and more often the longer the flood lasts.
 */
final class KeptOut implements Predicate<Command.Instruct> {
  private static final int PLACES = 1 << 18;

  private BitSet places = new BitSet();
  private long floodedMillis;

  void flooded(long wallMillis) {
    floodedMillis = wallMillis;
  }

  /** When the host last kept any out, or 0 if their retries are over. */
  long floodedMillis(long wallMillis) {
    if (floodedMillis != 0 && wallMillis >= floodedMillis + Pacer.RETRIES_MILLIS) {
      floodedMillis = 0;
      places = new BitSet();
    }
    return floodedMillis;
  }

  void add(Command.Request request) {
    if (floodedMillis != 0 && Access.unsigned(request) instanceof Command.Instruct side) {
      places.set(placeOf(side));
    }
  }

  /** Whether it may be one of them. */
  @Override
  public boolean test(Command.Instruct side) {
    return places.get(placeOf(side));
  }

  private static int placeOf(Command.Instruct side) {
    return Math.floorMod(31 * side.client().hashCode() + side.reference().hashCode(), PLACES);
  }
}
