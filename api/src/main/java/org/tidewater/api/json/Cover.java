package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/**
 * Whether a ledger's keeper holds all that the ledger has acknowledged, as one replica sees it. The
 * leader knows best.
 *
 * @param keptIndex the last entry that the keeper is known to hold, or that has come from it
 * @param obstacle a code for why this state lasts, if that is known
 * @param reason the same in words
 */
public record Cover(
    State state, long keptIndex, @Nullable String obstacle, @Nullable String reason) {
  /** Clients are served in the first three. */
  public enum State {
    /** No keeper is configured. */
    NONE,
    COVERED,
    /** The ledger goes on without its keeper. */
    UNCOVERED,
    /** Starting, and asking the keeper whether the disks are old. */
    ASKING,
    /** They are, and the rest is coming from the keeper. */
    LOADING,
    /** Waiting for the referee to grant a change of protection. */
    TURNING,
    /** The books may lack acknowledged work, which only an operator can give up. */
    HALTED
  }

  public boolean isCovered() {
    return state == State.COVERED;
  }

  public boolean letsServe() {
    return state == State.NONE || state == State.COVERED || state == State.UNCOVERED;
  }

  /** For an operator, to follow "it is". */
  public String describe() {
    String words =
        switch (state) {
          case NONE -> "UNCOVERED, with no keeper";
          case COVERED -> "covered";
          case UNCOVERED -> "UNCOVERED";
          case ASKING -> "asking its keeper";
          case LOADING -> "loading from its keeper, at entry " + keptIndex;
          case TURNING -> "waiting for its referee";
          case HALTED -> "HALTED";
        };
    return reason == null ? words : words + " (" + reason + ")";
  }

  /** Whether an institution that has lost work waits for a fund, or to be told how many it had. */
  public boolean awaitsFunds() {
    return "fund_missing".equals(obstacle) || "funds_uncounted".equals(obstacle);
  }
}
