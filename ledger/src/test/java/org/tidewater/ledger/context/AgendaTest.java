package org.tidewater.ledger.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private static final int KEYS = 200;

  @Test
  void exactlyTheTimersThatAreDueFireByTimeAndThenByKey() {
    Random random = new Random(1);
    Agenda<Integer> agenda = new Agenda<>();
    List<Agenda.Timer<Integer>> timers =
        IntStream.range(0, KEYS).boxed().map(Agenda.Timer::new).toList();
    long clock = 1_000;
    for (int step = 0; step < 20_000; step++) {
      long due = random.nextInt(3) == 0 ? Agenda.NEVER : (clock + random.nextInt(-50, 3_000)) & ~15;
      agenda.set(timers.get(random.nextInt(KEYS)), due);
      clock += random.nextInt(100) == 0 ? 1_000 : random.nextInt(5);
      long now = clock;
      List<Integer> expected =
          IntStream.range(0, KEYS)
              .boxed()
              .filter(key -> timers.get(key).dueMillis() <= now)
              .sorted(Comparator.comparingLong(key -> timers.get(key).dueMillis()))
              .toList();

      List<Integer> fired = new ArrayList<>();
      agenda.fire(
          now,
          () -> true,
          key -> {
            fired.add(key);
            agenda.set(timers.get(key), Agenda.NEVER);
          });

      assertThat(fired).isEqualTo(expected);
      long first = timers.stream().mapToLong(Agenda.Timer::dueMillis).min().orElseThrow();
      assertThat(agenda.nextMillis()).isGreaterThan(now).isBetween(first - 255, first);
    }
  }
}
