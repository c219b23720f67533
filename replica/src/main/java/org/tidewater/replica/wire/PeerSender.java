package org.tidewater.replica.wire;

/** Sends to another replica of the same ledger, or loses the message. */
public interface PeerSender {
  void send(int peer, PeerMessage message);
}
