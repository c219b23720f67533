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
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** Funds with cards of 0.4.0, whose pairs have channels of their own. See {@link TrunkTest}. */
class FundsMailTest {
  private static final List<String> FUNDS = List.of("fund1", "fund2", "deep");

  private TestNetwork net = network();

  private static TestNetwork network() {
    return new TestNetwork(
        Limits.DEFAULT,
        "cust1 M -",
        "alpha cust1 C",
        "beta M C",
        "gamma M C",
        "delta M C",
        "fund1 alpha alpha",
        "fund2 alpha alpha",
        "deep fund2 fund2");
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
        case 4 ->
            net.tamper =
                hop ->
                    hop.message() instanceof Message.Borrow ? new Message.Borrow(0) : hop.message();
        default -> net.release();
      }
      net.pass(random.nextInt(1 << random.nextInt(13)));
      net.tamper = Hop::message;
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

  @Test
  void aFundGivesItsOwnSpareBoxesToThePoolOnceBothAreUpgraded() {
    net = TestNetwork.ofTheFirstLevel();
    Cards.exchange(net, "fund1", "beta");
    net.upgrade(Rules.UNSTAMPED, "fund1");
    net.pass(3_000);
    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.InHouse);
    net.upgrade(Rules.UNSTAMPED, "alpha");
    Correspondent beta = new Correspondent(net, "beta");

    new Correspondent(net, "fund1").sendRange("beta", 0, 3);
    net.pass(3_000);

    assertThat(beta.heard).hasSize(3);
    assertThat(boxesAt("fund1")).isLessThan(10);
  }

  @ParameterizedTest
  @CsvSource({"fund1, fund2", "alpha, deep", "deep, fund1", "fund2, alpha"})
  void twoLedgersOfOneInstitutionDoNotTradeByName(String one, String other) {
    Cards.exchange(net, one, "beta");
    Cards.add(net, one, Cards.of(other, 1));
    net.pass(3_000);
    Cards.add(net, other, Cards.of(one, 1));
    net.instruct(other, saleTo(one));
    net.pass(30_000);
    net.ledgers.keySet().forEach(net::restoreTwin);

    assertThat(net.hops).noneMatch(hop -> hop.toString().equals("alpha>cust1 Note"));
    assertThat(net.ledgers.get(one).allegements(0, 1)).isEmpty();
    assertAreRefused(one, other);
    assertThat(net.submit(one, saleTo("beta"))).isInstanceOf(Result.Accepted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norByACommonIdJustAfterAddingTheCards(boolean doorsAreOpen) {
    net.fund("fund1", SHARE, 1);
    net.fund("fund2", EURO, 1);
    net.hops.clear();
    Cards.exchange(net, "fund1", "fund2");
    net.hold(hop -> hop.message() instanceof Message.Inside);
    net.pass(doorsAreOpen ? 300 : 0);

    ByName id = new ByName(new CommonId("X"), 0, 0, 0);
    for (Side side : Side.values()) {
      boolean sells = side == Side.DELIVER;
      net.instruct(
          sells ? "fund1" : "fund2",
          new Order.Settle(
                  side, split(SHARE, 1), split(EURO, 1), net.in(60_000), Scope.NETWORK, 0, null)
              .named(new PartyNames(null, new PartyName(sells ? "fund2" : "fund1"), id)));
    }
    net.assertEverythingEnds();

    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Settled);
    assertThat(net.hops.stream().anyMatch(hop -> hop.message() instanceof Message.Expect))
        .isEqualTo(doorsAreOpen);
  }

  @Test
  void norDoThoseThatHadEachOthersCardsBeforeTheUpgrade() {
    net = TestNetwork.ofTheFirstLevel();
    Cards.exchange(net, "fund1", "fund2");
    net.pass(3_000);

    net.upgrade(Rules.UNSTAMPED, "fund1", "fund2", "alpha");
    net.pass(100);

    assertAreRefused("fund1", "fund2");
  }

  @Test
  void siblingsThatSpokeBeforeTheUpgradeFindEachOtherAfterARebuild() {
    net = TestNetwork.ofTheFirstLevel();
    Cards.exchange(net, "fund1", "fund2");
    net.instruct("fund1", saleTo("fund2"));
    net.pass(5_000);
    net.upgrade(Rules.UNSTAMPED, "fund1", "fund2", "alpha");
    net.pass(100);
    Correspondent one = new Correspondent(net, "fund1");
    Correspondent other = new Correspondent(net, "fund2");

    net.withTwin("fund1").forEach(copy -> copy.counterparties().rebuilt());
    net.pass(3_000);
    one.send("fund2", 7);
    net.pass(3_000);

    assertThat(other.heard).contains("fund1 7");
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
