package org.tidewater.rigs.meter;

import static java.lang.ProcessBuilder.Redirect.INHERIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No feature or fix may make the plain trade dearer unseen. */
class TradeBudgetTest {
  private static final List<String> COUNTS =
      List.of("inputs", "entries", "bytes allocated", "bytes logged", "bytes sent");

  @Test
  void aPlainTradeCostsNoMoreThanItsBudget() throws Exception {
    String counted = count();
    try (InputStream budget = getClass().getResourceAsStream("trade-budget.txt")) {
      assertThat(excesses(counted, new String(budget.readAllBytes(), UTF_8)))
          .as("what is over trade-budget.txt, of these counts:%n%s", counted)
          .isEmpty();
    }
  }

  @Test
  void oneMoreOfAnyCountIsOverItsBudget() {
    String budget = "# A comment.\nname hubs 1 2 3 4 5\n";
    assertThat(excesses("name hubs 1 2 3 4 5", budget)).isEmpty();
    assertThat(excesses("name hubs 2 3 4 5 6", budget))
        .hasSize(5)
        .contains("name hubs: 4 bytes allocated, with a budget of 3");
    assertThatThrownBy(() -> excesses("", budget)).isInstanceOf(AssertionError.class);
  }

  private static List<String> excesses(String counted, String budget) {
    Map<String, Long> counts = parse(counted);
    Map<String, Long> limits = parse(budget);
    assertThat(counts.keySet()).isEqualTo(limits.keySet());
    assertThat(counts.values()).allMatch(count -> count > 0);
    return counts.keySet().stream()
        .filter(what -> counts.get(what) > limits.get(what))
        .map(what -> what.formatted(counts.get(what)) + ", with a budget of " + limits.get(what))
        .toList();
  }

  /** Each key is a sentence with a place for its count. */
  private static Map<String, Long> parse(String table) {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (String line : table.lines().filter(line -> !line.startsWith("#")).toList()) {
      String[] cells = line.split(" +", -1);
      for (int i = 0; i < COUNTS.size(); i++) {
        counts.put(cells[0] + " " + cells[1] + ": %d " + COUNTS.get(i), Long.valueOf(cells[i + 2]));
      }
    }
    return counts;
  }

  /** In a JVM of its own, whose options make the allocations repeat. */
  private static String count() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(PlainTrades.JVM_OPTIONS);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), PlainTrades.class.getName()));
    Process counter = new ProcessBuilder(command).redirectError(INHERIT).start();
    String counted = new String(counter.getInputStream().readAllBytes(), UTF_8);
    assertThat(counter.waitFor()).as("the exit code, after:%n%s", counted).isZero();
    return counted;
  }
}
