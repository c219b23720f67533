package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.PortLease;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.trust.Known;

/** A fund joins after its institution's backup, and the institution loses every record of that. */
@Timeout(300)
class ForgottenFundTest {
  @TempDir Path folder;

  @Test
  void itServesNobodyBeforeTheFundHasRemindedItOrIsGivenUp() throws Exception {
    try (PortLease ports = new PortLease();
        LiveNetwork live =
            LiveNetwork.start(folder.resolve("machines"), ShutOutTest.SHAPE, Settings.DEFAULT)) {
      ports.take(6);
      live.awaitWhole();
      Path backup = folder.resolve("alder.twb");
      live.succeed("backup --ledger alder --timeout 60 --to", backup.toString());
      try (LocalNetwork fund = LocalNetwork.open(admitFund(live, ports))) {
        NodeProcess one = fund.processesOf(new LedgerName("fund")).getFirst();
        try {
          one.start();
          File known = one.home().resolve(Known.FOLDER).toFile();
          await("it has a pass", () -> String.join(" ", known.list()).contains(".pass"));

          restore(live, backup);
          await("it asks the fund", () -> asksFund(live));
          assertThat(live.run("condition --ledger alder --json").out())
              .doesNotContain("\"restored\"");

          one.kill();
          restore(live, backup);
          await("it misses a fund", () -> missesFund(live));
          await("the fund is given up", () -> giveUpFund(live));
          live.succeed("condition --ledger alder --wait");
          one.start();
          await("it must be told again", () -> needsCount(live));
          assertThat(live.fail("rebuild --ledger alder --accept-local-loss")).contains("--funds N");
          assertThat(live.fail("rebuild --ledger alder --accept-local-loss --funds 0"))
              .contains("know of 1 already");
          live.fail("rebuild --ledger alder --accept-local-loss --funds 1 --wait 2");
          await("it asks the fund", () -> asksFund(live));
        } finally {
          fund.stop();
        }
      }
    }
  }

  private Path admitFund(LiveNetwork live, PortLease ports) throws IOException {
    Path introduction =
        Files.writeString(folder.resolve("alder.json"), live.succeed("introduce --ledger alder"));
    List<String> free = Stream.generate(() -> ports.next().toString()).limit(6).toList();
    Path fund = folder.resolve("fund");
    live.succeed(
        "join --host-cores 1 --name fund --role institution --hosts",
        String.join(",", free.get(0), free.get(2), free.get(4)),
        "--parent",
        introduction.toString(),
        "--dir",
        fund.toString());
    live.succeed("admit --ledger alder", fund.resolve("for-alder.json").toString());
    return fund;
  }

  private static void restore(LiveNetwork live, Path backup) throws IOException {
    List<NodeProcess> replicas = live.network().processesOf(LiveNetwork.ALDER);
    for (NodeProcess process : replicas) {
      process.kill();
      NetworkFolder.deleteTree(process.dataDirectory());
      NetworkFolder.deleteTree(process.home().resolve(Known.FOLDER));
    }
    Path config = replicas.getFirst().home().resolve(NetworkFolder.CONFIG);
    live.succeed(
        "restore --accept-local-loss --funds 1 --from",
        backup.toString(),
        "--config",
        config.toString());
    for (NodeProcess process : replicas) {
      process.start();
    }
  }

  private static boolean missesFund(LiveNetwork live) {
    return IntStream.range(0, 3)
        .mapToObj(replica -> live.run("condition --ledger alder --replica " + replica).out())
        .anyMatch(said -> said.contains("a fund joined after these books"));
  }

  private static boolean needsCount(LiveNetwork live) {
    return IntStream.range(0, 3)
        .mapToObj(replica -> live.run("condition --ledger alder --replica " + replica).out())
        .anyMatch(said -> said.contains("it needs the number of all the funds"));
  }

  /** Only the leader takes it, and a new leader must be told again. */
  private static boolean giveUpFund(LiveNetwork live) {
    for (int replica = 0; replica < 3; replica++) {
      var _ = live.run("vouch --accept-local-loss --funds 0 --ledger alder --replica " + replica);
    }
    return live.run("condition --ledger alder --json").out().contains("\"restored\"");
  }

  private static boolean asksFund(LiveNetwork live) {
    return live.run("condition --ledger alder").out().contains("their links: fund\n");
  }
}
