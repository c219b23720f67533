package org.tidewater.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiptsTest {
  private final Receipts receipts = new Receipts();

  @Test
  void aConnectionThatIsUsedAndNeverAnswersIsOverdueInAboutFiveSeconds() {
    receipts.received(0);
    long nowMillis = 0;
    for (; !receipts.isOverdue(nowMillis) && nowMillis < 60_000; nowMillis += 100) {
      receipts.sent(nowMillis);
    }

    assertThat(nowMillis).isEqualTo(5_100);
  }

  @Test
  void aFrameThatTheReceiverNeedNotAnswerLeavesAnIdleConnectionAlone() {
    receipts.received(0);
    receipts.sent(Receipts.GAP_MILLIS);

    assertThat(receipts.isOverdue(3_600_000)).isFalse();
  }

  @Test
  void anIdleConnectionNeedsOneProbeWhichMustBeAnswered() {
    receipts.received(0);
    assertThat(receipts.isStale(Receipts.GAP_MILLIS)).isFalse();
    assertThat(receipts.isStale(60_000)).isTrue();

    receipts.sent(60_000);
    assertThat(receipts.isStale(60_001)).isFalse();
    assertThat(receipts.isOverdue(62_500)).isTrue();
  }

  @Test
  void aGreetingMustBeAnswered() {
    receipts.sent(0);

    assertThat(receipts.isAccepted()).isFalse();
    assertThat(receipts.isOverdue(2_500)).isTrue();
    receipts.received(2_500);
    assertThat(receipts.isAccepted()).isTrue();
    assertThat(receipts.isOverdue(2_500)).isFalse();
  }
}
