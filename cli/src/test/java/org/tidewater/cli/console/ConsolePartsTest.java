package org.tidewater.cli.console;

import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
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
}
