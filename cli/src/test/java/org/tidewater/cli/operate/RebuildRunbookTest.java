package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.generate.Networks;

/** The runbook's rebuild, as written, on running processes. */
@Timeout(300)
class RebuildRunbookTest {
  private static final Pattern HASH = Pattern.compile("(?m)^[0-9a-f]{64}");

  @Test
  void anOldBackupIsRebuiltAndItsSuspenseAllocated(@TempDir Path folder) throws Exception {
    try (LiveNetwork live =
            LiveNetwork.start(
                folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT);
        Terminal terminal = new Terminal(folder)) {
      trade(live);
      live.succeed("counterparty exchange");
      follow(terminal, "backups", "Back up");
      trade(live);
      String balances = "balances --ledger alder " + LiveNetwork.ACCOUNT;
      String before = live.succeed(balances);
      assertThat(live.succeed("rebuild --ledger alder")).contains("Nothing was rebuilt");

      follow(terminal, "backups", "Restore a backup");
      terminal.type("./tidewater up");
      live.adoptProcesses();
      assertThat(live.fail("rebuild --ledger alder")).contains("add --accept-local-loss");
      assertThat(follow(terminal, "disaster", "Rebuild a ledger")).contains("alder is rebuilt");

      assertThat(live.fail(balances)).contains("in suspense");
      assertThat(live.succeed(balances + " --as-it-stands")).contains("may lack a settlement");
      String export = folder.resolve("alder.audit").toString();
      live.succeed("audit export --ledger alder", export);
      assertThat(live.succeed("audit verify", export)).contains("VERIFIED with debits in suspense");
      String hashes =
          HASH.matcher(follow(terminal, "disaster", "After a loss"))
              .results()
              .map(MatchResult::group)
              .distinct()
              .collect(Collectors.joining(" "));
      assertThat(live.fail("suspense allocate --ledger alder --to nowhere " + hashes))
          .contains("no such account");
      String allocate =
          "suspense allocate --ledger alder --to " + LiveNetwork.ACCOUNT + " " + hashes;
      live.succeed(allocate + " --side credit");
      assertThat(live.fail(balances)).contains("in suspense");
      live.succeed(allocate);
      live.succeed("clear-alarms --ledger alder");
      assertThat(live.fail("resume --ledger alder")).contains("--confirm-cards");
      assertThat(live.succeed("resume --ledger alder --confirm-cards"))
          .contains("drops no posting");
      assertThat(live.succeed(balances)).isEqualTo(before);
      trade(live);

      recoverFromAKeeperThatWasBehind(live);
    }
  }

  /** The old machines' marks survive, and are past the keeper's run. */
  private static void recoverFromAKeeperThatWasBehind(LiveNetwork live) throws Exception {
    live.network().awaitCovered();
    LocalProcess.killAll(live.network().keepers());
    live.succeed("open --ledger birch --timeout 120 opened/last");
    LocalProcess.killAll(live.network().processesOf(BIRCH));

    try {
      assertThat(live.fail("recover --ledger birch --wait 120"))
          .contains("none of their disks holds", "run this again with --accept-local-loss");
      assertThat(live.succeed("recover --ledger birch --accept-local-loss --funds 0 --rebuild"))
          .contains("After a loss");
    } finally {
      live.adoptProcesses();
    }
    live.succeed("clear-alarms --ledger birch");
    assertThat(live.succeed("resume --ledger birch --confirm-cards --postings-days 400"))
        .isEqualToIgnoringNewLines("birch is resumed");
    trade(live);
  }

  private static void trade(LiveNetwork live) throws Exception {
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      trading.awaitMoreSettled();
      trading.finish();
    }
  }

  private static String follow(Terminal terminal, String page, String heading) throws IOException {
    return terminal.follow(Manual.read("docs/operate/" + page + ".md").under(heading));
  }
}
