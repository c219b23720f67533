package org.tidewater.ledger.view;

import java.util.List;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Revision;

/** One item of a client's feed, with its number there and the log's time. */
public sealed interface Change {
  long number();

  long atMillis();

  /**
   * An instruction as it stood just after the change, which may be its outcome.
   *
   * @param partsTold how many of its settled parts earlier changes have had
   */
  record OfInstruction(long number, long atMillis, Instruction instruction, int partsTold)
      implements Change {}

  /** An allegement that has come, or that {@code hasGone} since it was matched or withdrawn. */
  record OfAllegement(long number, long atMillis, Allegement allegement, boolean hasGone)
      implements Change {}

  /**
   * Some of a feed's changes.
   *
   * @param isOn false if the client has not asked for them, or has stopped
   * @param expired whether some that follow the cursor are no longer kept
   * @param last the number of the newest, or of the place where the next will follow
   */
  record Page(List<Change> changes, boolean isOn, boolean expired, long last, Revision revision) {}
}
