package org.tidewater.replica.start;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeptRun;

/** What a starting replica is to do next. */
public sealed interface Verdict {
  /** Too few have answered. */
  record AwaitPeers() implements Verdict {}

  /** Counts as empty the peers that are halted no further on than this. */
  record SetAside(Position deadEnd) implements Verdict {}

  record AwaitKeeper(@Nullable Obstacle obstacle) implements Verdict {}

  /** Lets nothing more leave under the keeper's runs. With {@code takes}, old machines give way. */
  record Close(CoverTag run, boolean takes) implements Verdict {}

  /** Saves that a log with this end has had this loss, and waits until every peer has too. */
  record Save(Loss loss, Position end) implements Verdict {}

  record Load(KeptRun run) implements Verdict {}

  /** Stands still, since no disk and no keeper has this entry, which was once applied. */
  record Halt(Position lacked) implements Verdict {}

  /** Takes part, and votes once its log is as far on as its peers' are now. */
  enum Join implements Verdict {
    /** Most of its peers vote, or the one that holds its pledge does. */
    BY_WORKING_MAJORITY,
    /** Every peer has answered, and nothing shows that the best log lacks more than is saved. */
    BY_ALL_DISKS,
    /** The keeper's whole run stands in for the silent peers. */
    BY_RUN,
    /** The best books are restored or halted, so they serve only once a loss is accepted. */
    BY_RESTORE,
    VOUCHED_FOR_KEEPER,
    /** The only one on which it votes at once. */
    VOUCHED_FOR_PEERS
  }

  /** Turns down a vouch, and changes nothing. */
  record Refuse(String reason) implements Verdict {}
}
