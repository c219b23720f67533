package org.tidewater.harness.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.replay.Party.BUYER;
import static org.tidewater.harness.replay.Party.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;

class TrayTest {
  private final Tray tray = new Tray(new LedgerName("alder"));
  private final List<Integer> givenUp = new ArrayList<>();

  @Test
  void aFewWaitForCompanyButManyGoAtOnce() {
    tray.gatherUntil(50);
    tray.add(SELLER.instruction(0));
    assertThat(List.of(tray.canSend(49), tray.canSend(50))).containsExactly(false, true);

    IntStream.range(1, 64).forEach(trade -> tray.add(SELLER.instruction(trade)));
    assertThat(tray.canSend(0)).isTrue();
  }

  @Test
  void buyersGoFirstAndNewSellersDoNotWaitForThosePutOff() {
    tray.putOff(SELLER.instruction(0), 9_000, 0);
    tray.add(SELLER.instruction(1));
    tray.add(BUYER.instruction(2));

    tray.review(999, givenUp::add);

    assertThat(tray.takeBatch()).containsExactly(BUYER.instruction(2), SELLER.instruction(1));
  }

  @Test
  void aSteadyFlowOfNewSellersDoesNotShutOutThosePutOff() {
    tray.putOff(SELLER.instruction(0), 9_000, 0);
    tray.add(SELLER.instruction(1));

    tray.review(1_000, givenUp::add);

    assertThat(tray.takeBatch()).containsExactly(SELLER.instruction(1), SELLER.instruction(0));
  }

  @Test
  void aSellerThatWasPutOffReturnsAfterTheHintUnlessItIsTooLate() {
    tray.putOff(SELLER.instruction(0), 1_000, 0);
    tray.putOff(SELLER.instruction(1), 5_000, 0);
    tray.putOff(SELLER.instruction(2), 9_000, 0);

    tray.review(1_000, givenUp::add);

    assertThat(givenUp).containsExactly(SELLER.instruction(0));
    assertThat(tray.takeBatch()).containsExactly(SELLER.instruction(2), SELLER.instruction(1));
  }
}
