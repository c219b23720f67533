package org.tidewater.ledger.trade;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElseGet;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Funded parties whose EXPECT one parent has no room for. Their counterparties may be waiting for
 * room too, and a trade starts only while both sides have some. So the order is made of what both
 * know: the hash, the deadline and the time. Each round begins at a new hash, and some that have
 * found no match give their room up.
 */
final class CrowdedOut {
  /** Twice as long as two ledgers' clocks may differ. */
  private static final long MARGINS_A_ROUND = 8;

  /** The golden ratio's part of all hashes, which leaves no stretch of them unvisited for long. */
  private static final long STRIDE = 0x9E37_79B9_7F4A_7C15L;

  private record Place(long expiryMillis, long hash, long number) {}

  private static final Comparator<Place> BY_HASH =
      comparingLong(Place::hash).thenComparingLong(Place::number);

  private final Context context;
  private final PartyTable table;
  private final Tree tree;
  private final NavigableSet<Place> byHash = new TreeSet<>(BY_HASH);
  private final NavigableSet<Place> byExpiry =
      new TreeSet<>(comparingLong(Place::expiryMillis).thenComparing(BY_HASH));

  /** Those that {@link PartyRow#asksLate}. Most ledgers never lack room, and so never list them. */
  private @Nullable NavigableSet<Place> asking;

  private long roundEndsMillis;

  CrowdedOut(Context context, PartyTable table, Tree tree) {
    this.tree = tree;
    this.context = context;
    this.table = table;
  }

  private Place placeOf(PartyRow row) {
    return new Place(
        context.ladder().expiryMillis(row.deadline()), row.hash().word0(), table.enrol(row));
  }

  void add(PartyRow row) {
    if (isEmpty()) {
      startRound();
    }
    Place place = placeOf(row);
    byHash.add(place);
    byExpiry.add(place);
  }

  void asks(PartyRow row) {
    row.setAsksLate(true);
    if (asking != null) {
      asking.add(placeOf(row));
    }
  }

  /** It neither waits nor asks any more. */
  void remove(PartyRow row) {
    row.setAsksLate(false);
    if (!isEmpty()) {
      Place place = placeOf(row);
      byHash.remove(place);
      byExpiry.remove(place);
    }
    if (asking != null) {
      asking.remove(placeOf(row));
      asking = isEmpty() && asking.isEmpty() ? null : asking;
    }
  }

  boolean isEmpty() {
    return byHash.isEmpty();
  }

  /** Every other round ignores deadlines, or absentees with the nearest would take them all. */
  PartyRow removeNext() {
    Place start = start(byExpiry.first().expiryMillis());
    Place next;
    if (round() % 2 == 0) {
      Place ahead = byExpiry.ceiling(start);
      next =
          ahead != null && ahead.expiryMillis() == start.expiryMillis() ? ahead : byExpiry.first();
    } else {
      next = requireNonNullElseGet(byHash.ceiling(start), byHash::first);
    }
    PartyRow row = table.get(next.number());
    remove(row);
    return row;
  }

  /** As a round begins, frees the room of those that it would reach last. */
  void makeRoom(Consumer<PartyRow> withdraw) {
    if (context.nowMillis() < nextRoundMillis()) {
      return;
    }
    startRound();
    if (asking == null) {
      asking = new TreeSet<>(BY_HASH);
      PartyTable.oldestFirst(table.rows(), this::isAsking).forEach(this::asks);
    }
    for (long weight = 0; weight < TidyingPace.STEPS_AT_ONCE && !asking.isEmpty(); ) {
      Place last = requireNonNullElseGet(asking.lower(start(0)), asking::last);
      asking.remove(last);
      PartyRow row = table.get(last.number());
      row.setAsksLate(false);
      weight += row.weight();
      withdraw.accept(row);
    }
  }

  long nextRoundMillis() {
    return isEmpty() ? Timers.NEVER : roundEndsMillis;
  }

  private void startRound() {
    roundEndsMillis = (round() + 1) * roundMillis();
  }

  private Place start(long expiryMillis) {
    return new Place(expiryMillis, round() * STRIDE, 0);
  }

  private long round() {
    return context.nowMillis() / roundMillis();
  }

  private long roundMillis() {
    return MARGINS_A_ROUND * context.ladder().hopMillis();
  }

  private boolean isAsking(PartyRow row) {
    return row.asksLate() && row.tree(Direction.IN) == tree;
  }

  Frozen freeze() {
    Rows<PartyDetails> rows = table.rows().freeze();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeList(byHash, (place, to) -> to.writeLong(place.number()))),
        out ->
            out.writeList(
                PartyTable.oldestFirst(rows, this::isAsking),
                (row, to) -> to.writeLong(row.number())),
        Frozen.copyOf(out -> out.writeLong(roundEndsMillis)));
  }

  void restore(ByteReader in) {
    in.readList(ByteReader::readLong).forEach(number -> add(table.get(number)));
    in.readList(ByteReader::readLong).forEach(number -> asks(table.get(number)));
    roundEndsMillis = in.readLong();
  }
}
