package org.tidewater.harness.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.replay.TradeSide.BUYER;
import static org.tidewater.harness.replay.TradeSide.SELLER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;

class SendQueueTest {
  private final SendQueue sendQueue = new SendQueue(new LedgerName("alder"));
  private final List<Integer> givenUp = new ArrayList<>();

  @Test
  void aFewWaitForCompanyButManyGoAtOnce() {
    sendQueue.gatherUntil(50);
    sendQueue.add(SELLER.instruction(0));
    assertThat(List.of(sendQueue.canSend(49), sendQueue.canSend(50))).containsExactly(false, true);

    IntStream.range(1, 64).forEach(trade -> sendQueue.add(SELLER.instruction(trade)));
    assertThat(sendQueue.canSend(0)).isTrue();
  }

  @Test
  void buyersGoFirstAndNewSellersDoNotWaitForThosePutOff() {
    sendQueue.putOff(SELLER.instruction(0), 9_000, 0);
    sendQueue.add(SELLER.instruction(1));
    sendQueue.add(BUYER.instruction(2));

    sendQueue.review(999, givenUp::add);

    assertThat(sendQueue.takeBatch()).containsExactly(BUYER.instruction(2), SELLER.instruction(1));
  }

  @Test
  void oneThatIsSentAgainDoesNotWaitBehindABurst() {
    IntStream.range(2, 5_000).forEach(trade -> sendQueue.add(BUYER.instruction(trade)));
    sendQueue.addAhead(BUYER.instruction(0));
    sendQueue.doubt(SELLER.instruction(1));
    sendQueue.putOff(SELLER.instruction(1), 500, 0);

    sendQueue.review(500, givenUp::add);

    assertThat(sendQueue.takeBatch()).startsWith(BUYER.instruction(0), SELLER.instruction(1));
  }

  @Test
  void aSteadyFlowOfNewSellersDoesNotShutOutThosePutOff() {
    sendQueue.putOff(SELLER.instruction(0), 9_000, 0);
    sendQueue.add(SELLER.instruction(1));

    sendQueue.review(1_000, givenUp::add);

    assertThat(sendQueue.takeBatch()).containsExactly(SELLER.instruction(1), SELLER.instruction(0));
  }

  @Test
  void aSellerThatMayHaveBeenTakenIsAskedAboutAndNotGivenUp() {
    sendQueue.doubt(SELLER.instruction(0));
    sendQueue.putOff(SELLER.instruction(0), 500, 0);

    sendQueue.review(500, givenUp::add);

    assertThat(givenUp).isEmpty();
    assertThat(sendQueue.takeBatch()).containsExactly(SELLER.instruction(0));
  }

  @Test
  void aSellerThatWasPutOffReturnsAfterTheHintUnlessItIsTooLate() {
    sendQueue.putOff(SELLER.instruction(0), 1_000, 0);
    sendQueue.putOff(SELLER.instruction(1), 5_000, 0);
    sendQueue.putOff(SELLER.instruction(2), 9_000, 0);

    sendQueue.review(1_000, givenUp::add);

    assertThat(givenUp).containsExactly(SELLER.instruction(0));
    assertThat(sendQueue.takeBatch()).containsExactly(SELLER.instruction(2), SELLER.instruction(1));
  }
}
