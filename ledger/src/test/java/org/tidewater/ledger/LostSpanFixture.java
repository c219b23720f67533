package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** Beta's desk trades with alpha, and keeps each request that it sends. */
abstract class LostSpanFixture extends RebuildFixture {
  static final AccountPath OTHER = new AccountPath("other");
  static final CommonId ID = new CommonId("exec-1");

  static final ApprovalRule FOUR_EYES =
      new ApprovalRule(true, true, true, List.of(), new TreeMap<>());

  final Deadline deadline = net.in(120_000);

  /** Each as it was logged, with its epoch. */
  final List<Command> sent = new ArrayList<>();

  LostSpanFixture() {
    super(Cards.withInstitutionKeys(TestNetwork.standard()));
  }

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.newest(net, "beta", NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.newest(net, "alpha", NamedDesks.bicOf("alpha")));
    net.apply("beta", new Command.Open(OTHER));
    net.pass(3_000);
    backUp();
  }

  Result send(Command request) {
    sent.add(net.inEpochOf("beta", request));
    Result result = net.apply("beta", request);
    net.pass(2_000);
    return result;
  }

  Command.Instruct instruct(String name, Order order) {
    Command.Instruct request = request(name, order);
    send(request);
    return request;
  }

  Command.Instruct request(String name, Order order) {
    return new Command.Instruct(
        CLIENT, new Reference(name), order, net.drawSecret(), 1, net.drawTag(order));
  }

  Result cancel(Command.Instruct request) {
    return send(new Command.Cancel(CLIENT, request.reference()));
  }

  Result claim(Command.Instruct request) {
    return claim("beta", request);
  }

  /** Rebuilds those ledgers. Then every old request comes again, and none may do anything. */
  void lose(String ledgers) {
    // A parent that is lost too then cannot tell whose a leg is, so it has to be sought.
    List.of("M", "C").forEach(root -> lies.put(root, RebuildFixture::withoutMarks));
    rebuildTogether(List.of(ledgers.split(" ", -1)));
    net.restoreTwin("beta");
    assertThat(sent.reversed())
        .allMatch(old -> net.applyAsSent("beta", old).equals(refused(Refusal.BOOKS_LOST)));
  }

  void goBack(String ledger, boolean isRebuilt) {
    if (isRebuilt) {
      rebuild(ledger);
    } else {
      restore(ledger);
    }
  }

  Ledger beta() {
    return net.ledgers.get("beta");
  }

  Instruction lookUp(Command.Instruct request) {
    return beta().lookUp(CLIENT, request.reference());
  }

  Status statusOf(Command.Instruct request) {
    return lookUp(request).status();
  }

  /** Its shares in the main account and the other, and its cash. */
  List<Long> holdings() {
    return List.of(
        net.balance("beta", SHARE),
        net.holding("beta", OTHER, SHARE).balance().units(),
        net.balance("beta", EURO));
  }

  Ticket alphasTicket() {
    return net.instruct("alpha", order(Side.DELIVER, MAIN)).ticket();
  }

  Order.Settle byName(Side side, AccountPath shares, CommonId id) {
    PartyName other = new PartyName(side == Side.RECEIVE ? "alpha" : "beta");
    return order(side, shares).named(new PartyNames(null, other, new ByName(id, 0, 0, 0)));
  }

  Order.Settle order(Side side, AccountPath shares) {
    return new Order.Settle(
        side,
        Split.of(SHARE, new Amount(40), shares),
        TestNetwork.split(EURO, 400),
        deadline,
        Scope.NETWORK,
        0,
        null);
  }

  static Order.Settle held(Order.Settle order) {
    return order.deferred(SettlementDate.NONE, true);
  }

  static Order move(long cents) {
    return new Order.Move(MAIN, OTHER, new Leg(EURO, new Amount(cents)));
  }
}
