package org.tidewater.ledger;

import java.util.List;
import org.tidewater.ledger.archive.Screens;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.pair.GuessKeys;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The part of applying that decides nothing: checking messages, hashing, and searching the older
 * history. Any thread may do it while an entry waits to commit, and while the ledger applies
 * others. Commands give the same results with it or without. See journal/institutions-loop.md.
 */
public final class Preparation {
  private final GuessKeys keys;
  private final Screens screens;

  Preparation(Parts parts) {
    keys = parts.counterparties.guessKeys();
    screens = parts.archive.screens();
  }

  /** For commands that have just been decoded, and that no other thread has yet. */
  public void prepare(List<Command> commands) {
    Hasher hasher = new Hasher();
    GuessKeys.Guesser guesser = keys.guesser(hasher);
    ByteWriter scratch = new ByteWriter();
    for (Command command : commands) {
      if (command instanceof Command.Deliver delivery
          && delivery.messages() instanceof MessageRun run) {
        run.decodeAhead(hasher);
      } else if (command instanceof Command.Request request
          && Access.unsigned(request) instanceof Command.Instruct instruct
          && instruct.order() instanceof Order.Settle order
          && instruct.logged().isPresent()) {
        instruct.logged().keep(foresee(instruct, order, guesser, scratch));
      }
    }
  }

  private Foresight foresee(
      Command.Instruct request, Order.Settle order, GuessKeys.Guesser guesser, ByteWriter scratch) {
    Foresight.Guess guess = guesser.guess(order);
    HashLock hash =
        guess != null ? guess.hash() : order.ticket() != null ? order.ticket().hash() : null;
    long referenceKey = screens.keyOf(request.client(), request.reference());
    long hashKey = hash == null ? referenceKey : screens.keyOf(hash);
    return new Foresight(
        StoredOrder.encode(request.reference(), order, request.logged(), scratch),
        HolderCode.of(request.client(), request.reference()),
        referenceKey,
        hashKey,
        screens.surelyLack(referenceKey) && screens.surelyLack(hashKey) ? screens : null,
        guess);
  }

  /** Tells the parts what they are about to be asked, just before a request is served. */
  static void announce(Command.Request request, Parts parts) {
    if (!(Access.unsigned(request) instanceof Command.Instruct instruct)) {
      return;
    }
    Foresight ahead = instruct.logged().foresight();
    if (ahead != null) {
      parts.archive.expect(ahead);
      if (ahead.guess() != null
          && instruct.order() instanceof Order.Settle order
          && order.names().counterparty() != null) {
        parts.counterparties.expect(order.names().counterparty(), ahead.guess().name());
      }
    }
  }
}
