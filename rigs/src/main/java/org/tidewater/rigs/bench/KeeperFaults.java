package org.tidewater.rigs.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.tidewater.network.client.Parallel.result;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;

/**
 * Kills, pauses or slows one keeper about every ten seconds, whatever is happening to the replicas.
 * It draws apart from their faults, so that those are the same with it and without.
 */
final class KeeperFaults implements Scenario {
  private static final long FIRST_MILLIS = 3_000;
  private static final long SLOW_FOR_MILLIS = 5_000;

  /** A slowed keeper stands still for up to this at a time, which is too short to seem silent. */
  private static final int LONGEST_STUTTER_MILLIS = 180;

  private static final int SHORTEST_STUTTER_MILLIS = 20;

  private enum Kind {
    KILL,
    PAUSE,
    SLOW
  }

  private final Scenario ofReplicas;
  private final RandomGenerator random;
  private final List<Kind> planned = new ArrayList<>();
  private final List<Kind> struck = new ArrayList<>();

  KeeperFaults(Scenario ofReplicas, long seed) {
    this.ofReplicas = ofReplicas;
    random = new SplittableRandom(seed).split();
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    Future<String> others = Bench.beside("faults", () -> ofReplicas.run(network, replayEnded, out));
    Instant start = Instant.now();
    Instant due = start.plusMillis(FIRST_MILLIS);
    while (!replayEnded.await(Duration.between(Instant.now(), due).toMillis(), MILLISECONDS)) {
      due = Instant.now().plusMillis(8_000L + random.nextInt(4_000));
      long seconds = Duration.between(start, Instant.now()).toSeconds();
      strike(
          network.keepers().get(random.nextInt(network.keepers().size())),
          deed -> out.accept(String.format(Locale.ROOT, "  %3d s: %s", seconds, deed)));
    }
    String theirs = result(others);
    network.awaitCovered();
    return "%s; keepers had %d kills, %d pauses and %d slow spells"
        .formatted(theirs, count(Kind.KILL), count(Kind.PAUSE), count(Kind.SLOW));
  }

  private void strike(KeeperProcess keeper, Consumer<String> out)
      throws IOException, InterruptedException {
    if (planned.isEmpty()) {
      planned.addAll(List.of(Kind.values()));
      Collections.shuffle(planned, random);
    }
    struck.add(planned.removeFirst());
    switch (struck.getLast()) {
      case KILL -> {
        long millis = random.nextLong(500, 2_000);
        out.accept("killing " + keeper + " for " + millis + " ms");
        keeper.kill();
        Thread.sleep(millis);
        keeper.start();
      }
      case PAUSE -> {
        long millis = random.nextLong(1_500, 3_000);
        out.accept("pausing " + keeper + " for " + millis + " ms");
        pause(keeper, millis);
      }
      case SLOW -> {
        long millis = random.nextLong(SHORTEST_STUTTER_MILLIS, LONGEST_STUTTER_MILLIS);
        out.accept("slowing " + keeper + " to a fifth, with stops of " + millis + " ms");
        Instant end = Instant.now().plusMillis(SLOW_FOR_MILLIS);
        while (Instant.now().isBefore(end)) {
          pause(keeper, millis);
          Thread.sleep(millis / 4);
        }
      }
    }
  }

  private static void pause(KeeperProcess keeper, long millis)
      throws IOException, InterruptedException {
    keeper.pause();
    try {
      Thread.sleep(millis);
    } finally {
      keeper.resume();
    }
  }

  private int count(Kind kind) {
    return Collections.frequency(struck, kind);
  }
}
