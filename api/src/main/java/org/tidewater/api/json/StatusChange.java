package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One item of a client's feed of changes. It has either an instruction or an allegement.
 *
 * @param number from 1 and without gaps, but where the feed was stopped or the ledger restored
 * @param instruction as it stood just after the change
 */
public record StatusChange(
    long number,
    Instant at,
    Kind kind,
    @Nullable InstructionState instruction,
    @Nullable Allegement allegement) {
  /** The names are stable. */
  public enum Kind {
    STATUS,
    OUTCOME,
    ALLEGED,
    /** It was matched or withdrawn, or it has lapsed. */
    NO_LONGER_ALLEGED
  }

  /**
   * A page may end before its limit.
   *
   * @param last the number of the newest change, or a cursor that the next one will follow
   * @param changesRevision rises as the feed is started and stopped
   */
  public record Page(List<StatusChange> changes, long last, long changesRevision) {}
}
