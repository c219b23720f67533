package org.tidewater.server.peer;

/** What follows a connection's {@link Hello}: each frame starts with one of these bytes. */
final class FrameKind {
  static final byte PACKET = 1;

  /** An operator's card, as JSON. */
  static final byte CARD = 2;

  /** A request to join that was granted and that the sender's books lack, as JSON. */
  static final byte ADMISSION = 3;

  /** The receiver's admission, sealed, for it to keep. */
  static final byte PASS = 4;

  /** How each ledger that both hosts hold came under the sender's rules. See {@link Stops}. */
  static final byte STOPS = 5;

  private FrameKind() {}
}
