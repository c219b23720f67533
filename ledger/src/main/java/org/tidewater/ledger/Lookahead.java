package org.tidewater.ledger;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.mail.BoxLookahead;
import org.tidewater.ledger.match.Venue;
import org.tidewater.ledger.match.VenueLookahead;
import org.tidewater.ledger.relay.RecordLookahead;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.trade.PartyLookahead;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;

/**
 * Loads what a stretch of inputs will touch, and changes nothing. A trade's data goes cold between
 * its steps, and applying one input at a time would wait for each cache miss in turn. Here each
 * kind of load is started in one tight loop, so that a dozen are on their way at once. See
 * journal/flat-ledger.md.
 */
final class Lookahead {
  private final Trees trees;
  private final Context context;

  private final @Nullable RecordLookahead securities;
  private final @Nullable RecordLookahead cash;
  private final @Nullable PartyLookahead parties;
  private final HoldingLookahead holdings;
  private final Archive archive;
  private final int mostInputs;
  private long nowMillis;
  private @Nullable VenueLookahead venue;
  private @Nullable Venue venueSeen;

  /** The keys of moves. Many ledgers have none. */
  private @Nullable Digests moves;

  private final @Nullable BoxLookahead boxes;

  Lookahead(Parts parts, int mostInputs) {
    trees = parts.trees;
    context = parts.context;
    archive = parts.archive;
    this.mostInputs = mostInputs;

    Role role = context.config().role();
    boolean isRoot = role.isRoot();
    // An input names one record in each tree, and at a root both ends of a lock.
    int most = isRoot ? 2 * mostInputs : mostInputs;
    holdings = parts.book.lookahead(most);
    boxes = role.isIn(Tree.CASH) ? null : parts.counterparties.mailbox().lookahead(mostInputs);

    securities =
        role.isIn(Tree.SECURITIES) && !isRoot
            ? parts.trees.relay(Tree.SECURITIES).lookahead(holdings, most)
            : null;
    cash =
        role.isIn(Tree.CASH) && !isRoot
            ? parts.trees.relay(Tree.CASH).lookahead(holdings, most)
            : null;
    parties = role == Role.INSTITUTION ? parts.parties.lookahead(holdings, most) : null;
  }

  /** Before an entry. A rebuild may have replaced the venue. */
  void begin(long timeMillis) {
    nowMillis = Math.max(timeMillis, context.nowMillis());
    Role role = context.config().role();
    if (role.isRoot()) {
      Venue now = trees.venue(role.isIn(Tree.CASH) ? Tree.CASH : Tree.SECURITIES);
      if (!now.equals(venueSeen)) {
        venueSeen = now;
        venue = now.lookahead(holdings, mostInputs);
      }
    }
  }

  /** Loads all that has been noted, and sums it. Each paragraph waits only for the one before. */
  long load() {
    long sum = securities == null ? 0 : securities.loadKeys();
    sum += cash == null ? 0 : cash.loadKeys();
    sum += parties == null ? 0 : parties.loadKeys();
    sum += moves == null || moves.size() == 0 ? 0 : archive.touchAll(moves);
    sum += holdings.loadKeys();

    sum += securities == null ? 0 : securities.loadRows();
    sum += cash == null ? 0 : cash.loadRows();
    sum += venue == null ? 0 : venue.load();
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
    Foresight.Guess guess = Foresight.guessOf(request);
    if (order.byName() != null && guess == null) {
      parties.instruction(request, order);
      return;
    }
    HashLock hash =
        guess != null
            ? guess.hash()
            : order.ticket() != null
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
    RecordLookahead receiving = gets == null ? null : in(gets.asset().tree());
    if (receiving != null) {
      receiving.ownExpect(hash);
    }
    if (order.mayBid() && cash != null) {
      cash.ownLock(hash, context.ladder().bidCutoff(nowMillis, order.deadline()).epochMillis());
    }
  }

  void note(Link sender, MessageView message) {
    if (venue != null) {
      venue.note(sender, message);
    }
    RecordLookahead records = in(message.tree());
    if (records != null) {
      records.note(sender, message);
    }
    if (parties != null && securities != null && asksForShares(message)) {
      securities.ownLock(message.hash(), message.cutoffMillis());
    }
  }

  /** A seller answers READY and LOCKED, which come down the cash tree, by locking its shares. */
  private static boolean asksForShares(MessageView message) {
    return message.tree() == Tree.CASH
        && (message.type() == MessageView.Type.LOCKED || message.type() == MessageView.Type.READY);
  }

  void note(Link sender, Message message) {
    if (boxes != null && message instanceof Message.Mail mail) {
      boxes.note(sender, mail);
    } else if (venue != null) {
      venue.note(message);
    }
  }

  private @Nullable RecordLookahead in(Tree tree) {
    return tree == Tree.CASH ? cash : securities;
  }
}
