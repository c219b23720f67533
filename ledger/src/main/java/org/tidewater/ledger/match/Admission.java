package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Which trade gets the next attempt. Overload waits here, where nothing is locked, in one lane for
 * each neighbour that sellers are below. The lane with the fewest attempts running goes first.
 */
final class Admission implements Matcher.Listener {
  /** While a narrowed window drains, a few READYs still go out, to say that it is crowded. */
  private static final int CLAIMS_A_TURN = 4;

  /**
   * In a lane that is behind, one turn in so many goes to the newest trade. Otherwise a ledger with
   * nothing near the front would hear no READY, and go on selling, for as long as the queue is.
   */
  private static final int NEWEST_EVERY = 16;

  /**
   * A trade that may have its attempt now.
   *
   * @param late whether its lane is behind
   * @param crowded whether its READY says so, which more of them do the further behind the lane is
   */
  record Turn(int slot, boolean late, boolean crowded) {}

  private interface Placing {
    void place(int slot, Lane lane, long sinceMillis);
  }

  private static final class Lane {
    final LedgerName neighbour;
    final int number;
    final Queues.Queue queue;
    int running;
    int lateTurns;

    /** Each late turn adds the lane's delay, and each crowded READY takes a full one off. */
    long unreportedMillis;

    Lane(LedgerName neighbour, int number, Queues.Queue queue) {
      this.number = number;
      this.queue = queue;
      this.neighbour = neighbour;
    }
  }

  private final Context context;
  private final AttemptWindow window;

  private final Queues queues = new Queues();
  private final List<Lane> lanes = new ArrayList<>();
  private final Map<LedgerName, Lane> lanesByName = new TreeMap<>();
  private int queued;

  /** The attempts that count against the window, oldest first. */
  private final Queues.Queue running = queues.newQueue();

  private int claimsSinceTurn;
  private long opened;
  private long lapsed;

  Admission(Context context) {
    this.context = context;
    this.window = new AttemptWindow(context.ladder(), context.limits().openAttempts());
  }

  /** A trade is known by the slot of its seller's record. */
  void enqueue(int slot, LedgerName neighbour) {
    if (!queues.has(slot)) {
      enqueue(slot, lane(neighbour), context.nowMillis());
    }
  }

  private void enqueue(int slot, Lane lane, long sinceMillis) {
    lane.queue.add(slot, lane.number, sinceMillis);
    queued++;
  }

  boolean hasQueue() {
    return queued > 0;
  }

  @Override
  public void offerEnded(OpenRecord record) {
    if (queues.has(record.slot()) && !running.has(record.slot())) {
      lanes.get(queues.laneOf(record.slot())).queue.remove(record.slot());
      queued--;
    }
  }

  /** Takes a trade from the queue, if there is room for it. It counts until it has ended. */
  @Nullable Turn next() {
    Lane lane = hasQueue() ? laneWithRoom() : null;
    if (lane == null) {
      return null;
    }
    long delayMillis = delayMillis(lane);
    boolean late = delayMillis >= context.ladder().promptMillis() / 2;
    boolean crowded = late && reports(lane, delayMillis);
    lane.lateTurns = late ? (lane.lateTurns + 1) % NEWEST_EVERY : 0;
    int slot = late && lane.lateTurns == 0 ? lane.queue.last() : lane.queue.first();
    lane.queue.remove(slot);
    queued--;
    run(slot, lane, context.nowMillis());
    claimsSinceTurn = 0;
    return new Turn(slot, late, crowded);
  }

  private void run(int slot, Lane lane, long sinceMillis) {
    running.add(slot, lane.number, sinceMillis);
    lane.running++;
  }

  /** A window that has just narrowed says how long the queue will be, before anyone has waited. */
  private long delayMillis(Lane lane) {
    if (lane.queue.size() == 1) {
      return 0;
    }
    return isOverfull() && !isBelowShare(lane)
        ? fullDelayMillis()
        : Math.min(fullDelayMillis(), ageMillis(lane.queue.first()));
  }

  /** Sellers slow in proportion to the delay. All or nothing would swing between flood and idle. */
  private boolean reports(Lane lane, long delayMillis) {
    lane.unreportedMillis += delayMillis;
    boolean due = lane.unreportedMillis >= fullDelayMillis();
    lane.unreportedMillis %= fullDelayMillis();
    return due;
  }

  /** The delay from which every READY is crowded. */
  private long fullDelayMillis() {
    return 2 * context.ladder().promptMillis();
  }

  private @Nullable Lane laneWithRoom() {
    Lane first = null;
    for (Lane lane : lanes) {
      if (lane.queue.size() > 0 && (first == null || goesBefore(lane, first))) {
        first = lane;
      }
    }
    return running.size() < window.size()
            || claimsSinceTurn >= CLAIMS_A_TURN
            || isBelowShare(requireNonNull(first))
        ? first
        : null;
  }

  private static boolean goesBefore(Lane lane, Lane other) {
    return lane.running != other.running
        ? lane.running < other.running
        : lane.neighbour.compareTo(other.neighbour) < 0;
  }

  /** A lane below its equal share need not wait for others to give theirs back. */
  private boolean isBelowShare(Lane lane) {
    int busyLanes = 1;
    for (Lane other : lanes) {
      busyLanes += !other.equals(lane) && other.running + other.queue.size() > 0 ? 1 : 0;
    }
    return lane.running < window.size() / busyLanes;
  }

  private boolean isOverfull() {
    return running.size() > window.size() + window.size() / 2L;
  }

  void opened() {
    opened++;
  }

  void claimed(int slot) {
    window.claimed(running.has(slot) ? ageMillis(slot) : Long.MAX_VALUE, running.size());
    stop(slot);
    claimsSinceTurn = Math.min(claimsSinceTurn + 1, CLAIMS_A_TURN);
  }

  @Override
  public void ended(OpenRecord record) {
    stop(record.slot());
  }

  private void stop(int slot) {
    if (running.has(slot)) {
      running.remove(slot);
      lanes.get(queues.laneOf(slot)).running--;
    }
  }

  /** This many attempts have just reached their cut-off. */
  void lapsed(int attempts) {
    lapsed += attempts;
    window.lapsed(attempts);
  }

  /** An idle attempt gives up its place. */
  void runTimers() {
    while (running.size() > 0 && ageMillis(running.first()) >= window.patienceMillis()) {
      stop(running.first());
    }
    window.review(context.nowMillis(), running.size() == 0 && !hasQueue());
  }

  Health.Attempts tally() {
    return new Health.Attempts(window.size(), queued, opened, lapsed);
  }

  private long ageMillis(int slot) {
    return context.nowMillis() - queues.sinceMillis(slot);
  }

  private Lane lane(LedgerName neighbour) {
    return lanesByName.computeIfAbsent(
        neighbour,
        _ -> {
          lanes.add(new Lane(neighbour, lanes.size(), queues.newQueue()));
          return lanes.getLast();
        });
  }

  Frozen freeze(FrozenRecords records) {
    return Frozen.inOrder(
        Frozen.copyOf(
            out -> window.write(out.writeLong(opened).writeLong(lapsed).writeInt(claimsSinceTurn))),
        freeze(records, lanesByName.values().stream().flatMapToInt(lane -> lane.queue.slots())),
        freeze(records, running.slots()),
        Frozen.copyOf(out -> out.writeList(lanesByName.values(), Admission::write)));
  }

  private Frozen freeze(FrozenRecords records, IntStream inOrder) {
    int[] slots = inOrder.toArray();
    long[] sinceMillis = Arrays.stream(slots).mapToLong(queues::sinceMillis).toArray();
    return out -> {
      out.writeInt(slots.length);
      for (int i = 0; i < slots.length; i++) {
        records.at(slots[i]).hash().write(out);
        out.writeLong(sinceMillis[i]);
      }
    };
  }

  private static void write(Lane lane, ByteWriter out) {
    lane.neighbour.write(out);
    out.writeInt(lane.lateTurns).writeLong(lane.unreportedMillis);
  }

  void restore(ByteReader in, Relay relay) {
    opened = in.readLong();
    lapsed = in.readLong();
    claimsSinceTurn = in.readInt();
    window.restore(in);
    restore(in, relay, this::enqueue);
    restore(in, relay, this::run);
    for (int left = in.readCount(); left > 0; left--) {
      Lane lane = lane(LedgerName.read(in));
      lane.lateTurns = in.readInt();
      lane.unreportedMillis = in.readLong();
    }
  }

  /** Layout 1 names each one's lane, and may count an attempt whose record has ended. */
  private void restore(ByteReader in, Relay relay, Placing placing) {
    for (int left = in.readCount(); left > 0; left--) {
      OpenRecord record = relay.records().receiver(HashLock.read(in));
      if (in.isVersionOne()) {
        var _ = LedgerName.read(in);
      }
      long sinceMillis = in.readLong();
      if (record != null && !queues.has(record.slot())) {
        placing.place(record.slot(), lane(relay.senderOf(record)), sinceMillis);
      }
    }
  }
}
