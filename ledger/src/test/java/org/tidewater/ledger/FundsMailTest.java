package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.Correspondent.range;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** Mail between funds and their institution. See also {@link TrunkTest}. */
class FundsMailTest {
  private static final List<String> FUNDS = List.of("fund1", "fund2", "deep");

  private TestNetwork net = network();

  private static TestNetwork network() {
    return Cards.withInstitutionKeys(
        new TestNetwork(
            Limits.DEFAULT,
            "cust1 M -",
            "alpha cust1 C",
            "beta M C",
            "gamma M C",
            "delta M C",
            "fund1 alpha alpha",
            "fund2 alpha alpha",
            "deep fund2 fund2"));
  }

  @Test
  void threeFundsOpenAsManyBoxesAsOneLedgerWithTheirCards() {
    assertThat(boxesAsCardsAreAdded(FUNDS))
        .isEqualTo(boxesAsCardsAreAdded(List.of("alpha", "alpha", "alpha")));
  }

  private List<Integer> boxesAsCardsAreAdded(List<String> holders) {
    net = network();
    List<Integer> counts = new ArrayList<>();
    Iterator<String> others = List.of("beta", "gamma", "delta").iterator();
    for (String holder : holders) {
      Correspondent other = new Correspondent(net, others.next());
      Correspondent own = new Correspondent(net, holder);
      Cards.exchange(net, holder, other.name);
      net.pass(3_000);
      counts.add(boxesAt("cust1"));
      own.send(other.name, 0);
      net.pass(3_000);
      assertThat(other.heard).hasSize(1);
      counts.add(boxesAt("cust1"));
    }
    return counts;
  }

  @ParameterizedTest
  @ValueSource(strings = {"fund1", "deep"})
  void aFundIsSentALongRunAndFallsSilent(String name) {
    Correspondent fund = new Correspondent(net, name);
    Correspondent beta = new Correspondent(net, "beta");
    Cards.exchange(net, name, "beta");
    net.pass(300);

    beta.sendRange(name, 0, 1_000);
    fund.sendRange("beta", 0, 1_000);
    net.pass(1_000);

    List.of(fund, beta).forEach(one -> one.heard.removeIf(line -> line.endsWith("has room")));
    assertThat(fund.heard).isEqualTo(range("beta", 0, 1_000));
    assertThat(beta.heard).isEqualTo(range(name, 0, 1_000));
    net.pass(3_000);
    net.hops.clear();
    net.pass(40_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Mail);
    net.assertAtRest();
  }

  @Property(tries = 60)
  void nothingIsLostOrSentToAnotherFundAsLinksStallAndBoxesAreLost(@ForAll long seed) {
    net = network();
    Random random = new Random(seed);
    Correspondent beta = new Correspondent(net, "beta");
    List<Correspondent> funds = FUNDS.stream().map(name -> new Correspondent(net, name)).toList();
    FUNDS.forEach(name -> Cards.exchange(net, name, "beta"));
    net.pass(300);
    int[] sent = new int[funds.size()];
    for (int step = 0; step < 30; step++) {
      int which = random.nextInt(funds.size());
      Correspondent fund = funds.get(which);
      int until = sent[which] + random.nextInt(12);
      fund.sendRange("beta", sent[which], until);
      beta.sendRange(fund.name, sent[which], until);
      sent[which] = until;
      switch (random.nextInt(8)) {
        case 0 -> net.reopenMail("cust1", "M");
        case 1 -> net.hold(hop -> hop.to().equals(fund.name));
        case 2 -> net.hold(hop -> hop.from().equals(fund.name));
        case 3 -> funds.forEach(Correspondent::restoreTwin);
        default -> net.release();
      }
      net.pass(random.nextInt(1 << random.nextInt(13)));
    }
    net.release();
    net.pass(120_000);

    for (int which = 0; which < funds.size(); which++) {
      Correspondent fund = funds.get(which);
      assertThat(fund.heard).isEqualTo(range("beta", 0, sent[which]));
      assertThat(beta.heardFrom(fund.name)).isEqualTo(range(fund.name, 0, sent[which]));
    }
    assertThat(net.hops)
        .noneMatch(hop -> hop.to().equals("cust1") && hop.message() instanceof Message.InHouse);
    net.assertAtRest();
  }

  @ParameterizedTest
  @CsvSource({"fund1, fund2", "alpha, deep", "deep, fund1", "fund2, alpha"})
  void twoLedgersOfOneInstitutionDoNotTradeByName(String one, String other) {
    Cards.exchange(net, one, "beta");
    Cards.add(net, one, Cards.of(other, 1));
    net.pass(3_000);
    Cards.add(net, other, Cards.of(one, 1));
    net.submit(other, saleTo(one));
    net.pass(30_000);
    net.ledgers.keySet().forEach(net::restoreTwin);

    assertThat(net.hops).noneMatch(hop -> hop.toString().equals("alpha>cust1 Note"));
    assertThat(net.ledgers.get(one).allegements(0, 1)).isEmpty();
    assertAreRefused(one, other);
    assertThat(net.submit(one, saleTo("beta"))).isInstanceOf(Result.Accepted.class);
  }

  @ParameterizedTest
  @CsvSource({"fund2, false", "beta, true"})
  void aFundThatIsYetToBeToldItsInstitutionSendsNothingUntilItIs(String other, boolean settles) {
    net = TestNetwork.standard();
    net.hold(hop -> hop.to().equals("fund1") && hop.message() instanceof Message.Institution);
    net.fund("fund1", SHARE, 1);
    net.fund(other, EURO, 1);
    Cards.add(net, "fund1", Cards.newest(net, other));
    net.hops.clear();
    TestNetwork.Handle sale = net.instruct("fund1", trade(Side.DELIVER, other));
    net.pass(3_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Expect);

    net.release();
    net.pass(100);
    Cards.add(net, other, Cards.newest(net, "fund1"));
    net.submit(other, trade(Side.RECEIVE, "fund1"));
    net.pass(10_000);

    assertThat(sale.status() == Status.SETTLED).isEqualTo(settles);
    assertThat(net.hops.stream().anyMatch(hop -> hop.to().equals("cust1"))).isEqualTo(settles);
  }

  private Order trade(Side side, String other) {
    ByName id = new ByName(new CommonId("X"), 0, 0, 0);
    return new Order.Settle(
            side, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
        .named(new PartyNames(null, new PartyName(other), id));
  }

  @ParameterizedTest
  @CsvSource({"fund1, alpha", "deep, fund2"})
  void aFundOfTheLastReleaseIsLentBoxesThatReachTheDepository(String fund, String parent) {
    net.forge(fund, parent, new Message.Knock(new Address(2), new Address(4)));
    net.forge(fund, parent, new Message.Borrow(0));
    net.forge(fund, parent, new Message.Borrow(3));
    net.hold(hop -> hop.message() instanceof Message.Lent);
    net.run();
    assertThat(boxesAt("M")).isEqualTo(3);

    // The fund has been upgraded meanwhile.
    net.release();

    assertThat(net.hops.stream().map(Hop::message).filter(Message.Lent.class::isInstance))
        .map(lent -> ((Message.Lent) lent).isLast())
        .containsExactly(false, false, true);
    assertThat(boxesAt("M")).isZero();
    net.assertAtRest();
  }

  private void assertAreRefused(String one, String other) {
    assertThat(List.of(net.submit(one, saleTo(other)), net.submit(other, saleTo(one))))
        .containsOnly(new Result.Refused(Refusal.INTERNAL_BY_NAME, Field.COUNTERPARTY));
  }

  private Order saleTo(String buyer) {
    return new Order.Settle(
            Side.DELIVER, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
        .named(new PartyNames(null, new PartyName(buyer), ByName.PLAIN));
  }

  private int boxesAt(String ledger) {
    return net.ledgers.get(ledger).counterparties().mailbox().size();
  }
}
