package org.tidewater.harness.drivers;

/** All that the lead and a driver can say to each other. Each is one byte, and then its fields. */
enum DriverMessage {
  /** To a driver: the network's shape, and which of its ledgers are that driver's. */
  NETWORK,
  /** To a driver: the trades of a replay in which it has a party. The last sent starts first. */
  TRADES,
  /** From a driver: it has connected to its ledgers, and can start at once. */
  READY,
  /** To a driver: time zero has come, and the time of day from which deadlines count. */
  GO,
  /** Either way: a trade's number and its seller's ticket. */
  TICKET,
  /** From a driver: a trade's number, a party, its outcome and when it was accepted. */
  TOLD,
  /** From a driver: a trade's number, a party that was told nothing, and how it ended. */
  FOUND,
  /** From a driver: a trade's number, a party and why it was refused. */
  REFUSED,
  /** To a driver: the number of a trade whose seller was refused. */
  NO_TICKET,
  /** From a driver: its parties all have their answers, or are long overdue. */
  DONE,
  /** From a driver: why it cannot go on. */
  FAILED,
  /** To a driver: there will be no more replays. */
  END
}
