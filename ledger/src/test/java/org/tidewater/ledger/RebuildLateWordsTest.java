package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;

/** Both roots are lost, and what is left of a trade reaches one of them late. */
class RebuildLateWordsTest extends RebuildFixture {
  private static final List<String> CASH_TREE = List.of("C", "alpha", "beta");

  RebuildLateWordsTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT, "top M -", "low top -", "alpha low C", "beta low C", "gamma M C"));
  }

  @Test
  void aSealThatALateCustodianShowsMovesTheCashToo() {
    Handle purchase = trade("beta", 40, 400);
    rebuildAsFarAsPossible(with(CASH_TREE, "M"), "top");

    hear("M", "top");
    net.run();

    assertThatItsBuyerPays(purchase);
  }

  @Test
  void soDoesItsBareWordOnceTheDepositorysOperatorTakesIt() {
    Handle purchase = trade("beta", 40, 400);
    rebuildAsFarAsPossible(with(CASH_TREE, "M", "top"), "top");
    askAgain(List.of("M", "top"));

    assertThat(net.apply("M", new Clearing.Decide(purchase.first.hash(), true)))
        .isEqualTo(Result.DONE);
    askAgain(List.of("top"));

    assertThatItsBuyerPays(purchase);
  }

  @Test
  void aHoldThatCrossesTheDepositorysProofLeavesNothingHeld() {
    trade("beta", 40, 400);
    net.pass(20_000);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());
    net.hold(hop -> hop.from().equals("M") && hop.to().equals("C"));
    rebuildAsFarAsPossible(List.of("C", "M", "top"), "beta", "gamma");

    hear("C", "gamma");
    net.hold(_ -> false);
    net.run();

    assertThat(net.ledgers.get("M").rebuild().held()).isEmpty();
  }

  /** The cash root takes the first trade's proof, and so says HOLD again for the second. */
  @Test
  void norDoesOneThatComesOnceTheDepositoryHasForgottenThatProof() {
    trade("beta", 40, 400);
    trade("beta", 10, 100);
    net.pass(20_000);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());
    net.hold(hop -> hop.from().equals("M") && hop.to().equals("C"));
    rebuildTogether(List.of("C", "M", "top"));
    net.hops.clear();

    net.release();

    assertThat(net.hops)
        .extracting(Object::toString)
        .containsSubsequence("M>C Decided", "C>M Hold");
    assertThat(net.ledgers.get("M").rebuild().held()).isEmpty();
  }

  @Test
  void aRulingReachesADepositoryThatIsStillBeingRebuilt() {
    Handle purchase = trade("beta", 40, 400);
    with(CASH_TREE, "M", "top").forEach(this::begin);
    askAgain(List.of("top", "M"), "C");
    askAgain(List.of("C"));

    assertThat(net.apply("C", new Clearing.Decide(purchase.first.hash(), true)))
        .isEqualTo(Result.DONE);
    askAgain(with(CASH_TREE, "M", "top"));

    assertThat(net.health("top").alarms()).containsOnlyKeys(Alarm.REBUILT);
  }

  @Test
  void whatACustodianHasShownAndThenPassesOnIsBookedOnce() {
    Handle purchase = trade("gamma", 40, 400);
    net.acknowledgeAll();
    backups.put("top", net.ledgers.get("top").snapshot());
    List<String> lost = List.of("M", "C", "top", "low");
    rebuildAsFarAsPossible(lost, "low");

    askAgain(lost);
    net.apply("M", new Clearing.Decide(purchase.first.hash(), true));
    askAgain(lost);

    assertThat(List.of(omnibus("M", "top", SHARE), omnibus("top", "low", SHARE))).containsOnly(60L);
  }

  @Test
  void aRootWhoseOldBooksRanOnTakesALostCustodiansWordOfADelivery() {
    Handle receipt = net.expect("gamma", SHARE, 10);
    net.run();
    net.buy("alpha", receipt);
    net.run();
    goBackAndRunOn("M");

    rebuildAsFarAsPossible(List.of("M", "top", "gamma"));

    assertThat(omnibus("M", "top", SHARE)).isEqualTo(90);
  }

  @Test
  void butNotOfOneThatThoseBooksHave() {
    Handle receipt = net.expect("gamma", SHARE, 10);
    net.run();
    net.buy("alpha", receipt);
    net.acknowledgeAll();
    backups.put("M", net.ledgers.get("M").snapshot());
    goBackAndRunOn("M");

    rebuildTogether(List.of("M", "top", "gamma"));

    assertThat(omnibus("M", "top", SHARE)).isEqualTo(90);
  }

  @Test
  void theLostSpanOfBooksThatRanOnBeginsWhereTheyWentBackTo() {
    long wentBackToMillis = net.ledgers.get("M").nowMillis();
    goBackAndRunOn("M");

    net.apply("M", new Command.Compared(new LedgerName("top"), 2, 2));
    net.apply("M", new Rebuilding.Begin(net.nowMillis, List.of()));

    assertThat(net.ledgers.get("M").rebuild().lostFromMillis()).isEqualTo(wentBackToMillis);
  }

  private void goBackAndRunOn(String ledger) {
    net.goBack(ledger, backups.get(ledger));
    net.nowMillis += 20_000;
    net.apply(ledger, new Command.Tick());
    backups.put(ledger, net.ledgers.get(ledger).snapshot());
  }

  private void assertThatItsBuyerPays(Handle purchase) {
    claim(purchase);
    goOn("beta");
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(omnibus("C", "beta", EURO)).isEqualTo(600);
  }

  private static List<String> with(List<String> some, String... more) {
    return Stream.concat(some.stream(), Stream.of(more)).toList();
  }
}
