package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.pair.Replies;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.ReplyKey;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Where tickets' issuers hear the dates that only their takers state. A door opens a moment after
 * its party's first EXPECT. So a trade that settles at once needs none, and one that is short or
 * held shows its parent nothing. {@link DateNotes} is the taker's half.
 */
final class DateDoors implements Mailbox.Owner {
  private static final long UNANSWERED_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 60_000;

  /** How far a taker's clock may be ahead before its date is thought to be another taker's. */
  private static final long SKEW_MILLIS = 60_000;

  /** Its records, and its place in three trees. */
  private static final int DOOR_BYTES = 320;

  /** {@code address} is null until it first opens. */
  private record Door(long party, long opensMillis, @Nullable Address address, TakersDate heard) {
    Door openingAt(long millis) {
      return new Door(party, millis, address, heard);
    }

    void write(ByteWriter out) {
      heard.write(
          out.writeVarint(party).writeLong(opensMillis).writeNullable(address, Address::write));
    }

    static Door read(ByteReader in) {
      return new Door(
          in.readVarint(), in.readLong(), in.readNullable(Address::read), TakersDate.read(in));
    }
  }

  private final Context context;
  private final PartyTable table;
  private final Replies replies;
  private final TidyingPace pace = new TidyingPace();
  private final NavigableMap<Long, Door> byParty = new TreeMap<>();
  private final Map<Long, Door> byAddress = new TreeMap<>();
  private final NavigableSet<Door> byTime =
      new TreeSet<>(Comparator.comparingLong(Door::opensMillis).thenComparingLong(Door::party));

  /** The first party whose door may be lost and not yet due to open again, or 0. */
  private long reopensFrom;

  DateDoors(Context context, PartyTable table, Replies replies) {
    this.context = context;
    this.table = table;
    this.replies = replies;
    replies.listen(this);
  }

  /** A party sends its EXPECT. */
  void asks(PartyRow row) {
    if (row.hasReplyKey() && !byParty.containsKey(row.number())) {
      put(
          new Door(
              table.enrol(row), context.nowMillis() + UNANSWERED_MILLIS, null, TakersDate.UNHEARD));
    }
  }

  /** Whoever holds the ticket can write, so a date that no ledger would take is passed over. */
  void hear(PartyRow row, TakersDate word) {
    Door door =
        byParty.getOrDefault(
            row.number(), new Door(table.enrol(row), Timers.NEVER, null, TakersDate.UNHEARD));
    long fromMillis = opensMillis(word.date());
    if (word.saidMillis() > door.heard.saidMillis()
        && fromMillis >= 0
        && fromMillis < row.deadline().epochMillis() + SettlementDate.DAY_MILLIS) {
      put(new Door(door.party, door.opensMillis, door.address, word));
      row.setTakersDate(word.date());
    }
  }

  /** A party has its outcome. */
  void close(PartyRow row, boolean settled) {
    Door door = byParty.isEmpty() ? null : byParty.remove(row.number());
    if (door == null) {
      return;
    }
    byTime.remove(door);
    if (door.address != null) {
      byAddress.remove(door.address.bits());
      replies.shut(door.address);
    }
    if (settled && opensMillis(door.heard.date()) > context.nowMillis() + SKEW_MILLIS) {
      row.setTakersDate(SettlementDate.NONE);
    }
  }

  private long opensMillis(SettlementDate date) {
    return context.rulebook().calendar().opensMillis(date);
  }

  @Override
  public void received(int label, Message.Note note) {
    Door door = byAddress.get(note.address().bits());
    if (door == null) {
      return;
    }
    ByteReader text = replies.read(keyOf(door), note);
    try {
      if (text == null) {
        throw new MalformedException("it was not sealed with the ticket's key");
      }
      hear(table.get(door.party), text.read(TakersDate::read));
    } catch (MalformedException _) {
      context.raise(Alarm.NOTE_UNREADABLE);
    }
  }

  @Override
  public void refused(int label, Address address) {
    Door door = byAddress.get(address.bits());
    if (door != null) {
      put(door.openingAt(context.nowMillis() + RETRY_MILLIS));
    }
  }

  @Override
  public void lostAll() {
    reopensFrom = byAddress.isEmpty() ? 0 : 1;
  }

  private void reopenSome() {
    while (reopensFrom != 0 && pace.step(context.nowMillis())) {
      Map.Entry<Long, Door> next = byParty.ceilingEntry(reopensFrom);
      reopensFrom = next == null ? 0 : next.getKey() + 1;
      if (next != null && next.getValue().address != null) {
        put(next.getValue().openingAt(context.nowMillis()));
      }
    }
  }

  private ReplyKey keyOf(Door door) {
    return requireNonNull(table.get(door.party).order(Abridgement.BRIEF).names().replyKey());
  }

  private void put(Door door) {
    Door old = byParty.put(door.party, door);
    if (old != null) {
      byTime.remove(old);
    }
    if (door.opensMillis != Timers.NEVER) {
      byTime.add(door);
    }
    if (door.address != null) {
      byAddress.put(door.address.bits(), door);
    }
  }

  void runTimers() {
    reopenSome();
    while (dueMillis() <= context.nowMillis() && pace.step(context.nowMillis())) {
      Door door = byTime.first();
      if (context.closures().isDraining()) {
        // A message would outdate its backup.
        put(door.openingAt(context.nowMillis() + RETRY_MILLIS));
        continue;
      }
      Address address = replies.doorOf(keyOf(door));
      put(new Door(door.party, Timers.NEVER, address, door.heard));
      replies.open(address);
    }
  }

  private long dueMillis() {
    return byTime.isEmpty() ? Timers.NEVER : byTime.first().opensMillis;
  }

  long nextTimerMillis() {
    return pace.nextMillis(
        reopensFrom == 0 ? dueMillis() : context.nowMillis() + 1, context.nowMillis());
  }

  long heapBytes() {
    return (long) DOOR_BYTES * byParty.size();
  }

  List<Section> sections() {
    return List.of(
        new Section("date-doors", this::freeze, this::restore),
        Section.flat(
            "lost-doors",
            out -> out.writeVarint(reopensFrom),
            in -> reopensFrom = in.readVarint()));
  }

  private Frozen freeze() {
    List<Door> all = List.copyOf(byParty.values());
    return Frozen.inOrder(Frozen.copyOf(pace::write), out -> out.writeList(all, Door::write));
  }

  private void restore(ByteReader in) {
    pace.restore(in);
    for (Door door : in.readList(Door::read)) {
      put(door);
      table.get(door.party).setTakersDate(door.heard.date());
    }
  }
}
