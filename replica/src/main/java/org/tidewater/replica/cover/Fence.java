package org.tidewater.replica.cover;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.kept.Feed;

/**
 * A fresh read's proof that no other machines have taken the ledger over. They would have closed
 * its run, or if it is uncovered, replaced its tag. One batch of reads waits here at a time.
 */
final class Fence {
  private @Nullable Runnable waiting;
  private boolean asked;
  private @Nullable Feed askedFeed;
  private long round;
  private long askedMillis;

  void await(Runnable done) {
    waiting = done;
    asked = false;
  }

  boolean isAwaited() {
    return waiting != null;
  }

  /** Its question will get no answer, or one that proves nothing. */
  void askAgain() {
    asked = false;
  }

  /** A tag that is drawn after the reads began will prove as much, by its grant. */
  void awaitRenewal() {
    asked = isAwaited();
  }

  void askKeeper(Feed feed) {
    round = (asked && feed.equals(askedFeed)) ? round : feed.ask();
    askedFeed = feed;
    asked = true;
    if (feed.hasAnswered(round)) {
      pass();
    }
  }

  void askReferee(RefereeLine referee, CoverTag tag, long nowMillis) {
    if (!asked) {
      asked = true;
      referee.ask(tag, tag, nowMillis);
    }
  }

  /** For the cash root, which has no referee. A lease would outlast a clock that stood still. */
  void askDepository(Presence depository, long nowMillis) {
    askedMillis = asked ? askedMillis : nowMillis;
    askedFeed = null;
    asked = true;
    if (depository.isHeardSince(askedMillis, nowMillis)) {
      pass();
    }
  }

  /** The referee has answered the latest question with an uncovered ledger's own tag. */
  void refereeAgrees() {
    if (asked) {
      pass();
    }
  }

  void pass() {
    Runnable done = waiting;
    waiting = null;
    asked = false;
    if (done != null) {
      done.run();
    }
  }
}
