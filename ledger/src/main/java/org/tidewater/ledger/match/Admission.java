package org.tidewater.ledger.match;

import java.util.BitSet;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The trades that have both parties but can have no attempt yet, because the securities root is
 * taking no work or too many are open. They wait with nothing locked, oldest first.
 */
final class Admission implements Matcher.Listener {
  private static final int VERSION_ONE_WINDOW_BYTES = 64;
  private static final int VERSION_ONE_LANE_BYTES = 12;

  private final Context context;
  private final Records records;

  /** The sellers' records, each with a timer that is already due, ranked by age. */
  private final Timers queue = new Timers();

  private final BitSet queued = new BitSet();
  private int size;
  private long opened;
  private long lapsed;

  Admission(Context context, Records records) {
    this.context = context;
    this.records = records;
  }

  void enqueue(OpenRecord offer) {
    if (!queued.get(offer.slot())) {
      queued.set(offer.slot());
      queue.set(offer.slot(), 0, offer.serial());
      size++;
    }
  }

  boolean hasQueue() {
    return size > 0 && queue.isDue(0);
  }

  /** Takes the trade that {@link #hasQueue} has just found. */
  OpenRecord next() {
    OpenRecord offer = records.at(queue.poll());
    offerEnded(offer);
    return offer;
  }

  @Override
  public void offerEnded(OpenRecord offer) {
    if (queued.get(offer.slot())) {
      queued.clear(offer.slot());
      queue.clear(offer.slot());
      size--;
    }
  }

  void opened() {
    opened++;
  }

  /** This many attempts have just reached their cut-off. */
  void lapsed(int attempts) {
    lapsed += attempts;
  }

  Health.Attempts tally() {
    return new Health.Attempts(context.limits().openAttempts(), size, opened, lapsed);
  }

  Frozen freeze(FrozenRecords frozen) {
    BitSet slots = (BitSet) queued.clone();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(opened).writeLong(lapsed)),
        out ->
            out.writeList(
                frozen.oldestFirst(record -> slots.get(record.slot())),
                (offer, _) -> offer.hash().write(out)));
  }

  void restore(ByteReader in) {
    opened = in.readLong();
    lapsed = in.readLong();
    if (in.isVersionOne()) {
      restoreVersionOne(in);
    } else {
      in.readList(HashLock::read).forEach(this::enqueue);
    }
  }

  /** It has a window, the attempts that count against it, and lanes, all of which are dropped. */
  private void restoreVersionOne(ByteReader in) {
    var _ = in.readRaw(VERSION_ONE_WINDOW_BYTES);
    in.readList(Admission::readVersionOnePlace).forEach(this::enqueue);
    var _ = in.readList(Admission::readVersionOnePlace);
    for (int lanes = in.readCount(); lanes > 0; lanes--) {
      var _ = LedgerName.read(in);
      var _ = in.readRaw(VERSION_ONE_LANE_BYTES);
    }
  }

  private static HashLock readVersionOnePlace(ByteReader in) {
    HashLock hash = HashLock.read(in);
    var _ = LedgerName.read(in);
    var _ = in.readLong();
    return hash;
  }

  private void enqueue(HashLock hash) {
    OpenRecord offer = records.receiver(hash);
    if (offer != null) {
      enqueue(offer);
    }
  }
}
