package org.tidewater.cli.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Parts;
import org.tidewater.cli.live.LiveNetwork;

@Timeout(300)
class ConsolePartsTest extends ConsoleFixture {
  @Test
  void anOperatorAllowsPartsAndSeesWhatRemains() throws IOException {
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    live.succeed("partials --ledger birch --on");
    live.client(ALDER).open("thin").join();
    live.client(ALDER).move(MoveRequest.of("few", LiveNetwork.ACCOUNT, "thin", SHARES, 70)).join();
    live.client(BIRCH)
        .instruct(
            InstructionRequest.receive("short", Instant.now().plusSeconds(3_600))
                .leg(SHARES, 100, LiveNetwork.ACCOUNT)
                .against(CASH, 2_500_00)
                .byName("alder")
                .leastPart(SHARES, 10)
                .build())
        .join();
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("#accounts", "thin");
    browser.sees(".partials", "Off (inherited)");
    browser.fill(".partials", "on", "On");
    browser.click(".partials", "Set");
    browser.sees(".partials", "On. ");

    startInstruction("Sell", "short", "thin");
    browser.find("#instruct [name=by_name]").click();
    browser.fill("#instruct", "counterparty", "birch", "least_part", "20");
    browser.click("#instruct", "Instruct");

    browser.sees("#instructions", "60 settled, 40 remaining");
    browser.sees("#detail", "with 3 settled", "1,500.00", "Remains", "1,000.00", "sese.025");
    browser.photograph("parts");
  }

  @Test
  void theTimelineHasEachPartAndThenHowTheRestEnded() throws Exception {
    goInParts("halted", 50, 2);
    browser.sees("#detail", "with 2 settled", "sese.024", "sese.025");
    assertThat(browser.text("#detail")).doesNotContain("Change accounts");
    assertThat(browser.overflow("#detail")).isZero();

    cancelOnBothSides("halted");

    List<Parts.Part> parts = partsOf("halted").settled();
    browser.sees(
        ".timeline",
        "Part 1 settled",
        "20 for 500.00 USD",
        parts.getFirst().hash(),
        DateTimeFormatter.ofPattern("HH:mm:ss.SSS")
            .format(parts.getFirst().settledAt().atOffset(ZoneOffset.UTC)),
        "Part 2 settled",
        parts.getLast().hash(),
        "The rest cancelled");
    assertThat(browser.text(".timeline")).doesNotContain("Locked", "Partly_settled");
    browser.photograph("parts-ended");
  }

  @Test
  void nothingRemainsOfOneThatEndedBeforeItsFirstPart() throws Exception {
    goInParts("barren", 5, 0);
    browser.sees("#detail dl", "Remains", "100");

    cancelOnBothSides("barren");

    browser.sees("#detail dl", "Cancelled", "100", "2,500.00");
    assertThat(browser.text("#detail")).doesNotContain("Remains");
  }

  /** Shows a sale of 100, in parts of 20, from an account of its own that has too few. */
  private static void goInParts(String name, long shares, int settled) throws InterruptedException {
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    live.succeed("partials --ledger birch --on");
    live.client(ALDER).open(name).join();
    live.succeed("partials --ledger alder --on --account " + name);
    live.client(ALDER)
        .move(MoveRequest.of("to " + name, LiveNetwork.ACCOUNT, name, SHARES, shares))
        .join();
    String terms =
        " --by-name --reference %s --common-id %1$s --isin %s --quantity 100 --amount 2500.00 --currency USD --least-part 20 --deadline %s"
            .formatted(name, SHARES, Instant.now().plusSeconds(3_600));
    live.succeed(
        "instruct --ledger alder --side sell --counterparty birch --account " + name + terms);
    live.succeed(
        "instruct --ledger birch --side buy --counterparty alder --account "
            + LiveNetwork.ACCOUNT
            + terms);
    LiveNetwork.await(
        "it has gone as far as it can",
        () -> {
          Parts parts = live.client(ALDER).lookUp(name).join().parts();
          return parts != null && parts.settled().size() == settled;
        });
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("#instructions", name);
  }

  private static void cancelOnBothSides(String reference) {
    live.client(BIRCH).cancel(reference).join();
    cancel();
  }

  private static Parts partsOf(String reference) {
    return requireNonNull(live.client(ALDER).lookUp(reference).join().parts());
  }
}
