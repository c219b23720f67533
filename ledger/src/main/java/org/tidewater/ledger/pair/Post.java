package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** What a ledger's channels share. Its counterparties have one, and its trunks another. */
final class Post {
  /** A note and its answer cross about so many links. */
  private static final int LAGS_A_ROUND_TRIP = 8;

  /** With two cards of usual length, their keys, and a channel at rest. */
  private static final int CONTACT_BYTES = 2_048;

  private static final int QUEUED_BODY_BYTES = 160;

  /** Doors wait for the rest of a directory, since their order would show whom each is for. */
  private static final int DOORS_MILLIS = 250;

  /** Added to a contact's number, it gives the label of that contact's boxes. */
  final int labels;

  final Context context;
  final Mailbox mailbox;
  final Ciphers ciphers;
  final Draws draws;
  final SpareBoxes spare;
  final Loans loans;
  final Siblings siblings = new Siblings(this);
  private final LongSupplier lagMillis;
  final ByteWriter text = new ByteWriter(Ciphers.TEXT_BYTES);

  // By each counterparty's number less one.
  final Rows<Void> rows = new Rows<>(Counterparty.WIDTH);
  final List<Contact> contacts = new ArrayList<>();
  final List<@Nullable Channel> channels = new ArrayList<>();

  /** One for each channel, by its counterparty's number. */
  final Timers timers = new Timers();

  /** By its number, for each trunk that has parcels which wait for a box. */
  final Map<Integer, ParcelQueue> waiting = new TreeMap<>();

  Counterparties.@Nullable Listener listener;

  /** Null for trunks, which have nowhere to move to. */
  @Nullable Circuits circuits;

  /** In all channels, for the reckoning of memory. */
  int queuedBodies;

  long doorsMillis = Timers.NEVER;

  /** With the same boxes and draws as another. */
  Post(Post other, int labels) {
    this.labels = labels;
    this.lagMillis = other.lagMillis;
    this.context = other.context;
    this.ciphers = other.ciphers;
    this.draws = other.draws;
    this.mailbox = other.mailbox;
    this.spare = other.spare;
    this.loans = other.loans;
  }

  Post(Context context, Mailbox mailbox, LongSupplier lagMillis) {
    this.labels = 0;
    this.lagMillis = lagMillis;
    this.context = context;
    this.ciphers = new Ciphers(context.hasher());
    this.draws = new Draws(ciphers);
    this.mailbox = mailbox;
    this.spare = new SpareBoxes(context, mailbox, draws);
    this.loans = new Loans(this);
  }

  Contact enrol(PartyName name, int ownGeneration) {
    int number = rows.add() + 1;
    new Counterparty(this, number).setLevel(1);
    contacts.add(new Contact(this, number, name, ownGeneration));
    channels.add(null);
    return contacts.getLast();
  }

  Contact contact(int number) {
    return contacts.get(number - 1);
  }

  /** Opens it if need be, so no read may call this. */
  Channel channel(int number) {
    Channel channel = channels.get(number - 1);
    if (channel == null) {
      channel = new Channel(this, new Counterparty(this, number));
      channels.set(number - 1, channel);
    }
    return channel;
  }

  @Nullable Conduit conduit(int number) {
    Circuit circuit = contact(number).circuitInUse();
    return circuit != null ? circuit : channels.get(number - 1);
  }

  Conduit openConduit(int number) {
    Conduit conduit = conduit(number);
    return conduit != null ? conduit : channel(number);
  }

  /** Returns whether it had one. */
  boolean closeChannel(int number) {
    Channel channel = channels.set(number - 1, null);
    if (channel != null) {
      channel.loseBoxes();
      queuedBodies -= channel.queued();
      timers.set(number, Timers.NEVER, number);
    }
    return channel != null;
  }

  void runTimers(int most) {
    for (int left = most; left > 0 && timers.isDue(context.nowMillis()); left--) {
      switch (openConduit(timers.poll())) {
        case Channel channel -> channel.advance();
        case Circuit circuit -> circuit.retry();
      }
    }
  }

  long nextTimerMillis() {
    return Math.min(doorsMillis, timers.nextMillis());
  }

  void planDoors() {
    doorsMillis = context.nowMillis() + DOORS_MILLIS;
  }

  /** In the order of their addresses, which is no order. */
  void openDoors(Predicate<Contact> needsDoors) {
    doorsMillis = Timers.NEVER;
    Map<Long, Integer> doors = new TreeMap<>();
    contacts.stream()
        .filter(needsDoors)
        .forEach(each -> each.keys.openDoors(door -> doors.put(door.bits(), each.number)));
    doors.forEach((door, number) -> mailbox.open(new Address(door), labels + number));
    doors.values().forEach(siblings::askAgain);
  }

  void receive(int number, Message.Note note) {
    switch (openConduit(number)) {
      case Channel channel -> receive(number, channel, note);
      case Circuit circuit -> {
        if (note.address().isDoor()
            && contact(number)
                .keys
                .all()
                .anyMatch(key -> ciphers.open(key.inward(), note) != null)) {
          circuit.calledAtTheDoor();
        }
      }
    }
  }

  private void receive(int number, Channel channel, Message.Note note) {
    boolean isCall = note.address().isDoor();
    if (!isCall) {
      channel.usedUp(note.address());
    }
    try {
      Letter letter = new Counterparty(this, number).open(note);
      if (!isCall) {
        channel.receive(letter);
      } else if (!channel.isBarred()) {
        channel.called(letter);
      }
      Circuits moves = circuits;
      CardKey theirs = letter.institution();
      if (moves != null && theirs != null) {
        context.later(() -> moves.learn(contact(number), theirs));
      }
    } catch (MalformedException e) {
      context.raise(Alarm.NOTE_UNREADABLE);
    }
    channel.advance();
  }

  void loseBoxes() {
    for (Contact each : contacts) {
      doorsMillis = context.nowMillis() + 1;
      each.keys.loseDoors();
      if (conduit(each.number) instanceof Channel channel) {
        channel.loseBoxes();
        channel.advanceSoon();
      }
    }
  }

  void renewChannels() {
    for (Contact each : contacts) {
      if (openConduit(each.number) instanceof Channel channel) {
        channel.renew();
        channel.advanceSoon();
      }
    }
  }

  /** For a ledger that may have taken no card, and so been given no entropy. */
  void stirOwnEntropy() {
    Secret moment =
        new Secret(context.nowMillis(), context.config().name().value().hashCode(), 0, 0);
    draws.stir(context.seals().replyKey(moment, context.hasher()).toSecret());
  }

  long heapBytes() {
    return (long) CONTACT_BYTES * contacts.size() + (long) QUEUED_BODY_BYTES * queuedBodies;
  }

  Frozen freezeContacts() {
    List<Frozen> open = channels.stream().filter(Objects::nonNull).map(Channel::freeze).toList();
    return Frozen.inOrder(
        Frozen.copyOf(out ->
            out.writeList(
                contacts,
                (each, _) -> {
                  each.name.write(out);
                  each.keys.write(out);
                  out.writeBoolean(channels.get(each.number - 1) != null);
                })),
        out -> open.forEach(channel -> channel.writeTo(out)));
  }

  void restoreContacts(ByteReader in, Consumer<Contact> restored) {
    List<Channel> open = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      Contact contact = enrol(PartyName.read(in), 1);
      contact.keys.restore(in);
      restored.accept(contact);
      if (in.readBoolean()) {
        open.add(channel(contact.number));
      }
    }
    open.forEach(channel -> channel.restore(in));
  }

  /** What queues now add to the wait for an answer. */
  long backlogMillis() {
    return LAGS_A_ROUND_TRIP * lagMillis.getAsLong();
  }

  /** A moment after now, and up to so much later. */
  long within(int millis) {
    return context.nowMillis() + 1 + draws.below(millis);
  }

  void tell(Consumer<Counterparties.Listener> news) {
    if (listener != null) {
      news.accept(listener);
    }
  }
}
