package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** Orders in any asset, and on many accounts, for a {@link TestNetwork}. */
final class Orders {
  private Orders() {}

  static Asset isin(int number) {
    return Asset.of("US%010d".formatted(number));
  }

  /** Opens so many accounts, whose names are a format with their number. */
  static List<AccountPath> open(TestNetwork net, String ledger, String format, int count) {
    List<AccountPath> accounts =
        IntStream.range(0, count).mapToObj(n -> new AccountPath(format.formatted(n))).toList();
    accounts.forEach(account -> net.apply(ledger, new Command.Open(account)));
    return accounts;
  }

  static Split spread(Asset asset, List<AccountPath> accounts, long unitsEach) {
    return new Split(
        asset, accounts.stream().map(one -> new Allocation(one, new Amount(unitsEach))).toList());
  }

  /** Issues at the root, and transfers down in one credit. */
  static void fund(TestNetwork net, String ledger, Split split) {
    String root = split.asset().tree() == Tree.CASH ? "C" : "M";
    net.instruct(root, new Order.Issue(MAIN, split.leg()));
    Handle receiver = net.instruct(ledger, receipt(split, net.in(60_000)));
    net.run();
    net.instruct(root, payment(split(split.asset(), split.leg().amount().units()), receiver, 0));
    net.run();
    assertThat(receiver.status()).isEqualTo(SETTLED);
  }

  /** From then on every short instruction on its main account pauses. */
  static void giveADesk(TestNetwork net, String ledger) {
    giveADesk(net, ledger, MAIN);
  }

  static void giveADesk(TestNetwork net, String ledger, AccountPath top) {
    Grant desk =
        new Grant(
            new CredentialName("desk"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(top),
            "1".repeat(64));
    net.apply(ledger, new Access.Issue(desk));
  }

  static Order.Settle sale(Split shares, Deadline deadline, int priority) {
    return new Order.Settle(
        Side.DELIVER, shares, split(EURO, 1), deadline, Scope.NETWORK, priority, null);
  }

  static Order.Settle purchase(Split cash, Handle seller, int priority) {
    Ticket ticket = seller.ticket();
    Leg shares = ticket.securities();
    return new Order.Settle(
        Side.RECEIVE,
        split(shares.asset(), shares.amount().units()),
        cash,
        ticket.deadline(),
        Scope.NETWORK,
        priority,
        ticket);
  }

  static Order.Settle receipt(Split split, Deadline deadline) {
    return transfer(Side.RECEIVE, split, deadline, 0, null);
  }

  static Order.Settle payment(Split split, Handle receiver, int priority) {
    return transfer(Side.DELIVER, split, receiver.ticket().deadline(), priority, receiver.ticket());
  }

  private static Order.Settle transfer(
      Side side, Split split, Deadline deadline, int priority, Ticket ticket) {
    boolean cash = split.asset().tree() == Tree.CASH;
    return new Order.Settle(
        side, cash ? null : split, cash ? split : null, deadline, Scope.NETWORK, priority, ticket);
  }
}
