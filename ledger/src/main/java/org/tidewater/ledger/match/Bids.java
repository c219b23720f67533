package org.tidewater.ledger.match;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Tag;

/** The bids that have no seller, one at most for a hash. */
final class Bids {
  private final Rows<Void> rows = new Rows<>(Bid.WIDTH);
  private final Index index = new Index();
  private final Timers ends = new Timers();
  private final Salt salt;
  private long lastSerial;

  Bids(Salt salt) {
    this.salt = salt;
  }

  int size() {
    return rows.size();
  }

  @Nullable Bid find(HashLock hash) {
    long digest = salt.of(hash, 0);
    for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
      Bid bid = new Bid(rows, index.slot(at));
      if (bid.hasHash(hash)) {
        return bid;
      }
    }
    return null;
  }

  /** The hash must have no bid. */
  Bid add(Attempt attempt, Tag tag, long refundMillis, Stage stage) {
    Bid bid = new Bid(rows, rows.add());
    bid.fill(++lastSerial, attempt, tag, refundMillis, stage);
    index.add(salt.of(attempt.hash(), 0), bid.slot());
    ends.set(bid.slot(), refundMillis, lastSerial);
    return bid;
  }

  void remove(Bid bid) {
    ends.clear(bid.slot());
    index.remove(salt.of(bid.hash(), 0), bid.slot());
    rows.remove(bid.slot());
  }

  /** The next whose time is up, which the caller must remove. */
  @Nullable Bid pollDue(long nowMillis) {
    return ends.isDue(nowMillis) ? new Bid(rows, ends.poll()) : null;
  }

  long nextEndMillis(long latestMillis) {
    return ends.nextMillis(latestMillis);
  }

  Supplier<Stream<StoredTrade>> freeze() {
    Rows<Void> frozen = rows.freeze();
    return () -> oldestFirst(frozen).map(Bid::stored);
  }

  void restore(StoredTrade bid) {
    add(bid.attempt(), bid.tag(), bid.refundMillis(), bid.stage())
        .setProof(new Proof(bid.kept().word0()));
  }

  private static Stream<Bid> oldestFirst(Rows<Void> table) {
    return Arrays.stream(table.sortedBy(slot -> new Bid(table, slot).serial()))
        .mapToObj(slot -> new Bid(table, slot));
  }
}
