package org.tidewater.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;

class HeapClaimsTest {
  private static final LedgerName ALDER = new LedgerName("alder");
  private static final LedgerName BIRCH = new LedgerName("birch");

  private final HeapClaims claims = new HeapClaims(Heap.neededMib(200));

  @Test
  void aRaiseOnItsWayKeepsItsRoomForAWhile() {
    assertThat(claims.reserve(ALDER, 128, 0)).isEqualTo(128);
    claims.note(ALDER, 10);

    assertThat(claims.totalMib()).isEqualTo(10);
    assertThat(claims.reserve(BIRCH, 128, 1)).isEqualTo(256);
    assertThat(claims.reserve(BIRCH, 128, HeapClaims.RESERVED_MILLIS)).isEqualTo(138);
  }

  @Test
  void aRefusedRaiseKeepsNone() {
    assertThat(claims.holds(claims.reserve(ALDER, 201, 0))).isFalse();

    assertThat(claims.holds(claims.reserve(BIRCH, 200, 0))).isTrue();
  }

  @Test
  void onlyTheOtherLedgersAreAsked() {
    claims.add(ALDER, () -> CompletableFuture.failedFuture(new IOException("no leader")));
    claims.add(BIRCH, () -> CompletableFuture.completedFuture(128));

    assertThat(claims.learnAllBut(ALDER)).isCompleted();
    assertThat(claims.totalMib()).isEqualTo(128);
    assertThat(claims.learnAllBut(BIRCH)).isCompletedExceptionally();
  }
}
