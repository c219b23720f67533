package org.tidewater.ledger.migration;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Gives each open instruction of 0.3.0 its phase and its claim on funds. Places in line, pauses and
 * earmarks stay as they were. Turns, passes and lulls are dropped, and patience and pacing start
 * afresh.
 */
final class PartyPhases {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int WAITER = 1 + 2 * Long.BYTES;
  private static final int ROUTES = 3;

  /** The stored numbers of a line's row, after its serial and its timer. */
  private static final int OTHER_LINE_FIELDS = 12;

  /** In the order of the first release that stored them, as is the next. */
  private enum Phase {
    DUE,
    HELD,
    SCHEDULED,
    SHORT,
    PAUSED,
    STALLED,
    NO_ROOM,
    SHADOWED,
    RESTING,
    IN_CROWD,
    IN_LINE,
    ASKING,
    LOCKED,
    ENDING
  }

  private enum Claim {
    NONE,
    WAITING,
    PAUSED,
    RESERVED,
    KEPT
  }

  private record Line(String account, long asset) {}

  /** {@code millis} is when it joined, or when its pause or its earmark ends. */
  private record Place(Claim claim, @Nullable String account, long need, long millis) {
    static final Place NONE = new Place(Claim.NONE, null, 0, 0);
  }

  private final StoredSections sections;
  private final long nowMillis;
  private final Map<Long, Place> places = new TreeMap<>();
  private final Map<Long, Phase> gates = new TreeMap<>();

  PartyPhases(StoredSections sections, long nowMillis) {
    this.sections = sections;
    this.nowMillis = nowMillis;
  }

  void migrate() {
    migrateLines();
    rewriteQueues((number, phase) -> {
      gates.put(number, phase);
      return true;
    });
    sections.put(
        "instructions",
        out -> {
          ByteReader in = sections.read("instructions");
          out.writeLong(in.readLong());
          int count = in.readCount();
          out.writeInt(count);
          for (int left = count; left > 0; left--) {
            write(OldInstruction.read(in, 3), out);
          }
        });
    // An instruction could be in several queues, and in a line besides.
    rewriteQueues((number, phase) -> gates.get(number) == phase);
    List.of("waiting-lines", "waking-pace", "lulls", "stalls", "pacer", "payers")
        .forEach(sections::remove);
  }

  /** Each line's timer is due, so that it is reviewed under today's rules. */
  private void migrateLines() {
    ByteReader in = sections.read("waiting-lines");
    long settlingMillis = in.readLong();
    List<Line> lines = in.readList(this::readLine);
    for (int left = in.readCount(); left > 0; left--) {
      places.putIfAbsent(in.readLong(), new Place(Claim.KEPT, null, 0, 0));
      skip(in, 1 + Long.BYTES);
    }
    sections.put(
        "lines",
        out -> {
          out.writeLong(lines.size()).writeInt(lines.size());
          long serial = 0;
          for (Line line : lines) {
            out.writeString(line.account()).writeLong(line.asset());
            out.writeVarint(++serial).writeVarint(nowMillis);
            out.writeRaw(new byte[OTHER_LINE_FIELDS], 0, OTHER_LINE_FIELDS);
            out.writeBoolean(false);
          }
          // The last ticket and three paces; the time to settle; no right of way; no rounds.
          out.writeRaw(new byte[4 * Long.BYTES], 0, 4 * Long.BYTES);
          out.writeLong(settlingMillis).writeLong(0).writeInt(0);
        });
  }

  private Line readLine(ByteReader in) {
    Line line = new Line(in.readString(), in.readLong());
    if (in.readBoolean()) {
      Waiter holder = Waiter.read(in);
      skip(in, 2 * Long.BYTES);
      boolean isWoken = in.readLong() == 0;
      long checkMillis = in.readLong();
      skip(in, 2 * Long.BYTES);
      place(
          holder,
          line,
          isWoken ? Claim.RESERVED : Claim.WAITING,
          isWoken ? checkMillis : nowMillis);
    }
    skip(in, Long.BYTES);
    for (int left = in.readCount(); left > 0; left--) {
      place(Waiter.read(in), line, Claim.RESERVED, in.readLong());
    }
    skip(in, 2 * Long.BYTES);
    for (int left = in.readCount(); left > 0; left--) {
      place(Waiter.read(in), line, Claim.WAITING, in.readLong());
      skip(in, 2 * Long.BYTES);
    }
    for (int left = in.readCount(); left > 0; left--) {
      long endMillis = in.readLong();
      place(Waiter.read(in), line, Claim.PAUSED, endMillis);
    }
    skip(in, Long.BYTES);
    skip(in, in.readBoolean() ? 1 + Long.BYTES : 0);
    skip(in, in.readBoolean() ? 2 * Long.BYTES + 1 : 0);
    return line;
  }

  private record Waiter(long need, long number) {
    static Waiter read(ByteReader in) {
      skip(in, WAITER - 2 * Long.BYTES);
      return new Waiter(in.readLong(), in.readLong());
    }
  }

  private void place(Waiter waiter, Line line, Claim claim, long millis) {
    places.put(waiter.number(), new Place(claim, line.account(), waiter.need(), millis));
  }

  private void rewriteQueues(BiPredicate<Long, Phase> stays) {
    rewrite(
        "stranded",
        old -> {
          filter(old, 0, Phase.STALLED, stays);
          filter(old, 0, Phase.STALLED, stays);
        });
    for (String tag : List.of("no-room-in-securities", "no-room-in-cash")) {
      rewrite(tag, old -> filter(old, 0, Phase.NO_ROOM, stays).list(Long.BYTES).bytes(Long.BYTES));
    }
    rewrite(
        "crowds",
        old -> {
          for (int route = 0; route < ROUTES; route++) {
            filter(old.bytes(7 * Long.BYTES + 1), Long.BYTES, Phase.IN_CROWD, stays);
          }
        });
  }

  private void rewrite(String tag, Consumer<Transcript> step) {
    if (sections.has(tag)) {
      sections.put(tag, out -> step.accept(new Transcript(3, sections.read(tag), out)));
    }
  }

  /** Each member is so many other bytes, and then its number. */
  private static Transcript filter(
      Transcript old, int bytes, Phase phase, BiPredicate<Long, Phase> stays) {
    ByteWriter members = new ByteWriter();
    int count = 0;
    for (int left = old.in().readCount(); left > 0; left--) {
      byte[] others = old.in().readRaw(bytes);
      long number = old.in().readLong();
      if (stays.test(number, phase)) {
        members.writeRaw(others, 0, bytes).writeLong(number);
        count++;
      }
    }
    old.out().writeInt(count).writeRaw(members.toArray(), 0, members.size());
    return old;
  }

  private void write(OldInstruction one, ByteWriter out) {
    Place place = places.getOrDefault(one.number(), Place.NONE);
    Phase phase = phaseOf(one, place);
    gates.replace(one.number(), phase);
    boolean looksAgain = place.claim().compareTo(Claim.WAITING) > 0 || phase == Phase.DUE;
    one.writeTerms(out, one.restsUntilMillis(), looksAgain ? nowMillis : one.timerMillis());
    boolean hasAsked = phase == Phase.ASKING || one.failures() > 0;
    out.writeEnum(phase).writeBoolean(one.patience().awaited()).writeByte(0);
    out.writeVarint(one.patience().stalledMillis()).writeVarint(hasAsked ? nowMillis : 0);
    out.writeVarint(phase == Phase.ASKING ? nowMillis : 0).writeVarint(0);

    // It asks, unless it is a transfer's payer. It owes no pause, and has put no attempt off.
    out.writeEnum(place.claim()).writeByte(one.order().isTrade() ? 1 : 2);
    out.writeBoolean(false).writeByte(0);
    out.writeVarint(place.account() == null ? 0 : one.order().shareOf(place.account()));
    out.writeVarint(place.claim() == Claim.PAUSED ? nowMillis : place.millis());
    out.writeVarint(place.claim() == Claim.PAUSED ? place.millis() : 0);
    out.writeVarint(0).writeVarint(place.need() > NEVER / 2 ? NEVER : 2 * place.need());
  }

  private Phase phaseOf(OldInstruction one, Place place) {
    OldInstruction.Progress progress = one.progress();
    if (progress.outgoingLock() != null || progress.incomingLock() != null) {
      return Phase.LOCKED;
    } else if (progress.paid()
        || progress.received()
        || progress.cancelling()
        || progress.finished()) {
      return Phase.ENDING;
    } else if (one.hold().placed()) {
      return Phase.HELD;
    } else if (nowMillis < one.order().notBeforeMillis()) {
      return Phase.SCHEDULED;
    } else if (place.claim() == Claim.WAITING || place.claim() == Claim.PAUSED) {
      return place.claim() == Claim.WAITING ? Phase.SHORT : Phase.PAUSED;
    }
    return progress.expecting() ? Phase.ASKING : gates.getOrDefault(one.number(), Phase.DUE);
  }

  private static void skip(ByteReader in, int bytes) {
    var _ = in.readRaw(bytes);
  }
}
