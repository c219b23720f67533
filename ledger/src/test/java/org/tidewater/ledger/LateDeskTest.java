package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.SettlementDate;

/** A desk comes days after a rebuild, though outcomes are kept for one. */
class LateDeskTest extends RebuildFixture {
  private static final long DAY_MILLIS = SettlementDate.DAY_MILLIS;

  private Handle open;
  private Handle settled;

  LateDeskTest() {
    super(new TestNetwork(Limits.DEFAULT, "alpha M C", "beta M C", "gamma M C"));
  }

  @BeforeEach
  void lose() {
    settled = trade("beta", 40, 400);
    open = net.sell("beta", 10, 100);
    backUp();
    rebuild("beta");
    goOn("beta");
  }

  @Test
  void onTheMondayAfterItHasEveryAnswer() {
    workAfter(3 * DAY_MILLIS);

    assertThat(open.status()).isEqualTo(Status.LOST);
    assertSettled(claim(settled));
    assertThat(net.ledgers.get("beta").mayHaveForgottenLostWork()).isFalse();
  }

  @Test
  void afterAWeekItIsToldThatTheLedgerCannotTell() {
    workAfter(8 * DAY_MILLIS);

    assertThat(net.ledgers.get("beta").lookUp(CLIENT, open.first.reference())).isNull();
    assertThat(claim(settled)).isEqualTo(refused(Refusal.TOO_OLD_TO_TELL));
    assertThat(net.ledgers.get("beta").mayHaveForgottenLostWork()).isTrue();
  }

  private void workAfter(long millis) {
    net.idle("beta", millis);
    net.sell("beta", 1, 1);
    net.restoreTwin("beta");
  }
}
