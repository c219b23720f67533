package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.TestNetwork.Hop;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteWriter;

/** Trades that were matched by notes, whose instructions have lost their hashes. */
class RebuildByNameTest extends RebuildFixture {
  private static final Result OTHERWISE = new Result.Refused(Refusal.SETTLED_OTHERWISE, Field.NONE);

  private final Deadline deadline = net.in(120_000);

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    backUp();
  }

  @ParameterizedTest
  @CsvSource({
    "beta, 400, false",
    "beta, 390, false",
    "beta, 390, true",
    "alpha, 400, false",
    "alpha, 400, true"
  })
  void aCopyHasSettledAndItsUnsettledTwinHasNot(String lost, long cents, boolean allocated) {
    Command.Instruct first = order(lost, "first", 40, cents, 0);
    trade(lost, first);
    Command.Instruct twin = order(lost, "twin", 40, cents, 0);
    net.apply(lost, twin);
    rebuild(lost);
    if (allocated) {
      net.apply(lost, new Clearing.Allocate(hashInSuspense(lost), null, MAIN));
    }
    net.restoreTwin(lost);

    assertThat(claim(lost, twin)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertSettled(claim(lost, first));
    assertSettled(net.apply(lost, new Command.Cancel(CLIENT, first.reference())));
    assertItSettledOnce(lost);
  }

  @ParameterizedTest
  @CsvSource({"beta, false", "beta, true", "alpha, false", "alpha, true"})
  void onlyTheVersionThatSettledIsTakenAgain(String lost, boolean firstIsInTheBackup) {
    Command.Instruct first = order(lost, "one", 30, 900, 0);
    net.apply(lost, first);
    net.pass(1_000);
    if (firstIsInTheBackup) {
      backUp();
    }
    Command.Instruct amended = order(lost, "one", 40, 400, 1);
    trade(lost, amended);
    rebuild(lost);
    goOn(lost);

    assertThat(claim(lost, first)).isEqualTo(OTHERWISE);
    assertSettled(claim(lost, amended));
    assertSettled(claim(lost, first));
    net.apply(otherThan(lost), order(otherThan(lost), "like-the-first", 30, 900, 0));
    assertItSettledOnce(lost);
  }

  @Test
  void aSaleThatIsOfferedAgainToItsRebuiltBuyerIsNotAllegedAndSettlesByItsLock() {
    net.hold(hop -> hop.from().equals("bank1") && hop.message() instanceof Message.Settled);
    List.of("alpha", "beta").forEach(one -> net.apply(one, order(one, "first", 40, 400, 0)));
    net.pass(3_000);
    rebuildTogether(List.of("beta"));
    net.pass(10_000);
    assertThat(net.ledgers.get("beta").allegements(0, 1)).isEmpty();
    net.restoreTwin("alpha");

    net.release();
    net.pass(3_000);

    assertThat(net.ledgers.get("alpha").lookUp(CLIENT, new Reference("first")).status())
        .isEqualTo(Status.SETTLED);
    assertThat(net.ledgers.get("beta").allegements(0, 1)).isEmpty();
  }

  @Test
  void aCancelThatFoundNothingAndAPastDeadlineDoNotStopAClaim() {
    Command.Instruct purchase = order("beta", "one", 40, 400, 0);
    trade("beta", purchase);
    net.pass(130_000);
    rebuild("beta");
    net.apply("beta", new Command.Cancel(CLIENT, purchase.reference()));

    assertSettled(claim("beta", purchase));
  }

  @Test
  void aCopyIsNotJudgedByRulesThatHaveChangedSinceItSettled() {
    int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
    Command.Instruct undated = order("beta", "one", 40, 390, 0);
    Command.Instruct purchase =
        undated.with(((Order.Settle) undated.order()).deferred(SettlementDate.ofDay(today), false));
    trade("beta", purchase);
    publish(EXACT);
    publish(closedOn(today));
    rebuild("beta");
    goOn("beta");
    assertSettled(claim("beta", purchase));
    assertItSettledOnce("beta");
  }

  @Test
  void withOneLegItCanBeNeitherClaimedNorInstructedAnew() {
    Command.Instruct purchase = order("beta", "one", 40, 390, 0);
    trade("beta", purchase);
    lies.put("cust2", _ -> List.of());
    rebuild("beta");
    goOn("beta");

    assertThat(claim("beta", purchase)).isEqualTo(refused(Refusal.HALF_FOUND));
    assertThat(net.apply("beta", purchase)).isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));
  }

  @ParameterizedTest
  @CsvSource({
    "beta bank2, 400",
    "beta bank2, 390",
    "beta bank2, 410",
    "beta bank2 cust2, 390",
    "beta bank2 C, 390",
    "beta bank2 C bank1, 410"
  })
  void aBuyerThatIsLostWithItsBankClaimsTheSellersAmount(String lost, long cents) {
    Command.Instruct purchase = order("beta", "one", 40, cents, 0);
    trade("beta", purchase);
    rebuildTogether(List.of(lost.split(" ", -1)));
    claim("beta", purchase);
    net.pass(1_000);

    assertSettled(claim("beta", purchase));
    assertThat(net.balance("beta", EURO)).isEqualTo(600);
    assertThat(net.ledgers.get("bank2").rebuild().suspense().size()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"beta, ''", "alpha, ''", "beta, cust2", "alpha, cust2"})
  void equalAmountsNeedNobodyToRememberTheCash(String first, String alsoLost) {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(400, alsoLost);
    claimAt(first, orders);
    claimAt(otherThan(first), orders);

    assertPaid(400, orders);
  }

  @ParameterizedTest
  @CsvSource({"beta, 390, ''", "beta, 410, ''", "alpha, 390, ''", "beta, 390, cust2"})
  void amountsThatDifferAreHeldUntilTheOperatorTakesTheSellers(
      String first, long cents, String alsoLost) {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(cents, alsoLost);
    claimAt(first, orders);
    claimAt(otherThan(first), orders);
    net.pass(130_000);

    assertThat(omnibus("C", "bank2", EURO)).isEqualTo(1_000);
    assertThat(heldAtCashRoot())
        .allMatch(held -> held.saidSettled() && held.isSought())
        .extracting(held -> held.leg().amount().units())
        .containsExactlyInAnyOrder(cents, 400L);
    decideThatItSettled();
    assertPaid(400, orders);
  }

  @ParameterizedTest
  @ValueSource(longs = {390, 410})
  void noOperatorCanBookTheAmountThatOnlyTheBuyerClaims(long cents) {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(cents, "");
    claimAt("beta", orders);
    HashLock hash = heldAtCashRoot().getFirst().hash();

    Result tooSoon = net.apply("C", new Clearing.Decide(hash, true));

    assertThat(omnibus("C", "bank2", EURO)).isEqualTo(1_000);
    assertThat(tooSoon).isEqualTo(new Result.Refused(Refusal.AMOUNT_UNPROVED, Field.HASH));
    claimAt("alpha", orders);
    decideThatItSettled();
    assertPaid(400, orders);
  }

  /** So does a seller of vouchers ask, which cannot tell what piece it had sold. */
  @Test
  void norTheAmountOfASellerThatSaysItKnowsOnlyTheHash() {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(390, "");
    net.tamper =
        hop ->
            hop.to().equals("C")
                    && hop.message() instanceof Message.Seek seek
                    && seek.direction() == Direction.IN
                    && seek.knowsHash()
                ? new Message.Seek(
                    seek.hash(),
                    seek.direction(),
                    new Leg(EURO, new Amount(700)),
                    seek.scope(),
                    seek.isPatient(),
                    Message.Seek.Knows.HASH)
                : hop.message();
    claimAt("beta", orders);
    claimAt("alpha", orders);

    assertThat(heldAtCashRoot()).anyMatch(held -> held.leg().amount().units() == 700);
    assertThat(net.apply("C", new Clearing.Decide(heldAtCashRoot().getFirst().hash(), true)))
        .isEqualTo(new Result.Refused(Refusal.AMOUNT_UNPROVED, Field.HASH));
  }

  @Test
  void noOperatorCanRefundATradeThatTheOtherRootHasBooked() {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(390, "");
    claimAt("beta", orders);
    claimAt("alpha", orders);
    HashLock hash = net.ledgers.get("C").rebuild().held().getFirst().hash();

    assertThat(net.apply("C", new Clearing.Decide(hash, false)))
        .isEqualTo(new Result.Refused(Refusal.DECIDED_OTHERWISE, Field.HASH));

    decideThatItSettled();
    assertPaid(400, orders);
  }

  @Test
  void anOperatorGivesTheAmountThatNobodyClaims() {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(400, "");
    Rebuild atRoot = net.ledgers.get("C").rebuild();
    assertThat(atRoot.lackingAmounts()).hasSize(1);
    HashLock hash = atRoot.lackingAmounts().getFirst();
    Leg cash = new Leg(EURO, new Amount(400));

    assertThat(net.apply("C", new Clearing.StateLeg(hash, new Leg(SHARE, new Amount(400)))))
        .isEqualTo(new Result.Refused(Refusal.ASSET_NOT_HELD_HERE, Field.ASSET));
    assertThat(net.apply("C", new Clearing.StateLeg(hash, cash))).isEqualTo(Result.DONE);
    assertThat(net.apply("C", new Clearing.StateLeg(hash, cash))).isEqualTo(Result.DONE);
    assertThat(net.apply("C", new Clearing.StateLeg(hash, new Leg(EURO, new Amount(390)))))
        .isEqualTo(new Result.Refused(Refusal.AMOUNT_NOT_LOST, Field.HASH));

    assertThat(net.ledgers.get("C").rebuild().lackingAmounts()).isEmpty();
    assertThat(net.ledgers.get("C").rebuild().suspense().legsUnder(hash))
        .extracting(Settlement::signedUnits)
        .containsExactlyInAnyOrder(400L, -400L);
    claimAt("beta", orders);
    claimAt("alpha", orders);
    assertPaid(400, orders);
  }

  @Test
  void eachOfTwoPurchasesTakesThePriceOfTheSellerThatItHadMatched() {
    List<Command.Instruct> purchases =
        List.of(order("beta", "one", 40, 461, 0), order("beta", "two", 40, 400, 0));
    trade("beta", purchases.getFirst());
    net.apply("alpha", order("alpha", "dearer", 40, 461, 0));
    net.apply("beta", purchases.getLast());
    net.pass(10_000);
    rebuild("beta");

    assertThat(purchases.reversed().stream().map(one -> claim("beta", one)))
        .extracting("instruction.match.agreed.cashUnits")
        .containsExactly(461L, 400L);
    assertThat(net.balance("beta", EURO)).isEqualTo(139);
  }

  @Test
  void anOffersSearchWaitsForTheRulingOnItsTrade() {
    Command.Instruct purchase = order("beta", "one", 40, 400, 0);
    trade("beta", purchase);
    List<String> lost = List.of("beta", "bank2", "cust2", "C", "M", "bank1", "cust1");
    rebuildAsFarAsPossible(lost);
    claim("beta", purchase);
    net.pass(1_000);

    decideThatItSettled();
    askAgain(lost);

    assertSettled(claim("beta", purchase));
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 390})
  void ifTheSellerNeverComesTheOperatorStatesItsAmount(long buyersCents) {
    Map<String, Command.Instruct> orders = settleAndForgetTheCash(buyersCents, "");
    claimAt("beta", orders);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);

    HashLock hash = heldAtCashRoot().getFirst().hash();
    assertThat(net.apply("C", new Clearing.StateLeg(hash, new Leg(EURO, new Amount(400)))))
        .isEqualTo(Result.DONE);
    net.pass(1_000);

    assertSettled(claim("beta", orders.get("beta")));
    claimAt("alpha", orders);
    assertPaid(400, orders);
  }

  @Test
  void aRulingOnTheOutcomeIsNoneOnAnAmountThatIsClaimedLater() {
    Map<String, Command.Instruct> orders =
        Map.of(
            "alpha", order("alpha", "sale", 40, 400, 0), "beta", order("beta", "one", 40, 390, 0));
    List.of("alpha", "beta").forEach(one -> net.apply(one, orders.get(one)));
    net.pass(10_000);
    // It keeps its posting, and loses the seal that would prove it.
    lies.put("M", RebuildFixture::withoutMarks);
    rebuild("cust1");
    lies.clear();
    net.acknowledgeAll();
    backups.put("cust1", net.ledgers.get("cust1").snapshot());
    List<String> lost = List.of("beta", "bank2", "C", "M", "bank1", "alpha", "cust2", "cust1");
    rebuildAsFarAsPossible(lost);
    decideThatItSettled();
    askAgain(lost);

    claimAt("beta", orders);

    assertThat(omnibus("C", "bank2", EURO)).isEqualTo(1_000);
    claimAt("alpha", orders);
    decideThatItSettled();
    assertPaid(400, orders);
  }

  private Map<String, Command.Instruct> settleAndForgetTheCash(long buyersCents, String alsoLost) {
    Command.Instruct sale = order("alpha", "sale", 40, 400, 0);
    Command.Instruct purchase = order("beta", "one", 40, buyersCents, 0);
    net.apply("alpha", sale);
    net.apply("beta", purchase);
    net.pass(10_000);
    rebuildTogether(List.of(("beta bank2 C M bank1 alpha " + alsoLost).trim().split(" ", -1)));
    return Map.of("alpha", sale, "beta", purchase);
  }

  private void claimAt(String ledger, Map<String, Command.Instruct> orders) {
    claim(ledger, orders.get(ledger));
    net.pass(1_000);
  }

  private List<Rebuild.Held> heldAtCashRoot() {
    return net.ledgers.get("C").rebuild().held();
  }

  private void decideThatItSettled() {
    net.restoreTwin("C");
    assertThat(net.apply("C", new Clearing.Decide(heldAtCashRoot().getFirst().hash(), true)))
        .isEqualTo(Result.DONE);
    net.pass(1_000);
  }

  private void assertPaid(long cents, Map<String, Command.Instruct> orders) {
    orders.forEach((ledger, order) -> assertSettled(claim(ledger, order)));
    assertThat(List.of(net.balance("beta", EURO), net.balance("alpha", EURO)))
        .containsExactly(1_000 - cents, cents);

    assertThat(net.ledgers.values()).allMatch(one -> one.rebuild().standingAlarms().isEmpty());
  }

  @Test
  void aPurchaseWhoseSellerLeftOutItsMarkIsLeftToTheOperator() {
    Command.Instruct purchase = order("beta", "one", 40, 390, 0);
    buyWithNoMark(purchase);
    rebuild("beta");

    assertThat(net.applyAsSent("beta", purchase)).isEqualTo(refused(Refusal.BOOKS_LOST));
    assertThat(claim("beta", purchase)).isEqualTo(refused(Refusal.SETTLED_OTHERWISE));
    net.apply("beta", new Clearing.Allocate(hashInSuspense("beta"), null, MAIN));
    assertSettled(claim("beta", purchase));
    assertItSettledOnce("beta");
  }

  @Test
  void itCannotBeInstructedAnewMeanwhile() {
    Command.Instruct purchase = order("beta", "one", 40, 390, 0);
    buyWithNoMark(purchase);
    rebuild("beta");
    goOn("beta");

    assertThat(net.apply("beta", purchase)).isEqualTo(refused(Refusal.SETTLED_OTHERWISE));
    assertThat(net.apply("beta", order("beta", "two", 40, 390, 0)))
        .isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));
  }

  /** Alpha confirms the match under the hash of a plain sale by ticket, and then behaves again. */
  private void buyWithNoMark(Command.Instruct purchase) {
    Counterparty buyer = new Correspondent(net, "alpha").counterparty("beta");
    net.tamper =
        hop ->
            hop.from().equals("alpha") && hop.message() instanceof Message.Lock lock
                ? new Message.Lock(
                    lock.attempt(),
                    lock.terms(),
                    lock.tag(),
                    buyer.prove(lock.attempt()),
                    lock.via())
                : hop.message();
    HashLock offer = ((Result.Accepted) net.apply("beta", purchase)).instruction().hash();
    Order.Settle named = (Order.Settle) order("alpha", "unsent", 40, 400, 0).order();
    Handle sale = net.instruct("alpha", named.named(PartyNames.NONE));
    HashLock ticket = net.drawSecret().hash();
    sendNote(ticket, out -> MatchTerms.of(named).write(out.writeByte(1).writeVarint(0)));
    sendNote(ticket, out -> sale.first.hash().write(out.writeByte(4).writeLong(offer.word0())));
    assertSettled(claim("beta", purchase));
    net.tamper = Hop::message;
    net.goBack("alpha", net.ledgers.get("alpha").snapshot());
  }

  private void sendNote(HashLock ticket, Consumer<ByteWriter> body) {
    ByteWriter note = new ByteWriter();
    ticket.write(note);
    body.accept(note);
    net.apply("alpha", new Command.Tick());
    net.withTwin("alpha")
        .forEach(copy -> copy.counterparties().find(new PartyName("beta")).send(note.toArray()));
    net.pass(5_000);
  }

  @ParameterizedTest
  @CsvSource({"DELIVER, 40", "RECEIVE, 39", "RECEIVE, 40"})
  void aNewTradeSettlesThoughItIsLikeAnAllocatedOne(Side side, long shares) {
    loseAPurchaseAndAllocateIt();
    Command.Instruct own = order("beta", side, "next", shares, 400, 0);
    Side opposite = side == Side.DELIVER ? Side.RECEIVE : Side.DELIVER;
    net.apply("beta", own);
    net.apply("alpha", order("alpha", opposite, "next", shares, 400, 0));
    net.pass(10_000);

    assertSettled(net.apply("beta", own));
  }

  private void loseAPurchaseAndAllocateIt() {
    trade("beta", order("beta", "one", 40, 400, 0));
    rebuild("beta");
    goOn("beta");
    net.apply("beta", new Clearing.Allocate(hashInSuspense("beta"), null, MAIN));
  }

  private void trade(String ledger, Command.Instruct own) {
    net.apply(otherThan(ledger), order(otherThan(ledger), "theirs", 40, 400, 0));
    net.apply(ledger, own);
    net.pass(10_000);
    assertSettled(net.apply(ledger, own));
  }

  private void assertItSettledOnce(String lost) {
    net.apply(otherThan(lost), order(otherThan(lost), "another", 40, 400, 0));
    net.pass(20_000);
    assertThat(
            List.of(
                net.balance("beta", SHARE), net.balance("beta", EURO), net.balance("alpha", EURO)))
        .containsExactly(40L, 600L, 400L);
    assertThat(net.ledgers.get(lost).rebuild().suspense().size()).isZero();
  }

  private HashLock hashInSuspense(String ledger) {
    return net.ledgers
        .get(ledger)
        .rebuild()
        .suspense()
        .after(null)
        .findFirst()
        .orElseThrow()
        .settlement()
        .attempt()
        .hash();
  }

  private static String otherThan(String ledger) {
    return ledger.equals("beta") ? "alpha" : "beta";
  }

  private Command.Instruct order(
      String ledger, String reference, long shares, long cents, int amendment) {
    Side side = ledger.equals("beta") ? Side.RECEIVE : Side.DELIVER;
    return order(ledger, side, reference, shares, cents, amendment);
  }

  private Command.Instruct order(
      String ledger, Side side, String reference, long shares, long cents, int amendment) {
    Order order =
        new Order.Settle(
                side,
                Split.of(SHARE, new Amount(shares), MAIN),
                Split.of(EURO, new Amount(cents), MAIN),
                deadline,
                Scope.NETWORK,
                0,
                null)
            .named(
                new PartyNames(
                    null, new PartyName(otherThan(ledger)), new ByName(null, 0, amendment, 0)));
    return new Command.Instruct(CLIENT, new Reference(reference), order, net.drawSecret());
  }
}
