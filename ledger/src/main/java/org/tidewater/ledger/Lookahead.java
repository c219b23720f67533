package org.tidewater.ledger;

import static org.tidewater.ledger.relay.RecordLookahead.Use.ADD;
import static org.tidewater.ledger.relay.RecordLookahead.Use.POST;
import static org.tidewater.ledger.relay.RecordLookahead.Use.READ;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.match.VenueLookahead;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.trade.PartyLookahead;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;

/**
 * Loads what a stretch of inputs will touch, and changes nothing. A trade's data goes cold between
 * its steps, and applying one input at a time would wait for each cache miss in turn. Here each
 * kind of load is started in one tight loop, so that a dozen are on their way at once. See
 * journal/flat-ledger.md.
 */
final class Lookahead {
  private final long nowMillis;
  private final Context context;
  private final boolean isRoot;
  private final @Nullable VenueLookahead venue;
  private final @Nullable RecordLookahead securities;
  private final @Nullable RecordLookahead cash;
  private final @Nullable PartyLookahead parties;
  private final HoldingLookahead holdings;

  Lookahead(long timeMillis, Parts parts, int mostInputs) {
    context = parts.context;
    nowMillis = Math.max(timeMillis, context.nowMillis());
    Role role = context.config().role();
    isRoot = role.isRoot();
    // An input names one record in each tree, and at a root both ends of a lock.
    int most = isRoot ? 2 * mostInputs : mostInputs;
    holdings = parts.book.lookahead(most);
    venue =
        isRoot
            ? parts.trees.venue(role.isIn(Tree.CASH) ? Tree.CASH : Tree.SECURITIES).lookahead(most)
            : null;
    securities =
        role.isIn(Tree.SECURITIES)
            ? parts.trees.relay(Tree.SECURITIES).lookahead(holdings, most)
            : null;
    cash = role.isIn(Tree.CASH) ? parts.trees.relay(Tree.CASH).lookahead(holdings, most) : null;
    parties =
        role == Role.INSTITUTION
            ? new PartyLookahead(context, parts.parties, parts.archive, holdings, most)
            : null;
  }

  /** Loads all that has been noted, and sums it. Each paragraph waits only for the one before. */
  long load() {
    long sum = securities == null ? 0 : securities.loadKeys();
    sum += cash == null ? 0 : cash.loadKeys();
    sum += parties == null ? 0 : parties.loadKeys();
    sum += holdings.loadKeys();

    sum += securities == null ? 0 : securities.loadRows();
    sum += cash == null ? 0 : cash.loadRows();
    sum += venue == null ? 0 : venue.run();
    sum += holdings.loadNames();

    sum += securities == null ? 0 : securities.findHolders(parties);
    sum += cash == null ? 0 : cash.findHolders(parties);
    sum += parties == null ? 0 : parties.loadRows();

    sum += holdings.loadTables();
    sum += parties == null ? 0 : parties.loadEndings();

    return sum + holdings.loadRows();
  }

  void note(Command.Instruct request) {
    if (parties == null || !(request.order() instanceof Order.Settle order)) {
      return;
    }
    if (order.byName() != null) {
      parties.instruction(request, order);
      return;
    }
    HashLock hash =
        order.ticket() != null
            ? order.ticket().hash()
            : request.secret() != null ? context.hasher().hash(request.secret()) : null;
    if (hash == null || !context.ladder().admits(nowMillis, order.deadline())) {
      return;
    }
    parties.instruction(request, order, hash);
    Split gets = order.gets();
    if (gets != null) {
      receiver(gets.asset().tree(), hash, ADD);
    }
    if (order.mayBid()) {
      Cutoff cutoff = context.ladder().bidCutoff(nowMillis, order.deadline());
      payment(Tree.CASH, new Attempt(hash, cutoff), ADD);
    }
  }

  void note(Link sender, @Nullable Message message) {
    if (venue != null) {
      venue.note(message);
    }
    switch (message) {
      case Message.Settled m when m.direction() == Direction.OUT ->
          payment(m.tree(), m.attempt(), POST);
      case Message.Settled m -> receiver(m.tree(), m.attempt().hash(), POST);
      case Message.Expect m -> receiver(m.tree(), m.hash(), ADD);
      case Message.Lock m -> lock(sender, m);
      case Message.Locked m -> answeredByLock(m.tree(), m.attempt());
      case Message.Ready m -> answeredByLock(m.tree(), m.attempt());
      case Message.Claim m when isRoot -> decide(m.tree(), m.attempt());
      case Message.Claim m -> receiver(m.tree(), m.attempt().hash(), READ);
      case Message.Decided m when isRoot -> decide(Tree.SECURITIES, m.attempt());
      case Message.Matched m when isRoot -> decide(Tree.CASH, m.attempt());
      case Message.Wanted m -> receiver(Tree.CASH, m.hash(), READ);
      case Message.Gone m -> receiver(m.tree(), m.hash(), READ);
      case Message.Withdraw m -> receiver(m.tree(), m.hash(), READ);
      case Message.Refunded _, Message.Decline _, Message.Unwanted _ -> {} // Too rare to pay.
      case Message.Allowance _,
          Message.Speaks _,
          Message.Published _,
          Message.Probe _,
          Message.Watermark _,
          Message.Hold _,
          Message.Resumed _,
          Message.Restated _,
          Message.Seek _,
          Message.Unseen _,
          Message.Release _ -> {} // They name no record.
      case Message.Decided _, Message.Matched _ -> {} // Only a root is sent them.
      case Message.Mail _ -> {}
      case null -> {}
    }
  }

  private void lock(Link sender, Message.Lock lock) {
    RecordLookahead records = in(lock.tree());
    if (records != null) {
      records.payment(lock.attempt(), ADD);
      records.omnibus(sender, lock.terms().leg().asset());
      if (isRoot) {
        records.receiver(lock.attempt().hash(), READ);
      }
    }
  }

  /** A seller answers READY and LOCKED, which come down the cash tree, by locking its shares. */
  private void answeredByLock(Tree tree, Attempt attempt) {
    receiver(tree, attempt.hash(), READ);
    if (tree == Tree.CASH) {
      payment(Tree.SECURITIES, attempt, ADD);
    }
  }

  private void decide(Tree tree, Attempt attempt) {
    payment(tree, attempt, POST);
    receiver(tree, attempt.hash(), POST);
  }

  private void receiver(Tree tree, HashLock hash, RecordLookahead.Use use) {
    RecordLookahead records = in(tree);
    if (records != null) {
      records.receiver(hash, use);
    }
  }

  private void payment(Tree tree, Attempt attempt, RecordLookahead.Use use) {
    RecordLookahead records = in(tree);
    if (records != null) {
      records.payment(attempt, use);
    }
  }

  private @Nullable RecordLookahead in(Tree tree) {
    return tree == Tree.CASH ? cash : securities;
  }
}
