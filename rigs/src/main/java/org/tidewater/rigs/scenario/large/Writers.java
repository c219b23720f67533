package org.tidewater.rigs.scenario.large;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.MoveRequest;

/** Single moves at a steady rate, from now until it is closed. */
final class Writers implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong done = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final LedgerClient client;
  private final Supplier<MoveRequest> moves;

  Writers(LedgerClient client, int perSecond, Supplier<MoveRequest> moves) {
    this.client = client;
    this.moves = moves;
    long gapNanos = Duration.ofSeconds(1).toNanos() / perSecond;
    var _ = timer.scheduleAtFixedRate(this::write, 0, gapNanos, TimeUnit.NANOSECONDS);
  }

  static Supplier<MoveRequest> amongAccounts(int accounts) {
    RandomGenerator random = RandomGenerator.getDefault();
    AtomicLong sent = new AtomicLong();
    return () -> {
      int from = random.nextInt(accounts);
      return MoveRequest.of(
          "move-" + sent.getAndIncrement(),
          LargeInstitution.account(from),
          LargeInstitution.account((from + accounts / 2) % accounts),
          LargeInstitution.ASSETS.getFirst(),
          1);
    };
  }

  private void write() {
    var _ =
        client
            .move(moves.get())
            .handle((_, error) -> (error == null ? done : failed).incrementAndGet());
  }

  long done() {
    return done.get();
  }

  long failed() {
    return failed.get();
  }

  @Override
  public void close() {
    timer.close();
  }
}
