package org.tidewater.simulator.seed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tidewater.simulator.world.EndlessRun;
import org.tidewater.simulator.world.Scheduler;

/** A seed fails if it would never end, and never because the machine is slow. */
class CampaignTest {
  private static final Duration LONGEST_EVENT = Duration.ofSeconds(3);

  private final Semaphore never = new Semaphore(0);
  private volatile boolean over;

  /** Thrown to end a seed that has shown what it had to. */
  private static final class Enough extends RuntimeException {}

  @AfterEach
  void freeTheStuckThread() {
    over = true;
    never.release();
  }

  @Test
  void eventsThatBreedForEverFailTheSeed() throws InterruptedException {
    assertThat(failureAfter(CampaignTest::breed))
        .isInstanceOf(EndlessRun.class)
        .hasMessageContaining("events");
  }

  @Test
  void anEventThatLoopsForEverFailsTheSeed() throws InterruptedException {
    Throwable failure =
        failureAfter(_ -> {
          while (!over) {
            Thread.onSpinWait();
          }
          throw new Enough();
        });

    assertThat(failure).isInstanceOf(EndlessRun.class).hasMessageContaining("one event");
  }

  @Test
  void anEventThatWaitsForEverFailsTheSeed() throws InterruptedException {
    Throwable failure =
        failureAfter(_ -> {
          never.acquireUninterruptibly();
          throw new Enough();
        });

    assertThat(failure).isInstanceOf(EndlessRun.class).hasMessageContaining("one event");
  }

  @Test
  void aSeedThatIsKeptFromItsProcessorGoesOn() throws InterruptedException {
    Throwable failure =
        failureAfter(_ -> {
          LockSupport.parkNanos(LONGEST_EVENT.plusSeconds(1).toNanos());
          throw new Enough();
        });

    assertThat(failure).isInstanceOf(Enough.class);
  }

  private static void breed(Scheduler timeline) {
    timeline.soon(() -> breed(timeline));
  }

  private static Throwable failureAfter(Consumer<Scheduler> event) throws InterruptedException {
    Consumer<SeedRun> plan = run -> run.timeline().soon(() -> event.accept(run.timeline()));
    Campaign campaign = new Campaign(1, 1, Aim.NONE, 1, plan, new Campaign.Progress() {});
    campaign.run(1, LONGEST_EVENT);
    List<Campaign.Failure> failures = campaign.failures();
    assertThat(failures).hasSize(1);
    return failures.getFirst().cause();
  }
}
