package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.SettlementDate;

/** The depository changes the cut-off of a day that is an action's record date. */
class RecordDateTest extends ActionFixture {
  private long firstMillis;

  @BeforeEach
  void announceForTheCutOff() {
    fundAgent(1_000);
    firstMillis = (net.nowMillis / 1_000 + 40) * 1_000;
    closeAt(firstMillis);
    announce(at(firstMillis));
    backUp();
  }

  @Test
  void aTradeWithinAnExtensionCounts() {
    extendAndTrade();

    assertThat(announce(at(firstMillis + 30_000))).isEqualTo(Result.DONE);
    payAndWait();
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 90L, "beta main", 10L));
    assertAllPaid();
  }

  @Test
  void anEarlierCutOffIsFollowedIfItIsFarEnoughOff() {
    closeAt(firstMillis - 10_000);
    assertThat(view("beta").terms()).isEqualTo(at(firstMillis - 10_000));

    closeAt(firstMillis - 30_000);
    assertThat(view("beta").terms()).isEqualTo(at(firstMillis - 10_000));
  }

  @Test
  void aDepositoryThatHasLostTheChangeTakesItBackAndPaysOnce() {
    extendAndTrade();
    recordMillis = firstMillis + 30_000;
    payAndWait();

    rebuild("M");
    net.apply("M", new Command.Restrict(null, false, Revision.ANY, true));
    net.pass(30_000);
    assertThat(view("M").terms()).isEqualTo(at(recordMillis));
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 90L, "beta main", 10L));
    assertAllPaid();
  }

  private void extendAndTrade() {
    closeAt(firstMillis + 30_000);
    passUntil(firstMillis + 3_000);
    trade("beta", 10, 100);
  }

  private ActionTerms at(long millis) {
    return new ActionTerms(ID, ActionTerms.Type.DIVIDEND, SHARE, EURO, 1, 1, millis, millis, 0);
  }

  private void closeAt(long millis) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    int second = (int) (millis % SettlementDate.DAY_MILLIS / 1_000);
    var hours = new BusinessCalendar.Hours(0, second, second, second);
    publish(
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(), hours));
  }
}
