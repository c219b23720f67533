package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A match by name ends on both sides with a rebuild, unless it had settled. */
class RebuildOpenMatchesTest extends RebuildFixture {
  private static final Reference TRADE = new Reference("trade");

  private final Deadline deadline = net.in(600_000);

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    backUp();
  }

  @ParameterizedTest
  @CsvSource({
    "alpha, nothing",
    "alpha, its offer",
    "alpha, its match",
    "beta, nothing",
    "beta, its offer",
    "beta, its match"
  })
  void bothSidesEndAndCanThenInstructAnew(String lost, String inTheBackup) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, side(lost, deadline, 0, 0));
    if (inTheBackup.equals("its offer")) {
      backUp();
    }
    send(other, held(side(other, deadline, 0, 0)));
    if (inTheBackup.equals("its match")) {
      backUp();
    }
    rebuildTogether(List.of(lost));
    assertThat(net.applyAsSent(lost, own)).isEqualTo(refused(Refusal.BOOKS_LOST));
    net.restoreTwin(lost);
    net.pass(10_000);

    assertThat(status(other)).isEqualTo(Status.CANCELLED);
    assertThat(net.ledgers.get(lost).allegements(0, 1)).isEmpty();
    if (inTheBackup.equals("nothing")) {
      assertThat(claim(lost, own)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    } else {
      assertThat(status(lost)).isEqualTo(Status.LOST);
    }
    List<Handle> anew =
        Stream.of(lost, other).map(one -> net.instruct(one, side(one, deadline, 0, 0))).toList();
    net.pass(10_000);
    assertThat(anew).extracting(Handle::status).containsOnly(Status.SETTLED);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }

  @ParameterizedTest
  @CsvSource({"alpha, false", "alpha, true", "beta, false", "beta, true"})
  void anAmendmentThatDidNotSettleDoesNothing(String lost, boolean firstIsInTheBackup) {
    String other = otherThan(lost);
    send(lost, side(lost, net.in(30_000), 0, 0));
    if (firstIsInTheBackup) {
      backUp();
    }
    Command.Instruct amended = send(lost, side(lost, deadline, 1, 0));
    rebuildTogether(List.of(lost));
    Handle another = net.instruct(other, side(other, deadline, 0, 0));

    assertThat(net.applyAsSent(lost, amended)).isEqualTo(refused(Refusal.BOOKS_LOST));
    assertThat(claim(lost, amended)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(net.apply(lost, amended)).extracting("reason").isEqualTo(Refusal.NOTHING_TO_AMEND);
    net.pass(20_000);
    assertThat(another.now().isUnmatched()).isTrue();
  }

  @Test
  void anAmendmentWhoseLegsWereAboveReplacesTheOutcomeOfItsFirstVersion() {
    send("beta", side("beta", deadline, 0, 0));
    backUp();
    Command.Instruct amended = send("beta", side("beta", deadline, 1, 0));
    send("alpha", side("alpha", deadline, 0, 0));
    List.of("M", "C").forEach(root -> lies.put(root, RebuildFixture::withoutMarks));
    rebuildTogether(List.of("beta", "bank2", "cust2"));
    assertThat(status("beta")).isEqualTo(Status.LOST);

    assertSettled(claim("beta", amended));
    assertThat(status("beta")).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }

  @Test
  void anAcceptanceThatSettledIsClaimedThoughItsAllegementIsGone() {
    send("alpha", side("alpha", deadline, 0, 0));
    long allegement = net.ledgers.get("beta").allegements(0, 1).getFirst().id();
    Command.Instruct purchase = send("beta", side("beta", deadline, 0, allegement));
    rebuildTogether(List.of("beta"));

    assertSettled(claim("beta", purchase));
  }

  @Test
  void noNewAllegementHasTheIdOfOneThatWasLost() {
    Order sale = side("alpha", deadline, 0, 0);
    Handle withdrawn = net.instruct("alpha", sale);
    net.pass(2_000);
    long lost = net.ledgers.get("beta").allegements(0, 1).getFirst().id();
    withdrawn.cancel();
    send("alpha", sale);
    rebuildTogether(List.of("beta"));
    net.pass(10_000);

    assertThat(net.ledgers.get("beta").allegements(0, 9))
        .hasSize(1)
        .noneMatch(one -> one.id() == lost);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void aNewAcceptanceKeepsItsAllegement(String lost) {
    rebuildTogether(List.of(lost));
    send(otherThan(lost), side(otherThan(lost), deadline, 0, 0));
    net.pass(10_000);
    long allegement = net.ledgers.get(lost).allegements(0, 1).getFirst().id();
    Handle first = net.instruct(lost, side(lost, deadline, 0, allegement));
    net.restoreTwin(lost);

    assertThat(net.submit(lost, first.first.order()))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT));
    net.pass(10_000);
    assertThat(first.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aVersionThatWasAmendedClaimsNoOtherTradesLegs() {
    Command.Instruct first = send("alpha", withAnId(side("alpha", deadline, 0, 0)));
    Command.Instruct amended = send("alpha", side("alpha", deadline, 1, 0));
    send("beta", side("beta", deadline, 0, 0));
    Command.Instruct namesake =
        new Command.Instruct(CLIENT, new Reference("namesake"), first.order(), net.drawSecret());
    net.apply("alpha", namesake);
    net.instruct("beta", withAnId(side("beta", deadline, 0, 0)));
    net.pass(5_000);
    rebuild("alpha");
    List.of(first, amended, namesake).forEach(again -> claim("alpha", again));
    goOn("alpha");
    assertThat(status("alpha")).isEqualTo(Status.SETTLED);
    assertThat(net.ledgers.get("alpha").rebuild().suspense().size()).isZero();
  }

  @Test
  void aSaleClaimsItsLegsThoughItsBuyerWasRevokedAfterwards() {
    Command.Instruct sale = send("alpha", side("alpha", deadline, 0, 0));
    send("beta", side("beta", deadline, 0, 0));
    rebuild("alpha");
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));

    assertSettled(claim("alpha", sale));
    goOn("alpha");

    assertThat(status("alpha")).isEqualTo(Status.SETTLED);
    assertThat(net.ledgers.get("alpha").rebuild().suspense().size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "settled, in the backup",
        "settled, claimed",
        "open, in the backup",
        "open, claimed"
      })
  void noFailIsMadeUpForTheLostSpan(String story) {
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Deadline none = today.nominalDeadline();
    Command.Instruct sale =
        new Command.Instruct(
            CLIENT,
            TRADE,
            withAnId(side("alpha", none, 0, 0))
                .deferred(today, false)
                .ending(new Until.CutOff(today)),
            net.drawSecret());
    net.apply("alpha", sale);
    if (story.endsWith("backup")) {
      backUp();
    }
    send(
        "beta",
        withAnId(side("beta", none, 0, 0))
            .deferred(today, story.startsWith("open"))
            .ending(new Until.CutOff(today)));
    net.nowMillis = none.epochMillis() + 60_000;
    rebuild("alpha");
    claim("alpha", sale);
    goOn("alpha");

    assertThat(
            net.ledgers
                .get("alpha")
                .postings()
                .actions(0, Long.MAX_VALUE)
                .filter(acted -> Fail.isIn(acted.action())))
        .isEmpty();
    assertThat(net.balance("alpha", EURO)).isEqualTo(story.startsWith("open") ? 0 : 400);
  }

  @Test
  void norForOneWhoseLegsAreStillInAParentsSuspense() {
    Cards.add(net, "fund1", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("fund1", 1, NamedDesks.bicOf("fund1")));
    net.fund("fund1", SHARE, 40);
    net.pass(3_000);
    backUp();
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Command.Instruct sale = send("fund1", onDay("alpha", today));
    Order.Settle purchase = onDay("beta", today);
    send("beta", purchase.named(new PartyNames(null, new PartyName("fund1"), purchase.byName())));
    net.nowMillis = today.nominalDeadline().epochMillis() + 60_000;
    rebuildTogether(List.of("fund1", "alpha"));

    claim("fund1", sale);
    net.pass(5_000);
    List.of("alpha", "fund1").forEach(this::goOn);

    assertThat(status("fund1")).isEqualTo(Status.SETTLED);
    assertThat(
            Fail.standing(() ->
                net.ledgers
                    .get("fund1")
                    .postings()
                    .actions(0, Long.MAX_VALUE)
                    .map(acted -> acted.action())))
        .isEmpty();
  }

  private static Order.Settle onDay(String ledger, SettlementDate day) {
    return side(ledger, day.nominalDeadline(), 0, 0)
        .deferred(day, false)
        .ending(new Until.CutOff(day));
  }

  private static String otherThan(String ledger) {
    return ledger.equals("beta") ? "alpha" : "beta";
  }

  private Status status(String ledger) {
    return net.ledgers.get(ledger).lookUp(CLIENT, TRADE).status();
  }

  private Command.Instruct send(String ledger, Order order) {
    Command.Instruct request = new Command.Instruct(CLIENT, TRADE, order, net.drawSecret());
    assertThat(net.apply(ledger, request)).isInstanceOf(Result.Accepted.class);
    net.pass(5_000);
    return request;
  }

  private static Order.Settle withAnId(Order.Settle order) {
    return order.named(
        new PartyNames(null, order.names().counterparty(), new ByName(new CommonId("T"), 0, 0, 0)));
  }

  private static Order held(Order.Settle order) {
    return order.deferred(order.date(), true);
  }

  private static Order.Settle side(String ledger, Deadline until, int amendment, long allegement) {
    boolean sells = ledger.equals("alpha");
    return new Order.Settle(
            sells ? Side.DELIVER : Side.RECEIVE,
            Split.of(SHARE, new Amount(40), MAIN),
            Split.of(EURO, new Amount(400), MAIN),
            until,
            Scope.NETWORK,
            0,
            null)
        .named(
            new PartyNames(
                null,
                new PartyName(sells ? "beta" : "alpha"),
                new ByName(null, 0, amendment, allegement)));
  }
}
