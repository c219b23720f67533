package org.tidewater.ledger;

import static org.tidewater.ledger.relay.RecordLookahead.Use.ADD;
import static org.tidewater.ledger.relay.RecordLookahead.Use.POST;
import static org.tidewater.ledger.relay.RecordLookahead.Use.READ;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.mail.BoxLookahead;
import org.tidewater.ledger.match.VenueLookahead;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.trade.PartyLookahead;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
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
  private final Archive archive;
  private final int mostInputs;

  /** The keys of moves. Most entries have none. */
  private @Nullable Digests moves;

  private final @Nullable BoxLookahead boxes;

  Lookahead(long timeMillis, Parts parts, int mostInputs) {
    context = parts.context;
    archive = parts.archive;
    this.mostInputs = mostInputs;
    nowMillis = Math.max(timeMillis, context.nowMillis());
    Role role = context.config().role();
    isRoot = role.isRoot();
    // An input names one record in each tree, and at a root both ends of a lock.
    int most = isRoot ? 2 * mostInputs : mostInputs;
    holdings = parts.book.lookahead(most);
    boxes = role.isIn(Tree.CASH) ? null : parts.counterparties.mailbox().lookahead(mostInputs);
    venue =
        isRoot
            ? parts.trees.venue(role.isIn(Tree.CASH) ? Tree.CASH : Tree.SECURITIES).lookahead(most)
            : null;
    securities =
        role.isIn(Tree.SECURITIES)
            ? parts.trees.relay(Tree.SECURITIES).lookahead(holdings, venue, most)
            : null;
    cash =
        role.isIn(Tree.CASH) ? parts.trees.relay(Tree.CASH).lookahead(holdings, venue, most) : null;
    parties = role == Role.INSTITUTION ? parts.parties.lookahead(holdings, most) : null;
  }

  /** Loads all that has been noted, and sums it. Each paragraph waits only for the one before. */
  long load() {
    long sum = securities == null ? 0 : securities.loadKeys();
    sum += cash == null ? 0 : cash.loadKeys();
    sum += parties == null ? 0 : parties.loadKeys();
    sum += moves == null ? 0 : archive.touchAll(moves);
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

    sum += boxes == null ? 0 : boxes.load();
    return sum + holdings.loadRows();
  }

  void note(Command.Instruct request) {
    if (request.order() instanceof Order.Move move) {
      moves = moves == null ? new Digests(mostInputs) : moves;
      moves.add(archive.keyOf(request.client(), request.reference()));
      holdings.note(move.to(), move.leg().asset());
    }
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
            : request.secret() != null
                ? context
                    .hasher()
                    .hash(
                        context
                            .seals()
                            .marked(
                                request.secret(),
                                request.client(),
                                request.reference(),
                                context.hasher()))
                : null;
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

  void note(Link sender, MessageView message) {
    RecordLookahead records = in(message.tree());
    if (records == null) {
      return;
    }
    HashLock hash = message.hash();
    switch (message.type()) {
      case EXPECT -> records.receiver(hash, ADD);
      case LOCK -> lock(sender, message, records);
      case READY, LOCKED -> answeredByLock(message, records);
      case CLAIM, WITHDRAW, GONE, DECLINE -> records.receiver(hash, READ);
      case SETTLED, REFUNDED -> {
        if (message.direction() == Direction.OUT) {
          records.payment(hash, message.cutoffMillis(), POST);
        } else {
          records.receiver(hash, POST);
        }
      }
    }
  }

  /** A trade's MATCHED has further to come than its CLAIM, so that is what decides it. */
  void note(Link sender, Message message) {
    if (isRoot && message instanceof Message.Matched shares) {
      decide(Tree.CASH, shares.attempt());
    } else if (isRoot && message instanceof Message.Decided decided) {
      decide(Tree.SECURITIES, decided.attempt());
    } else if (message instanceof Message.Wanted buyer) {
      receiver(Tree.CASH, buyer.hash(), READ);
    } else if (boxes != null && message instanceof Message.Mail mail) {
      boxes.note(sender, mail);
    }
  }

  private void lock(Link sender, MessageView lock, RecordLookahead records) {
    records.payment(lock.hash(), lock.cutoffMillis(), ADD);
    records.omnibus(sender, lock.asset());
    if (venue != null) {
      venue.noteLock(lock);
      records.receiver(lock.hash(), READ);
    }
  }

  /** A seller answers READY and LOCKED, which come down the cash tree, by locking its shares. */
  private void answeredByLock(MessageView message, RecordLookahead records) {
    records.receiver(message.hash(), READ);
    if (message.tree() == Tree.CASH && securities != null) {
      securities.payment(message.hash(), message.cutoffMillis(), ADD);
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
