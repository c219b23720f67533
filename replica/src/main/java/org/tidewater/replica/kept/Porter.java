package org.tidewater.replica.kept;

import static org.tidewater.replica.wire.PeerMessage.BaseNews.Step.FAILED;
import static org.tidewater.replica.wire.PeerMessage.BaseNews.Step.STORED;
import static org.tidewater.replica.wire.PeerMessage.BaseNews.Step.UNDER_WAY;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PeerMessage;

/**
 * What a follower sends the keeper for its leader: entries, and the parts of a base. It decides
 * nothing. The leader's {@link Feed} counts the answers, and alone makes a base the run's.
 */
public final class Porter {
  private static final int CONFIRM_MILLIS = 5_000;

  /** The keeper may be out of this follower's reach, and within the leader's. */
  private static final int MOST_UNANSWERED = 8;

  private static final byte[] NOTHING = {};

  private static final class Job {
    final int leader;
    final PeerMessage.BaseWanted request;
    long askedMillis;
    boolean owesNews;
    @Nullable BaseUpload upload;
    boolean confirmed;
    PeerMessage.BaseNews.Step step = UNDER_WAY;

    Job(int leader, PeerMessage.BaseWanted request) {
      this.leader = leader;
      this.request = request;
    }

    void endUpload() {
      if (upload != null) {
        upload.end();
        upload = null;
      }
    }
  }

  private final KeeperLine line;
  private final Books books;
  private @Nullable Job job;
  private long dueMillis = Long.MAX_VALUE;

  public Porter(KeeperLine line, Books books) {
    this.line = line;
    this.books = books;
  }

  public void receive(int leader, PeerMessage.Errand errand, long nowMillis) {
    switch (errand) {
      case PeerMessage.ForKeeper(Position last, KeeperFrame.Append head) -> {
        EntryRun run = books.raft().log().between(head.entries().previous(), last);
        if (run != null) {
          line.passOn(leader, head.with(line.seal(run)));
        }
      }
      case PeerMessage.BaseWanted request -> {
        if (job == null || job.request.id() != request.id()) {
          drop();
          job = new Job(leader, request);
        }
        job.askedMillis = nowMillis;
        job.owesNews = true;
      }
    }
  }

  /** {@code leader} is another replica, or nobody. */
  public void receive(KeeperFrame.Reply reply, int leader) {
    if (reply instanceof KeeperFrame.Kept kept && leader != Vote.NOBODY) {
      books.peers().send(leader, new PeerMessage.FromKeeper(kept));
    } else if (reply instanceof KeeperFrame.Stored stored && job != null && job.upload != null) {
      job.upload.receive(stored);
    }
  }

  /** {@code leader} is the one that it follows with whole and undisputed books, or nobody. */
  public void step(int leader, long nowMillis) {
    if (job != null && nowMillis - job.askedMillis >= BaseErrand.PATIENCE_MILLIS) {
      drop();
    }
    Job now = job;
    if (now == null) {
      return;
    }
    dueMillis = now.askedMillis + BaseErrand.PATIENCE_MILLIS;
    if (leader != now.leader || books.raft().term() != now.request.term()) {
      advance(now, FAILED);
    } else if (now.step == UNDER_WAY) {
      work(now, nowMillis);
    }
    BaseSource.Stored stored =
        now.step == STORED && now.upload != null ? now.upload.stored() : null;
    if (stored == null && now.step != UNDER_WAY) {
      advance(now, FAILED);
      now.endUpload();
    }
    if (now.owesNews) {
      now.owesNews = false;
      books
          .peers()
          .send(
              now.leader,
              stored == null
                  ? new PeerMessage.BaseNews(now.request.id(), now.step, Position.START, NOTHING)
                  : new PeerMessage.BaseNews(
                      now.request.id(), STORED, stored.position(), stored.contents().toBytes()));
    }
  }

  private void work(Job now, long nowMillis) {
    if (now.upload == null && books.applied().index() >= now.request.notBefore()) {
      begin(now, nowMillis);
    }
    BaseUpload upload = now.upload;
    if (upload == null) {
      return;
    }
    dueMillis = Math.min(dueMillis, upload.step(nowMillis));
    if (upload.hasFailed() || upload.unanswered() > MOST_UNANSWERED) {
      advance(now, FAILED);
    } else if (now.confirmed && upload.stored() != null) {
      advance(now, STORED);
    }
  }

  private void begin(Job now, long nowMillis) {
    PeerMessage.BaseWanted request = now.request;
    BaseContents last;
    try {
      last =
          request.last().length == 0
              ? null
              : new ByteReader(request.last()).read(BaseContents::read);
    } catch (MalformedException e) {
      advance(now, FAILED);
      return;
    }
    now.upload = new BaseUpload(line, books, request.run(), request.term(), last);
    books.confirm(
        nowMillis + CONFIRM_MILLIS,
        confirmed -> {
          now.confirmed = confirmed;
          advance(now, confirmed ? now.step : FAILED);
          books.wake();
        });
  }

  private static void advance(Job now, PeerMessage.BaseNews.Step step) {
    now.owesNews |= now.step != step;
    now.step = step;
  }

  public long dueMillis() {
    return dueMillis;
  }

  private void drop() {
    if (job != null) {
      job.endUpload();
    }
    job = null;
    dueMillis = Long.MAX_VALUE;
  }
}
