package org.tidewater.harness.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.replay.Party.BUYER;
import static org.tidewater.harness.replay.Party.SELLER;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;

class DeskTest {
  private final Desk desk = new Desk(new LedgerName("alder"));
  private final List<Integer> givenUp = new ArrayList<>();

  @Test
  void buyersGoFirstAndNewSellersDoNotWaitForThosePutOff() {
    desk.putOff(SELLER.instruction(0), 9_000, 0);
    desk.add(SELLER.instruction(1));
    desk.add(BUYER.instruction(2));

    desk.review(999, givenUp::add);

    assertThat(desk.takeBatch()).containsExactly(BUYER.instruction(2), SELLER.instruction(1));
  }

  @Test
  void aSellerThatWasPutOffReturnsAfterTheHintUnlessItIsTooLate() {
    desk.putOff(SELLER.instruction(0), 1_000, 0);
    desk.putOff(SELLER.instruction(1), 5_000, 0);
    desk.putOff(SELLER.instruction(2), 9_000, 0);

    desk.review(1_000, givenUp::add);

    assertThat(givenUp).containsExactly(SELLER.instruction(0));
    assertThat(desk.takeBatch()).containsExactly(SELLER.instruction(2), SELLER.instruction(1));
  }
}
