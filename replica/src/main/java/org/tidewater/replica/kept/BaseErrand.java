package org.tidewater.replica.kept;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;

/** A leader's request that a follower's {@link Porter} send a base's parts. */
final class BaseErrand implements BaseSource {
  /** Either end gives the errand up when the other has been silent for this long. */
  static final int PATIENCE_MILLIS = 2_000;

  private static final int REPEAT_MILLIS = 400;

  private final PeerSender peers;
  private final int follower;
  private final PeerMessage.BaseWanted request;
  private long heardMillis;
  private long dueMillis;
  private @Nullable Stored stored;
  private boolean failed;

  BaseErrand(PeerSender peers, int follower, PeerMessage.BaseWanted request, long nowMillis) {
    this.peers = peers;
    this.follower = follower;
    this.request = request;
    this.heardMillis = nowMillis;
  }

  void receive(PeerMessage.BaseNews news, long nowMillis) {
    if (news.id() != request.id() || stored != null) {
      return;
    }
    heardMillis = nowMillis;
    failed |= news.step() == PeerMessage.BaseNews.Step.FAILED;
    if (news.step() == PeerMessage.BaseNews.Step.STORED) {
      try {
        stored =
            new Stored(news.position(), new ByteReader(news.contents()).read(BaseContents::read));
      } catch (MalformedException e) {
        failed = true;
      }
    }
  }

  @Override
  public long step(long nowMillis) {
    if (stored != null) {
      return Long.MAX_VALUE;
    }
    failed |= nowMillis - heardMillis >= PATIENCE_MILLIS;
    if (nowMillis >= dueMillis) {
      dueMillis = nowMillis + REPEAT_MILLIS;
      peers.send(follower, request);
    }
    return dueMillis;
  }

  /** The keeper has swept some of the parts. */
  @Override
  public void receive(KeeperFrame.Stored answer) {
    failed |=
        stored != null
            && stored.contents().bundles().stream()
                .anyMatch(one -> one.id() == answer.bundle() && one.parts() != answer.parts());
  }

  @Override
  public @Nullable Stored stored() {
    return stored;
  }

  @Override
  public boolean hasFailed() {
    return failed;
  }

  @Override
  public void end() {}
}
