package org.tidewater.rigs.scenario;

import static org.tidewater.rigs.scenario.route.DeepRoute.DEEP;
import static org.tidewater.rigs.scenario.route.DeepRoute.NEAR;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.rigs.proxy.Proxies;
import org.tidewater.rigs.scenario.route.DeepRoute;
import org.tidewater.rigs.scenario.route.PartyClients;
import picocli.CommandLine.Command;

/**
 * A trade expires at its last cut-off, and each leader on its way down is paused just before the
 * refund reaches it. Links are held until then, so that no failover overlaps the next.
 */
@Command(
    name = "failovers-in-turn",
    description = "Pauses every leader on the deepest route in turn, ahead of a refund.")
final class FailoversInTurn implements Callable<Integer> {
  private static final Duration TERM = Duration.ofSeconds(10);
  private static final Duration LEAD = Duration.ofMillis(30);
  private static final LedgerName CASH_ROOT = DeepRoute.CASH.getFirst();
  private static final List<LedgerName> DESCENT =
      Stream.concat(Stream.of(CASH_ROOT), DeepRoute.SECURITIES.stream()).toList();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tidewater-failovers-");
    long spareMillis;
    try (Proxies links = new Proxies();
        LocalNetwork network =
            LocalNetwork.create(
                directory,
                DeepRoute.topology(),
                Packing.unpacked(DeepRoute.topology(), 3),
                Settings.DEFAULT.withRouting(links));
        Connector connector = new Connector(1)) {
      System.err.println("Starting " + network.plan().describe());
      network.startAndAwait(System.err::println);
      network.fund(PartyClients.HOLDINGS, System.err::println);
      spareMillis = new Run(network, links, connector, new PartyClients(network, connector)).play();
    } catch (IOException | RuntimeException e) {
      System.err.println("The nodes' logs and data are kept in " + directory);
      throw e;
    }
    new NetworkFolder(directory).delete();
    System.out.printf(
        "%s: after %d failovers the seller was told %,d ms %s its deadline%n",
        spareMillis >= 0 ? "PASSED" : "FAILED",
        DESCENT.size(),
        Math.abs(spareMillis),
        spareMillis >= 0 ? "before" : "after");
    return spareMillis >= 0 ? 0 : 1;
  }

  /** A ledger's leader, and clients of the replicas that will outlast it. */
  private record Victim(LedgerName ledger, NodeProcess leader, List<LedgerClient> survivors) {
    void await(String what, Predicate<LedgerStatus> test) {
      PartyClients.await(
          ledger + " " + what,
          () -> survivors.stream().map(client -> client.status(false).join()).anyMatch(test));
    }
  }

  private record Run(
      LocalNetwork network, Proxies links, Connector connector, PartyClients parties) {
    /** Returns how long before its deadline the seller was told. */
    long play() throws IOException, InterruptedException {
      Instant soon = Instant.now().plus(TERM);
      buy("healthy", soon, sell("healthy", soon));
      parties.expect(DEEP, "healthy", InstructionStatus.SETTLED);
      System.out.println("A trade instructed ten seconds before its deadline settled");
      parties.expectAtRest(1, 0);

      CompletableFuture<Instant> told = whenTold("struck");
      List<Victim> victims = DESCENT.stream().map(this::victim).toList();
      // A bid's cut-off is a whole second.
      Duration descent = Duration.ofMillis(Ladder.DEFAULT.descentMillis());
      Instant cutoff = Instant.now().plus(TERM).minus(descent).truncatedTo(ChronoUnit.SECONDS);
      Instant deadline = cutoff.plus(descent);
      Runnable mendRoots = lockInVain(victims, deadline);
      for (Victim victim : victims.subList(1, victims.size())) {
        victim.await("holds the seller's lock", status -> status.work().locks() > 0);
      }
      Thread.sleep(Duration.between(Instant.now(), cutoff.minus(LEAD)));
      strike(victims, mendRoots);
      parties.expect(DEEP, "struck", InstructionStatus.EXPIRED);
      long spareMillis =
          Duration.between(told.orTimeout(1, TimeUnit.MINUTES).join(), deadline).toMillis();

      for (Victim victim : victims) {
        victim.leader().resume();
      }
      parties.expectAtRest(1, 0);
      return spareMillis;
    }

    /** The cash root never hears that the shares are matched. Returns what mends that link. */
    private Runnable lockInVain(List<Victim> victims, Instant deadline) {
      String ticket = sell("struck", deadline);
      victims.getFirst().await("expects the sale", status -> status.work().matching() > 0);
      Runnable releaseShares = cut(DEEP, DESCENT.get(DESCENT.size() - 2));
      buy("struck", deadline, ticket);
      victims.getLast().await("has locked", status -> status.work().locks() > 1);
      Runnable mendRoots = cut(CASH_ROOT, DESCENT.get(1));
      releaseShares.run();
      return mendRoots;
    }

    private void strike(List<Victim> victims, Runnable mendRoots) throws IOException {
      List<Runnable> mends = new ArrayList<>(List.of(() -> {}, mendRoots));
      for (int hop = 2; hop < DESCENT.size(); hop++) {
        mends.add(cut(DESCENT.get(hop - 1), DESCENT.get(hop)));
      }
      for (Victim victim : victims) {
        victim.leader().pause();
        Instant paused = Instant.now();
        mends.removeFirst().run();
        if (victim.ledger().equals(CASH_ROOT)) {
          victim.await("has a new leader", LedgerStatus::isLeader);
        } else {
          victim.await("has refunded", status -> status.work().locks() == 0);
        }
        System.out.printf(
            "%-14s failed over in %,5d ms%n",
            victim.ledger(), Duration.between(paused, Instant.now()).toMillis());
      }
    }

    private CompletableFuture<Instant> whenTold(String reference) {
      CompletableFuture<Instant> told = new CompletableFuture<>();
      parties
          .client(DEEP)
          .follow(
              0,
              outcome -> {
                if (outcome.reference().equals(reference)) {
                  told.complete(Instant.now());
                }
              });
      return told;
    }

    private String sell(String reference, Instant deadline) {
      return parties.instruct(DEEP, InstructionRequest.deliver(reference, deadline), true).text();
    }

    private void buy(String reference, Instant deadline, String ticket) {
      parties.instruct(NEAR, InstructionRequest.receive(reference, deadline).ticket(ticket), true);
    }

    private Victim victim(LedgerName ledger) {
      NodeProcess leader = network.leader(ledger).orElseThrow();
      List<LedgerClient> survivors =
          network.processesOf(ledger).stream()
              .filter(process -> !process.equals(leader))
              .map(process -> ClientOptions.DEFAULT.pinnedTo(process.plan().replica()))
              .map(options -> connector.client(network.profile(ledger), options))
              .toList();
      survivors.forEach(client -> client.status(false).join());
      return new Victim(ledger, leader, survivors);
    }

    private Runnable cut(LedgerName one, LedgerName other) {
      return links.cut(network.processesOf(one), network.processesOf(other), false);
    }
  }
}
