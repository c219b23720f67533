package org.tidewater.cli.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.rig.LocalNetwork;
import org.tidewater.harness.audit.Audit;
import org.tidewater.harness.audit.Books;
import org.tidewater.harness.audit.Figures;
import org.tidewater.harness.audit.ResultFiles;
import org.tidewater.harness.drive.Clients;
import org.tidewater.harness.funding.Funding;
import org.tidewater.harness.ideal.IdealSettler;
import org.tidewater.harness.replay.Answers;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.replay.WarmUp;
import org.tidewater.harness.workload.Holding;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;

/** One run from start to end: fund, warm up, replay, read the books, and check. */
public final class Bench {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final ClientOptions PATIENT =
      ClientOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));

  /** One loop drives about 20,000 trades a second. */
  private static final int MOST_CLIENT_LOOPS = 4;

  /** What is done with a network while it runs. */
  public interface Use<T> {
    T of(LocalNetwork network) throws IOException, InterruptedException;
  }

  private record Replayed(Answers answers, CpuMeter cpu, String faults) {}

  private final Workload workload;
  private final ResultFiles results;
  private final Duration warmUp;
  private final Consumer<String> out;
  private Instant stepStart = Instant.now();

  public Bench(Workload workload, ResultFiles results, Duration warmUp, Consumer<String> out) {
    this.workload = workload;
    this.results = results;
    this.warmUp = warmUp;
    this.out = out;
  }

  /**
   * Starts a network beside the results, and stops it again. Its files are deleted if the run
   * passes, unless they are to be kept.
   */
  public Summary runLocally(Packing packing, Settings settings, Scenario scenario, boolean keep)
      throws IOException, InterruptedException {
    return onNewNetwork(
        packing,
        settings,
        network -> run(network.profiles(), network, scenario),
        summary -> summary.holds() && !keep);
  }

  /** Starts the workload's network, unfunded, for any use. {@code discard} deletes its files. */
  public <T> T onNewNetwork(Packing packing, Settings settings, Use<T> use, Predicate<T> discard)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(results.folder(), "network-");
    T result;
    try (LocalNetwork network =
        LocalNetwork.create(folder, workload.topology(), packing, settings)) {
      out.accept("Starting " + network.plan().describe());
      network.start();
      network.awaitReady(START_TIMEOUT, line -> out.accept("  " + line));
      done("Started");
      try {
        result = use.of(network);
      } finally {
        // A crash explains whatever else went wrong, so it takes that failure's place.
        network.checkNoneCrashed();
      }
    }
    if (discard.test(result)) {
      new NetworkFolder(folder).delete();
    } else {
      out.accept("The network's disks and logs are in " + folder);
    }
    return result;
  }

  /** Adds the workload's holdings to whatever the network has. Nobody else may be trading. */
  public Summary runOn(NetworkFolder network) throws IOException, InterruptedException {
    Map<LedgerName, ClientProfile> profiles = new HashMap<>();
    for (LedgerName ledger : workload.topology().names()) {
      profiles.put(ledger, network.readProfile(ledger));
    }
    return run(profiles, null, Scenario.CALM);
  }

  private Summary run(
      Map<LedgerName, ClientProfile> profiles, @Nullable LocalNetwork local, Scenario scenario)
      throws IOException, InterruptedException {
    try (Connector connector = newConnector();
        Clients clients = newClients(connector, profiles)) {
      Workload opening = local == null ? withPresentHoldings(clients) : workload;
      new Funding(workload.topology(), clients, out).fund(workload.holdings());
      done("Funded");
      new WarmUp(opening, clients).run(warmUp, out);
      done("Warmed up");
      Replayed replayed = replay(clients, local, scenario);
      Answers answers = replayed.answers();
      results.writeOutcomes(workload.trades(), answers);
      done("Replayed");

      List<Books> books = Books.read(workload.topology(), clients, out);
      results.writeBooks(workload, books);
      done("Read the books");
      Figures figures = Figures.of(workload.trades(), IdealSettler.settle(opening), answers);
      return new Summary(
          Audit.of(opening, answers, books),
          figures,
          answers,
          replayed.cpu().until(figures.lastMillis()),
          local == null ? "a running network, started elsewhere" : local.plan().describe(),
          replayed.faults());
    }
  }

  public static Connector newConnector() {
    return new Connector(
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_CLIENT_LOOPS));
  }

  public static Clients newClients(Connector connector, Map<LedgerName, ClientProfile> profiles) {
    return new Clients(name -> connector.client(requireNonNull(profiles.get(name)), PATIENT));
  }

  private Workload withPresentHoldings(Clients clients) {
    List<Holding> holdings = new ArrayList<>(workload.holdings());
    Books.read(workload.topology(), clients, out)
        .forEach(books -> holdings.addAll(books.holdings()));
    done("Read the opening books");
    return new Workload(workload.topology(), holdings, workload.trades());
  }

  private Replayed replay(Clients clients, @Nullable LocalNetwork local, Scenario scenario)
      throws IOException, InterruptedException {
    Replay replay = new Replay(workload.topology(), workload.trades(), clients);
    CountDownLatch ended = new CountDownLatch(1);
    FutureTask<String> faults =
        new FutureTask<>(() -> local == null ? "none injected" : scenario.run(local, ended, out));
    CpuMeter cpu = new CpuMeter(() -> local == null ? Duration.ZERO : local.cpuTime());
    Answers answers;
    try (cpu) {
      Thread.ofPlatform().daemon().name("scenario").start(faults);
      answers = replay.run(out);
    } finally {
      ended.countDown();
    }
    try {
      return new Replayed(answers, cpu, faults.get());
    } catch (ExecutionException e) {
      throw new IOException("the faults could not be injected: " + e.getCause(), e);
    }
  }

  private void done(String step) {
    Instant now = Instant.now();
    double seconds = Duration.between(stepStart, now).toMillis() / 1_000.0;
    out.accept(String.format(Locale.ROOT, "%s in %.1f s", step, seconds));
    stepStart = now;
  }
}
