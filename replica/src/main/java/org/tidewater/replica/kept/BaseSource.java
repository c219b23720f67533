package org.tidewater.replica.kept;

import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeeperFrame;

/** What brings one base's parts to the keeper: the leader itself, or a follower for it. */
sealed interface BaseSource permits BaseUpload, BaseErrand {
  /** A base whose parts are all at the keeper. */
  record Stored(Position position, BaseContents contents) {}

  /** Returns when more is due. */
  long step(long nowMillis);

  void receive(KeeperFrame.Stored answer);

  /** Null until then. */
  @Nullable Stored stored();

  boolean hasFailed();

  /** Lets go of what it holds. */
  void end();
}
