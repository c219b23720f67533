package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Suspense;
import org.tidewater.api.json.Waiting;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;

/** An operator clears suspense in the console. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleSuspenseTest extends ConsoleFixture {
  @Test
  void aLostTradeIsShownAndAllocated() throws Exception {
    String backup = folder.resolve("alder.twb").toString();
    live.succeed("backup --ledger alder --to", backup);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      trading.awaitMoreSettled();
      trading.finish();
    }
    restore(ALDER, backup);
    live.succeed("rebuild --ledger alder --accept-local-loss --funds 0 --timeout 60");
    OperatorClient operator = live.client(ALDER).operator();
    Suspense before = operator.suspense(null).join();
    String hash = before.legs().getFirst().hash();

    signIn(ALDER, live.network().profile(ALDER).token());
    browser.sees("#old-profile", "takes no change from this profile");
    browser.sees("#suspense", hash);
    browser.fill("#suspense", "hash", hash, "account", LiveNetwork.ACCOUNT);
    browser.click("#suspense", "Allocate");
    browser.sees("#suspense", "the ledger lost its changes from");
    assertThat(operator.suspense(null).join().legCount()).isEqualTo(before.legCount());

    signInFromANewProfile(ALDER);
    browser.sees("#suspense", "that no neighbour saw are lost", hash);
    assertThat(browser.find("#suspense-decide").isDisplayed()).isFalse();
    browser.fill("#suspense", "hash", hash, "account", LiveNetwork.ACCOUNT);
    browser.click("#suspense", "Allocate");

    browser.eventually(() -> assertThat(browser.text("#suspense tbody")).doesNotContain(hash));
    assertThat(operator.suspense(null).join().legCount()).isEqualTo(before.legCount() - 2);
  }

  /** Only birch, which is gone, could say whether it paid in the books that were lost. */
  @Test
  @Order(Integer.MAX_VALUE)
  void whatNobodyCanAnswerForIsDecided() throws Exception {
    LedgerClient depository = live.client(MERIDIAN);
    depository.open("own").join();
    InstructionRequest owed =
        InstructionRequest.receive("owed", Instant.now().plusSeconds(3_600))
            .leg(SHARES, 7, "own")
            .build();
    String hash = Ticket.parse(depository.instruct(owed).join().ticket()).hash().toString();
    String backup = folder.resolve("meridian.twb").toString();
    live.succeed("backup --ledger meridian --to", backup);
    live.succeed("tolerances --ledger meridian --set CHF=3");
    LiveNetwork.await(
        "the backup is old", () -> live.succeed("tolerances --ledger caldera").contains("CHF"));
    LocalProcess.killAll(live.network().processesOf(BIRCH));
    restore(MERIDIAN, backup);
    String rebuild = "rebuild --ledger meridian --accept-local-loss --timeout 60";
    LiveNetwork.await(
        "it waits for birch",
        () -> live.fail(rebuild + " --wait 1").matches("(?s).*is being rebuilt.*birch.*"));
    live.succeed("excuse --ledger meridian --child birch --timeout 60");
    live.succeed(rebuild);

    signInFromANewProfile(MERIDIAN);
    browser.sees("#suspense", "Not heard yet: birch", hash, "Sought by meridian");
    decide("ab".repeat(32), "refunded");
    browser.sees("#suspense-decide", "with this hash is in suspense or held");
    decide(hash, "settled");
    browser.sees("#suspense-decide", "it can only be refunded");
    assertThat(depository.lookUp("owed").join().waiting().cause()).isEqualTo(Waiting.Cause.REBUILD);
    decide(hash, "refunded");

    browser.eventually(() -> assertThat(browser.find("#suspense-decide").isDisplayed()).isFalse());
    assertThat(depository.lookUp("owed").join().status()).isEqualTo(InstructionStatus.LOST);
    live.succeed("suspense decide --ledger meridian --as refunded", hash);
  }

  private static void signInFromANewProfile(LedgerName ledger) {
    String profile = folder.resolve(ledger + "-renewed.json").toString();
    live.succeed("new-profile --ledger " + ledger, "--out", profile);
    visit(ledger);
    browser.find("#profile").sendKeys(profile);
    browser.eventually(
        () -> assertThat(browser.find("[name=token]").getDomProperty("value")).isNotEmpty());
    browser.click("#sign-in", "Sign in");
    browser.sees("header", ledger.value());
    assertThat(browser.find("#old-profile").isDisplayed()).isFalse();
  }

  private static void decide(String hash, String outcome) {
    browser.eventually(
        () -> assertThat(browser.button("#suspense", "Decide").isEnabled()).isTrue());
    browser.fill("#suspense-decide", "hash", hash);
    browser.driver.executeScript(
        "arguments[0].value = arguments[1]", browser.find("#suspense-decide select"), outcome);
    browser.click("#suspense", "Decide");
  }

  private static void restore(LedgerName ledger, String backup) throws Exception {
    List<NodeProcess> replicas = live.network().processesOf(ledger);
    LocalProcess.killAll(replicas);
    for (NodeProcess replica : replicas) {
      NetworkFolder.deleteTree(replica.dataDirectory());
    }
    live.succeed(
        "restore --accept-local-loss" + (ledger.equals(ALDER) ? " --funds 0" : "") + " --from",
        backup,
        "--config",
        replicas.getFirst().home().resolve(NetworkFolder.CONFIG).toString());
    for (NodeProcess replica : replicas) {
      replica.start();
    }
  }
}
