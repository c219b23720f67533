package org.tidewater.replica;

import java.util.List;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Ticket;

/** Requests for the tests, and the questions that they ask of a ledger. */
final class Orders {
  static final ClientId DESK = new ClientId("desk");
  static final AccountPath MAIN = new AccountPath("main");
  static final Asset SHARE = Asset.of("US0378331005");
  static final Asset CASH = Asset.of("USD");

  private Orders() {}

  static Command.Request open(String account) {
    return new Command.Open(new AccountPath(account));
  }

  static Command.Request issue(String reference, Asset asset) {
    Order order = new Order.Issue(MAIN, new Leg(asset, new Amount(1_000_000)));
    return new Command.Instruct(DESK, new Reference(reference), order, null);
  }

  /** Commits this many entries, each of which {@link #has} can find by its prefix and number. */
  static void write(Rig rig, Machine at, String prefix, int count) {
    rig.commit(at, open("main"));
    for (int i = 0; i < count; i++) {
      rig.commit(at, issue(prefix + i, SHARE));
    }
  }

  static boolean has(LedgerReader ledger, String reference) {
    return status(ledger, reference) != null;
  }

  static Status status(LedgerReader ledger, String reference) {
    Instruction instruction = ledger.lookUp(DESK, new Reference(reference));
    return instruction == null ? null : instruction.status();
  }

  /** Gives the seller shares and the buyer cash. */
  static Rig funded(Rig rig) {
    for (LedgerName ledger : List.of(Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER)) {
      insist(rig, ledger, open("main"));
    }
    insist(rig, Rig.CSD, issue("issue", SHARE));
    insist(rig, Rig.RESERVE, issue("issue", CASH));
    pair(rig, "shares", Rig.SELLER, Rig.CSD, Side.RECEIVE, split(SHARE, 1_000), null);
    pair(rig, "cash", Rig.BUYER, Rig.RESERVE, Side.RECEIVE, null, split(CASH, 1_000));
    awaitStatus(rig, Rig.SELLER, "shares", Status.SETTLED);
    awaitStatus(rig, Rig.BUYER, "cash", Status.SETTLED);
    return rig;
  }

  /** Instructs both sides of a trade, and does not wait for it to settle. */
  static void trade(Rig rig, String reference) {
    pair(rig, reference, Rig.SELLER, Rig.BUYER, Side.DELIVER, split(SHARE, 1), split(CASH, 2));
  }

  /** Expects a share that nobody sends, until a deadline this far away. */
  static void expectInVain(Rig rig, LedgerName ledger, String reference, long millisLeft) {
    Deadline deadline = new Deadline(rig.wallMillis() + millisLeft);
    Order order =
        new Order.Settle(Side.RECEIVE, split(SHARE, 1), null, deadline, Scope.NETWORK, 0, null);
    Secret secret = new Secret(4, 5, 6, reference.hashCode());
    insist(rig, ledger, new Command.Instruct(DESK, new Reference(reference), order, secret));
  }

  static Command.Request sale(Rig rig, String reference) {
    Deadline deadline = new Deadline(rig.wallMillis() + 60_000);
    Order order =
        new Order.Settle(
            Side.DELIVER, split(SHARE, 1), split(CASH, 2), deadline, Scope.NETWORK, 0, null);
    Secret secret = new Secret(7, 8, 9, reference.hashCode());
    return new Command.Instruct(DESK, new Reference(reference), order, secret);
  }

  static void awaitStatus(Rig rig, LedgerName ledger, String reference, Status status) {
    rig.runUntil(() -> status(rig.leader(ledger).replica().inspect(), reference) == status);
  }

  private static Split split(Asset asset, long units) {
    return Split.of(asset, new Amount(units), MAIN);
  }

  private static void pair(
      Rig rig,
      String name,
      LedgerName first,
      LedgerName second,
      Side side,
      Split shares,
      Split cash) {
    Reference reference = new Reference(name);
    Deadline deadline = new Deadline(1_800_000_600_000L);
    Order opening = new Order.Settle(side, shares, cash, deadline, Scope.NETWORK, 0, null);
    Secret secret = new Secret(1, 2, 3, name.hashCode());
    Result result = insist(rig, first, new Command.Instruct(DESK, reference, opening, secret));
    Ticket ticket = ((Result.Accepted) result).instruction().ticket();
    Side other = side == Side.DELIVER ? Side.RECEIVE : Side.DELIVER;
    Order closing = new Order.Settle(other, shares, cash, deadline, Scope.NETWORK, 0, ticket);
    insist(rig, second, new Command.Instruct(DESK, reference, closing, null));
  }

  private static Result insist(Rig rig, LedgerName ledger, Command.Request request) {
    return rig.commit(rig.leader(ledger), request);
  }
}
