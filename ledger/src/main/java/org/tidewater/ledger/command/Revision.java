package org.tidewater.ledger.command;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Counts the changes to something that a later request can set back: a hold, a priority, a
 * suspension, a drain or the alarms. A request names the revision that its sender saw. A copy that
 * was given up on may arrive late, and so cannot undo what its sender did next.
 */
public record Revision(long number) {
  public static final Revision FIRST = new Revision(0);

  /** In a request that is to be carried out whatever has come since. */
  public static final Revision ANY = new Revision(-1);

  public Revision next() {
    return new Revision(number + 1);
  }

  /**
   * Runs a change unless another has come since its sender looked.
   *
   * @param isSoAlready whether things stand as it asks, as they do for a repeat
   * @param change must move to the {@link #next} revision even if it alters nothing else, which
   *     shuts out an opposite request that is still on its way
   */
  public Result guard(Revision seen, boolean isSoAlready, Field field, Runnable change) {
    if (seen.equals(this) || seen.equals(ANY)) {
      change.run();
      return Result.DONE;
    }
    return isSoAlready ? Result.DONE : new Result.Refused(Refusal.REVISION_CONFLICT, field);
  }

  public void write(ByteWriter out) {
    out.writeLong(number);
  }

  public static Revision read(ByteReader in) {
    return new Revision(in.readLong());
  }
}
