package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CALDERA;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;

/** A command exits 0 only if it did what was asked, and 2 if it could never have. */
@Timeout(300)
class ExitCodesTest {
  private static final String SALE =
      "instruct --ledger alder --account %s --isin %s --quantity 1 --amount 1.00 --currency USD"
          .formatted(ACCOUNT, SHARES);

  @TempDir static Path folder;
  @AutoClose static LiveNetwork live;

  private final Instant deadline = Instant.now().plusSeconds(3_600);

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
  }

  @Test
  void aCancelOrAHoldFailsWhileTheTradeMayStillSettle() throws IOException, InterruptedException {
    String ticket =
        live.client(BIRCH)
            .instruct(InstructionRequest.receive("due", deadline).leg(CASH, 1, ACCOUNT).build())
            .join()
            .ticket();
    LedgerClient alder = live.client(ALDER);
    alder
        .instruct(
            InstructionRequest.deliver("due", deadline)
                .leg(CASH, 1, ACCOUNT)
                .ticket(ticket)
                .hold(true)
                .build())
        .join();
    live.network().pause(CALDERA);
    try {
      assertThat(alder.desk().release("due").join().status()).isEqualTo(InstructionStatus.LOCKED);
      assertThat(live.fail("hold --ledger alder --timeout 3 due")).contains("may still settle");
      assertThat(live.fail("cancel --ledger alder --timeout 3 due")).contains("may still settle");
    } finally {
      live.network().resume(CALDERA);
      live.awaitWhole();
    }
  }

  @Test
  void aReleaseThatSettlesItsTradeSucceeds() {
    LedgerClient alder = live.client(ALDER);
    alder.open("inner").join();
    String ticket =
        alder
            .instruct(
                InstructionRequest.receive("get", deadline)
                    .leg(CASH, 1, "inner")
                    .internal(0)
                    .build())
            .join()
            .ticket();
    alder
        .instruct(
            InstructionRequest.deliver("give", deadline)
                .leg(CASH, 1, ACCOUNT)
                .internal(0)
                .ticket(ticket)
                .hold(true)
                .build())
        .join();

    assertThat(live.succeed("release --ledger alder give")).contains("settled");
    assertThat(live.fail("release --ledger alder give")).contains("nothing changed");
    assertThat(live.succeed("lookup --ledger alder give")).contains("hold_as_instructed");
  }

  @Test
  void adviceGoesOnPastAPageOfLargeBlocks() {
    LedgerClient birch = live.client(BIRCH);
    Map<String, Long> shares = new LinkedHashMap<>();
    IntStream.range(0, 1_000).forEach(n -> shares.put("block/" + n, 1L));
    birch.open(List.copyOf(shares.keySet())).join();
    for (int n = 0; n < 12; n++) {
      birch
          .instruct(
              InstructionRequest.receive("block-" + n, deadline).block(SHARES, shares).build())
          .join();
      birch.cancel("block-" + n).join();
    }

    CommandRun run = live.run("advice --ledger birch --after 0");

    assertThat(run.out().lines().filter(line -> line.contains(">block-"))).hasSize(12);
    assertThat(run.out()).containsOnlyOnce("<Messages>").endsWith("</Messages>\n");
    assertThat(run.err()).contains("That is all");
  }

  @Test
  void aFileWhoseRowWasCancelledDoesNotCountItAsAccepted() throws IOException {
    String file =
        Files.writeString(
                folder.resolve("again.csv"),
                "reference,side,isin,quantity,amount,currency,deadline,securities_account\nagain,sell,%s,1,1.00,USD,%s,%s\n"
                    .formatted(SHARES, deadline, ACCOUNT))
            .toString();
    live.succeed("instruct --ledger alder", file);
    live.succeed("cancel --ledger alder again");

    assertThat(live.fail("instruct --ledger alder", file))
        .contains("0 accepted, 1 sent before and ended unsettled");
  }

  @Test
  void aPeriodThatHasYetToBeginIsNoWrongCall() {
    assertThat(live.run("statement --ledger alder --from " + deadline).exitCode()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "instruct --check XML --zone Europe/Berlin",
        "instruct --ledger alder XML --date-order dmy",
        "SALE --side sel",
        "SALE --side sell --deadline 10min",
        "SALE --side sell --settlement-date soon",
        "SALE --side buy --ticket lost",
        "transfer --ledger alder --to a --asset USD --amount 1 --deadline 10min",
        "balances --ledger alder --timeout 0",
        "balances --ledger alder --replica 7",
        "balances --ledger alder --levels 9",
        "instructions --ledger alder --status settled",
        "prioritise --ledger alder any 12",
        "advice --ledger alder --after -1",
        "follow --ledger alder --after -1",
        "statement --ledger alder --from yesterday",
        "open --ledger alder good bad!",
        "limits --ledger alder --raise accounts=-1",
        "alias a//b"
      })
  void aWrongCallExitsWithTwo(String command) throws IOException {
    Path xml = Files.writeString(folder.resolve("one.xml"), "<Document/>");

    CommandRun run = live.run(command.replace("SALE", SALE).replace("XML", xml.toString()));

    assertThat(run.exitCode()).as(run.err()).isEqualTo(2);
  }
}
