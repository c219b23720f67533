package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * An institution's part in turning proceeds into cash. Its top ledger sells vouchers to the paying
 * ledger, and each fund is paid by its parent. Both are ordinary instructions by ticket, so they
 * settle once or not at all, and a rebuild finds them as it finds any other.
 */
final class Collector {
  /** Proceeds that come within this are cut into pieces as one sum. */
  private static final long GATHER_MILLIS = 1_000;

  private static final long FIRST_REPEAT_MILLIS = 1_000;
  private static final int ATTEMPTS_A_TICKET = 6;

  /** A fund asks its parent for the cash of so many actions at a time. */
  private static final int MOST_ASKED = 200;

  /** An instruction of this ledger's whose ticket is repeated until it ends. */
  private record Asking(Message.Present ticket, long nextMillis, long gapMillis) {}

  private final Context context;
  private final Book book;
  private final Rebuild rebuild;
  private final Notices notices;
  private final Till till;
  private final IncomeCash incomeCash;
  private final Sales sales;
  private final FundDebts debts;
  private final OwnInstructions instructions;
  private final Map<HashLock, Asking> asking = new TreeMap<>();

  /** For each voucher, when its next piece may be sold. */
  private final Map<Asset, Long> sellsFromMillis = new TreeMap<>();

  /** Each kind is numbered apart, since a lock's via follows from its reference. */
  private final Map<String, Long> started = new TreeMap<>();

  Collector(
      Context context,
      Book book,
      Rebuild rebuild,
      Notices notices,
      Till till,
      Sales sales,
      FundDebts debts,
      OwnInstructions instructions) {
    this.sales = sales;
    this.debts = debts;
    this.context = context;
    this.book = book;
    this.rebuild = rebuild;
    this.notices = notices;
    this.till = till;
    this.incomeCash = new IncomeCash(context, till);
    this.instructions = instructions;
  }

  /** Follows a posting of vouchers to {@code income}, after {@link Sales#posted}. */
  void posted(Asset voucher, long amount) {
    long gapMillis = Pieces.gapMillis(sales.draw("gap", voucher));
    if (amount > 0) {
      // Or proceeds that kept coming would put off every sale.
      sellsFromMillis.putIfAbsent(voucher, context.nowMillis() + GATHER_MILLIS + gapMillis);
    } else {
      sellsFromMillis.put(voucher, context.nowMillis() + gapMillis);
    }
  }

  /** Asks for the cash that these actions need. Returns when it is next to be called. */
  long run(List<Distribution> due, boolean mayLackSales) {
    asking.values().removeIf(this::hasEnded);
    long nowMillis = context.nowMillis();
    long nextMillis = context.config().isFund() ? collect(due) : sell(due, mayLackSales);
    Link parent = requireNonNull(notices.parent());
    asking.replaceAll((_, one) -> one.nextMillis() <= nowMillis ? repeat(one, parent, due) : one);
    return asking.values().stream().mapToLong(Asking::nextMillis).reduce(nextMillis, Math::min);
  }

  /** An expiry is noticed only at a repeat, so that nothing inside can time the next sale. */
  private boolean hasEnded(Asking one) {
    Message.Present ticket = one.ticket();
    return !instructions.isOpen(ticket.hash(), true)
        && (context.config().isFund()
            || one.nextMillis() <= context.nowMillis()
            || !context
                .hasher()
                .hash(sales.nextSecret(ticket.leg().asset()))
                .equals(ticket.hash()));
  }

  private Asking repeat(Asking one, Link parent, List<Distribution> due) {
    Leg leg = one.ticket().leg();
    boolean isWanted =
        context.config().isFund() || leg.amount().units() <= incomeCash.lacking(leg.asset(), due);
    long nowMillis = context.nowMillis();
    long expiryMillis = context.ladder().expiryMillis(one.ticket().deadline());
    if (isWanted
        && nowMillis < expiryMillis
        && notices.carries(parent)
        && !parent.isCongested(context.limits())
        && !context.closures().isDraining()) {
      parent.send(one.ticket());
    }
    long gapMillis = Math.min(2 * one.gapMillis(), context.ladder().longestAttemptMillis());
    return new Asking(one.ticket(), nowMillis + one.gapMillis(), gapMillis);
  }

  /**
   * Sells one piece of each voucher at a time, while its own actions lack cash. Returns when it
   * could next start a sale.
   */
  private long sell(List<Distribution> due, boolean mayLackSales) {
    sellsFromMillis.keySet().removeIf(voucher -> till.unsold(voucher) == 0);
    long nextMillis = Timers.NEVER;
    for (var next : List.copyOf(sellsFromMillis.entrySet())) {
      Asset voucher = next.getKey();
      Asset currency = Vouchers.currencyOf(voucher);
      long wanted = incomeCash.lacking(voucher, due);
      if (!mayLackSales && isAtRest(voucher)) {
        // At once, since a ticket from before a payment by hand may yet be bought.
        till.sellAtMost(voucher, wanted);
      }
      if (currency == null
          || wanted == 0
          || asking.values().stream().anyMatch(one -> one.ticket().leg().asset().equals(voucher))) {
        continue;
      }
      if (context.nowMillis() < next.getValue()) {
        nextMillis = Math.min(nextMillis, next.getValue());
      } else if (context.aftermath().unbooked(voucher) != 0
          || !sellPiece(voucher, currency, wanted, mayLackSales)) {
        nextMillis = Math.min(nextMillis, context.nowMillis() + FIRST_REPEAT_MILLIS);
      }
    }
    return nextMillis;
  }

  /** Whether no cash can have come ahead of the vouchers that it pays for. */
  private boolean isAtRest(Asset voucher) {
    return till.income().available(voucher) == till.income().balance(voucher)
        && context.aftermath().unbooked(voucher) == 0
        && !rebuild.searches().areNeeded();
  }

  static long sum(long first, long second) {
    return first + second < 0 ? Long.MAX_VALUE : first + second;
  }

  private boolean sellPiece(Asset voucher, Asset currency, long wanted, boolean mayLackSales) {
    long units = Pieces.draw(Math.min(till.unsold(voucher), wanted), sales.draw("piece", voucher));
    Leg vouchers = new Leg(voucher, new Amount(units));
    Order.Settle order =
        new Order.Settle(
            Side.DELIVER,
            Split.of(vouchers.asset(), vouchers.amount(), till.incomePath()),
            Split.of(currency, vouchers.amount(), till.incomePath()),
            deadline(),
            Scope.NETWORK,
            0,
            null);
    if (!sales.isUnmade(vouchers)) {
      return false;
    }
    if (!mayLackSales) {
      // No sale is under way, so any beyond that are left from an action that was paid by hand.
      till.sellAtMost(voucher, wanted);
    }
    return ask("sale", order, sales.nextSecret(voucher), vouchers);
  }

  /** At a fund. Returns when to try again, if a transfer is needed and cannot start yet. */
  private long collect(List<Distribution> due) {
    boolean isAsking = true;
    for (Distribution one : due) {
      Secret secret = one.secret;
      if (asking.size() >= MOST_ASKED) {
        break;
      } else if (secret != null && !asking.containsKey(context.hasher().hash(secret))) {
        Amount amount = new Amount(one.terms().proceedsOf(one.toldPosition));
        Split cash = Split.of(one.terms().currency(), amount, till.incomePath());
        Order.Settle order =
            new Order.Settle(Side.RECEIVE, null, cash, deadline(), Scope.internal(1), 0, null);
        isAsking &=
            !rebuild.suspense().holds(context.hasher().hash(secret))
                && ask("receipt", order, secret, cash.leg());
      }
    }
    return isAsking && asking.size() < MOST_ASKED
        ? Timers.NEVER
        : context.nowMillis() + FIRST_REPEAT_MILLIS;
  }

  private Deadline deadline() {
    return new Deadline(context.nowMillis() + ticketMillis() + context.headroom().extraMillis());
  }

  private long ticketMillis() {
    return ATTEMPTS_A_TICKET * context.ladder().longestAttemptMillis()
        + context.ladder().descentMillis();
  }

  private boolean ask(String kind, Order.Settle order, Secret secret, Leg leg) {
    HashLock hash = context.hasher().hash(secret);
    boolean hasStarted = start(kind, order, secret, hash);
    if (hasStarted) {
      var ticket = new Message.Present(hash, leg, order.deadline());
      asking.put(hash, new Asking(ticket, context.nowMillis(), FIRST_REPEAT_MILLIS));
    }
    return hasStarted;
  }

  private boolean start(String kind, Order.Settle order, @Nullable Secret secret, HashLock hash) {
    ByteWriter subject = new ByteWriter().writeString("entropy").writeLong(context.nowMillis());
    hash.write(subject);
    long entropy = context.seals().derive(subject, context.hasher()).word0();
    Reference reference = new Reference(kind + "-" + started.merge(kind, 1L, Long::sum));
    return instructions.start(
        new Command.Instruct(OwnInstructions.CLIENT, reference, order, secret, entropy), hash);
  }

  /** At the paying ledger. It has no tag, so it locks nothing until the seller has. */
  void buy(Message.Present ticket, Asset currency) {
    Leg cash = new Leg(currency, ticket.leg().amount());
    if (!isNew(ticket) || !book.hasRoomFor(ticket.leg())) {
      return;
    } else if (book.whyUnusable(Sales.PAYING_AGENT) != null
        || book.get(Sales.PAYING_AGENT).available(currency) < cash.amount().units()) {
      context.raise(Alarm.PAYING_AGENT_SHORT);
      return;
    }
    Order.Settle order =
        new Order.Settle(
            Side.RECEIVE,
            Split.of(ticket.leg().asset(), cash.amount(), Sales.PAYING_AGENT),
            Split.of(currency, cash.amount(), Sales.PAYING_AGENT),
            ticket.deadline(),
            Scope.NETWORK,
            0,
            new Ticket(ticket.hash(), false, ticket.leg(), cash, ticket.deadline()));
    var _ = start("purchase", order, null, ticket.hash());
  }

  /** Pays a fund that asks for just what it is owed, under the hash that it was given. */
  void pay(LedgerName fund, Message.Present ticket) {
    FundDebts.Debt debt = debts.find(ticket.hash(), ticket.leg().amount().units());
    if (debt != null
        && debt.fund().equals(fund)
        && ticket.leg().asset().equals(debt.action().terms().currency())
        && isNew(ticket)) {
      Order.Settle order =
          new Order.Settle(
              Side.DELIVER,
              null,
              Split.of(ticket.leg().asset(), ticket.leg().amount(), till.incomePath()),
              ticket.deadline(),
              Scope.internal(0),
              0,
              new Ticket(ticket.hash(), true, null, ticket.leg(), ticket.deadline()));
      var _ = start("payment", order, null, ticket.hash());
    }
  }

  private boolean isNew(Message.Present ticket) {
    long nowMillis = context.nowMillis();
    return context.ladder().admits(nowMillis, ticket.deadline())
        && ticket.deadline().epochMillis() - nowMillis <= ATTEMPTS_A_TICKET * ticketMillis()
        && !instructions.isOpen(ticket.hash(), false)
        && rebuild.suspense().legsUnder(ticket.hash()).isEmpty();
  }

  void write(ByteWriter out) {
    out.writeList(
            sellsFromMillis.entrySet(),
            (one, _) -> one.getKey().write(out.writeLong(one.getValue())))
        .writeList(
            started.entrySet(), (one, _) -> out.writeString(one.getKey()).writeLong(one.getValue()))
        .writeList(
            asking.values(),
            (one, _) -> {
              MessageCodec.write(one.ticket(), out);
              out.writeLong(one.nextMillis()).writeLong(one.gapMillis());
            });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long millis = in.readLong();
      sellsFromMillis.put(Asset.read(in), millis);
    }
    for (int left = in.readCount(); left > 0; left--) {
      started.put(in.readString(), in.readLong());
    }
    in.readList(
            _ -> new Asking((Message.Present) MessageCodec.read(in), in.readLong(), in.readLong()))
        .forEach(one -> asking.put(one.ticket().hash(), one));
  }
}
