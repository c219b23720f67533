package org.tidewater.replica.wire;

/** What one replica says to another. */
public sealed interface Frame
    permits Frame.Hello, Frame.Peer, Frame.Detoured, LinkFrame, KeeperFrame {
  /**
   * Opens or renews a session between two replicas of one ledger.
   *
   * @param answering the receiver's epoch, as far as the sender knows
   * @param token what the receiver must put in its {@link Peer} frames
   */
  record Hello(
      Epoch epoch, Epoch answering, int token, boolean wantsReply, ReplicaStanding standing)
      implements Frame {}

  /** A message within a session. */
  record Peer(int token, PeerMessage message) implements Frame {}

  /** A frame from replica {@code speaker} of the sender's ledger, for whichever leads here. */
  record Detoured(int speaker, LinkFrame frame) implements Frame {}
}
