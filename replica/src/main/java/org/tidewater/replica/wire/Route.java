package org.tidewater.replica.wire;

/** From one replica to the replicas of one ledger: its own, or a neighbour. */
public interface Route {
  int replicas();

  /** The frame leaves in this turn, after the sync if it vouches for the disk. */
  void send(int replica, Frame frame);
}
