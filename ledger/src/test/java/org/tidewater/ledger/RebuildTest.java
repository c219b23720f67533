package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

class RebuildTest extends RebuildFixture {
  @ParameterizedTest
  @ValueSource(strings = {"cust1", "bank2", "M", "C"})
  void aHubOrARootGetsBackEveryOmnibus(String lost) {
    trade("beta", 40, 400);
    net.hold(hop -> hop.from().equals(lost) && hop.message() instanceof Message.Settled);
    Handle unheard = trade("beta", 10, 100);

    rebuild(lost);

    assertThat(unheard.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("alpha", EURO)).isEqualTo(500);
    goOn(lost);
    assertThat(trade("beta", 1, 1).status()).isEqualTo(Status.SETTLED);
    net.assertEverythingEnds();
  }

  @Test
  void aBackupFromBeforeTheLastTradeServesAndThatTradeClaimsItsLegs() {
    Handle purchase = trade("beta", 40, 400);
    net.pass(70_000);

    rebuild("beta");

    assertThat(net.holding("beta", new AccountPath("suspense"), SHARE).balance().units())
        .isEqualTo(40);
    assertThat(read("beta", MAIN, EURO)).isEqualTo(new Balances.Refused(Refusal.IN_SUSPENSE));
    assertThat(claim(purchase)).isInstanceOf(Result.Accepted.class);
    goOn("beta");
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(List.of(net.balance("beta", SHARE), net.balance("beta", EURO)))
        .containsExactly(40L, 600L);
    net.assertEverythingEnds();
  }

  @Test
  void whatHasBeenSpentIsNotSpentAgainWhileItsDebitIsInSuspense() {
    Handle lost = trade("beta", 40, 400);
    rebuild("beta");

    goOn("beta");
    Handle next = trade("beta", 1, 100);
    assertThat(next.status()).isNotEqualTo(Status.SETTLED);

    Clearing allocation = new Clearing.Allocate(lost.first.hash(), null, MAIN);
    assertThat(List.of(net.apply("beta", allocation), net.apply("beta", allocation)))
        .containsOnly(Result.DONE);
    net.pass(10_000);

    assertThat(next.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(500);
    assertThat(claim(lost)).extracting("instruction.status").isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(500);
    net.assertEverythingEnds();
  }

  @Test
  void aCustodianDoesWithoutAChildThatHadOpenWork() {
    net.hold(hop -> hop.to().equals("gamma") && hop.message() instanceof Message.Settled);
    Handle purchase = trade("gamma", 40, 400);

    rebuild("cust1", "gamma");
    goOn("cust1");

    assertThat(omnibus("cust1", "gamma", SHARE)).isEqualTo(40);
    assertThat(trade("beta", 1, 1).status()).isEqualTo(Status.SETTLED);
    hear("cust1", "gamma");
    net.run();
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    net.assertEverythingEnds();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCashRootHoldsOnlyWhatAGoneBankMayHaveSeen(boolean itSawTheSettlement) {
    net.hold(hop -> hop.to().equals("C") && hop.message() instanceof Message.Claim);
    Handle itsSale = net.sell("alpha", 40, 400);
    Handle otherSale = net.sell("alpha", 1, 1);
    net.run();
    Handle its = net.buy("beta", itsSale);
    net.buy("gamma", otherSale);
    net.run();
    if (itSawTheSettlement) {
      net.hold(hop -> hop.from().equals("C") && !hop.to().equals("bank2"));
      net.run();
    }

    rebuild("C", "bank2");
    net.pass(20_000);

    assertThat(net.ledgers.get("C").rebuild().held())
        .extracting(Rebuild.Held::hash)
        .containsOnly(its.first.hash());
    assertThat(net.locked("alpha", SHARE)).as("no watermark has refunded it").isEqualTo(40);
    assertThat(otherSale.status()).isEqualTo(Status.SETTLED);
    net.restoreTwin("M");
    net.restoreTwin("C");
    hear("C", "bank2");
    net.run();
    assertThat(net.locked("alpha", SHARE)).isZero();
    assertThat(itsSale.status() == Status.SETTLED).isEqualTo(itSawTheSettlement);
    goOn("C");
    net.assertEverythingEnds();
  }

  @Test
  void aTradeEndsWholeIfTheDepositoryAndTheBuyersBranchAllForgetItsLock() {
    net.bids = false;
    net.hold(hop ->
        hop.message() instanceof Message.Matched || hop.message() instanceof Message.Decided);
    trade("beta", 40, 400);
    assertThat(net.hops).anyMatch(hop -> hop.toString().equals("bank1>C Claim"));

    List.of("beta", "cust2", "M").forEach(this::begin);
    net.hold(_ -> false);
    net.pass(11_000);
    // Or cust2 would ask beta again, on learning that M is lost too.
    net.apply(
        "cust2",
        new Rebuilding.Cut(
            new LedgerName("M"),
            net.ledgers.get("M").rebuild().requestTo(new LedgerName("cust2"))));
    for (String pair : List.of("cust2 beta", "M cust1", "M cust2", "M C", "cust2 M")) {
      hear(pair.split(" ", -1)[0], pair.split(" ", -1)[1]);
    }
    hear("beta", "cust2");
    hear("beta", "bank2");
    net.pass(61_000);

    assertThat(
            List.of(
                net.balance("alpha", SHARE),
                net.balance("alpha", EURO),
                omnibus("M", "cust2", SHARE)))
        .isIn(List.of(100L, 0L, 0L), List.of(60L, 400L, 40L));
  }

  @Test
  void aBuyerByTicketKnowsItsAmountSoItsWordIsEnough() {
    Handle purchase = trade("beta", 40, 400);
    rebuildTogether(List.of("beta", "bank2", "C", "M", "bank1", "alpha"));
    claim(purchase);
    goOn("beta");

    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cust1", "bank1", "M", "C"})
  void eachOmnibusIsBookedInTheOrderOfItsLink(String lost) {
    net.fund("beta", SHARE, 1);
    backUp();
    for (int shares = 1; shares <= 8; shares++) {
      trade(shares % 2 == 0 ? "beta" : "gamma", shares, 10L * shares);
    }
    List<String> statement = statementOf(lost);

    rebuild(lost);

    assertThat(statementOf(lost)).isEqualTo(statement);
  }

  private List<String> statementOf(String ledger) {
    Postings postings = net.ledgers.get(ledger).postings();
    List<String> rows = new ArrayList<>();
    new JournalLines(postings.tape(), postings.checkpoints().getFirst())
        .forEachRemaining(line -> {
          if (line instanceof JournalLine.Posting one) {
            rows.add(
                one.account() + " has " + one.balance() + " at " + one.cause().childPosition());
          }
        });
    return rows;
  }

  @Test
  void aRootHearsEveryPaymentThatALateGrandchildShows() {
    for (long cents : List.of(10L, 20L, 40L)) {
      Handle receipt = net.expect("C", EURO, cents);
      net.run();
      net.buy("beta", receipt);
      net.run();
    }
    rebuildTogether(List.of("C", "bank2"), "beta");

    hear("bank2", "beta");
    net.run();

    assertThat(List.of(omnibus("C", "bank2", EURO), omnibus("bank2", "beta", EURO)))
        .containsOnly(930L);
    assertThat(net.health("C").alarms()).doesNotContainKey(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @Test
  void theCashRootHoldsNoTradeThatItsOldBooksHaveDecided() {
    trade("beta", 40, 400);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());

    rebuildTogether(List.of("M", "C", "cust1", "cust2"));

    assertThat(net.ledgers.get("C").rebuild().held()).isEmpty();
    assertThat(omnibus("M", "cust2", SHARE)).isEqualTo(40);
    assertThat(net.hops).noneMatch(hop -> hop.toString().equals("M>C Decided"));
  }

  @Test
  void anOperatorsWordMayCrossTheDepositorysProof() {
    Handle purchase = trade("beta", 40, 400);
    rebuildAsFarAsPossible(List.of("M", "C", "cust1", "bank1", "bank2"), "cust2");
    net.hold(hop -> hop.message() instanceof Message.Decided);
    assertThat(net.apply("C", new Clearing.Decide(purchase.first.hash(), true)))
        .isEqualTo(Result.DONE);
    hear("M", "cust2");

    net.release();

    assertThat(List.of(omnibus("M", "cust2", SHARE), omnibus("C", "bank2", EURO)))
        .containsExactly(40L, 600L);
    assertThat(List.of("M", "C"))
        .noneMatch(root -> net.health(root).alarms().containsKey(Alarm.NEIGHBOUR_MISBEHAVED));
  }

  @Test
  void aTradeThatIsRuledSettledCreditsTheSellerThatHadBookedIt() {
    Handle purchase = trade("beta", 40, 400);
    rebuildAsFarAsPossible(List.of("M", "C", "cust1", "cust2", "bank1", "bank2", "beta"));

    assertThat(net.apply("C", new Clearing.Decide(purchase.first.hash(), true)))
        .isEqualTo(Result.DONE);

    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_400);
  }

  @Test
  void aLedgerFallsBehindIfTheBooksThatConfirmedItsRestoreAreGivenUp() {
    pay("beta", "gamma");
    net.goBack("beta", backups.get("beta"));
    net.apply("beta", new Command.Restored());
    List.of("cust2", "bank2")
        .forEach(one -> net.apply("beta", new Command.Compared(new LedgerName(one), 0, 0)));

    rebuildAsFarAsPossible(List.of("bank2"));

    assertThat(net.ledgers.get("beta").recovery().stage()).isEqualTo(Recovery.Stage.BEHIND);
  }

  @Test
  void noEntryOfARebuildGrowsWithWhatWasLost() {
    List<Long> work = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (int left = 100; left > 0; left--) {
        pay("beta", "gamma");
        pay("gamma", "beta");
        net.acknowledgeAll();
      }
      rebuild("bank2");
      work.add(net.ledgers.get("bank2").mostWorkOfAnEntry());
      goOn("bank2");
    }

    assertThat(work.getLast()).isEqualTo(work.getFirst());
  }

  @Test
  void booksThatNothingDoubtsAreNotRebuilt() {
    net.apply("beta", new Rebuilding.Begin(net.nowMillis, List.of()));

    assertThat(net.ledgers.get("beta").rebuild().whyNot()).isEqualTo(Refusal.NOT_BEHIND);
    assertThat(net.ledgers.get("beta").recovery().isServing()).isTrue();
  }

  @Test
  void aChildThatIsAheadOfHaltedBooksIsNotTakenForAnOldDispute() {
    Command ahead = new Command.Compared(new LedgerName("cust1"), 2, 2);
    net.apply("M", ahead);
    net.apply("M", new Protecting.Halted(Protecting.Cause.OUTDATED));

    net.apply("M", new Command.Restored());
    List.of("cust2", "C")
        .forEach(one -> net.apply("M", new Command.Compared(new LedgerName(one), 0, 0)));
    net.apply("M", ahead);

    assertThat(net.ledgers.get("M").recovery().stage()).isEqualTo(Recovery.Stage.BEHIND);
  }

  @Test
  @ExpectedToFail(value = "rebuild-is-one-entry", withExceptions = AssertionError.class)
  void whatAnInstitutionsRebuildKeepsOnTheHeapDoesNotGrowWithWhatWasLost() {
    assertThat(bytesKeptAfterLosing(200)).isLessThan(bytesKeptAfterLosing(100) * 3 / 2);
  }

  private static long bytesKeptAfterLosing(int payments) {
    RebuildTest test = new RebuildTest();
    test.fundAndBackUp();
    for (int left = payments / 2; left > 0; left--) {
      test.pay("beta", "gamma");
      test.pay("gamma", "beta");
      test.net.acknowledgeAll();
    }
    test.begin("beta");
    long before = test.storedBytesOf("beta");
    test.hear("beta", "bank2");
    return test.storedBytesOf("beta") - before;
  }

  private long storedBytesOf(String ledger) {
    return net.ledgers.get(ledger).snapshot().stream().mapToLong(chunk -> chunk.length).sum();
  }
}
