package org.tidewater.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.files.instruct.SetupFiles;
import org.tidewater.files.iso.Aliases;

/** Whoever loads an opening position, and from whatever file, it is booked once. */
@Timeout(300)
class OpeningPositionsTest {
  private static final String LOAD = "load positions --ledger alder --from " + ACCOUNT;

  @TempDir static Path folder;
  @AutoClose private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
  }

  @Test
  void neitherAColleagueNorAnotherFileBooksItAgainEvenOnceItIsSpent() throws IOException {
    String colleague = folder.resolve("colleague.json").toString();
    live.succeed("credential issue --ledger alder colleague --role operator --out", colleague);
    String file = positions("once,USD,7.00");
    live.succeed(LOAD, file);
    live.succeed("move --ledger alder --from once --asset USD --amount 7 --to " + ACCOUNT);

    var again = List.of("load", "positions", file, "--from", ACCOUNT, "--profile", colleague);
    assertThat(CommandRun.of(again).err()).contains("0 not done");
    live.succeed(LOAD, write("account,asset,amount,reference\nonce,USD,7,mine\n"));
    assertThat(live.fail(LOAD, write("account,asset,amount,reference\nonce,USD,8,other\n")))
        .contains("position_conflict");
    assertThat(live.fail(LOAD, positions("once,USD,8"))).contains("1 not done");

    assertThat(cents("once")).isZero();
  }

  @Test
  void anAccountThatHoldsTheAssetTakesNone() throws IOException {
    live.succeed("open --ledger alder holder");
    live.succeed("move --ledger alder --to holder --asset USD --amount 3 --from " + ACCOUNT);

    assertThat(live.fail(LOAD, positions("holder,USD,3"))).contains("position_conflict");
    assertThat(cents("holder")).isEqualTo(300);
  }

  @Test
  void aRunThatWasRefusedBarsNoLaterOne() throws IOException {
    String file = positions("later,USD,5");
    assertThat(live.fail("load positions --ledger alder --from background", file))
        .contains("has sub-accounts");

    live.succeed("open --ledger alder later poor");
    String reference = SetupFiles.referenceOf("opening", "later", "USD");
    var refused = List.of(MoveRequest.of(reference, "poor", "later", CASH, 500));
    assertThat(live.client(ALDER).move(refused).join().getFirst().error()).isNotNull();

    live.succeed(LOAD, file);
    live.succeed(LOAD, file);
    assertThat(cents("later")).isEqualTo(500);
  }

  @Test
  void anAliasMeansItsAccountAndOpensNone() throws IOException {
    String file = positions(Aliases.of("long/path") + ",USD,2");
    assertThat(live.fail(LOAD, file)).contains("no open account has this alias");

    live.succeed("open --ledger alder long/path");
    live.succeed(LOAD, file);
    assertThat(cents("long/path")).isEqualTo(200);
  }

  @Test
  void aCorrectedFigureWaitsOnlyOnceTheWrongOneIsRejected() throws IOException {
    String load = "load positions --ledger birch --from " + ACCOUNT;
    String checker = folder.resolve("checker.json").toString();
    live.succeed("credential issue --ledger birch checker --role operator --out", checker);
    live.succeed("four-eyes --ledger birch --moves");
    assertThat(live.fail(load, positions("fund,USD,1000")))
        .contains("waits: this waits for a second person");

    String corrected = positions("fund,USD,100");
    assertThat(live.fail(load, corrected)).contains("reference_conflict");

    String id = live.client(BIRCH).approvals().waiting(null).join().approvals().getFirst().id();
    var _ = CommandRun.of(List.of("reject", id, "--profile", checker));
    assertThat(live.fail(load, corrected)).contains("waits: this waits for a second person");
    assertThat(live.client(BIRCH).approvals().waiting(null).join().approvals()).hasSize(1);
  }

  private static long cents(String account) {
    return live
        .client(ALDER)
        .balances(BalanceRequest.TOTALS.withAccount(account))
        .join()
        .totals()
        .stream()
        .mapToLong(BalancePage.Holding::balanceUnits)
        .sum();
  }

  private static String positions(String row) throws IOException {
    return write("account,asset,amount\n" + row + "\n");
  }

  private static String write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "rows", ".csv"), text).toString();
  }
}
