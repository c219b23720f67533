package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tolerance;
import org.tidewater.protocol.wire.ByteReader;

class GazetteTest extends NamedDesks {
  private static final Asset FUND = Asset.of("LU0274208692").withDecimals(3);
  private static final Split FIVE = TestNetwork.split(FUND.withDecimals(0), 5);
  private static final Split FIVE_AS_LISTED = TestNetwork.split(FUND, 5_000);
  private static final Bulletin WIDE =
      new Bulletin.Tolerances(List.of(new Tolerance(EURO, 500, 500, 0)));

  private Result publish(Bulletin bulletin) {
    return net.apply("M", new Command.Publish(bulletin, Revision.FIRST));
  }

  private Result list(Asset asset, boolean isFaceAmount) {
    return publish(new Bulletin.Listed(List.of(new Instrument(asset, isFaceAmount)), true));
  }

  private Rulebook rulebook(String ledger) {
    return net.ledgers.get(ledger).rulebook();
  }

  @Test
  void everyLedgerLearnsAToleranceAndMatchesByIt() {
    publish(WIDE);
    talk();
    assertThat(net.ledgers.keySet()).allMatch(ledger -> rulebook(ledger).has(WIDE));
    Handle sale = sale().send();
    purchase().cents(10_500).send();
    net.pass(7_000);
    assertAll(Status.SETTLED, sale);
    assertNothingIsLeft();
  }

  @Test
  void theRecordOfActionsHasWhatWasPublished() {
    Bulletin wide = new Bulletin.Tolerances(List.of(new Tolerance(EURO, 4_750_00, 9_000_00, 1)));
    for (Bulletin bulletin : List.of(wide, RebuildFixture.closedOn(22_000))) {
      net.apply("M", new Command.Publish(bulletin, Revision.ANY));
    }

    assertThat(net.ledgers.get("M").postings().actions(0, Long.MAX_VALUE).toList().toString())
        .contains(
            "4750.00 EUR, or 9000.00 EUR above 0.01 EUR", "23:59:59 for trades", "2030-03-27");
  }

  @Test
  void aWiderToleranceMatchesWhatIsAlreadyOpen() {
    Handle sale = sale().send();
    purchase().cents(10_500).send();
    net.pass(7_000);
    assertThat(isMatched(sale)).isFalse();
    publish(WIDE);
    net.pass(7_000);
    assertAll(Status.SETTLED, sale);
    assertNothingIsLeft();
  }

  @Test
  void anInstructionFromBeforeItsIsinWasGivenDecimalsIsMatched() {
    Handle early =
        sale().with(draft -> draft.shares = TestNetwork.split(FUND.withDecimals(0), 5)).send();
    list(FUND, false);
    talk();
    purchase().with(draft -> draft.shares = TestNetwork.split(FUND, 5_000)).send();
    net.pass(7_000);
    assertThat(isMatched(early)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"alpha,", "beta,", "alpha beta,", "alpha,T1", "beta,T1", "alpha beta,T1"})
  void itSettlesWhicheverSideCameFirstAndWhicheverHearsLast(String early, String id) {
    List<Draft> sides = List.of(sale().id(id), purchase().id(id));
    sides.stream()
        .filter(side -> early.contains(side.ledger))
        .forEach(side -> side.with(_ -> side.shares = FIVE).send());
    net.pass(id == null ? 7_000 : 1);

    net.hold(hop -> early.startsWith(hop.to()) && hop.message() instanceof Message.Published);
    list(FUND, false);
    talk();
    sides.stream()
        .filter(side -> !early.contains(side.ledger))
        .forEach(side -> side.with(_ -> side.shares = FIVE_AS_LISTED).send());
    talk();
    net.release();
    Orders.fund(net, "alpha", FIVE_AS_LISTED);
    net.pass(15_000);

    assertThat(net.balance("beta", FUND)).isEqualTo(5_000);
    assertNothingIsLeft();
  }

  @Test
  void anOfferFromALedgerThatHasNotHeardIsReadAsListed() {
    sale().send();
    purchase().send();
    talk();
    net.hold(hop -> hop.to().equals("alpha") && hop.message() instanceof Message.Published);
    list(FUND, false);
    talk();

    sale().with(draft -> draft.shares = FIVE).send();
    talk();

    assertThat(allegements("beta").getFirst().terms().securities()).isEqualTo(FIVE_AS_LISTED.leg());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsTicketStaysTheSameAndItsCopyIsARepeat(boolean isTakenEarly) {
    Handle sale = net.instruct("alpha", Orders.sale(FIVE, deadline, 1));
    Function<Split, Order> purchase =
        shares ->
            new Order.Settle(
                Side.RECEIVE,
                shares,
                TestNetwork.split(EURO, 1),
                deadline,
                Scope.NETWORK,
                0,
                sale.ticket());
    if (isTakenEarly) {
      net.instruct("beta", purchase.apply(FIVE));
    }
    talk();
    List.of("alpha", "beta").forEach(ledger -> net.balance(ledger, FUND)); // Counts the dues.

    list(FUND, false);
    talk();
    Result copy = send(sale.first.reference(), Orders.sale(FIVE_AS_LISTED, deadline, 1));
    if (!isTakenEarly) {
      net.instruct("beta", purchase.apply(FIVE_AS_LISTED));
    }
    Orders.fund(net, "alpha", FIVE_AS_LISTED);
    net.pass(15_000);

    assertThat(copy).isInstanceOf(Result.Accepted.class);
    assertThat(sale.now().ticket()).isEqualTo(sale.ticket());
    assertThat(net.balance("beta", FUND)).isEqualTo(5_000);
    assertNothingIsLeft();
  }

  @Test
  void whatEndedOrWasRefusedBeforeTheListingKeepsItsAnswer() {
    Handle sale = net.instruct("alpha", Orders.sale(FIVE, deadline, 0));
    sale.cancel();
    Function<Split, Result> move =
        shares ->
            send(
                new Reference("move"),
                new Order.Move(TestNetwork.MAIN, new AccountPath("none"), shares.leg()));
    assertThat(move.apply(FIVE)).isInstanceOf(Result.Refused.class);
    Result refusal = move.apply(FIVE);

    list(FUND, false);
    talk();

    assertThat(send(sale.first.reference(), Orders.sale(FIVE_AS_LISTED, deadline, 0)))
        .isEqualTo(new Result.Accepted(sale.now(), false));
    assertThat(send(sale.first.reference(), Orders.sale(TestNetwork.split(FUND, 5), deadline, 0)))
        .isEqualTo(new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE));
    assertThat(move.apply(FIVE_AS_LISTED)).isEqualTo(refusal);
  }

  @Test
  void aQuantityTooLargeForItsDecimalsOnlyExpires() {
    Split vast = TestNetwork.split(FIVE.asset(), Long.MAX_VALUE / 2);
    Handle sale = sale().with(draft -> draft.shares = vast).send();
    talk();

    list(FUND, false);

    assertNothingIsLeft();
    assertAll(Status.EXPIRED, sale);
  }

  private Result send(Reference reference, Order order) {
    return net.apply(
        "alpha", new Command.Instruct(TestNetwork.CLIENT, reference, order, net.drawSecret()));
  }

  @Test
  void onlyTheDepositoryPublishesAndNoLateCopyUndoesIt() {
    assertThat(net.apply("C", new Command.Publish(WIDE, Revision.ANY)))
        .isEqualTo(new Result.Refused(Refusal.NOT_THE_DEPOSITORY, Field.NONE));
    assertThat(List.of(publish(WIDE), publish(WIDE))).containsOnly(Result.DONE);
    assertThat(publish(new Bulletin.Tolerances(List.of())))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.EDITION));
  }

  @Test
  void theFirstListingKeepsWhatIsInIssueAndShutsOutTheRest() {
    Function<Asset, Result> buy =
        isin ->
            net.submit(
                "beta",
                purchase().with(draft -> draft.shares = TestNetwork.split(isin, 5)).order());
    assertThat(list(SHARE.withDecimals(2), false))
        .isEqualTo(new Result.Refused(Refusal.INSTRUMENT_CONFLICT, Field.DECIMALS));
    assertThat(buy.apply(Orders.isin(1))).isInstanceOf(Result.Accepted.class);
    list(FUND, false);
    talk();

    assertThat(buy.apply(Orders.isin(1)))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_INSTRUMENT, Field.ISIN));
    assertThat(buy.apply(FUND.withDecimals(0)))
        .isEqualTo(new Result.Refused(Refusal.JUST_LISTED, Field.NONE));
    assertThat(List.of(buy.apply(SHARE), buy.apply(FUND)))
        .hasOnlyElementsOfType(Result.Accepted.class);
    assertThat(rulebook("bank1").instruments().size()).isZero();
    assertThat(list(SHARE, true)).isEqualTo(Result.DONE);
    assertThat(list(SHARE, false))
        .isEqualTo(new Result.Refused(Refusal.INSTRUMENT_CONFLICT, Field.KIND));
  }

  @Test
  void aFractionIsJudgedByTheLedgersListWhateverItsReplicaHadHeard() {
    Leg asWritten = new Leg(FUND.withDecimals(1), new Amount(15));
    Leg asListed = asWritten.rescaled(FUND);
    BiFunction<String, Leg, Result> issue =
        (reference, leg) ->
            net.apply(
                "M",
                new Command.Instruct(
                    new ClientId("issuer"),
                    new Reference(reference),
                    new Order.Issue(TestNetwork.MAIN, leg),
                    null));

    assertThat(issue.apply("early", asWritten))
        .isEqualTo(new Result.Refused(Refusal.UNLISTED_FRACTION, Field.ASSET));
    list(FUND, false);

    assertThat(issue.apply("early", asListed)).isInstanceOf(Result.Refused.class);
    assertThat(issue.apply("later", asListed)).isInstanceOf(Result.Accepted.class);
    assertThat(issue.apply("later", asWritten))
        .isEqualTo(new Result.Refused(Refusal.JUST_LISTED, Field.NONE));
  }

  @Test
  void aLongListArrivesWholeThoughASnapshotFallsWithinIt() {
    for (int first : List.of(2, 1)) {
      publish(
          new Bulletin.Listed(
              IntStream.range(0, 1_000)
                  .mapToObj(
                      n -> new Instrument(Asset.of("XS%09d0".formatted(first + 2 * n)), n % 3 == 0))
                  .toList(),
              true));
    }
    net.hold(hop ->
        hop.to().equals("alpha")
            && hop.message() instanceof Message.Published one
            && one.piece() == 9);
    talk();
    talk();
    assertThat(rulebook("alpha").instruments().isWhole()).isFalse();
    net.release();
    talk();

    assertThat(rulebook("fund2").instruments().after(null))
        .hasSize(2_001)
        .isSortedAccordingTo(Comparator.comparing(Instrument::asset))
        .isEqualTo(rulebook("M").instruments().after(null).toList());
    net.ledgers.keySet().forEach(net::restoreTwin);
  }

  @ParameterizedTest
  @CsvSource({"alpha,cust1,2", "C,M,2", "M,cust1,9"})
  void aBulletinFromBelowOrOneThatCannotBeReadOnlyRaisesAnAlarm(String from, String to, long kind) {
    ByteReader bytes = new ByteReader(Arrays.copyOf(new byte[] {(byte) kind}, 64));
    net.forge(
        from,
        to,
        new Message.Published(1, 0, 1, Stream.generate(bytes::readLong).limit(8).toList()));
    net.run();
    assertThat(rulebook(to)).isEqualTo(Rulebook.UNPUBLISHED);
    assertThat(net.ledgers.get(to).health(net.nowMillis).alarms())
        .containsKey(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"US0378331005", "LU0274208692", "AU0000XVGZA3", "IE00B4L5Y983"})
  void anIsinKeepsItsCodeWhateverItsDecimals(String isin) {
    for (int decimals = 0; decimals <= Asset.MOST_DECIMALS; decimals++) {
      Asset asset = Asset.of(isin).withDecimals(decimals);
      assertThat(asset).returns(isin, Asset::code).returns(decimals, Asset::decimals);
      assertThat(asset.withDecimals(0)).isEqualTo(Asset.of(isin));
    }
  }
}
