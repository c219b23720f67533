package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CALDERA;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.await;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.replica.config.Tuning;
import org.tidewater.server.config.StoreSettings;

/** Performs docs/operate/object-store.md on running processes, with a real store. */
@Timeout(600)
class ObjectStoreRunbookTest {
  private static final String PAGE = "docs/operate/object-store.md";
  private static final int MOVES = 6_000;
  private static final Topology SHAPE =
      new Topology(
          List.of(
              new Member(MERIDIAN, LedgerKind.DEPOSITORY, null, null),
              new Member(CALDERA, LedgerKind.CENTRAL_BANK, null, null),
              new Member(ALDER, LedgerKind.INSTITUTION, MERIDIAN, CALDERA),
              new Member(BIRCH, LedgerKind.INSTITUTION, MERIDIAN, CALDERA)));
  private static final Settings SMALL_PAGES =
      new Settings(
          Ladder.DEFAULT,
          Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 1_024),
          Tuning.DEFAULT,
          Routing.DIRECT);

  private LiveNetwork live;

  @Test
  void postingsMoveToTheStoreAndAreStatedAndAuditedAndItsOutageStopsNoTrade(@TempDir Path folder)
      throws Exception {
    try (SeaweedFs store = new SeaweedFs(folder.resolve("store"));
        LiveNetwork started =
            LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), SHAPE, SMALL_PAGES);
        Terminal terminal = new Terminal(folder)) {
      live = started;
      move();
      List<String> movements = movementsIn(eventually("statement savings --ledger alder"));
      assertThat(movements).hasSize(MOVES);
      await(
          "they are on every disk",
          () -> replicas().stream().allMatch(replica -> filesOfPostings(replica) > 5));

      for (NodeProcess replica : replicas()) {
        connect(replica, store);
      }
      await(
          "the old files have gone",
          () -> replicas().stream().allMatch(replica -> filesOfPostings(replica) <= 2));
      assertThat(movementsIn(eventually("statement savings --ledger alder"))).isEqualTo(movements);
      auditABackup(folder);

      store.kill();
      try (Trading trading = live.trade(ALDER, BIRCH)) {
        live.fail("statement savings --ledger alder");
        await("the alarm is raised", () -> replicas().stream().anyMatch(this::findsTheStoreOut));
        trading.awaitMoreSettled();
      }

      store.start();
      assertThat(movementsIn(eventually("statement savings --ledger alder"))).isEqualTo(movements);
      await("the alarm has ended", () -> replicas().stream().noneMatch(this::findsTheStoreOut));
      terminal.follow(Manual.read(PAGE));
      live.network().checkNoneCrashed();
    }
  }

  private void move() {
    live.client(ALDER).open("savings").join();
    for (int first = 0; first < MOVES; first += 1_000) {
      live.client(ALDER)
          .move(
              IntStream.range(first, first + 1_000)
                  .mapToObj(n ->
                      MoveRequest.of(
                          "a-move-with-a-long-reference-" + n,
                          LiveNetwork.ACCOUNT,
                          "savings",
                          LiveNetwork.CASH,
                          1))
                  .toList())
          .join()
          .forEach(ItemResult::orThrow);
    }
  }

  private void connect(NodeProcess replica, SeaweedFs store) throws Exception {
    Matcher example =
        Pattern.compile("```json(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Manual.CHECKOUT.resolve(PAGE)));
    assertThat(example.find()).isTrue();
    WholeFile.save(
        replica.home().resolve(StoreSettings.FILE),
        example.group(1).replace("https://s3.example", store.endpoint()).replace("200000", "1"));
    replica.kill();
    replica.start();
    live.awaitWhole();
  }

  private void auditABackup(Path folder) {
    String backup = folder.resolve("alder.twb").toString();
    String export = folder.resolve("alder.twa").toString();
    live.succeed("backup --ledger alder --to", backup);
    live.succeed(
        "restore --from",
        backup,
        "--config",
        replicas().getFirst().home().resolve(NetworkFolder.CONFIG).toString(),
        "--export",
        export);
    assertThat(live.succeed("audit verify", export)).contains("VERIFIED");
  }

  /** A store that has just started answers with errors for a while. */
  private String eventually(String command) throws InterruptedException {
    List<CommandRun> runs = new ArrayList<>();
    await(command, () -> runs.add(live.run(command)) && runs.getLast().exitCode() == 0);
    return runs.getLast().out();
  }

  private static List<String> movementsIn(String statement) {
    return statement.lines().filter(line -> line.startsWith("movement,")).toList();
  }

  private boolean findsTheStoreOut(NodeProcess replica) {
    return live.network()
        .survey()
        .client(ALDER, replica.plan().replica())
        .metrics()
        .exceptionally(_ -> "")
        .join()
        .lines()
        .anyMatch(line -> line.contains("store_unreachable") && line.endsWith(" 1.0"));
  }

  private static int filesOfPostings(NodeProcess replica) {
    File host =
        replica.dataDirectory().resolve(replica.plan().loops().getFirst().host().value()).toFile();
    return requireNonNull(host.list((_, name) -> name.startsWith("postings-"))).length;
  }

  private List<NodeProcess> replicas() {
    return live.network().processesOf(ALDER);
  }
}
