package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.PauseSettings;

/** Instructing, finding and controlling trades in the console. */
class ConsoleDeskTest extends ConsoleFixture {
  @Test
  void twoDesksTradeThroughTheirOwnConsoles() throws IOException {
    fund(ALDER, "sales/main");
    fund(BIRCH, "purchases/cash");
    live.client(BIRCH).open(List.of("purchases/a", "purchases/b")).join();
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "sales"));
    startInstruction("Sell", "sale-1", "sales/main");
    browser.fill("#instruct", "counterparty", "Birch");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "sale-1", "Pending", "Sell", "100", "2,500.00", "Expiry", "Deadline");
    browser.click("#detail", "Copy");
    browser.sees("#detail", "Copied");

    signIn(BIRCH, token(BIRCH, CredentialRole.TRADER, "purchases"));
    startInstruction("Buy", "buy-1", "purchases/a=60 purchases/b=40");
    browser.fill("#instruct", "ticket", Keys.chord(Keys.CONTROL, "v"));
    browser.fill("#instruct", "cash_account", "purchases/cash", "amount", "2050" + Keys.ENTER);
    browser.sees("#instruct .problem", "Amount: this term differs from the ticket's");
    assertThat(browser.focus().getDomAttribute("name")).isEqualTo("amount");
    browser.photograph("form");
    browser.fill("#instruct", "counterparty", "Cedar", "amount", "2500" + Keys.ENTER);
    browser.sees("#instruct .problem", "Counterparty: the ticket is from a party of another name");
    browser.fill("#instruct", "counterparty", "Alder" + Keys.ENTER);

    browser.sees("#detail", "Party", "birch", "Counterparty", "Alder");
    browser.sees("#detail", "buy-1", "Settled", "purchases/a", "60", "purchases/b", "40");
    browser.sees("#detail", "Instructed", "Locked", "Settled", "Rung", "Was locked for");
    browser.sees("#finished", "Settled", "buy-1");
    browser.sees("#rate", "1 in the last");
    browser.sees("#wait", "of 1 sampled");
    browser.sees("#accounts", "purchases", "7,500.00", "1,100", "a", "60", "b", "40");
    browser.photograph("trade");
    browser.click("#detail", "Download the confirmation (sese.025)");
    assertThat(browser.downloaded("sese.025-buy-1.xml")).contains("sese.025", "buy-1");
    browser.click("#accounts", "cash");
    browser.fill("#detail", "from", "", "to", "");
    browser.click("#detail", "CSV");
    assertThat(browser.downloaded("statement-purchases_cash.csv")).contains("buy-1", "7500.00");
    browser.click("#accounts", "purchases");
    browser.click("#detail", "JSON");
    assertThat(browser.downloaded("statement-purchases.json")).contains("closing", "7500.00");
    browser.photograph("account");
  }

  @Test
  void aPauseShowsItsEndAndAnOperatorCanTurnItOff() {
    fund(ALDER, "quiet/main");
    live.client(ALDER).open("quiet/thin").join();
    // A pause is drawn from a window of at least a minute, so one of these outlasts the test.
    IntStream.range(0, 20).forEach(sale -> sell("paused-" + sale, "quiet/thin", 1));
    live.client(ALDER)
        .move(MoveRequest.of("top-up", "quiet/main", "quiet/thin", SHARES, 20))
        .join();
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.sees("#instructions tbody", "Paused", "Its pause, until");

    browser.click("#accounts", "quiet");
    browser.sees("#detail .pause", "Full: up to an hour (inherited)");
    browser.fill("#detail .pause", "policy", "Off");
    browser.click("#detail .pause", "Set");

    browser.sees("#detail .pause", "Off. A shorter");
    assertThat(live.client(ALDER).operator().pause("quiet/thin").join().policy())
        .isEqualTo(PauseSettings.Policy.OFF);
  }

  @Test
  void exceptionsComeFirstAndCanBeWorkedByKeyboard() {
    fund(ALDER, "control/main");
    sell("a-funded", "control/main", 1);
    sell("z-too-large", "control/main", 5_000);
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "control"));
    browser.sees("#instructions tbody", "Short", "z-too-large", "Our securities", "a-funded");
    browser.sees("#exceptions", "1 short");

    tabTo("a-funded");
    browser.press(Keys.ENTER);
    browser.sees("#detail", "a-funded", "Hold");
    browser.press(Keys.TAB, Keys.ENTER);
    browser.sees("#exceptions", "1 short · 1 held");
    browser.sees("#detail", "Held", "Release");
    awaitHoldButton();
    browser.press(Keys.ENTER);
    browser.sees("#detail", "Pending", "Hold");
    browser.press(Keys.TAB, "7");
    browser.eventually(() ->
        assertThat(live.client(ALDER).desk().of("control").lookUp("a-funded").join().priority())
            .isEqualTo(7));
    browser.press(Keys.ARROW_UP, Keys.ARROW_UP);
    browser.eventually(() ->
        assertThat(live.client(ALDER).desk().of("control").lookUp("a-funded").join().priority())
            .isEqualTo(5));
    browser.press(Keys.ESCAPE);
    assertThat(focusedText()).isEqualTo("a-funded");

    browser.click("#filters", "Short 1");
    browser.eventually(() -> assertThat(browser.count("#instructions tbody tr")).isOne());
    browser.click("#instructions", "z-too-large");
    cancelAndSee();
    browser.sees("#instructions", "Nothing is short.");
    browser.sees("#finished", "Cancelled", "z-too-large");
  }

  @Test
  void aReferenceIsOnlyEverText() {
    fund(ALDER, "odd/main");
    List<String> references =
        List.of(
            "<img src=x onerror=alert(1)>",
            "\"]'></bdi><script>alert(2)</script>",
            "../a b+c%2F?client=x#&amp;",
            "a\u202Egnp.exe " + "W".repeat(110));
    references.forEach(reference -> sell(reference, "odd/main", 1));
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "odd"));
    browser.sees("#instructions", references.subList(0, 3).toArray(String[]::new));
    assertThat(browser.count("#desk main :is(img, script)")).isZero();

    for (String reference : references) {
      browser.fill("#find", "reference", reference + Keys.ENTER);
      browser.sees("#detail", reference, "Pending");
      cancel();
      browser.sees("#detail", reference, "Cancelled");
      assertThat(live.client(ALDER).desk().of("odd").lookUp(reference).join().status())
          .isEqualTo(InstructionStatus.CANCELLED);
    }

    // Even a mistake in the page could not make markup of a string.
    assertThat(
            browser.driver.executeScript(
                "try { document.body.innerHTML = '<b>'; } catch (e) { return e.name; }"))
        .isEqualTo("TypeError");
    assertThat(browser.complaints()).singleElement().asString().contains("TrustedHTML");
  }

  @Test
  void aFileIsCheckedAndThenSentForItsTickets() throws IOException {
    fund(ALDER, "sheets/main");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "sheets"));
    browser.click("header", "Upload a file");

    choose("typo.csv", "<b>ten</b>");
    browser.click("#upload", "Check");
    browser.sees(
        "#upload", "Nothing in this copy of the file was carried out", "Row", "2", "quantity");
    choose("sales.csv", "10");
    browser.click("#upload", "Check");
    browser.sees("#upload", "1 would be accepted, and 1 refused", "3", "securities_account");
    browser.photograph("upload");
    assertThat(live.client(ALDER).desk().of("sheets").lookUp("row-1"))
        .failsWithin(Duration.ofMinutes(1));

    browser.click("#upload", "Send");
    browser.sees("#upload", "1 accepted, and 1 refused");
    assertThat(browser.downloaded("sales-answer.csv"))
        .contains(live.client(ALDER).desk().of("sheets").lookUp("row-1").join().ticket());
  }

  @Test
  void aDoubleClickOrPressActsOnce() {
    fund(ALDER, "twice/group/main");
    sell("once", "twice/group/main", 1);
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "twice"));
    browser.click("#instructions", "once");
    browser.sees("#detail", "Hold");
    browser.countCalls("/(hold|release)");
    browser.doubleClick(
        "#detail",
        "Hold",
        () -> {
          browser.sees("#detail", "Held", "Release");
          awaitHoldButton();
        });
    assertThat(browser.calls()).isEqualTo(1L);

    // A second press, the moment that the button has turned into its opposite.
    browser.driver.executeAsyncScript(
        """
        const [done] = arguments, button = () => document.querySelector('[data-key=hold]');
        new MutationObserver((_, observer) => {
          if (button().textContent !== 'Hold') return;
          observer.disconnect();
          button().click();
          done();
        }).observe(document.body, {subtree: true, childList: true});
        button().click();
        """);
    assertThat(browser.calls()).isEqualTo(2L);

    browser.doubleClick(
        "#accounts", "Accounts under twice/group", () -> browser.sees("#accounts", "main"));
    browser.click("#accounts", "main");
    browser.sees("#detail", "Nothing is locked.");
    browser.sees("#accounts", "main");
  }

  @Test
  void findReachesWhateverTheDeskMaySeeWhoeverSentIt() throws IOException {
    fund(ALDER, "search/main");
    live.client(ALDER).instruct(sale("from  above", "search/main", 1)).join();
    live.client(ALDER).instruct(sale("ended", "search/main", 1)).join();
    live.client(ALDER).cancel("ended").join();
    live.client(ALDER).instruct(sale("shared", "search/main", 2)).join();
    sell("shared", "search/main", 3);
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "search"));
    browser.sees("#instructions", "from  above");

    browser.fill("#find", "reference", "from  above" + Keys.ENTER);
    browser.sees("#detail", "from  above", "Pending");
    browser.fill("#find", "reference", " ended " + Keys.ENTER);
    browser.sees("#detail", "ended", "Cancelled");
    browser.fill("#find", "reference", "shared" + Keys.ENTER);
    browser.sees("#detail", "2 clients have used this reference");
    browser.photograph("find");
    browser.click("#detail", "Sent by search");
    browser.sees("#detail", "shared", "75.00");
  }

  @Test
  void aFileThatChangedAfterItWasChosenIsAskedForAgain() throws IOException {
    fund(ALDER, "mended/main");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "mended"));
    browser.click("header", "Upload a file");
    String rows =
        "reference,side,isin,quantity,amount,currency,deadline,securities_account\nrow,sell,%s,%%s,2.00,USD,%s,mended/main\n"
            .formatted(SHARES, Instant.now().plusSeconds(3_600));
    Path file = folder.resolve("mended.csv");
    for (String broken : List.of(rows.formatted("ten"), "")) {
      Files.setLastModifiedTime(
          Files.writeString(file, broken), FileTime.from(Instant.now().minusSeconds(60)));
      browser.fill("#upload", "file", file.toString());
      browser.click("#upload", "Check");
      browser.sees("#upload .problem", "Nothing in this copy of the file");

      Files.writeString(file, rows.formatted("10"));
      browser.click("#upload", "Send");
      browser.sees("#upload .problem", "changed", "nothing was sent. Choose it again.");
    }
    browser.photograph("mended");
    browser.fill("#upload", "file", file.toString());
    browser.click("#upload", "Send");
    browser.sees("#upload", "1 accepted, and 0 refused");
  }

  @Test
  void amountsAreTakenAsTheyArePrintedAndNoOtherCommaIsGuessedAt() {
    fund(ALDER, "commas/a");
    fund(ALDER, "commas/b");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "commas"));
    startInstruction("Sell", "grouped", "commas/a=1,000 commas/b=200");
    browser.fill("#instruct", "quantity", "1,200", "cash_account", "commas/a");
    for (String amount : List.of("1010,50", "1.010,50", "0,100", "10,10.50")) {
      browser.fill("#instruct", "amount", amount + Keys.ENTER);
      browser.sees("#instruct .problem", "Amount: a comma may only part thousands");
    }
    browser.fill("#instruct", "currency", "GBp", "amount", "250,000" + Keys.ENTER);
    browser.sees("#instruct .problem", "Currency: ");
    browser.fill("#instruct", "currency", "KWD", "amount", "1,010" + Keys.ENTER);
    browser.sees("#instruct .problem", "could be a fraction of KWD");
    browser.fill("#instruct", "currency", "USD", "amount", "1,010.50 USD" + Keys.ENTER);
    browser.sees("#detail", "grouped", "1,200", "1,010.50 USD", "commas/a", "1,000");
  }

  private static void awaitHoldButton() {
    browser.eventually(() -> browser.find("[data-key=hold][aria-disabled=false]"));
  }

  private static void choose(String name, String quantity) throws IOException {
    String rows =
        """
        reference,side,isin,quantity,amount,currency,deadline,securities_account
        row-1,sell,%1$s,%2$s,250.00,USD,%3$s,sheets/main
        row-2,sell,%1$s,10,250.00,USD,%3$s,sheets/absent
        """
            .formatted(SHARES, quantity, Instant.now().plusSeconds(3_600));
    browser.fill("#upload", "file", Files.writeString(folder.resolve(name), rows).toString());
  }

  private static void cancelAndSee() {
    cancel();
    browser.sees("#detail", "Cancelled");
  }

  private static void tabTo(String text) {
    for (int i = 0; i < 50 && !text.equals(focusedText()); i++) {
      browser.press(Keys.TAB);
    }
    assertThat(focusedText()).isEqualTo(text);
  }

  /** In one step, since a redraw replaces the element. */
  private static String focusedText() {
    return String.valueOf(browser.driver.executeScript("return document.activeElement.innerText"));
  }
}
