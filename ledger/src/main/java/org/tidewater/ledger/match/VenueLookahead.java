package org.tidewater.ledger.match;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;

/** Loads the bids and used attempts that some messages are about to need at a root. */
public final class VenueLookahead {
  private final Salt salt;
  private final UsedAttempts used;
  private final @Nullable Bids bids;
  private final Digests bidDigests;
  private final int[] bidSlots;
  private final Digests usedDigests;
  private final Index[] usedSets;

  VenueLookahead(Salt salt, UsedAttempts used, @Nullable Bids bids, int mostMessages) {
    this.salt = salt;
    this.used = used;
    this.bids = bids;
    this.bidDigests = new Digests(mostMessages);
    this.bidSlots = new int[mostMessages];
    this.usedDigests = new Digests(mostMessages);
    this.usedSets = new Index[mostMessages];
  }

  public void note(@Nullable Message message) {
    switch (message) {
      case Message.Expect m -> bid(m.hash());
      case Message.Lock m -> lock(m.attempt());
      case Message.Claim m -> bid(m.attempt().hash());
      case Message.Matched m -> bid(m.attempt().hash());
      case Message.Down _,
          Message.Probe _,
          Message.Mail _,
          Message.Allowance _,
          Message.Speaks _,
          Message.Published _,
          Message.Watermark _,
          Message.Hold _,
          Message.Resumed _,
          Message.Restated _,
          Message.Seek _,
          Message.Unseen _,
          Message.Release _,
          Message.Wanted _,
          Message.Unwanted _,
          Message.Decided _,
          Message.Withdraw _,
          Message.Decline _ -> {}
      case null -> {}
    }
  }

  private void bid(HashLock hash) {
    if (bids != null) {
      bidDigests.add(salt.of(hash, 0));
    }
  }

  private void lock(Attempt attempt) {
    bid(attempt.hash());
    Index set = used.indexOf(attempt.cutoff());
    if (set != null) {
      usedSets[usedDigests.size()] = set;
      usedDigests.add(used.digestOf(attempt));
    }
  }

  public long run() {
    long sum = 0;
    for (int i = 0; i < usedDigests.size(); i++) {
      sum += usedSets[i].touch(usedDigests.get(i));
    }
    usedDigests.clear();
    return bids == null ? sum : sum + load(bids);
  }

  private long load(Bids held) {
    int size = bidDigests.size();
    long sum = bidDigests.touch(held.index());
    for (int i = 0; i < size; i++) {
      bidSlots[i] = held.index().guess(bidDigests.get(i));
    }
    for (int i = 0; i < size; i++) {
      sum += bidSlots[i] == Rows.NONE ? 0 : held.touch(bidSlots[i]);
    }
    return sum;
  }
}
