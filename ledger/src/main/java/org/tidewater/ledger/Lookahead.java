package org.tidewater.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.match.VenueLookahead;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.trade.Parties;
import org.tidewater.ledger.trade.PartyLookahead;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Tree;

/**
 * Reads ahead of an entry's inputs, and changes nothing. A trade's data goes cold between its
 * steps, and applying one input at a time would wait for each cache miss in turn. Here a stretch of
 * inputs has each kind of load started in one tight loop, so that a dozen are on their way at once.
 * See journal/flat-ledger.md.
 */
final class Lookahead {
  /** What so many inputs touch still fits in a core's own cache. */
  private static final int STRETCH = 96;

  /** With fewer inputs than this, there is too little to overlap. */
  private static final int FEWEST_INPUTS = 8;

  private static final int KEYS_AN_INPUT = 2;

  /** A command, with its link and its decoded messages if it is a delivery. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Step(Command command, @Nullable Link sender, @Nullable Message[] messages) {
    int inputs() {
      return sender == null ? 1 : messages.length;
    }
  }

  private final List<Step> steps;
  private final boolean isRoot;
  private final @Nullable VenueLookahead venue;
  private final @Nullable RecordLookahead securities;
  private final @Nullable RecordLookahead cash;
  private final @Nullable PartyLookahead parties;
  private final HoldingLookahead holdings;
  private final Hasher hasher;
  private int step;
  private int inStep;
  private int inputsAhead;
  private long sum;

  Lookahead(
      List<Step> steps, Context context, Book book, Trees trees, Parties parties, Archive archive) {
    Role role = context.config().role();
    int mostKeys = KEYS_AN_INPUT * Math.min(inputsOf(steps), STRETCH);
    this.steps = steps;
    this.hasher = context.hasher();
    this.holdings = book.lookahead(2 * mostKeys);
    this.isRoot = role.isRoot();
    this.venue =
        isRoot
            ? trees.venue(role.isIn(Tree.CASH) ? Tree.CASH : Tree.SECURITIES).lookahead(mostKeys)
            : null;
    this.securities =
        role.isIn(Tree.SECURITIES)
            ? trees.relay(Tree.SECURITIES).lookahead(holdings, mostKeys)
            : null;
    this.cash = role.isIn(Tree.CASH) ? trees.relay(Tree.CASH).lookahead(holdings, mostKeys) : null;
    this.parties =
        role == Role.INSTITUTION ? new PartyLookahead(parties, archive, holdings, mostKeys) : null;
  }

  static boolean isWorthwhile(List<Step> steps) {
    return inputsOf(steps) >= FEWEST_INPUTS;
  }

  private static int inputsOf(List<Step> steps) {
    int inputs = 0;
    for (Step one : steps) {
      inputs += one.inputs();
    }
    return inputs;
  }

  /** Call it before each input. */
  void next() {
    if (inputsAhead <= 0) {
      inputsAhead = 0;
      readStretch();
    }
    inputsAhead--;
  }

  /** Of all that was loaded. Unless something keeps it, the compiler drops the loads. */
  long sum() {
    return sum;
  }

  private void readStretch() {
    while (inputsAhead < STRETCH && step < steps.size()) {
      Step now = steps.get(step);
      if (inStep == now.inputs()) {
        step++;
        inStep = 0;
        continue;
      }
      if (now.sender() != null) {
        note(now.sender(), now.messages()[inStep]);
      } else if (now.command() instanceof Command.Request request
          && Access.unsigned(request) instanceof Command.Instruct instruct) {
        note(instruct);
      }
      inStep++;
      inputsAhead++;
    }
    RecordLookahead.Owners owners = parties != null ? parties : (_, _) -> {};
    sum += securities == null ? 0 : securities.run(owners);
    sum += cash == null ? 0 : cash.run(owners);
    sum += parties == null ? 0 : parties.run();
    sum += venue == null ? 0 : venue.run();
    sum += holdings.run();
  }

  private void note(Command.Instruct request) {
    if (parties != null && request.order() instanceof Order.Settle order) {
      HashLock hash =
          order.ticket() != null
              ? order.ticket().hash()
              : request.secret() != null ? hasher.hash(request.secret()) : null;
      if (hash != null) {
        parties.instruction(request, order, hash);
        receiver(order.holdsSecret() ? Tree.CASH : Tree.SECURITIES, hash);
      }
    }
  }

  private void note(Link sender, @Nullable Message message) {
    if (venue != null) {
      venue.note(message);
    }
    switch (message) {
      case Message.Settled m -> end(m.tree(), m.attempt(), m.direction());
      case Message.Expect m -> receiver(m.tree(), m.hash());
      case Message.Lock m -> lock(sender, m);
      case Message.Locked m -> answeredByLock(m.tree(), m.attempt());
      case Message.Ready m -> answeredByLock(m.tree(), m.attempt());
      case Message.Claim m when isRoot -> decide(m.tree(), m.attempt());
      case Message.Claim m -> receiver(m.tree(), m.attempt().hash());
      case Message.Decided m -> decide(Tree.SECURITIES, m.attempt());
      case Message.Matched m -> decide(Tree.CASH, m.attempt());
      case Message.Wanted m -> receiver(Tree.CASH, m.hash());
      case Message.Gone m -> receiver(m.tree(), m.hash());
      case Message.Withdraw m -> receiver(m.tree(), m.hash());
      case null, default -> {}
    }
  }

  private @Nullable RecordLookahead in(Tree tree) {
    return tree == Tree.CASH ? cash : securities;
  }

  private void receiver(Tree tree, HashLock hash) {
    RecordLookahead records = in(tree);
    if (records != null) {
      records.receiver(hash, false);
    }
  }

  private void lock(Link sender, Message.Lock lock) {
    RecordLookahead records = in(lock.tree());
    if (records != null) {
      records.payment(lock.attempt(), false);
      records.omnibus(sender, lock.terms().leg().asset());
      if (isRoot) {
        records.receiver(lock.attempt().hash(), false);
      }
    }
  }

  /** A party answers READY and LOCKED with a lock in the other tree. */
  private void answeredByLock(Tree tree, Attempt attempt) {
    receiver(tree, attempt.hash());
    RecordLookahead records = in(tree.other());
    if (records != null) {
      records.payment(attempt, false);
    }
  }

  private void decide(Tree tree, Attempt attempt) {
    end(tree, attempt, Direction.OUT);
    end(tree, attempt, Direction.IN);
  }

  private void end(Tree tree, Attempt attempt, Direction direction) {
    RecordLookahead records = in(tree);
    if (records != null) {
      if (direction == Direction.OUT) {
        records.payment(attempt, true);
      } else {
        records.receiver(attempt.hash(), true);
      }
    }
  }
}
