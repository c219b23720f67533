package org.tidewater.ledger.admission;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElseGet;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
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
  private final InstructionTable table;
  private final Tree tree;

  /** Those that have issued a ticket, which nobody may have taken. */
  private final Group issuers = new Group();

  /** The rest. Their counterparties have instructed, and may be keeping funds for them. */
  private final Group awaited = new Group();

  private long roundEndsMillis;

  CrowdedOut(Context context, InstructionTable table, Tree tree) {
    this.tree = tree;
    this.context = context;
    this.table = table;
  }

  private Place placeOf(InstructionRow row) {
    return new Place(
        context.ladder().expiryMillis(row.deadline()), row.hash().word0(), table.enrol(row));
  }

  /** One that is awaited cannot wait for a round, so an issuer makes room for it at once. */
  void join(InstructionRow row, Consumer<InstructionRow> withdraw) {
    add(row);
    if (!issuesATicket(row) && awaited.asking.size() < issuers.asking.size()) {
      withdraw.accept(take(issuers.lastAsker()));
    }
  }

  private void add(InstructionRow row) {
    if (isEmpty()) {
      startRound();
    }
    groupOf(row).add(placeOf(row));
  }

  private Group groupOf(InstructionRow row) {
    return issuesATicket(row) ? issuers : awaited;
  }

  private static boolean issuesATicket(InstructionRow row) {
    return row.holdsSecret() && !row.isByName();
  }

  void asks(InstructionRow row) {
    row.setAsksLate(true);
    groupOf(row).asking.add(placeOf(row));
  }

  /** It neither waits nor asks any more. */
  void remove(InstructionRow row) {
    row.setAsksLate(false);
    groupOf(row).remove(placeOf(row));
  }

  boolean isEmpty() {
    return waiting() == 0;
  }

  private int waiting() {
    return awaited.byHash.size() + issuers.byHash.size();
  }

  /** Whether a round is due that would free too little room for those who wait. */
  boolean needsMoreAskers() {
    return context.nowMillis() >= nextRoundMillis()
        && awaited.asking.size() + issuers.asking.size() < waiting();
  }

  /** Each group can always have half of the room. */
  InstructionRow removeNext() {
    boolean isForIssuers =
        awaited.byHash.isEmpty()
            || (!issuers.byHash.isEmpty() && issuers.asking.size() < awaited.asking.size());
    return take((isForIssuers ? issuers : awaited).next());
  }

  /** As a round begins, frees the room of those that it would reach last. */
  void makeRoom(Consumer<InstructionRow> withdraw) {
    if (context.nowMillis() < nextRoundMillis()) {
      return;
    }
    startRound();
    boolean awaitedMayStay =
        awaited.byHash.isEmpty() && awaited.asking.size() <= issuers.asking.size();
    for (long weight = 0; weight < TidyingPace.STEPS_AT_ONCE; ) {
      Group group =
          awaitedMayStay || issuers.asking.size() > awaited.asking.size() ? issuers : awaited;
      if (group.asking.isEmpty()) {
        return;
      }
      InstructionRow row = take(group.lastAsker());
      weight += row.weight();
      withdraw.accept(row);
    }
  }

  private InstructionRow take(Place place) {
    InstructionRow row = table.get(place.number());
    remove(row);
    return row;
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

  private boolean isAsking(InstructionRow row) {
    return row.asksLate() && row.tree(Direction.IN) == tree;
  }

  Frozen freeze() {
    Rows<Details> rows = table.rows().freeze();
    return Frozen.inOrder(
        Frozen.copyOf(out ->
            out.writeList(
                Stream.concat(awaited.byHash.stream(), issuers.byHash.stream()).toList(),
                (place, to) -> to.writeLong(place.number()))),
        out ->
            out.writeList(
                InstructionTable.oldestFirst(rows, this::isAsking),
                (row, to) -> to.writeLong(row.number())),
        Frozen.copyOf(out -> out.writeLong(roundEndsMillis)));
  }

  void restore(ByteReader in) {
    in.readList(ByteReader::readLong).forEach(number -> add(table.get(number)));
    in.readList(ByteReader::readLong).forEach(number -> asks(table.get(number)));
    roundEndsMillis = in.readLong();
  }

  private final class Group {
    /** Those that {@link InstructionRow#asksLate}. The other two sets have those that wait. */
    private final NavigableSet<Place> asking = new TreeSet<>(BY_HASH);

    private final NavigableSet<Place> byHash = new TreeSet<>(BY_HASH);
    private final NavigableSet<Place> byExpiry =
        new TreeSet<>(comparingLong(Place::expiryMillis).thenComparing(BY_HASH));

    void add(Place place) {
      byHash.add(place);
      byExpiry.add(place);
    }

    void remove(Place place) {
      byHash.remove(place);
      byExpiry.remove(place);
      asking.remove(place);
    }

    Place lastAsker() {
      return requireNonNullElseGet(asking.lower(start(0)), asking::last);
    }

    /** Every other round ignores deadlines, or absentees with the nearest would take them all. */
    Place next() {
      Place start = start(byExpiry.first().expiryMillis());
      if (round() % 2 != 0) {
        return requireNonNullElseGet(byHash.ceiling(start), byHash::first);
      }
      Place ahead = byExpiry.ceiling(start);
      return ahead != null && ahead.expiryMillis() == start.expiryMillis()
          ? ahead
          : byExpiry.first();
    }
  }
}
