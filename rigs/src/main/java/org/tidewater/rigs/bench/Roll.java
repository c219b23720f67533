package org.tidewater.rigs.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;

/**
 * Upgrades each operator at a moment of its own, with the runbook's command, while another scenario
 * goes on beside it.
 */
final class Roll implements Scenario {
  private static final Pattern PAUSE = Pattern.compile("paused for at most (\\d+) ms");

  private final Path launcher;
  private final Scenario beside;
  private final long lastMillis;
  private final List<Long> pauses = Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger late = new AtomicInteger();

  Roll(Workload workload, Path release, Scenario beside) {
    this.launcher = launcherOf(release);
    this.beside = beside;
    lastMillis = workload.trades().stream().mapToLong(Trade::buyerAtMillis).max().orElse(0);
  }

  static Path launcherOf(Path release) {
    return release.toAbsolutePath().resolve("bin/tidewater");
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    List<List<ProcessPlan>> operators = new ArrayList<>(network.plan().byOperator().values());
    Collections.shuffle(operators, new Random(operators.size()));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> faults = threads.submit(() -> beside.run(network, replayEnded, out));
      List<Future<?>> upgrades = new ArrayList<>();
      for (List<ProcessPlan> group : operators) {
        // All begin in the first half, which leaves them time to warm while trades still come.
        Thread.sleep(Math.max(0, lastMillis) / (upgrades.isEmpty() ? 20 : 2 * operators.size()));
        upgrades.add(
            threads.submit(
                () -> upgrade(network, group.getFirst().ledgers().getFirst(), replayEnded, out)));
      }
      for (Future<?> upgrade : upgrades) {
        upgrade.get();
      }
      return faults.get() + "; " + summary(operators.size());
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } finally {
      network.adoptKeepers();
    }
  }

  private LedgerName upgrade(
      LocalNetwork network, LedgerName ledger, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    List<String> words =
        List.of(
            launcher.toString(),
            "upgrade",
            "--ledger",
            ledger.value(),
            "--dir",
            network.folder().path().toString());
    out.accept("  " + String.join(" ", words));
    ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process command = builder.start();
    try (BufferedReader said = command.inputReader(UTF_8)) {
      said.lines()
          .forEach(line -> {
            out.accept("    " + line);
            Matcher pause = PAUSE.matcher(line);
            if (pause.find()) {
              pauses.add(Long.parseLong(pause.group(1)));
              late.addAndGet(replayEnded.getCount() == 0 ? 1 : 0);
            }
          });
      if (command.waitFor() != 0) {
        throw new IOException(
            ledger + " was not upgraded: 'upgrade' exited with " + command.exitValue());
      }
      return ledger;
    } finally {
      command.destroy();
    }
  }

  private String summary(int operators) {
    if (pauses.isEmpty()) {
      return "no switch, since that release has the same rules";
    }
    return "%d of %d operators switched during the replay, and paused for %d to %d ms"
        .formatted(
            pauses.size() - late.get(),
            operators,
            Collections.min(pauses),
            Collections.max(pauses));
  }

  @Override
  public List<Window> windows() {
    return beside.windows();
  }
}
