package org.tidewater.ledger.trade;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.pair.Replies;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Tells a ticket's issuer the date that only its taker states, and that the taker has cancelled.
 * Nothing answers, and the issuer's {@link DateDoors door} may open late, so each word is repeated
 * ever less often until the ticket is spent. See model/dates.pml.
 */
final class DateNotes {
  private static final long SHORTEST_GAP_MILLIS = 500;
  private static final long LONGEST_GAP_MILLIS = 15 * 60_000;

  /** A note is so many times the work of a step of tidying, at each hop. */
  private static final int WEIGHT = 4;

  /** Its records, and its place in two trees. */
  private static final int WORD_BYTES = 320;

  /** {@code key} is null if the issuer is at this ledger. */
  private record Word(
      HashLock hash, @Nullable ReplyKey key, TakersDate says, long dueMillis, long untilMillis) {
    void write(ByteWriter out) {
      hash.write(out);
      says.write(out.writeNullable(key, ReplyKey::write));
      out.writeVarint(dueMillis).writeVarint(untilMillis);
    }

    static Word read(ByteReader in) {
      return new Word(
          HashLock.read(in),
          in.readNullable(ReplyKey::read),
          TakersDate.read(in),
          in.readVarint(),
          in.readVarint());
    }
  }

  private final Context context;
  private final PartyTable table;
  private final Replies replies;
  private final DateDoors doors;
  private final BooleanSupplier isParentCongested;
  private final TidyingPace pace = new TidyingPace();
  private final Map<HashLock, Word> byHash = new TreeMap<>();
  private final NavigableSet<Word> byTime =
      new TreeSet<>(Comparator.comparingLong(Word::dueMillis).thenComparing(Word::hash));

  DateNotes(
      Context context,
      PartyTable table,
      Replies replies,
      DateDoors doors,
      BooleanSupplier isParentCongested) {
    this.context = context;
    this.table = table;
    this.replies = replies;
    this.doors = doors;
    this.isParentCongested = isParentCongested;
  }

  /** An instruction has the use of its ticket, if it has one. */
  void begin(Order.Settle order) {
    Ticket ticket = order.ticket();
    if (ticket == null || !order.date().isStated() || ticket.date().isStated()) {
      return;
    }
    if (canReachIssuer(order, context.config())) {
      ReplyKey key = order.scope().isInternal() ? null : ticket.replyKey();
      say(ticket.hash(), key, order.date(), order.deadline().epochMillis());
    }
  }

  /** It is at this ledger, or its ticket has a key and a note may go by the depository. */
  static boolean canReachIssuer(Order.Settle taker, LedgerConfig config) {
    Ticket ticket = taker.ticket();
    return taker.scope().isInternal()
        ? taker.scope().stepsUp() == 0
        : ticket != null && ticket.replyKey() != null && config.securities() != null;
  }

  /** A taker that had the use of its ticket has its outcome. */
  void end(PartyRow row, Status outcome) {
    Word last = byHash.isEmpty() ? null : byHash.get(row.hash());
    if (last == null || !last.says.date().isStated()) {
      return;
    } else if (outcome != Status.CANCELLED) {
      remove(last);
      return;
    }
    // No open instruction pays for this one's room, so past the limit it is said only once.
    boolean hasRoom = byHash.size() <= context.limits().openInstructions();
    say(last.hash, last.key, SettlementDate.NONE, hasRoom ? last.untilMillis : context.nowMillis());
  }

  private void say(HashLock hash, @Nullable ReplyKey key, SettlementDate date, long untilMillis) {
    long nowMillis = context.nowMillis();
    Word last = byHash.get(hash);
    if (last != null) {
      remove(last);
    }
    long saidMillis = last == null ? nowMillis : Math.max(nowMillis, last.says.saidMillis() + 1);
    put(new Word(hash, key, new TakersDate(saidMillis, date), nowMillis, untilMillis));
  }

  private void put(Word word) {
    byHash.put(word.hash, word);
    byTime.add(word);
  }

  private void remove(Word word) {
    byHash.remove(word.hash);
    byTime.remove(word);
  }

  void runTimers() {
    long nowMillis = context.nowMillis();
    while (dueMillis() <= nowMillis && pace.step(nowMillis, WEIGHT)) {
      Word word = byTime.first();
      remove(word);
      if (word.key == null) {
        PartyRow issuer =
            table.firstPlayer(word.hash, true, row -> !row.isByName() && !row.isFinished());
        if (issuer != null) {
          doors.hear(issuer, word.says);
        }
      } else if (!isParentCongested.getAsBoolean() && !context.closures().isDraining()) {
        ByteWriter text = new ByteWriter();
        word.says.write(text);
        replies.send(word.key, text);
      }
      long nextMillis =
          nowMillis
              + Math.clamp(
                  nowMillis - word.says.saidMillis(), SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS);
      if (nextMillis < word.untilMillis) {
        put(new Word(word.hash, word.key, word.says, nextMillis, word.untilMillis));
      }
    }
  }

  private long dueMillis() {
    return byTime.isEmpty() ? Timers.NEVER : byTime.first().dueMillis;
  }

  long nextTimerMillis() {
    return pace.nextMillis(dueMillis(), context.nowMillis());
  }

  long heapBytes() {
    return (long) WORD_BYTES * byHash.size();
  }

  Section section() {
    return new Section("date-notes", this::freeze, this::restore);
  }

  private Frozen freeze() {
    List<Word> all = List.copyOf(byTime);
    return Frozen.inOrder(Frozen.copyOf(pace::write), out -> out.writeList(all, Word::write));
  }

  private void restore(ByteReader in) {
    pace.restore(in);
    in.readList(Word::read).forEach(this::put);
  }
}
