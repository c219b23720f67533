package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Programs;
import org.tidewater.protocol.value.LedgerName;

/** What a desk does once, and what happens to a page that is left open overnight. */
@Timeout(300)
class ConsoleSetUpTest extends ConsoleFixture {
  private static final String UNTRUSTED = "ERR_CERT_AUTHORITY_INVALID";

  @Test
  void aBrowserTrustsTheLedgerWhoseCertificateItImportedAndNoOther() throws Exception {
    Path home = Files.createDirectories(folder.resolve("home"));
    String certutil = Programs.require("certutil").toString();
    try (Browser careful = new Browser(home, true)) {
      careful.driver.get(addressOf(ALDER));
      careful.sees("body", UNTRUSTED);
    }

    String wrote = live.succeed("certificate for-browsers --ledger alder").strip();
    String file = wrote.substring(wrote.lastIndexOf(' ') + 1);
    String store = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
    Process imported =
        new ProcessBuilder(certutil, "-d", store, "-A", "-t", "C,,", "-n", "alder", "-i", file)
            .redirectErrorStream(true)
            .start();
    assertThat(imported.inputReader().lines()).isEmpty();
    assertThat(imported.waitFor()).isZero();

    try (Browser careful = new Browser(home, true)) {
      careful.driver.get(addressOf(ALDER));
      careful.sees("#gate", "Sign in");
      careful.press(live.network().profile(ALDER).token(), Keys.ENTER);
      careful.sees("#accounts", "background");
      careful.driver.get(addressOf(BIRCH));
      careful.sees("body", UNTRUSTED);
    }
  }

  @Test
  void aPageThatStaysOpenPastTheCutOffInstructsForTheNextDay() throws Exception {
    // Where it is about noon, so that the test meets no midnight.
    int hoursAhead = 12 - LocalTime.now(ZoneOffset.UTC).getHour();
    LocalDate today = LocalDate.ofInstant(Instant.now(), ZoneOffset.ofHours(hoursAhead));
    String calendar = "calendar --ledger meridian --zone Etc/GMT%+d".formatted(-hoursAhead);
    publish(calendar, "23:00", today);
    signIn(ALDER, live.network().profile(ALDER).token());
    assertThat(instructUndated("before").settlementDate()).isEqualTo(today.toString());

    publish(calendar, "11:00", today.plusDays(1));

    browser.click("header", "Calendar");
    browser.sees("#calendar", "The business day is " + today.plusDays(1));
    browser.click("#calendar", "Close");
    assertThat(instructUndated("after").settlementDate()).isEqualTo(today.plusDays(1).toString());
    browser.sees("#detail", "Scheduled", "Business day", today.plusDays(1).toString());
  }

  @Test
  void theDepositoryAnnouncesAndPaysADividendAndADeskSeesItsPart() throws Exception {
    fund(ALDER, "holder/main");
    fund(BIRCH, "paying-agent");
    signIn(MERIDIAN, live.network().profile(MERIDIAN).token());
    browser.sees("#corporate-actions", "Nothing is announced");
    String record = Instant.now().plusSeconds(20).toString();
    browser.fill("#announce-action", "id", "div-1", "isin", SHARES.code(), "currency", "usd");
    browser.fill(
        "#announce-action", "rate", "0.00004", "record_date", record, "paying_ledger", "birch");
    browser.click("#announce-action", "Announce");
    browser.sees("#corporate-actions", "Announced", "80,000.00");
    live.client(BIRCH)
        .move(MoveRequest.of("issuer", LiveNetwork.ACCOUNT, "paying-agent", CASH, 80_000_00))
        .join();
    LiveNetwork.await(
        "it is recorded",
        () -> live.succeed("corporate-action list --ledger meridian").contains("recorded"));

    browser.fill("#pay-action", "id", "div-1", "total", "8,000.00");
    browser.click("#pay-action", "Pay");
    browser.sees("#pay-action .problem", "another total");
    browser.fill("#pay-action", "total", "80,000.00");
    browser.click("#pay-action", "Pay");
    browser.sees("#corporate-actions", "Paid");
    browser.photograph("dividends-at-the-depository");

    signIn(ALDER, token(ALDER, CredentialRole.READER, "holder"));
    browser.click("#corporate-actions", "div-1");
    browser.sees("#entitlements", "holder/main", "Paid", "1,000", "0.04");
    assertThat(browser.text("#corporate-actions")).doesNotContain("background", "Announce");
    browser.photograph("dividends");
  }

  private static void publish(String calendar, String cutOff, LocalDate businessDay)
      throws InterruptedException {
    live.succeed(calendar + " --cut-off " + cutOff);
    for (int replica = 0; replica < 3; replica++) {
      String ask = "calendar --ledger alder --json --replica " + replica;
      LiveNetwork.await(
          "alder has heard",
          () -> {
            String heard = live.succeed(ask).replace(" ", "");
            return heard.contains("\"cut_off\":\"" + cutOff)
                && heard.contains("\"business_day\":\"" + businessDay);
          });
    }
  }

  private static InstructionRequest instructUndated(String reference) {
    browser.click("header", "New instruction");
    browser.fill("#instruct", "reference", reference, "isin", SHARES.code(), "quantity", "1");
    browser.fill("#instruct", "securities_account", LiveNetwork.ACCOUNT);
    browser.fill("#instruct", "currency", "USD", "amount", "25");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", reference);
    return live.client(ALDER).lookUp(reference).join().instruction();
  }

  private static String addressOf(LedgerName ledger) {
    return "https://%s/?ledger=%s"
        .formatted(live.network().profile(ledger).addresses().getFirst(), ledger);
  }
}
