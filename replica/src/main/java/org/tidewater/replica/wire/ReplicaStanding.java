package org.tidewater.replica.wire;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;

/**
 * How far a replica has got.
 *
 * @param leader the leader that it knows of, or {@link Vote#NOBODY}
 * @param voting false while it has not made up for a disk that may be old
 * @param mark what its process remembers, whatever its disk now holds
 * @param restored its books are as read from a backup, so an operator gives up all that came later
 * @param savedMillis the agreed time that it last saved, or 0
 * @param run the keeper's run, if the last turn in its log covers the ledger
 * @param losses those that its disk has saved, and that its books have not answered for
 * @param halt null unless its books are halted, and nothing in its log could end that
 * @param pledgeOf the peer that works only with it, or {@link Vote#NOBODY}
 * @param stoodIn the keeper or an operator stood in for a silent peer at its start
 */
public record ReplicaStanding(
    int term,
    Position last,
    int leader,
    boolean voting,
    Position mark,
    boolean restored,
    long savedMillis,
    CoverTag run,
    Losses losses,
    @Nullable Halt halt,
    int pledgeOf,
    boolean stoodIn) {
  /** Halted books let no time pass, so {@code millis} is the time of their last work. */
  public record Halt(Position applied, long millis) {}

  /** What it would say if its disk were moved aside. */
  public ReplicaStanding emptied() {
    return new ReplicaStanding(
        term,
        Position.START,
        Vote.NOBODY,
        false,
        mark,
        false,
        0,
        CoverTag.NONE,
        Losses.NONE,
        null,
        Vote.NOBODY,
        false);
  }
}
