package org.tidewater.replica.answer;

import org.jspecify.annotations.Nullable;

/**
 * How one replica sees its ledger's protection. Ask the leader, if there is one.
 *
 * @param keptIndex the last entry that the keeper is known to hold, or that has come from it
 * @param obstacle why this state is lasting, if that is known
 */
public record KeeperStatus(State state, long keptIndex, @Nullable Obstacle obstacle) {
  public static final KeeperStatus NONE = new KeeperStatus(State.NONE, 0, null);

  /** Clients are served in the first three. */
  public enum State {
    /** No keeper is configured. */
    NONE,
    /** Nothing leaves the ledger before its keeper has it. */
    COVERED,
    /** The ledger goes on without its keeper. */
    UNCOVERED,
    /** Starting, and asking the keeper whether the disks here are old. */
    ASKING,
    /** They are, and the rest is coming from the keeper. */
    LOADING,
    /** Waiting for the referee to grant a change of protection. */
    TURNING,
    /** These books may lack work that was acknowledged. Only an operator can give that up. */
    HALTED
  }

  /** What stands in the way. */
  public enum Obstacle {
    KEEPER_SILENT("the keeper does not answer"),
    KEEPER_FULL("the keeper's disk is full or too slow"),
    KEEPER_SLOW("the keeper answers too slowly"),
    WRONG_KEY("the keeper's run was not sealed with this ledger's key"),
    OTHER_RULES("the keeper's run was written by another release"),
    DAMAGED_RUN("the keeper's run is damaged"),
    REFEREE_SILENT("the referee does not answer"),
    TAKEN_OVER("other machines have taken this ledger's run from the keeper"),
    LATER_RUN("the keeper has later books than these"),
    BROKEN_RUN("these books came from a run that a crash of the keeper may have cut short"),
    NO_REFEREE("these books came from the keeper, and no referee can say that they are the last"),
    MAJORITY_LOST(
        "most of its disks were empty or old, and the keeper cannot show that the rest lack nothing"),
    DISKS_OLD("the replicas once applied work that none of their disks holds, and no keeper"),
    FUND_MISSING(
        "a fund joined after these books, and has yet to connect; start it, or give it up with"
            + " 'vouch --accept-local-loss --funds N' at the leader, where N leaves it out"),
    FUNDS_UNCOUNTED(
        "it needs the number of all the funds that it has ever had; run 'rebuild --accept-local-loss --funds N'"),
    OUTDATED("the ledger has gone on since these books, without this keeper or on other machines");

    private final String text;

    Obstacle(String text) {
      this.text = text;
    }

    /** For an operator. */
    public String text() {
      return text;
    }
  }
}
