package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** After a rebuild, no read is answered that might lack a settlement. */
class RebuildReadsTest extends RebuildFixture {
  private static final Balances IN_DOUBT = new Balances.Refused(Refusal.MAY_LACK_A_SETTLEMENT);

  @Test
  void aFundAsksItsInstitutionWhichWaitsForItsStrayLegs() {
    net.fund("fund1", EURO, 50);
    backUp();
    Handle payment = pay("fund1", "beta");
    rebuildTogether(List.of("alpha", "fund1"));

    assertThat(net.ledgers.get("fund1").syncTarget(Tree.CASH, null)).hasToString("alpha");
    assertThat(withholds("alpha", Tree.CASH, "fund1")).isTrue();
    assertThat(withholds("alpha", Tree.CASH, "fund2")).as("it has lost nothing").isFalse();
    assertThat(read("alpha", new AccountPath("@fund1"), EURO)).isEqualTo(IN_DOUBT);

    claim(payment);
    net.run();
    assertThat(withholds("alpha", Tree.CASH, "fund1")).isFalse();
  }

  @Test
  void bothRootsWithholdFromThoseWhoseTradeIsHeld() {
    net.hold(hop -> hop.to().equals("C") && hop.message() instanceof Message.Claim);
    trade("beta", 40, 400);
    rebuild("C", "bank2");

    assertThat(withholds("C", Tree.CASH, "bank1")).isTrue();
    assertThat(withholds("M", Tree.SECURITIES, "cust1")).isTrue();
    assertThat(withholds("M", Tree.SECURITIES, "cust2")).isTrue();
    assertThat(read("C", new AccountPath("@bank1"), EURO)).isEqualTo(IN_DOUBT);

    hear("C", "bank2");
    net.run();
    assertThat(withholds("C", Tree.CASH, "bank1")).isFalse();
    assertThat(withholds("M", Tree.SECURITIES, "cust1")).isFalse();
  }

  @Test
  void anAccountIsNotReadWhileItsCreditMayBeInSuspense() {
    pay("gamma", "beta");
    rebuild("beta");

    assertThat(read("beta", MAIN, EURO)).isEqualTo(IN_DOUBT);
    assertThat(read("beta", MAIN, SHARE)).isInstanceOf(Balances.Page.class);
  }

  @Test
  void aBankAsksItsParentWhichWaitsForTheBanksOwnStrayLeg() {
    pay("beta", "bank1");

    rebuildTogether(List.of("C", "bank1", "bank2"));

    assertThat(withholds("C", Tree.CASH, "bank1")).isTrue();
  }

  @Test
  void aReadAsItStandsIsAnsweredAndMarkedWhileADebitIsUnplaced() {
    pay("beta", "gamma");
    rebuild("beta");
    Ledger books = net.ledgers.get("beta");
    BalanceQuery cash = new BalanceQuery(MAIN, null, EURO, 0, null, 1).asItStands();

    assertThat(List.of(books.balances(cash), books.allBalances(cash).get()))
        .hasOnlyElementsOfType(Balances.InDoubt.class);
    assertThat(books.balances(new BalanceQuery(MAIN, null, SHARE, 0, null, 1).asItStands()))
        .isInstanceOf(Balances.Page.class);
  }

  private boolean withholds(String ledger, Tree tree, String child) {
    return net.ledgers.get(ledger).rebuild().mayLackSettlement(tree, new LedgerName(child));
  }
}
