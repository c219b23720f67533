package org.tidewater.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.protocol.value.LedgerName;

class ReplicaPollTest {
  private static final Duration HANDSHAKE = Duration.ofMillis(20);
  private static final LedgerStatus.Work NO_WORK =
      new LedgerStatus.Work(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** One thread does the handshakes, and each question is charged for those queued before it. */
  @Test
  void twoThousandReplicasAllAnswerThoughTheirHandshakesTogetherTakeFarTooLong() {
    AtomicInteger queued = new AtomicInteger();
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      ReplicaPoll replicaPoll =
          new ReplicaPoll((ledger, replica, limit) -> {
            Duration needed = HANDSHAKE.multipliedBy(queued.incrementAndGet());
            return CompletableFuture.supplyAsync(
                () -> {
                  LockSupport.parkNanos(200_000);
                  queued.decrementAndGet();
                  return answer(ledger, replica, needed, limit);
                },
                loop);
          });

      assertThat(replicaPoll.once(ledgers(667), ReplicaPoll.USUAL).values())
          .hasSize(667)
          .allMatch(GroupStatus::isWhole);
    }
  }

  @Test
  void aLedgerThatIsOnlyBusyIsGivenLonger() {
    ReplicaPoll replicaPoll =
        new ReplicaPoll((ledger, replica, limit) ->
            CompletableFuture.completedFuture(
                answer(ledger, replica, Duration.ofSeconds(8), limit)));

    assertThat(replicaPoll.patiently(ledgers(3)).values())
        .hasSize(3)
        .allMatch(GroupStatus::isWhole);
  }

  private static Map<LedgerName, Integer> ledgers(int count) {
    Map<LedgerName, Integer> sizes = new LinkedHashMap<>();
    while (sizes.size() < count) {
      sizes.put(new LedgerName("ledger-" + sizes.size()), 3);
    }
    return sizes;
  }

  private static Optional<LedgerStatus> answer(
      LedgerName ledger, int replica, Duration needed, Duration limit) {
    LedgerStatus.Phase role =
        replica == 0 ? LedgerStatus.Phase.LEADER : LedgerStatus.Phase.FOLLOWER;
    return needed.compareTo(limit) > 0
        ? Optional.empty()
        : Optional.of(
            new LedgerStatus(
                ledger.value(),
                replica,
                role,
                0,
                1,
                1,
                0,
                0,
                false,
                Map.of(),
                List.of(),
                NO_WORK,
                null,
                null));
  }
}
