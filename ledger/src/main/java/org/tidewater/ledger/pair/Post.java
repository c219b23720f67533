package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/** What a ledger's counterparties, circuits and trunks share. */
final class Post {
  /** A note and its answer cross about so many links. */
  private static final int LAGS_A_ROUND_TRIP = 8;

  /** With two cards of usual length, their keys, and a circuit at rest. */
  private static final int CONTACT_BYTES = 2_048;

  private static final int QUEUED_BODY_BYTES = 160;

  final Context context;
  final Mailbox mailbox;
  final InstitutionKey key;
  final Ciphers ciphers;
  final Gcm gcm = new Gcm();
  final OldCipher oldCipher;
  final Draws draws;
  final SpareBoxes spare;
  private final LongSupplier lagMillis;

  // By each counterparty's number less one.
  final Rows<Void> rows = new Rows<>(Counterparty.WIDTH);
  final List<Contact> contacts = new ArrayList<>();

  Counterparties.@Nullable Listener listener;

  /** Null from each change of a key or a name until it is next wanted. */
  @Nullable GuessKeys guessKeys;

  /** In all circuits and trunks, for the reckoning of memory. */
  int queuedBodies;

  Post(Context context, Mailbox mailbox, LongSupplier lagMillis) {
    this.lagMillis = lagMillis;
    this.context = context;
    this.mailbox = mailbox;
    this.key = new InstitutionKey(context, mailbox.house());
    this.ciphers = new Ciphers(context.hasher());
    this.oldCipher = new OldCipher(ciphers);
    this.draws = new Draws(ciphers);
    this.spare = new SpareBoxes(context, mailbox, draws);
  }

  Contact enrol(PartyName name, int ownGeneration) {
    int number = rows.add() + 1;
    contacts.add(new Contact(this, number, name, ownGeneration));
    new Counterparty(this, number).setCircuit(null);
    return contacts.getLast();
  }

  Contact contact(int number) {
    return contacts.get(number - 1);
  }

  /** For a ledger that may have taken no card, and so been given no entropy. */
  void stirOwnEntropy() {
    Secret moment =
        new Secret(context.nowMillis(), context.config().name().value().hashCode(), 0, 0);
    draws.stir(context.seals().entropy(moment, context.hasher()));
  }

  long heapBytes() {
    return (long) CONTACT_BYTES * contacts.size() + (long) QUEUED_BODY_BYTES * queuedBodies;
  }

  /** What queues now add to the wait for an answer. */
  long backlogMillis() {
    return LAGS_A_ROUND_TRIP * lagMillis.getAsLong();
  }

  boolean speaksThirdLevel() {
    return context.levels().ofNotes() >= Dialect.THIRD_LEVEL;
  }

  /** Whether every hop between here and the depository carries wide notes. */
  boolean takesWideNotes() {
    return context.levels().route(Tree.SECURITIES) >= Dialect.THIRD_LEVEL;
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
