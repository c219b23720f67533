package org.tidewater.replica.wire;

/** From one replica to the replicas of one ledger: its own, or a neighbour. */
public interface Route {
  int replicas();

  /** The frame leaves after this turn's sync. */
  void send(int replica, Frame frame);
}
