package org.tidewater.server.http.caller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a loop whose clock moves only when a step works or the test lets a millisecond pass. */
class ReadTurnsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReadTurns turns = new ReadTurns();
  private final List<String> served = new ArrayList<>();
  private int refused;

  ReadTurnsTest() {
    channel.freezeTime();
  }

  @Test
  void manyReadersTogetherGetAQuarterInShortStretches() {
    for (int reader = 0; reader < 200; reader++) {
      turns.await(channel.eventLoop(), new ReadTurns.Line(), work("read", 1));
    }
    assertThat(served).hasSizeLessThanOrEqualTo(5);

    int idleMillis = 0;
    for (; served.size() < 200; idleMillis++) {
      int before = served.size();
      pass(1);
      assertThat(served.size() - before).isLessThanOrEqualTo(5);
    }
    assertThat(idleMillis).isBetween(570, 600);
  }

  @Test
  void aLightReaderGoesAheadOfAFlood() {
    ReadTurns.Line flood = new ReadTurns.Line();
    for (int read = 0; read < 8; read++) {
      offer(flood, "flood", 10);
    }
    offer(new ReadTurns.Line(), "light", 1);
    pass(300);

    assertThat(served).hasSize(9).startsWith("flood", "light");
  }

  @Test
  void aLineOfDearReadsRefusesItsExcessAtOnce() {
    ReadTurns.Line line = new ReadTurns.Line();
    offer(line, "read", 10);
    offer(line, "read", 10);
    pass(100);

    for (int read = 0; read < 100; read++) {
      offer(line, "read", 10);
    }
    assertThat(refused).isEqualTo(91);
    pass(300);
    assertThat(served).hasSize(11);
  }

  @Test
  void oneLongPauseTurnsNobodyAway() {
    ReadTurns.Line line = new ReadTurns.Line();
    offer(line, "paused", 5_000);
    for (int read = 0; read < 1_000; read++) {
      offer(line, "cheap", 0);
    }
    pass(200);

    assertThat(served).hasSize(1_001);
  }

  @Test
  void whatWasTakenInErrorIsRefusedAfterASecond() {
    ReadTurns.Line line = new ReadTurns.Line();
    for (int read = 0; read < 1_000; read++) {
      offer(line, "read", 10);
    }
    pass(800);

    assertThat(served).hasSizeBetween(20, 30);
    assertThat(served.size() + refused).isEqualTo(1_000);
  }

  private void offer(ReadTurns.Line line, String name, long millis) {
    turns.offer(channel.eventLoop(), line, work(name, millis), () -> refused++);
  }

  private Runnable work(String name, long millis) {
    return () -> {
      served.add(name);
      channel.advanceTimeBy(millis, MILLISECONDS);
    };
  }

  private void pass(int millis) {
    for (int passed = 0; passed < millis; passed++) {
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
