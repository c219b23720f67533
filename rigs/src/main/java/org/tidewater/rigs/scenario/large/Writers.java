package org.tidewater.rigs.scenario.large;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.MoveRequest;

/** Single moves between random accounts at a steady rate, from now until it is closed. */
final class Writers implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final RandomGenerator random = RandomGenerator.getDefault();
  private final AtomicLong done = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final LedgerClient client;
  private final int accounts;
  private long sent;

  Writers(LedgerClient client, int accounts, int perSecond) {
    this.client = client;
    this.accounts = accounts;
    long gapNanos = Duration.ofSeconds(1).toNanos() / perSecond;
    var _ = timer.scheduleAtFixedRate(this::write, 0, gapNanos, TimeUnit.NANOSECONDS);
  }

  private void write() {
    int from = random.nextInt(accounts);
    MoveRequest move =
        MoveRequest.of(
            "move-" + sent++,
            LargeInstitution.account(from),
            LargeInstitution.account((from + accounts / 2) % accounts),
            LargeInstitution.ASSETS.getFirst(),
            1);
    var _ =
        client.move(move).handle((_, error) -> (error == null ? done : failed).incrementAndGet());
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
