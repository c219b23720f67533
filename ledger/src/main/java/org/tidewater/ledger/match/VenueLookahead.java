package org.tidewater.ledger.match;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.message.MessageView;

/** Loads the used attempts and the decisions that some messages are about to need at a root. */
public final class VenueLookahead implements RecordLookahead.Venue {
  private final Matcher matcher;
  private final UsedAttempts used;
  private final @Nullable Decisions decisions;
  private final Digests usedDigests;
  private final Index[] usedSets;

  VenueLookahead(Matcher matcher, @Nullable Decisions decisions, int mostMessages) {
    this.matcher = matcher;
    this.used = matcher.used();
    this.decisions = decisions;
    this.usedDigests = new Digests(mostMessages);
    this.usedSets = new Index[mostMessages];
  }

  public void noteLock(MessageView lock) {
    Index set = used.indexOf(lock.cutoffMillis());
    if (set != null) {
      usedSets[usedDigests.size()] = set;
      usedDigests.add(used.digestOf(lock.hash(), lock.cutoffMillis()));
    }
  }

  public long run() {
    long sum = decisions == null ? 0 : decisions.touchFree(usedDigests.size());
    for (int i = 0; i < usedDigests.size(); i++) {
      sum += usedSets[i].touch(usedDigests.get(i));
    }
    usedDigests.clear();
    return sum;
  }

  @Override
  public long touch(int slot, int decisionSlot) {
    return matcher.touchTimers(slot)
        + (decisions == null || decisionSlot == Rows.NONE ? 0 : decisions.touch(decisionSlot));
  }
}
