package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.LedgerName;

/** Many coupons fall due together, or one after another. */
class ManyActionsTest extends ActionFixture {
  private final List<ActionId> ids = new ArrayList<>();

  @BeforeEach
  void fundTheIssuer() {
    fundAgent(1_000_000_000);
    recordMillis = net.nowMillis + 20_000;
  }

  @Test
  void aPassSpendsNoStepOnAnActionInWhichAnAccountHasNothing() {
    for (int number = 0; number < 3_000; number++) {
      net.apply("alpha", new Command.Open(new AccountPath("fund/a" + number)));
    }
    announceEqual(100);
    passRecordTime();
    // The holder's balance no longer shows what it is owed.
    move("alpha", MAIN, OTHER, SHARE, 100);
    net.hold(hop -> hop.message() instanceof Message.Proceeds);
    sayPay();
    net.release();
    Set<Long> turns = new HashSet<>();
    net.afterEach =
        name -> {
          ActionView last = at("alpha", ids.getLast());
          if (name.equals("alpha") && last.waitsFor() == null && last.paid() == 0) {
            turns.add(net.nowMillis);
          }
        };
    net.pass(30_000);

    assertThat(dividends()).isEqualTo(Map.of("alpha main", 100L * 100));
    assertThat(turns).hasSizeBetween(1, 10);
    net.restoreTwin("alpha");
  }

  @Test
  void aFundAsksForABoundedNumberAtATime() {
    giveFund("alpha", "fund1", 100);
    announceEqual(500);
    passRecordTime();
    net.hold(hop -> hop.from().equals("fund1"));
    sayPay();
    net.pass(30_000);
    assertThat(net.health("fund1").openInstructions()).isEqualTo(200);
    net.restoreTwin("alpha");

    net.release();
    net.pass(30_000);
    assertThat(dividends()).isEqualTo(Map.of("fund1 main", 500L * 100));
    net.restoreTwin("alpha");
  }

  @Test
  void laterActionsOfTheSamePayingLedgerDoNotTakeTheCashOfAnEarlier() {
    announce(12_345, recordMillis + 2_000);
    for (int later = 1; later <= 40; later++) {
      announce(later, recordMillis + 2_000 + 800L * later);
    }
    passRecordTime();
    sayPay();
    while (at("alpha", ids.getFirst()).status() != ActionView.Status.PAID) {
      assertThat(dividends()).isEmpty();
      assertThat(net.nowMillis).isLessThan(recordMillis + 60_000);
      net.pass(100);
    }
    net.pass(30_000);
    assertThat(ids).allMatch(id -> at("alpha", id).status() == ActionView.Status.PAID);
  }

  private void announceEqual(int count) {
    for (int left = count; left > 0; left--) {
      announce(1, recordMillis);
    }
  }

  private void announce(long cents, long paymentMillis) {
    ActionId id = ActionId.of("C-" + (1_000 + ids.size()));
    ids.add(id);
    var terms =
        new ActionTerms(
            id, ActionTerms.Type.COUPON, SHARE, EURO, cents, 1, recordMillis, paymentMillis, 0);
    assertThat(net.apply("M", new CorporateAction.Announce(terms, new LedgerName("payer"))))
        .isEqualTo(Result.DONE);
  }

  private void sayPay() {
    ids.forEach(id -> net.apply("M", new CorporateAction.Pay(id, at("M", id).proceeds())));
  }

  private ActionView at(String ledger, ActionId id) {
    return net.ledgers.get(ledger).corporateActions().find(id);
  }
}
