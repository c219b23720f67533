package org.tidewater.ledger.match;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;

/** The bids that the cash root holds, one at most for a hash. */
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

  @Nullable Bid find(Attempt attempt) {
    Bid bid = find(attempt.hash());
    return bid != null && bid.cutoffMillis() == attempt.cutoff().epochMillis() ? bid : null;
  }

  Index index() {
    return index;
  }

  /** Only starts the loads of a bid and its timer. */
  long touch(int slot) {
    return rows.touch(slot) + ends.touch(slot);
  }

  /** The hash must have no bid. */
  Bid add(Attempt attempt, Tag tag, long refundMillis) {
    Bid bid = new Bid(rows, rows.add());
    bid.fill(++lastSerial, attempt, tag, refundMillis);
    index.add(salt.of(attempt.hash(), 0), bid.slot());
    move(bid, Bid.Stage.WAITING);
    return bid;
  }

  void move(Bid bid, Bid.Stage stage) {
    bid.become(stage);
    ends.set(bid.slot(), bid.endMillis(), bid.serial());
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

  Frozen freeze() {
    Rows<Void> frozen = rows.freeze();
    return out -> {
      out.writeInt(frozen.size());
      oldestFirst(frozen).forEach(bid -> bid.write(out));
    };
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Bid bid = add(Attempt.read(in), Tag.read(in), in.readLong());
      move(bid, in.readEnum(Bid.STAGES));
      bid.setSecret(Secret.read(in));
    }
  }

  /** The memos of the bids, in their order. */
  Frozen freezeMemos() {
    Rows<Void> frozen = rows.freeze();
    return out -> oldestFirst(frozen).forEach(bid -> bid.memo().write(out));
  }

  void restoreMemos(ByteReader in) {
    oldestFirst(rows).forEach(bid -> bid.setMemo(Memo.read(in)));
  }

  private static Stream<Bid> oldestFirst(Rows<Void> table) {
    return Arrays.stream(table.sortedBy(slot -> new Bid(table, slot).serial()))
        .mapToObj(slot -> new Bid(table, slot));
  }
}
