package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;

/** An operator clears suspense in the console. */
@Timeout(300)
class ConsoleSuspenseTest extends ConsoleFixture {
  @Test
  void aLostTradeIsShownAndAllocated() throws Exception {
    String backup = folder.resolve("alder.twb").toString();
    live.succeed("backup --ledger alder --to", backup);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      trading.awaitMoreSettled();
      trading.finish();
    }
    rebuildFrom(backup);
    OperatorClient operator = live.client(ALDER).operator();
    Suspense before = operator.suspense(null).join();
    String hash = before.legs().getFirst().hash();

    signIn(ALDER, live.network().profile(ALDER).token());
    browser.sees("#suspense", "that no neighbour saw are lost", hash);
    assertThat(browser.find("#suspense-decide").isDisplayed()).isFalse();
    intercept(
        "/suspense($|[?])",
        "Response.json({...await (await send()).json(), held: [{hash: 'a', child: 'fund'}]})",
        Integer.MAX_VALUE);
    browser.fill("#suspense", "hash", hash, "account", LiveNetwork.ACCOUNT);
    browser.click("#suspense", "Allocate");

    browser.eventually(() -> assertThat(browser.text("#suspense tbody")).doesNotContain(hash));
    assertThat(operator.suspense(null).join().legCount()).isEqualTo(before.legCount() - 2);
    decideWhatOnlyThePageThinksIsHeld();
  }

  /** A real held record takes a second lost ledger. The refusal shows that the word arrived. */
  private static void decideWhatOnlyThePageThinksIsHeld() {
    String hash = "ab".repeat(32);
    browser.sees("#suspense", "Held for fund");
    browser.fill("#suspense-decide", "hash", hash, "outcome", "refunded");
    browser.click("#suspense", "Decide");
    browser.sees("#suspense-decide", "with this hash is in suspense or held");
  }

  private static void rebuildFrom(String backup) throws Exception {
    List<NodeProcess> replicas = live.network().processesOf(ALDER);
    LocalProcess.killAll(replicas);
    for (NodeProcess replica : replicas) {
      NetworkFolder.deleteTree(replica.dataDirectory());
    }
    live.succeed(
        "restore --accept-local-loss --from",
        backup,
        "--config",
        replicas.getFirst().home().resolve(NetworkFolder.CONFIG).toString());
    for (NodeProcess replica : replicas) {
      replica.start();
    }
    live.succeed("rebuild --ledger alder --accept-local-loss --timeout 60");
  }
}
