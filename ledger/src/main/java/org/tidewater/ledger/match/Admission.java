package org.tidewater.ledger.match;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Shares the cash root's attempts among the children that sellers are below. A trade that has both
 * parties but no room waits here with nothing locked, oldest first, as all do while the securities
 * root takes no work.
 *
 * <p>Half of the limit is open to all, and costs no bookkeeping. The other half is in places: a
 * child with less than an equal share of them always gets one, and an idle attempt gives its own
 * up.
 */
final class Admission {

  /** One child's part. It exists only while it has a place or a queue. */
  private static final class Lane {
    /** The slots of the sellers' records, by age. */
    final NavigableMap<Long, Integer> queue = new TreeMap<>();

    int places;
  }

  private record Place(HashLock hash, LedgerName child, long sinceMillis) {}

  private final Context context;
  private final Relay relay;
  private final Map<LedgerName, Lane> lanes = new TreeMap<>();

  /** Oldest first. */
  private final SequencedMap<HashLock, Place> places = new LinkedHashMap<>();

  private final BitSet queued = new BitSet();
  private final CheckedNumber size = new CheckedNumber();
  private final CheckedNumber opened = new CheckedNumber();
  private final CheckedNumber lapsed = new CheckedNumber();

  Admission(Context context, Relay relay) {
    this.context = context;
    this.relay = relay;
  }

  /** Whether this seller may have an attempt, beside so many that are open. */
  boolean hasRoom(OpenRecord offer, int openAttempts) {
    return isCommon(openAttempts) || hasPlace(lanes.get(relay.senderOf(offer)));
  }

  private boolean isCommon(int openAttempts) {
    return openAttempts < context.limits().openAttempts() / 2;
  }

  private boolean hasPlace(@Nullable Lane lane) {
    int all = Math.ceilDiv(context.limits().openAttempts(), 2);
    return places.size() < all || lane == null || lane.places < Math.max(1, all / lanes.size());
  }

  /** Counts an attempt that is about to open beside so many. */
  void opening(OpenRecord offer, int openAttempts) {
    opened.add(1);
    if (!isCommon(openAttempts)) {
      take(new Place(offer.hash(), relay.senderOf(offer), context.nowMillis()));
    }
  }

  private void take(Place place) {
    places.put(place.hash(), place);
    lane(place.child()).places++;
  }

  void attemptEnded(OpenRecord record) {
    if (!places.isEmpty()) {
      giveUp(places.remove(record.hash()));
    }
  }

  /** An attempt that is half way to its cut-off is idle, and loads nobody. */
  void runTimers() {
    while (!places.isEmpty()
        && context.nowMillis() - places.firstEntry().getValue().sinceMillis()
            >= context.ladder().longestAttemptMillis() / 2) {
      giveUp(places.pollFirstEntry().getValue());
    }
  }

  private void giveUp(@Nullable Place place) {
    if (place != null) {
      lane(place.child()).places--;
      dropIfEmpty(place.child());
    }
  }

  private Lane lane(LedgerName child) {
    return lanes.computeIfAbsent(child, _ -> new Lane());
  }

  private void dropIfEmpty(LedgerName child) {
    if (lane(child).places == 0 && lane(child).queue.isEmpty()) {
      lanes.remove(child);
    }
  }

  void enqueue(OpenRecord offer) {
    if (!queued.get(offer.slot())) {
      queued.set(offer.slot());
      lane(relay.senderOf(offer)).queue.put(offer.serial(), offer.slot());
      size.add(1);
    }
  }

  /** Its places and all that queue. */
  int entries() {
    return places.size() + size.asInt();
  }

  boolean hasQueue() {
    return size.asInt() > 0;
  }

  /** Of a queue that is not empty: takes the next trade that has room, if any has. */
  @Nullable OpenRecord next(int openAttempts) {
    Lane first =
        lanes.values().stream()
            .filter(lane -> !lane.queue.isEmpty())
            .min(
                Comparator.<Lane>comparingInt(lane -> lane.places)
                    .thenComparingLong(lane -> lane.queue.firstKey()))
            .orElseThrow();
    if (!isCommon(openAttempts) && !hasPlace(first)) {
      return null;
    }
    OpenRecord offer = relay.records().at(first.queue.firstEntry().getValue());
    offerEnded(offer);
    return offer;
  }

  void offerEnded(OpenRecord offer) {
    if (queued.get(offer.slot())) {
      queued.clear(offer.slot());
      LedgerName child = relay.senderOf(offer);
      lane(child).queue.remove(offer.serial());
      dropIfEmpty(child);
      size.add(-1);
    }
  }

  /** This many attempts have just reached their cut-off. */
  void lapsed(int attempts) {
    lapsed.add(attempts);
  }

  Health.Attempts tally() {
    return new Health.Attempts(
        context.limits().openAttempts(), size.asInt(), opened.get(), lapsed.get());
  }

  Frozen freeze(FrozenRecords frozen) {
    BitSet slots = (BitSet) queued.clone();
    List<Place> taken = List.copyOf(places.values());
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(opened.get()).writeLong(lapsed.get())),
        out ->
            out.writeList(
                frozen.oldestFirst(record -> !record.isPayment() && slots.get(record.slot())),
                (offer, _) -> offer.hash().write(out)),
        out ->
            out.writeList(
                taken,
                (place, to) -> {
                  place.hash().write(to);
                  place.child().write(to.writeLong(place.sinceMillis()));
                }));
  }

  void restore(ByteReader in) {
    opened.set(in.readLong());
    lapsed.set(in.readLong());
    in.readList(HashLock::read).forEach(this::enqueue);
    in.readList(Admission::readPlace).forEach(this::take);
  }

  private static Place readPlace(ByteReader in) {
    HashLock hash = HashLock.read(in);
    long sinceMillis = in.readLong();
    return new Place(hash, LedgerName.read(in), sinceMillis);
  }

  private void enqueue(HashLock hash) {
    OpenRecord offer = relay.records().receiver(hash);
    if (offer != null) {
      enqueue(offer);
    }
  }
}
