package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Dialect;

/** A network that upgrades one operator at a time. */
class DividendLevelsTest extends ActionFixture {
  DividendLevelsTest() {
    super(new Rules(1, new Dialect(1, 2, 1, 1)));
  }

  @Test
  void aChildOfAnEarlierReleaseIsSentNothingAndIsPaidOnceItHasUpgraded() {
    fundAgent(1_000);
    net.fund("beta", SHARE, 10);
    Rules current = new Rules(2, Dialect.OF_THIS_RELEASE);
    net.upgrade(
        current,
        net.ledgers.keySet().stream().filter(name -> !name.equals("beta")).toArray(String[]::new));
    announce();
    payAndWait();
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
    assertThat(net.hops)
        .noneMatch(hop -> hop.to().equals("beta") && hop.message() instanceof Message.OfActions);
    assertThat(view("cust2").waitsFor()).isEqualTo(ActionView.Wait.CHILD);
    assertThat(net.health("cust2").alarms()).containsKey(Alarm.PAYOUT_HELD);

    net.upgrade(current, "beta");
    net.pass(10_000);
    assertThat(dividends()).containsEntry("beta main", 37L);
    assertAllPaid();
  }
}
