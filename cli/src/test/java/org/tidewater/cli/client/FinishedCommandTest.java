package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.live.LiveNetwork;

@Timeout(180)
class FinishedCommandTest {
  @Test
  void listsTradesAndMovesByAccountAndADeskSeesOnlyWhatLiesWhollyInItsTree(@TempDir Path folder)
      throws Exception {
    try (LiveNetwork live = LiveNetwork.start(folder.resolve("network"))) {
      live.client(LiveNetwork.ALDER).open(List.of("desk/a", "desk/b", "other")).join();
      String move = "move --ledger alder --asset USD --amount 5.00 --reference ";
      live.succeed(move + "in --from " + LiveNetwork.ACCOUNT + " --to desk/a");
      live.succeed(move + "within --from desk/a --to desk/b");
      live.succeed(
          "transfer --ledger alder --reference gone --to desk/b --asset USD --amount 1.00");
      live.succeed("cancel --ledger alder gone");
      Path profile = folder.resolve("desk.json");
      live.succeed(
          "credential issue desk --ledger alder --role reader --account desk --out",
          profile.toString());

      assertThat(references(live.succeed("finished --ledger alder desk")))
          .containsExactly("gone", "within", "in");
      assertThat(references(live.succeed("finished --ledger alder desk/a")))
          .containsExactly("within", "in");
      assertThat(references(live.succeed("finished --profile", profile.toString())))
          .containsExactly("gone", "within");
      assertThat(live.succeed("finished --ledger alder other")).isEmpty();
      assertThat(live.succeed("finished --ledger alder desk --to 2020-01-01")).isEmpty();
      assertThat(live.fail("finished --ledger alder nowhere")).contains("unknown_account");
    }
  }

  private static List<String> references(String listing) {
    return listing.lines().map(line -> line.substring(line.lastIndexOf(' ') + 1)).toList();
  }
}
