package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.LedgerName;

/** A child that has left is switched off, and its parent is rebuilt later. */
class RebuildClosedChildTest extends RebuildFixture {
  RebuildClosedChildTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "cust M -",
            "alpha cust C",
            "beta M C",
            "gamma M C",
            "client cust C",
            "direct M C",
            "fund alpha alpha"));
  }

  @ParameterizedTest
  @CsvSource({"cust, client", "M, direct", "C, direct", "alpha, fund"})
  void nothingWaitsForIt(String parent, String child) {
    close(parent, child);
    backUp();
    Handle purchase = trade("beta", 40, 400);

    rebuild(parent, child);
    if (parent.equals("alpha")) {
      net.apply(parent, new Clearing.Allocate(purchase.first.hash(), null, TestNetwork.MAIN));
    }
    goOn(parent);

    assertThat(net.ledgers.get(parent).rebuild().incomplete()).isEmpty();
    assertThat(net.health(parent).alarms()).isEmpty();
    assertThat(read(parent, AccountPath.omnibusOf(new LedgerName(child)), SHARE))
        .isInstanceOf(Balances.Page.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"M", "C"})
  void aLedgerThatIsRebuiltLaterEndsItsOldInstructions(String root) {
    close(root, "direct");
    backUp();
    rebuild(root, "direct");

    Handle sale = openAcrossALoss();

    assertThat(sale.status()).isEqualTo(Status.LOST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"M", "C"})
  void aClosingThatWasLostEndsTheWaitOnceItIsMadeAgain(String root) {
    close(root, "direct");
    rebuild(root, "direct");
    Handle sale = openAcrossALoss();
    assertThat(sale.status().isFinal()).isFalse();

    close(root, "direct");
    net.pass(1_000);

    assertThat(sale.status()).isEqualTo(Status.LOST);
    net.restoreTwin(root);
  }

  @ParameterizedTest
  @CsvSource({"cust, client", "M, direct"})
  void oneThatHasSettledSinceIsWaitedForAsAnyOther(String parent, String child) {
    LedgerName name = new LedgerName(child);
    close(parent, child);
    net.fund(child, EURO, 400);
    backUp();
    net.apply(parent, new Command.Restrict(name, false, Revision.ANY));
    trade(child, 40, 400);

    rebuild(parent, child);

    assertThat(net.ledgers.get(parent).rebuild().incomplete()).containsExactly(name);
    assertThat(net.ledgers.get(parent).closures().hasLeft(name)).isFalse();
    hear(parent, child);
    assertThat(omnibus(parent, child, SHARE)).isEqualTo(40);
  }

  @Test
  void oneThatIsStartedAgainIsHeardAndCanBeResumed() {
    close("M", "direct");
    net.fund("direct", EURO, 400);
    backUp();
    rebuild("M", "direct");
    goOn("M");

    hear("M", "direct");
    net.apply("M", new Command.Restrict(new LedgerName("direct"), false, Revision.ANY));

    assertThat(trade("direct", 40, 400).status()).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anyChildCountsAsExcusedUntilAnOperatorResumesOrSuspendsIt(boolean suspends) {
    LedgerName child = new LedgerName("direct");
    rebuild("M", "direct");
    hear("M", "direct");
    net.restoreTwin("M");
    assertThat(net.ledgers.get("M").closures().isExcused(child)).isTrue();

    net.apply("M", new Command.Restrict(child, suspends, Revision.ANY));

    assertThat(net.ledgers.get("M").closures().isExcused(child)).isFalse();
    assertThat(net.ledgers.get("M").closures().isSuspended(child)).isEqualTo(suspends);
  }

  private Handle openAcrossALoss() {
    net.pass(6_000);
    Handle sale = net.sell("beta", 10, 100);
    backUp();
    rebuild("beta");
    net.pass(1_000);
    return sale;
  }

  private void close(String parent, String child) {
    assertThat(net.apply(parent, new Command.CloseChild(new LedgerName(child), Revision.ANY)))
        .isEqualTo(Result.DONE);
  }
}
