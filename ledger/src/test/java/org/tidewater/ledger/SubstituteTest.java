package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** No bank can put gamma in the place of alpha, which sells, or of beta, which buys. */
class SubstituteTest {
  private TestNetwork net;
  private Deadline deadline;

  SubstituteTest() {
    use(TestNetwork.standard());
  }

  private void use(TestNetwork network) {
    net = Cards.withInstitutionKeys(network);
    net.bids = true;
    List.of("alpha", "gamma").forEach(seller -> net.fund(seller, SHARE, 100));
    List.of("beta", "gamma").forEach(buyer -> net.fund(buyer, EURO, 1_000));
    Cards.exchange(net, "alpha", "beta");
    net.pass(3_000);
    // So near that a bid and READY get the same cut-off.
    deadline = net.in(14_000);
    net.hops.clear();
  }

  @ParameterizedTest
  @ValueSource(strings = {"the bid's", "the bid's and its proof", "none"})
  void theBuyersBankCannotUseWhatABidShowsIt(String tag) {
    Handle sale = net.instruct("alpha", order(Side.DELIVER, "X"));
    net.hold(hop -> hop.from().equals("bank2") || hop.from().equals("cust2"));
    net.instruct("beta", order(Side.RECEIVE, "X"));
    net.run();
    Message.Lock bid = (Message.Lock) first("beta>bank2 Lock");
    net.bids = !tag.equals("none");
    Tag ofLock = net.bids ? bid.tag() : Tag.NONE;
    Tag ofExpect = tag.endsWith("proof") ? ofLock.xor(bid.proof().asTag()) : ofLock;
    rewriteGammas(message ->
        switch (message) {
          case Message.Lock own ->
              new Message.Lock(own.attempt(), own.terms(), ofLock, bid.proof());
          case Message.Expect own -> new Message.Expect(own.hash(), own.terms(), ofExpect);
          default -> message;
        });

    Ticket stolen = order(Side.DELIVER, "X").named(PartyNames.NONE).ticketFor(sale.now().hash());
    net.instruct("gamma", TestNetwork.answer(stolen, Scope.NETWORK, 0));
    net.run();

    assertThat(((Message.Lock) first("gamma>bank1 Lock")).attempt()).isEqualTo(bid.attempt());
    net.assertEverythingEnds();
    assertThat(net.balance("gamma", SHARE)).isEqualTo(100);
  }

  private void rewriteGammas(UnaryOperator<Message> change) {
    net.tamper = hop -> hop.from().equals("gamma") ? change.apply(hop.message()) : hop.message();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSellersBankCannotUseItsClaimForAnothersShares(boolean isTagged) {
    net.instruct("alpha", order(Side.DELIVER, "X"));
    net.hold(hop -> hop.toString().equals("alpha>cust1 Lock"));
    net.instruct("beta", order(Side.RECEIVE, "X"));
    net.run();
    Message.Locked bid = (Message.Locked) first("bank1>alpha Locked");
    Message.Expect shares = (Message.Expect) first("beta>cust2 Expect");

    Tag tag = isTagged ? bid.proof().asTag() : Tag.NONE;
    net.forge("gamma", "cust1", new Message.Lock(bid.attempt(), shares.terms(), tag));
    net.run();

    assertThat(net.hops.stream().map(Hop::toString))
        .contains("bank1>C Claim", "M>C Matched")
        .doesNotContain("C>M Decided");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBidStillSettlesThoughItsSellersLockWaitsInSnapshots(boolean byName) {
    net.hold(hop -> hop.from().equals("cust2"));
    List<Handle> both = trade(byName, "X");
    net.run();
    net.upgrade(Rules.UNSTAMPED, "M", "C", "beta");
    net.release();

    assertSettledByTheBid(both);
    net.assertEverythingEnds();
  }

  @Test
  void aBuyerWhoseBidIsBackDeclinesTheSharesThatMatchedIt() {
    net.hold(hop -> hop.toString().equals("cust2>beta Locked"));
    net.tamper =
        hop ->
            hop.message() instanceof Message.Claim claim
                ? new Message.Decline(Tree.CASH, claim.attempt())
                : hop.message();
    List<Handle> both = trade(false, "X");
    net.pass(300);
    net.tamper = Hop::message;
    net.upgrade(Rules.UNSTAMPED, "beta");
    net.hops.clear();
    net.release();

    assertThat(net.hops.stream().map(Hop::toString).filter(hop -> hop.startsWith("beta")))
        .startsWith("beta>cust2 Decline");
    net.pass(500);
    assertThat(both).extracting(Handle::status).containsOnly(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "M", "C"})
  void onAnOldRouteATradeByNameWaitsForReadyAndATicketDoesNot(String old) {
    use(TestNetwork.ofTheFirstLevel());
    net.upgrade(
        Rules.UNSTAMPED,
        net.ledgers.keySet().stream().filter(one -> !one.equals(old)).toArray(String[]::new));

    for (boolean byName : List.of(false, true)) {
      List<Handle> both = trade(byName, "X");
      net.pass(500);
      assertThat(both).extracting(Handle::status).containsOnly(Status.SETTLED);
      assertThat(net.hops.stream().anyMatch(hop -> hop.message() instanceof Message.Ready))
          .isEqualTo(byName);
      assertThat(((Message.Lock) first("alpha>cust1 Lock")).tag()).isEqualTo(Tag.NONE);
      net.hops.clear();
    }

    net.upgrade(Rules.UNSTAMPED, old);
    List<Handle> both = trade(true, "Y");
    net.run();
    assertSettledByTheBid(both);
  }

  @Test
  void aCustodianRefundsATaggedLockThatItsParentCouldNotRead() {
    use(TestNetwork.ofTheFirstLevel());
    net.upgrade(Rules.UNSTAMPED, "alpha", "cust1");
    net.tamper =
        hop ->
            hop.from().equals("alpha") && hop.message() instanceof Message.Lock lock
                ? new Message.Lock(lock.attempt(), lock.terms(), new Tag(1))
                : hop.message();

    trade(false, "X");
    net.run();

    assertThat(net.hops.stream().map(Hop::toString))
        .contains("cust1>alpha Refunded")
        .doesNotContain("cust1>M Lock");
  }

  private void assertSettledByTheBid(List<Handle> both) {
    assertThat(both).extracting(Handle::status).containsOnly(Status.SETTLED);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Ready);
    assertThat(((Message.Lock) first("alpha>cust1 Lock")).tag().isPresent()).isTrue();
  }

  private List<Handle> trade(boolean byName, String id) {
    Handle sale =
        byName ? net.instruct("alpha", order(Side.DELIVER, id)) : net.sell("alpha", 10, 100);
    return List.of(
        sale, byName ? net.instruct("beta", order(Side.RECEIVE, id)) : net.buy("beta", sale));
  }

  private Order.Settle order(Side side, String id) {
    PartyName other = new PartyName(side == Side.DELIVER ? "beta" : "alpha");
    return new Order.Settle(
            side,
            TestNetwork.split(SHARE, 10),
            TestNetwork.split(EURO, 100),
            deadline,
            Scope.NETWORK,
            0,
            null)
        .named(new PartyNames(null, other, new ByName(new CommonId(id), 0, 0, 0)));
  }

  private Message first(String hop) {
    return net.hops.stream()
        .filter(one -> one.toString().equals(hop))
        .findFirst()
        .orElseThrow()
        .message();
  }
}
