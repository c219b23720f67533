package org.tidewater.rigs.scenario.secrets;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.tidewater.api.client.Connector;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.network.topology.Topology;
import org.tidewater.replica.config.Tuning;
import org.tidewater.rigs.proxy.Proxies;
import org.tidewater.rigs.scenario.route.DeepRoute;
import org.tidewater.rigs.scenario.route.PartyClients;
import picocli.CommandLine.Command;

/** {@code tidewater scenario lost-secrets}. */
@Command(
    name = "lost-secrets",
    description = "Crashes each hop of a six-deep route just after it has learned a secret.")
public final class LostSecrets implements Callable<Integer> {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  /** Small files, because each is searched for the secret while the cut-off nears. */
  private static final Tuning TUNING =
      new Tuning(
          256 << 10,
          Tuning.DEFAULT.logBytes(),
          Tuning.DEFAULT.retainedEntries(),
          Tuning.DEFAULT.backlogRequests());

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tidewater-lost-secrets-");
    Topology topology = DeepRoute.topology();
    List<Trial> trials = Trial.all();
    try (Proxies links = new Proxies();
        LocalNetwork network =
            LocalNetwork.create(
                directory,
                topology,
                Packing.unpacked(topology, 3),
                Settings.DEFAULT.withRouting(links).withTuning(TUNING));
        Connector connector = new Connector(1)) {
      System.err.println("Starting " + network.plan().describe());
      network.startAndAwait(System.err::println);
      network.fund(PartyClients.HOLDINGS, System.err::println);
      play(trials, network, links, new PartyClients(network, connector));
    } catch (IOException | RuntimeException e) {
      System.err.println("The nodes' logs and data are kept in " + directory);
      throw e;
    }
    new NetworkFolder(directory).delete();
    System.out.println("PASSED: no secret was lost in " + trials.size() + " crashes");
    return 0;
  }

  private static void play(
      List<Trial> trials, LocalNetwork network, Proxies links, PartyClients parties)
      throws IOException, InterruptedException {
    long sales = 0;
    long transfers = 0;
    for (Trial trial : trials) {
      System.out.print(trial + " ");
      System.out.println(
          new TrialRun(network, links, parties, trial, "trial-" + trials.indexOf(trial)).play());
      if (trial.shouldSettle() && trial.moment() == Trial.Moment.TRANSFER_CLAIM) {
        transfers++;
      } else if (trial.shouldSettle()) {
        sales++;
      }
      network.awaitReady(RECOVERY_TIMEOUT, System.err::println);
      parties.expectAtRest(sales, transfers);
    }
  }
}
