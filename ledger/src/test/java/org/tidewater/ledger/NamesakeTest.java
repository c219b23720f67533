package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Deadline;

/** An instruction with a common id and one with none are strangers, and match last. */
class NamesakeTest extends NamedDesks {
  @AfterEach
  void everythingEnds() {
    assertNothingIsLeft();
  }

  private Draft side(boolean sells) {
    return sells ? sale() : purchase();
  }

  /** With a near deadline strangers do not wait, so only the namesake's own ledger can object. */
  @ParameterizedTest
  @CsvSource({"true,60000", "false,60000", "true,18000", "false,18000"})
  void aNamesakeThatIsGuessingComesBeforeAStrangerThatIsAlleged(boolean sells, long termMillis) {
    Deadline until = net.in(termMillis);
    Consumer<Draft> term = draft -> draft.until = until;
    Handle stranger = side(sells).cents(10_150).with(term).send();
    net.pass(2_000);
    Handle first = side(sells).id("X").with(term).send();
    net.pass(100);
    Handle second = side(!sells).id("X").with(term).send();
    net.pass(8_000);

    assertAll(Status.SETTLED, first, second);
    assertThat(isMatched(stranger)).isFalse();
    assertThat(allegements(second.ledger)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNamesakeWhoseTermsDifferKeepsAStrangerOutUntilItEnds(boolean sells) {
    Handle stranger = side(sells).send();
    Handle wrong = side(sells).id("X").shares(11).send();
    Handle other = side(!sells).id("X").send();
    net.pass(15_000);
    talk();
    assertThat(isMatched(other)).isFalse();

    wrong.cancel();
    talk();

    assertAll(Status.SETTLED, stranger, other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHeldSideMatchesJustWhenAShortOneDoes(boolean sells) {
    side(sells).id("held").held().send();
    side(sells).id("short").shares(sells ? 5_000 : 1).cents(sells ? 1 : 5_000_000).send();
    Handle ofHeld = side(!sells).id("held").send();
    Handle ofShort =
        side(!sells).id("short").shares(sells ? 5_000 : 1).cents(sells ? 1 : 5_000_000).send();
    for (int step = 0; step < 10; step++) {
      net.pass(700);
      assertThat(isMatched(ofHeld)).isEqualTo(isMatched(ofShort));
    }
    assertThat(isMatched(ofHeld)).isTrue();
  }

  @Test
  void desksThatBothAcceptAMismatchOfThreeTermsDoNotTradeTwice() {
    Consumer<Draft> sellers =
        draft -> draft.with(_ -> draft.tradeDay = 20_000).fromMillis = 1_700_000_000_001L;
    Consumer<Draft> buyers =
        draft ->
            draft.cents(10_500).with(_ -> draft.tradeDay = 20_001).fromMillis = 1_710_000_000_001L;
    sale().with(sellers).send();
    purchase().with(buyers).send();
    talk();

    for (Draft accepting : List.of(sale().with(buyers), purchase().with(sellers))) {
      accepting.allegement = allegements(accepting.ledger).getFirst().id();
      assertThat(net.submit(accepting.ledger, accepting.order()))
          .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
    }
  }

  /** A read files guesses at one replica only. */
  @Test
  void aReadSeesAGuessThatNothingHasSearchedForAndChangesNothing() {
    purchase().id("theirs").send();
    net.pass(6_000);
    sale().id("ours").send();
    net.restoreTwin("alpha");

    assertThat(allegements("alpha")).singleElement().matches(Allegement::resemblesOwn);

    assertThat(net.withTwin("alpha").stream().map(Ledger::usedBytes).distinct()).hasSize(1);
    net.pass(6_000);
    net.restoreTwin("alpha");
  }

  /** Decoding every guess for each acceptance would allocate megabytes. */
  @Test
  void anAcceptanceDoesNotReadEveryGuess() {
    IntStream.range(0, 50).forEach(n -> purchase().shares(1).cents(1_000L * (n + 1)).send());
    talk();
    IntStream.range(0, 10_000)
        .forEach(n ->
            sale()
                .id("X" + n)
                .with(draft -> draft.shares = TestNetwork.split(Orders.isin(1), 2_001))
                .cents(900_000)
                .send());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long before = threads.getCurrentThreadAllocatedBytes();
    for (Allegement one : allegements("alpha")) {
      sale()
          .shares(1)
          .cents(one.terms().cashUnits())
          .with(draft -> draft.allegement = one.id())
          .send();
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 50).isLessThan(500_000);
  }

  @Test
  void norDoesOneThatIsRefusedForGuessesOfItsOwnIsin() {
    IntStream.range(0, 50).forEach(n -> purchase().shares(1).cents(1_000L * (n + 1)).send());
    talk();
    IntStream.range(0, 10_000).forEach(n -> sale().id("X" + n).shares(2_001).cents(900_000).send());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long before = threads.getCurrentThreadAllocatedBytes();
    for (Allegement one : allegements("alpha")) {
      Draft acceptance = sale().shares(1).cents(one.terms().cashUnits());
      acceptance.allegement = one.id();
      assertThat(net.submit("alpha", acceptance.order()))
          .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 50).isLessThan(500_000);
  }

  /** The desks' other unmatched instructions lie between the two in every index. */
  @ParameterizedTest
  @CsvSource({"0,70,70000", "9,10,70000", "9,70,10000"})
  void norDoThoseWhoseInstructionsShareOnlyOneTerm(int isin, long shares, long cents) {
    Consumer<Draft> sellers = draft -> draft.shares = TestNetwork.split(Orders.isin(0), 10);
    Consumer<Draft> buyers =
        draft -> draft.cents(cents).shares = TestNetwork.split(Orders.isin(isin), shares);
    sale().with(sellers).send();
    purchase().with(buyers).send();
    talk();
    for (int n = 0; n < 2_200; n++) {
      Split other = TestNetwork.split(Orders.isin(4 + n % 2), 1_000L + n);
      side(n % 2 == 0).cents(900_000L + 1_000L * n).with(draft -> draft.shares = other).send();
    }
    for (Draft accepting : List.of(sale().with(buyers), purchase().with(sellers))) {
      Allegement theirs = allegements(accepting.ledger).getFirst();
      accepting.allegement = theirs.id();
      assertThat(net.submit(accepting.ledger, accepting.order()))
          .isEqualTo(new Result.Refused(Refusal.ALLEGEMENT_DISPUTED, Field.ALLEGEMENT));
      assertThat(theirs.resemblesOwn()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherLegOfADealWithOneIdKeepsNoStrangerOut(boolean sells) {
    Handle stranger = side(sells).send();
    side(sells).id("X").cents(10_400).with(draft -> draft.side = draft.side.opposite()).send();
    side(sells).id("X").with(draft -> draft.shares = TestNetwork.split(Orders.isin(1), 77)).send();
    Handle other = side(!sells).id("X").send();
    net.pass(15_000);
    assertAll(Status.SETTLED, stranger, other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamOfTwinsWithNoIdDoesNotStarveOneThatHasAnId(boolean sells) {
    Handle named = side(sells).id("X").send();
    side(!sells).send();
    for (int round = 0; round < 10; round++) {
      side(!sells).send();
      net.pass(100);
      side(sells).send();
      talk();
    }
    assertAll(Status.SETTLED, named);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneWhoseNamesakeHasGoneToAStrangerTakesNoOtherIdThatIsStillWhole(boolean sells) {
    Handle stranger = side(sells).send();
    side(!sells).id("A").send();
    net.pass(13_000);
    assertAll(Status.SETTLED, stranger);
    Handle orphan = side(sells).id("A").send();
    side(!sells).id("B").send();
    net.pass(15_000);
    assertThat(isMatched(orphan)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true,0", "true,1", "true,-1", "false,1"})
  void thoseThatEndTooSoonHideNoFitBehindThem(boolean sells, int centsApart) {
    Handle fit =
        side(sells)
            .cents(10_000 + 41L * centsApart)
            .with(draft -> draft.until = net.in(58_000))
            .send();
    for (int n = 0; n < 40; n++) {
      side(sells)
          .cents(10_000 + (long) n * centsApart)
          .with(draft -> draft.until = net.in(30_000))
          .send();
    }
    talk();
    Handle dated = side(!sells).with(draft -> draft.fromMillis = net.nowMillis + 35_000).send();
    talk();
    assertThat(List.of(fit, dated)).allMatch(NamedDesks::isMatched);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoIdsMatchOnlyWhileBothTheirOtherSidesMatchesStand(boolean oneIsCancelled) {
    List<Handle> first = List.of(sale().held().send(), purchase().id("A").send());
    net.pass(12_000);
    sale().id("B").send();
    purchase().send();
    net.pass(12_000);
    first.stream().filter(_ -> oneIsCancelled).forEach(Handle::cancel);
    talk();
    Handle sale = sale().id("A").send();
    purchase().id("B").send();
    net.pass(15_000);
    assertThat(isMatched(sale)).isNotEqualTo(oneIsCancelled);
  }

  @Test
  void onePairOfCrossedTwinsLetsOnlyOnePairOfFillsMatch() {
    List<Handle> sales = crossAndAllegeFillsOfA();

    net.hold(hop -> hop.from().equals("beta"));
    IntStream.range(0, sales.size()).forEach(_ -> fill(purchase(), "B"));
    talkLater();
    net.release();
    net.pass(12_000);

    assertThat(sales).filteredOn(NamedDesks::isMatched).hasSize(1);
  }

  @Test
  void anotherFillHasTheCrossingIfTheFirstIsCancelledBeforeItsAnswer() {
    List<Handle> sales = crossAndAllegeFillsOfA();

    net.hold(hop -> hop.from().equals("beta"));
    Handle first = fill(purchase(), "B");
    talkLater();
    Handle second = fill(purchase(), "B");
    net.pass(8_000);
    first.cancel();
    net.release();
    net.pass(8_000);

    assertAll(Status.CANCELLED, first);
    assertAll(Status.SETTLED, second);
    assertThat(sales).filteredOn(NamedDesks::isMatched).hasSize(1);
  }

  /** Purchase A and sale B each settle with an instruction that has no id. */
  private List<Handle> crossAndAllegeFillsOfA() {
    Handle purchase = purchase().id("A").send();
    sale().send();
    net.pass(12_000);
    Handle sale = sale().id("B").send();
    purchase().send();
    net.pass(12_000);
    assertAll(Status.SETTLED, purchase, sale);
    List<Handle> fills = IntStream.range(0, 5).mapToObj(_ -> fill(sale(), "A")).toList();
    talkLater();
    return fills;
  }

  private Handle fill(Draft side, String id) {
    side.until = net.in(50_000);
    side.fromMillis = net.nowMillis + 3_000; // So that it does not guess first.
    return side.id(id).send();
  }
}
