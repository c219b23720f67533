package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** Alpha has 100 shares and sells 160 for 801 cents, in parts of 15. Six settle. */
class PartsAfterLossTest extends LostSpanFixture {
  private static final AccountPath LATER = new AccountPath("later");
  private static final List<Long> SIX = List.of(15L, 6L, 90L, 450L);

  private Command.Instruct sale;
  private Command.Instruct purchase;

  @BeforeEach
  void allowParts() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    sale = side("sale", Side.DELIVER, 160, 801, 0);
    purchase = side("purchase", Side.RECEIVE, 160, 790, 0);
  }

  private Command.Instruct side(
      String reference, Side side, long shares, long cents, int amendment) {
    Order.Settle order =
        new Order.Settle(
                side,
                TestNetwork.split(SHARE, shares),
                TestNetwork.split(EURO, cents),
                deadline,
                Scope.NETWORK,
                0,
                null)
            .remarked(Remarks.NONE.splitting(new PartRule(new Leg(SHARE, new Amount(15)), false)))
            .named(
                new PartyNames(
                    null,
                    new PartyName(side == Side.RECEIVE ? "alpha" : "beta"),
                    new ByName(null, 0, amendment, 0)));
    return request(reference, order);
  }

  private Command.Instruct sideAt(String ledger) {
    return ledger.equals("alpha") ? sale : purchase;
  }

  private Instruction stateAt(String ledger) {
    return net.ledgers.get(ledger).lookUp(CLIENT, sideAt(ledger).reference());
  }

  /** The backups are taken at that stage. */
  private void trade(String stage) {
    if (stage.equals("before")) {
      backUp();
    }
    net.apply("alpha", sale);
    net.pass(100);
    net.apply("beta", purchase);
    if (stage.equals("unmatched")) {
      backUpAtOnce();
    }
    net.pass(1_500);
    if (stage.equals("matched")) {
      backUp();
    } else if (stage.startsWith("message ")) {
      int[] left = {Integer.parseInt(stage.substring("message ".length()))};
      net.afterEach =
          ledger -> {
            if ((ledger.equals("alpha") || ledger.equals("beta")) && --left[0] == 0) {
              backUpAtOnce();
            }
          };
    }
    net.pass(4_000);
    net.afterEach = _ -> {};
  }

  private void backUpAtOnce() {
    net.ledgers.forEach((name, ledger) -> backups.put(name, ledger.snapshot()));
  }

  private void loseAndClaim(String ledgers) {
    List.of("M", "C").forEach(root -> lies.put(root, RebuildFixture::withoutMarks));
    List<String> lost = List.of(ledgers.split(" ", -1));
    rebuildTogether(lost);
    for (String ledger : List.of("alpha", "beta")) {
      net.restoreTwin(ledger);
      // With its parents lost too, only a claim says that it has kept its accounts.
      if (lost.contains(ledger) && (stateAt(ledger) == null || ledgers.contains("cust"))) {
        assertThat(claim(ledger, sideAt(ledger))).isInstanceOf(Result.Accepted.class);
      }
      net.restoreTwin(ledger);
    }
    net.pass(20_000);
  }

  private void assertBothHave(Status status, List<Long> parts) {
    for (String ledger : List.of("alpha", "beta")) {
      net.restoreTwin(ledger);
      assertThat(stateAt(ledger).status()).as(ledger).isEqualTo(status);
      assertThat(PartialSettlementTest.figuresOf(stateAt(ledger))).as(ledger).isEqualTo(parts);
    }
    assertThat(net.ledgers.values()).allMatch(one -> one.rebuild().suspense().size() == 0);
    assertThat(net.balance("beta", SHARE)).isEqualTo(parts.get(2));
    assertThat(net.balance("alpha", EURO)).isEqualTo(parts.get(3));
    assertThat(net.holding("beta", MAIN, SHARE).expected()).isZero();
  }

  static Stream<Arguments> losses() {
    return Stream.of(
            "alpha",
            "beta",
            "alpha beta",
            "beta cust2 bank2",
            "alpha cust1",
            "alpha beta cust1 cust2 bank1 bank2")
        .flatMap(lost ->
            Stream.concat(
                    Stream.of("before", "unmatched", "matched"),
                    IntStream.of(2, 5, 9, 12, 13, 14, 15, 16, 17, 30)
                        .mapToObj(count -> "message " + count))
                .map(stage -> Arguments.of(lost, stage)));
  }

  @ParameterizedTest
  @MethodSource("losses")
  void everyPartIsFoundFromAnyBackup(String lost, String stage) {
    trade(stage);

    loseAndClaim(lost);

    assertBothHave(Status.PARTLY_SETTLED, SIX);
    assertThat(stateAt(lost.split(" ", -1)[0]).asLost()).isNotNull();
    boolean mayLackTheMatch = lost.contains("beta") && stage.matches("before|unmatched");
    assertThat(stateAt("beta").match().agreed().cashUnits())
        .isIn(801L, mayLackTheMatch ? 0L : 801L);
  }

  @ParameterizedTest
  @CsvSource({"alpha, before", "beta, before", "beta cust2 bank2, matched", "beta, message 30"})
  void oneWhosePartsHadAllSettledEndsAsSettled(String lost, String stage) {
    net.fund("alpha", SHARE, 55);
    backUp();
    trade(stage);
    Handle receipt = net.expect("alpha", SHARE, 5);
    net.instruct("M", new Order.Issue(MAIN, new Leg(SHARE, new Amount(5))));
    net.run();
    net.buy("M", receipt);
    net.pass(40_000);
    assertThat(stateAt("beta").status()).isEqualTo(Status.SETTLED);

    loseAndClaim(lost);
    net.ledgers
        .get("alpha")
        .rebuild()
        .suspense()
        .after(null)
        .filter(one -> one.owner() == null)
        .findAny()
        .ifPresent(credit ->
            net.apply(
                "alpha", new Clearing.Allocate(credit.settlement().attempt().hash(), null, MAIN)));

    assertBothHave(Status.SETTLED, List.of(15L, 11L, 160L, 801L));
    assertThat(stateAt("beta").match().agreed().cashUnits()).isEqualTo(801);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void untilItsPartsAreClaimedItIsNotTakenAnewUnderAnyReference(String lost) {
    trade("before");
    rebuildTogether(List.of(lost));
    goOn(lost);
    Command.Instruct old = sideAt(lost);

    assertThat(net.apply(lost, request("anew", old.order())))
        .isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));
    Side side = ((Order.Settle) old.order()).side();
    assertThat(claim(lost, side(old.reference().value(), side, 100, 500, 1)))
        .isEqualTo(refused(Refusal.SETTLED_OTHERWISE));
    assertThat(claim(lost, side("twin", side, 160, 801, 0)))
        .isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
  }

  @Test
  void partsThatFollowedALostReallocationWaitForItsClaim() {
    Command.Instruct second = reallocateAndSettleParts();

    rebuildTogether(List.of("alpha"));

    assertThat(claim("alpha", sale)).isEqualTo(refused(Refusal.REALLOCATED_SINCE));
    net.apply("alpha", new Command.Open(LATER));
    assertThat(claim("alpha", second)).isInstanceOf(Result.Accepted.class);
    net.pass(2_000);
    assertThat(stateAt("alpha").status()).isEqualTo(Status.PARTLY_SETTLED);
    assertThat(net.holding("alpha", LATER, EURO).balance().units()).isEqualTo(450);
    assertThat(net.holding("alpha", MAIN, EURO).balance().units()).isZero();
  }

  private Command.Instruct reallocateAndSettleParts() {
    net.apply("alpha", new Command.Open(LATER));
    net.apply("beta", new Command.SetPartials(Subtree.WHOLE, false, Revision.ANY));
    trade("matched");
    Order.Settle first = (Order.Settle) sale.order();
    Command.Instruct second =
        sale.with(
            Reallocation.of(first, 1, first.securities(), Split.of(EURO, new Amount(801), LATER)));
    assertThat(net.apply("alpha", second)).isInstanceOf(Result.Accepted.class);
    net.apply("beta", new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    net.pass(8_000);
    assertThat(net.holding("alpha", LATER, EURO).balance().units()).isEqualTo(450);
    return second;
  }

  @Test
  void aClaimSaysThatItsPartsAreBookedToTheAccountsFromBeforeALostReallocation() {
    Command.Instruct second = reallocateAndSettleParts();

    loseAndClaim("alpha cust1");

    assertThat(stateAt("alpha").status()).isEqualTo(Status.PARTLY_SETTLED);
    assertThat(net.holding("alpha", MAIN, EURO).balance().units()).isEqualTo(450);
    assertThat(claim("alpha", second)).isEqualTo(refused(Refusal.REALLOCATION_LOST));
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "unmatched"})
  void aBuyerThatLostItsMatchShowsNoAmountAsMatched(String stage) {
    trade(stage);

    loseAndClaim("alpha beta");

    assertBothHave(Status.PARTLY_SETTLED, SIX);
    assertThat(stateAt("alpha").match().agreed().cashUnits()).isEqualTo(801);
    assertThat(stateAt("beta").match().agreed().cashUnits()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "matched", "message 15"})
  void eachPostingSaysHowFarItsTradeHadCome(String stage) {
    trade(stage);

    loseAndClaim("beta");

    for (String ledger : List.of("alpha", "beta")) {
      Postings postings = net.ledgers.get(ledger).postings();
      List<Cause.Part> parts = new ArrayList<>();
      new JournalLines(postings.tape(), postings.checkpoints().getFirst())
          .forEachRemaining(line -> {
            if (line instanceof JournalLine.Posting one
                && one.account().equals(MAIN)
                && one.cause().kind() == Cause.Kind.TRADE) {
              parts.add(one.cause().origin().part());
            }
          });
      assertThat(parts)
          .containsExactlyElementsOf(
              LongStream.of(15, 15, 30, 30, 45, 45, 60, 60, 75, 75, 90, 90)
                  .mapToObj(settled -> new Cause.Part(SHARE, settled, 160 - settled))
                  .toList());
      assertThat(net.ledgers.get(ledger).partialPolicies().wereEverAllowed()).isTrue();
    }
  }

  @Test
  void aLossTurnsPartsOff() {
    backUp();
    rebuildTogether(List.of("beta"));

    assertThat(beta().partialPolicies().of(MAIN)).isFalse();
  }

  @Test
  void eachPartWhoseCashIsLostNeedsARulingOfItsOwnAfterItsClaimIsAnswered() {
    trade("before");
    lies.put("M", said -> said.stream().map(PartsAfterLossTest::withoutMemo).toList());
    rebuildTogether(List.of("C", "bank1", "bank2", "alpha", "beta"));

    int rulingsAfterTheAnswers = 0;
    for (int round = 0; round < 12; round++) {
      boolean areAnswered = true;
      for (String ledger : List.of("alpha", "beta")) {
        areAnswered &= claim(ledger, sideAt(ledger)) instanceof Result.Accepted;
      }
      net.pass(1_000);
      for (Rebuild.Held held : net.ledgers.get("C").rebuild().held()) {
        boolean isTaken =
            net.apply("C", new Clearing.Decide(held.hash(), true)).equals(Result.DONE);
        rulingsAfterTheAnswers += isTaken && areAnswered ? 1 : 0;
      }
      net.pass(1_000);
    }

    assertThat(rulingsAfterTheAnswers).isPositive();
    assertBothHave(Status.PARTLY_SETTLED, SIX);
  }

  private static Testimony.Item withoutMemo(Testimony.Item item) {
    return item instanceof Testimony.Decided(long position, Message.Decided trade)
        ? new Testimony.Decided(position, new Message.Decided(trade.attempt(), trade.secret()))
        : item;
  }
}
