package org.tidewater.rigs.scenario;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.LedgerStatus.Work;

/** Reads every ledger's status every few seconds, from now until it is closed. */
final class Gauges implements AutoCloseable {
  static final long PERIOD_MILLIS = 2_000;

  /** Sums over the ledgers that answered. */
  record Reading(long millis, long instructions, long locks, long opened, long lapsed) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%,9d open instructions %,9d locks", instructions, locks);
    }
  }

  private final TradingDay day;
  private final Instant zero = Instant.now();
  private final List<Reading> readings = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  Gauges(TradingDay day) {
    this.day = day;
    read();
    var _ =
        timer.scheduleWithFixedDelay(
            this::read, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  List<Reading> readings() {
    return List.copyOf(readings);
  }

  long peak(ToLongFunction<Reading> figure) {
    return readings.stream().mapToLong(figure).max().orElseThrow();
  }

  long growth(ToLongFunction<Reading> figure) {
    return peak(figure) - figure.applyAsLong(readings.getFirst());
  }

  @Override
  public void close() {
    timer.close();
    read();
  }

  private void read() {
    // A status call looks at every open lock, so only one replica is asked.
    List<Work> work =
        day.topology().names().stream()
            .map(ledger -> day.network().survey().ask(ledger, 0))
            .toList()
            .stream()
            .flatMap(status -> status.join().stream())
            .map(LedgerStatus::work)
            .toList();
    readings.add(
        new Reading(
            Duration.between(zero, Instant.now()).toMillis(),
            sum(work, Work::openInstructions),
            sum(work, Work::locks),
            sum(work, Work::openedAttempts),
            sum(work, Work::lapsedAttempts)));
  }

  static long sum(List<Work> work, ToLongFunction<Work> figure) {
    return work.stream().mapToLong(figure).sum();
  }
}
