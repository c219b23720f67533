package org.tidewater.simulator.world;

/**
 * A seed's larger choices, which can be fixed to aim it at a kind of bug. An aimed seed is still
 * one that chance could have drawn.
 */
public enum Draw {
  /** Only minorities fail, and deadlines are checked. */
  MINORITY_ONLY,
  /** The fewest ledgers, in groups of three. */
  SMALL,
  /** Each ledger is under the last, so routes are long and share their ledgers. */
  DEEP,
  /** Groups of five, even in a small network. */
  FIVES,
  SHARED_MACHINES,
  TIGHT_LIMITS,
  KEEPERS,
  KEEPER_FAULTS,
  /** The part that is slow is a keeper's link, which is too thin for the load. */
  SLOW_KEEPER,
  DISASTERS,
  CHEATERS,
  /** Cheaters forge as often, and learn as many tickets and secrets, as they ever do. */
  BOLD,
  /** A custodian forges and repeats notes. */
  POSTMAN,
  BY_NAME,
  LARGE_AMOUNTS,
  /** A second buyer uses each trade's ticket. */
  CONTESTS,
  /** A party cancels each deal by ticket, about when it locks. */
  CANCELS,
  /** The most faults, sprung by the protocol's messages. */
  MANY_FAULTS,
  /** One ledger is kept busy, and takes faults without rest. */
  SIEGE,
  /** A siege is timed for its elections. */
  SPLITS,
  /** Every ledger's replicas are struck as they recover. */
  RELAPSES,
  /** The faults are all of one kind: a leader is down, and an operator vouches for a follower. */
  VOUCHES,
  /** Clocks are seconds apart. */
  SKEW,
  /** A ledger or link is out until every deadline has passed. */
  OUTAGE,
  /** After the healing, every machine loses power. */
  BLACKOUT,
  /** Books are lost at any number of ledgers, not only at a few neighbours. */
  WIDE_LOSS,
  /** The first ledger to lose its books is the cash root. */
  CASH_ROOT_LOST,
  /** Books are lost twice, most often back to the same backup. */
  SECOND_LOSS,
  /** A party of each deal changes its own accounts, about when it locks. */
  REALLOCATIONS,
  /** Where features meet, books are lost too. */
  LOSS,
  /** Where features meet, most ledgers change their release. */
  UPGRADE
}
