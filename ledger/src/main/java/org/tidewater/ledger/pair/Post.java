package org.tidewater.ledger.pair;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.table.Timers;

/** What all of a ledger's channels share. */
final class Post {
  final Context context;
  final Mailbox mailbox;
  final Ciphers ciphers;
  final Draws draws;
  final SpareBoxes spare;

  /** One for each channel, by its counterparty's number. */
  final Timers timers = new Timers();

  Counterparties.@Nullable Listener listener;

  /** In all channels, for the reckoning of memory. */
  int queuedBodies;

  Post(Context context, Mailbox mailbox) {
    this.context = context;
    this.ciphers = new Ciphers(context.hasher());
    this.draws = new Draws(ciphers);
    this.mailbox = mailbox;
    this.spare = new SpareBoxes(context, mailbox, draws);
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
