package org.tidewater.rigs.scenario.large;

import static org.tidewater.rigs.scenario.large.Checks.millisOf;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.tidewater.api.client.StatementRequest;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.cli.operate.BackupDirectory;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.holding.Instruments;
import org.tidewater.replica.backup.BackupFolder;
import org.tidewater.server.config.Heap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times all that an operator or a desk waits for, as one ledger's history grows. */
@Command(
    name = "long-day",
    description = "Lets one ledger's history grow, and checks that nothing gets slower with it.")
public final class LongDay extends Subcommand {
  private static final Polling PATIENCE = new Polling(Duration.ofMinutes(10));
  private static final int ROWS = 100;
  private static final int ROWS_MILLIS = 200;
  private static final int RESTART_MILLIS = 15_000;
  private static final int REJOIN_MILLIS = 60_000;
  private static final int BUSY_RATE = 2_000;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      description = "Each with a holding. Default: 100000.")
  int accounts = 100_000;

  @Option(
      names = "--sides",
      paramLabel = "N",
      split = ",",
      description =
          "It stops to measure when so many sides of trades have settled. Default: 300000,3000000.")
  List<Long> stops = List.of(300_000L, 3_000_000L);

  @Option(names = "--heap", paramLabel = "MIB", description = "Of each replica. Default: 2048.")
  int heapMib = 2_048;

  @Option(names = "--blocks", description = "Funds the accounts by blocks, and not by a move each.")
  boolean blocks;

  private final Checks checks = new Checks(line -> out().println(line));

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireWithin("--accounts", accounts, LargeInstitution.BATCH, 100_000_000);
    require(accounts % LargeInstitution.BATCH == 0, "--accounts must be whole thousands");
    requireWithin("--heap", heapMib, 128, 1 << 20);
    Settings settings =
        Settings.DEFAULT.withLimitsAtLeast(
            Map.of(Limit.ACCOUNTS, 2 * accounts, Limit.MEMORY_MIB, (int) Heap.heldMib(heapMib)));
    try (LargeInstitution large = new LargeInstitution(heapMib, settings)) {
      checks.say("Starting nine replicas in " + large.network.folder().path());
      large.network.startAndAwait(checks::say);
      RetailBook book = new RetailBook(large, accounts);
      book.stockUp();
      checks.say(
          "opened %,d accounts a second".formatted(accounts * 1_000L / millisOf(book::open)));
      checks.say(
          "funded %,d accounts a second"
              .formatted(accounts * 1_000L / millisOf(blocks ? book::fundByBlocks : book::fund)));
      for (long sides : stops) {
        measureAt(sides, large, book);
      }
      large.finish();
    }
    return checks.finish();
  }

  private void measureAt(long sides, LargeInstitution large, RetailBook book)
      throws IOException, InterruptedException {
    String quiet = "quiet-" + sides;
    grow(large, book, sides, quiet + "/account");
    NodeProcess leader = large.leader();
    checks.say(
        "        its tables count %,.0f MiB, and its heap holds %,.0f"
            .formatted(
                large.metric(leader, "memory_used_bytes") / (1 << 20),
                large.metric(leader, "process_heap_after_gc_bytes") / (1 << 20)));
    try (Writers writers = new Writers(large.client, BUSY_RATE, book::topUp)) {
      for (String account : List.of(quiet + "/account", quiet)) {
        timeRows(
            "a statement of " + account,
            () -> large.client.history().statement(StatementRequest.of(account)));
        timeRows(
            "the finished instructions of " + account,
            () -> large.client.history().finished(account, null, null, Consistency.FRESH));
      }
      backUp(large);
      NodeProcess follower = large.follower();
      follower.kill();
      boolean isLarge = accounts > Limits.DEFAULT.accounts();
      timeStart(large, follower, "a restart", isLarge ? REJOIN_MILLIS : RESTART_MILLIS);
      follower.kill();
      NetworkFolder.deleteTree(follower.dataDirectory());
      timeStart(large, follower, "a start with an empty disk", REJOIN_MILLIS);
      checks.say(
          "        its older postings took %,d ms more"
              .formatted(
                  millisOf(() ->
                      PATIENCE.poll(
                          () -> large.clientOf(follower).status(false).join().alarms(),
                          alarms -> !alarms.containsKey(Remedies.HISTORY_INCOMPLETE)))));
      checks.check(
          writers.failed() == 0,
          "%,d writes were answered meanwhile, and %,d failed",
          writers.done(),
          writers.failed());
    }
  }

  /** The quiet account's rows are spread over all the new history. */
  private void grow(LargeInstitution large, RetailBook book, long sides, String quiet)
      throws IOException, InterruptedException {
    large.client.open(quiet).join();
    long before = book.sides();
    LongStream.Builder waits = LongStream.builder();
    long millis =
        millisOf(() -> {
          for (int row = 1; row <= ROWS; row++) {
            long due = before + (sides - before) * row / ROWS;
            LongStream.of(book.trade(Math.max(1, due - book.sides()))).forEach(waits);
            large
                .client
                .move(
                    MoveRequest.of(
                        quiet + row, LargeInstitution.MAIN, quiet, Instruments.CURRENCY, 1))
                .join();
          }
        });
    long[] sorted = waits.build().sorted().toArray();
    checks.say(
        "At %,d sides, after %,d a second with a p99 of %,d ms:"
            .formatted(
                book.sides(),
                (book.sides() - before) * 1_000 / millis,
                sorted[sorted.length * 99 / 100]));
  }

  private void timeRows(String what, Supplier<CompletableFuture<InputStream>> read)
      throws IOException, InterruptedException {
    long[] millis = new long[5];
    for (int i = 0; i < millis.length; i++) {
      millis[i] = millisOf(() -> Checks.drain(read.get()));
    }
    long first = millis[0];
    Arrays.sort(millis);
    long median = millis[millis.length / 2];
    checks.check(
        median <= ROWS_MILLIS,
        "%s, with %d rows, took %,d ms at first and %,d at the median",
        what,
        ROWS,
        first,
        median);
  }

  private void backUp(LargeInstitution large) throws IOException, InterruptedException {
    Path path = Files.createDirectories(large.network.folder().path().resolve("backups"));
    BackupFolder folder = BackupDirectory.at(path);
    for (String which : List.of("a backup of all that", "the next")) {
      Path file = path.resolve(folder.nextName(LargeInstitution.NAME));
      long millis =
          millisOf(() -> {
            try (InputStream in =
                large.client.operator().backUp(folder.newestToken(LargeInstitution.NAME)).join()) {
              Files.copy(in, file);
            }
          });
      checks.say(
          "        %s took %,d ms, for %,d bytes".formatted(which, millis, Files.size(file)));
    }
  }

  private void timeStart(LargeInstitution large, NodeProcess replica, String what, int mostMillis)
      throws IOException, InterruptedException {
    long millis =
        millisOf(() -> {
          replica.start();
          PATIENCE.poll(() -> large.network.isCaughtUp(replica), caughtUp -> caughtUp);
        });
    checks.check(millis <= mostMillis, "%s took %,d ms", what, millis);
  }
}
