package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.protocol.value.SettlementDate.DAY_MILLIS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Seal;

/** What is left of a dividend long after it was paid. */
class DividendRetentionTest extends ActionFixture {
  @BeforeEach
  void payADividend() {
    fundAgent(1_000);
    announce();
    payAndWait();
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
  }

  @Test
  void theDepositoryNeverTakesItsIdAgain() {
    net.idle("M", 405 * DAY_MILLIS);
    net.restoreTwin("M");
    assertThat(view("M")).isNull();

    assertThat(announce(terms(ID))).extracting("reason").isEqualTo(Refusal.ACTION_CONFLICT);
  }

  @Test
  void aChildTakesALaterActionWithItsIdFromADepositoryThatDoes() {
    net.idle("alpha", 34 * DAY_MILLIS);
    LedgerName parent = new LedgerName("cust1");
    long position = net.ledgers.get("alpha").links().get(parent).received() + 1;
    Message notice = new Message.Notice(terms(ID), ActionStage.ANNOUNCED, 0, new Seal(1));
    net.apply("alpha", new Command.Deliver(parent, position, List.of(notice), 0));

    assertThat(view("alpha").status()).isEqualTo(ActionView.Status.ANNOUNCED);
  }

  @Test
  void aJumpOfTheClocksForgetsNothing() {
    net.tickAt(net.nowMillis + 500 * DAY_MILLIS);

    assertThat(entitlements("alpha")).hasSize(1);
  }

  @Test
  void theDepositoryKeepsTheSumOfThePositionsThatItDrops() {
    net.idle("M", 34 * DAY_MILLIS);
    net.restoreTwin("M");

    assertThat(net.ledgers.get("M").corporateActions().entitlements(ID, null, null, 1)).isNull();
    assertThat(view("M").position()).isEqualTo(100);
  }
}
