package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteWriter;

/** What all of a ledger's channels share. */
final class Post {
  /** A note and its answer cross about so many links. */
  private static final int LAGS_A_ROUND_TRIP = 8;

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

  Counterparties.@Nullable Listener listener;

  /** In all channels, for the reckoning of memory. */
  int queuedBodies;

  Post(Context context, Mailbox mailbox, LongSupplier lagMillis) {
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
