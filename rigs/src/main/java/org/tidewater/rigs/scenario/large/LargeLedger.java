package org.tidewater.rigs.scenario.large;

import static org.tidewater.rigs.scenario.large.Checks.drain;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.holding.Instruments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Fills a ledger to its limits, and does to it everything that looks at the whole of it. */
@Command(
    name = "large-ledger",
    description = "Fills one ledger to its limits, and checks that it neither stalls nor dies.")
public final class LargeLedger extends Subcommand {
  private static final int HOLD_MILLIS = 50;
  private static final int SMALL_HEAP_MIB = 396;
  private static final Settings SETTINGS = Settings.DEFAULT.withTuning(LargeInstitution.SHORT_LOG);
  private static final int BLOCKS = 1_000;
  private static final Polling PATIENCE = new Polling(Duration.ofMinutes(3));

  @Option(names = "--accounts", paramLabel = "N", description = "Default: 2000000.")
  int accounts = 2_000_000;

  @Option(names = "--instructions", paramLabel = "N", description = "Left open. Default: 200000.")
  int instructions = 200_000;

  @Option(names = "--heap", paramLabel = "MIB", description = "Of each replica. Default: 3072.")
  int heapMib = 3_072;

  @Option(names = "--rate", paramLabel = "N", description = "Writes a second. Default: 2000.")
  int rate = 2_000;

  private final Checks checks = new Checks(line -> out().println(line));

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--accounts", accounts, LargeInstitution.BATCH, 20_000_000);
    requireWithin(
        "--instructions", instructions, 0, Math.min(accounts, Limits.DEFAULT.openInstructions()));
    require(
        accounts % LargeInstitution.BATCH == 0 && instructions % LargeInstitution.BATCH == 0,
        "--accounts and --instructions must be whole thousands");
    requireWithin("--heap", heapMib, 128, 1 << 20);
    requireWithin("--rate", rate, 1, 20_000);
    try (LargeInstitution large = new LargeInstitution(heapMib, SETTINGS)) {
      start(large);
      fill(large);
      work(large);
      large.finish();
    }
    try (LargeInstitution large = new LargeInstitution(SMALL_HEAP_MIB, SETTINGS)) {
      start(large);
      floodWithBlocks(large);
      large.finish();
    }
    return checks.finish();
  }

  private void start(LargeInstitution large) throws IOException, InterruptedException {
    checks.say("Starting nine replicas in " + large.network.folder().path());
    large.network.startAndAwait(checks::say);
  }

  private void fill(LargeInstitution large) throws IOException {
    Instant start = Instant.now();
    // One more, from which the others are funded.
    large
        .client
        .operator()
        .raiseLimit("accounts", Math.max(accounts, Limits.DEFAULT.accounts()) + 1)
        .join();
    large.open(accounts, LargeInstitution::account);
    large.fund(accounts);
    large.offerSales(instructions);
    NodeProcess leader = large.leader();
    checks.check(
        openInstructions(large) == instructions,
        "took %,d accounts of four holdings and %,d open instructions in %d s: %,.0f MiB of a limit of %,.0f, in a heap of %,d",
        accounts,
        instructions,
        secondsSince(start),
        large.metric(leader, "memory_used_bytes") / (1 << 20),
        large.metric(leader, "memory_limit_bytes") / (1 << 20),
        heapMib);
  }

  private void work(LargeInstitution large) throws IOException, InterruptedException {
    NodeProcess leader = large.leader();
    LedgerClient client = large.clientOf(leader);
    int term = client.status(false).join().term();
    try (Writers writers = new Writers(large.client, rate, Writers.amongAccounts(accounts))) {
      Thread.sleep(Duration.ofSeconds(10)); // Compiles the writes' path.
      time(large, "the writes alone", () -> Thread.sleep(Duration.ofSeconds(5)));
      time(large, "a state hash", () -> client.status(true).join());
      time(large, "a backup", () -> drain(client.operator().backUp()));
      time(large, "an audit export", () -> drain(client.history().auditExport(Consistency.FRESH)));
      BalanceRequest leaves = BalanceRequest.TOTALS.withLevels(AccountPath.MAX_SEGMENTS);
      time(large, "a page of balances", () -> client.balances(leaves).join());
      time(large, "the largest pages", () -> readLargestPages(client));
      time(large, "all balances", () -> drain(client.snapshots().balancesDocument(leaves)));
      time(large, "all instructions", () -> client.snapshots().instructions(InstructionFilter.ALL));
      time(large, "all locks", () -> client.snapshots().locks(BalanceRequest.TOTALS));
      time(large, "a snapshot", () -> causeSnapshot(large, leader));
      catchUp(large, writers);
      checks.check(
          writers.failed() == 0,
          "%,d writes were answered and %,d failed",
          writers.done(),
          writers.failed());
    }
    checks.check(client.status(false).join().term() == term, "there was no election");
  }

  /**
   * Of instructions, of events, and of balances at each level, since small groups are summed when
   * read.
   */
  private static void readLargestPages(LedgerClient client) {
    for (int levels = 0; levels <= AccountPath.MAX_SEGMENTS; levels++) {
      client
          .balances(BalanceRequest.TOTALS.withLevels(levels).withLimit(Wire.MAX_PAGE_SIZE))
          .join();
    }
    client.desk().open(InstructionFilter.ALL, null, Wire.MAX_PAGE_SIZE).join();
    client.events(0, Wire.MAX_PAGE_SIZE).join();
  }

  /** Two, since the first may have been frozen before this began. */
  private void causeSnapshot(LargeInstitution large, NodeProcess leader) {
    double before = large.metric(leader, "host_snapshots");
    while (large.metric(leader, "host_snapshots") < before + 2) {
      large.open(Math.min(accounts, 100 * LargeInstitution.BATCH), LargeInstitution::account);
    }
  }

  private void catchUp(LargeInstitution large, Writers writers)
      throws IOException, InterruptedException {
    NodeProcess follower = large.follower();
    follower.kill();
    Path old = follower.home().resolve("old-data");
    Files.move(follower.dataDirectory(), old);
    rejoin(large, follower, writers, "an empty disk");
    follower.kill();
    NetworkFolder.deleteTree(follower.dataDirectory());
    Files.move(old, follower.dataDirectory());
    rejoin(large, follower, writers, "an old disk");
  }

  private void rejoin(LargeInstitution large, NodeProcess follower, Writers writers, String disk)
      throws IOException, InterruptedException {
    long copiesBefore = copies(follower);
    long writesBefore = writers.done();
    Instant start = Instant.now();
    follower.start();
    time(
        large,
        "a copy to " + disk,
        () -> PATIENCE.poll(() -> large.network.isCaughtUp(follower), caughtUp -> caughtUp));
    long copies = copies(follower) - copiesBefore;
    checks.check(
        large.network.isCaughtUp(follower) && copies <= 1,
        "%s caught up in %d s with %d copy, while %,d writes went on",
        disk,
        secondsSince(start),
        copies,
        writers.done() - writesBefore);
  }

  private static long copies(NodeProcess replica) throws IOException {
    try (Stream<String> lines = Files.lines(replica.log())) {
      return lines.filter(line -> line.contains("copying from replica")).count();
    }
  }

  /** Blocks as large as may be, of accounts with the longest names. */
  private void floodWithBlocks(LargeInstitution large) throws IOException, InterruptedException {
    String group = ("x".repeat(64) + "/").repeat(AccountPath.MAX_SEGMENTS - 1);
    large.open(LargeInstitution.BATCH, number -> group + number);
    var shares = LargeInstitution.shares(LargeInstitution.batchFrom(0, number -> group + number));
    int taken = 0;
    int putOff = 0;
    for (int block = 0; block < BLOCKS; block++) {
      InstructionRequest sale =
          InstructionRequest.deliver("block-" + block, large.deadline)
              .block(LargeInstitution.ASSETS.getLast(), shares)
              .block(Instruments.CURRENCY, shares)
              .build();
      ApiError error = large.client.offer(List.of(sale)).join().getFirst().error();
      taken += error == null ? 1 : 0;
      putOff += error != null && error.code() == ErrorCode.OVERLOADED ? 1 : 0;
    }
    checks.check(
        taken > 0 && taken + putOff == BLOCKS,
        "in a heap of %d MiB, %d blocks of 2,000 allocations were taken and %d got a 429",
        SMALL_HEAP_MIB,
        taken,
        putOff);
    large.network.checkNoneCrashed();
    large.network.stop();
    large.network.startAndAwait(checks::say);
    checks.check(
        openInstructions(large) == taken, "all three replicas came back with them after a kill");
    NodeProcess follower = large.follower();
    follower.kill();
    NetworkFolder.deleteTree(follower.dataDirectory());
    large.network.startAndAwait(checks::say);
    checks.check(large.network.isCaughtUp(follower), "one with an empty disk copied them");
  }

  private static long openInstructions(LargeInstitution large) {
    return large.clientOf(large.leader()).status(false).join().work().openInstructions();
  }

  private void time(LargeInstitution large, String what, Checks.Work work)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    NodeProcess leader = large.leader();
    try (LatencyProbe latencyProbe = large.probe(leader)) {
      work.run();
      LatencyProbe.Slowest slowest = latencyProbe.stop(large.collectorLog(leader.plan()));
      checks.check(
          slowest.heldMillis() <= HOLD_MILLIS,
          "%-24s took %,7d ms; the leader's loop was held for %,3d ms at most, or %,3d with the collector",
          what,
          Duration.between(start, Instant.now()).toMillis(),
          slowest.heldMillis(),
          slowest.withCollectorMillis());
    }
  }

  private static long secondsSince(Instant start) {
    return Duration.between(start, Instant.now()).toSeconds();
  }
}
