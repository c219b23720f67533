package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;

/** The console in a real browser, on real replicas. Each test has a group of accounts to itself. */
class ConsoleTest {
  private static final Map<String, LedgerClient> ORDER_SYSTEMS = new HashMap<>();
  @AutoClose private static final Connector CONNECTOR = new Connector(1);

  @TempDir static Path folder;
  @AutoClose private static Browser browser;
  @AutoClose private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    browser = new Browser(folder);
    live = LiveNetwork.start(folder.resolve("network"));
  }

  @AfterEach
  void noScriptFailedAndNothingBrokeThePolicy() {
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void twoDesksTradeThroughTheirOwnConsoles() throws IOException {
    fund(ALDER, "sales/main");
    fund(BIRCH, "purchases/cash");
    live.client(BIRCH).open(List.of("purchases/a", "purchases/b")).join();
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "sales"));
    startInstruction("Sell", "sale-1", "sales/main");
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
    browser.fill("#instruct", "amount", "2500" + Keys.ENTER);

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
    assertThat(browser.focus().getText()).isEqualTo("a-funded");

    browser.click("#filters", "Short 1");
    browser.eventually(() -> assertThat(browser.count("#instructions tbody tr")).isOne());
    browser.click("#instructions", "z-too-large");
    cancel();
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
  void aReaderSeesOnlyItsSubTreeUntilItIsRevoked() {
    fund(ALDER, "ours/main");
    fund(ALDER, "theirs/main");
    sell("our-sale", "ours/main", 1);
    sell("their-sale", "theirs/main", 1);
    signIn(ALDER, token(ALDER, CredentialRole.READER, "ours"));
    browser.sees("#accounts", "ours", "10,000.00", "1,000", "main");
    browser.click("#instructions", "our-sale");
    browser.sees("#detail", "our-sale", "Pending");
    assertThat(browser.text("body"))
        .doesNotContain("their", "background", "New instruction", "Upload", "Cancel");

    browser.fill("#find", "reference", "their-sale" + Keys.ENTER);
    browser.sees("#detail > .problem", "reference");
    browser.fill("#narrow", "account", "theirs" + Keys.ENTER);
    browser.sees("#accounts > .problem", "account");
    assertThat(browser.driver.executeScript("return localStorage.length + sessionStorage.length"))
        .isEqualTo(0L);

    live.client(ALDER).credentials().revoke("ours-reader").join();
    browser.sees("#sign-in", "The token is no longer valid");
    assertThat(browser.driver.getPageSource()).doesNotContain("our-sale");
  }

  @Test
  void anOperatorPagesThroughAHundredThousandAccounts() throws IOException {
    live.client(BIRCH)
        .open(IntStream.range(0, 100_000).mapToObj("retail/north/%06d"::formatted).toList())
        .join();
    fund(BIRCH, "retail/north/099999");
    visit(BIRCH);
    browser.press(live.network().profile(ALDER).token(), Keys.ENTER);
    browser.sees("#sign-in", "The token is not valid for that ledger");
    browser.photograph("sign-in");
    browser.find("#profile").sendKeys(folder.resolve("network/clients/birch.json").toString());
    browser.eventually(() -> assertThat(browser.text("#sign-in")).doesNotContain("not valid"));
    browser.click("#sign-in", "Sign in");

    browser.click("#accounts", "Accounts under retail");
    browser.click("#accounts", "Accounts under retail/north");
    browser.sees("#accounts", "Whole ledger", "retail", "north", "10,000.00", "000000", "Page 1");
    browser.click("#accounts", "Next ›");
    browser.sees("#accounts", "000200", "Page 2");
    assertThat(browser.count("#accounts tr")).isLessThan(250);
    for (int shown = 0; shown < 2; shown++) { // The second time, no row changes.
      browser.fill("#narrow", "account", "retail/north" + Keys.ENTER);
      browser.sees("#accounts", "retail/north", "000000", "Page 1");
    }
    browser.click("#accounts", "Next ›");
    browser.sees("#accounts", "000200", "Page 2");
    browser.fill("#narrow", "account", "retail/north/099999", "asset", "usd" + Keys.ENTER);
    browser.sees("#accounts", "retail/north/099999", "10,000.00");
    assertThat(browser.count("#accounts tbody tr")).isOne();
    browser.click("#accounts", "retail/north/099999");
    browser.sees("#detail", "retail/north/099999", "Nothing is locked.");

    browser.click("header", "Sign out");
    browser.sees("#sign-in", "Sign in");
  }

  @Test
  void aTokenSignsInAtEveryReplicaTheMomentItIsIssued() {
    List<String> addresses = live.network().profile(ALDER).addresses();
    for (int round = 0; round < 3 * addresses.size(); round++) {
      String token = Tokens.draw();
      visit(ALDER, addresses.get(round % addresses.size()));
      browser.press(token);
      issue(ALDER, CredentialRole.READER, "new" + round, token);
      browser.press(Keys.ENTER);
      browser.sees("header", "new" + round);
    }
  }

  @Test
  void aFileIsCheckedAndThenSentForItsTickets() throws IOException {
    fund(ALDER, "sheets/main");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, "sheets"));
    browser.click("header", "Upload a file");

    choose("typo.csv", "<b>ten</b>");
    browser.click("#upload", "Check");
    browser.sees("#upload", "Nothing in the file was carried out", "Row", "2", "quantity");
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
  void aLedgerThatIsCutOffSaysSoAndShowsItsLocks() throws IOException, InterruptedException {
    signIn(ALDER, live.network().profile(ALDER).token());
    List<NodeProcess> custodian = live.network().processesOf(HARBOR);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      while (!pauseCatchesALock(custodian) || !cutOffPageShowsAnUndecidedLock()) {
        resume(custodian);
        trading.awaitMoreSettled();
      }
      browser.photograph("cut-off");
    } finally {
      resume(custodian);
    }
    browser.sees("#accounts", "Fresh");
  }

  @Test
  void theTreeAddsUpThoughValueMovesAfterEveryRead() {
    fund(ALDER, "sums/a/x");
    fund(ALDER, "sums/b/y");
    String token = token(ALDER, CredentialRole.TRADER, "sums");
    signIn(ALDER, token);
    // No two reads of balances see the same books.
    browser.driver.executeScript(
        """
        const [token, asset, real] = [...arguments, window.fetch];
        window.fetch = async (url, options) => {
          const response = await real(url, options);
          if (url.includes('/balances')) {
            const move = {reference: crypto.randomUUID(), from: 'sums/a/x', to: 'sums/b/y', asset, amount: '1'};
            await real('/v1/ledgers/alder/moves', {method: 'POST', headers: {Authorization: `Bearer ${token}`}, body: JSON.stringify(move)});
          }
          return response;
        };
        """,
        token,
        SHARES.code());
    browser.fill("#narrow", "asset", SHARES.code() + Keys.ENTER);
    browser.click("#accounts", "Accounts under sums/a");
    browser.sees("#accounts tbody", "x");
    browser.click("#accounts", "Accounts under sums/b");
    browser.sees("#accounts tbody", "x", "y");

    List<?> shown =
        (List<?>)
            browser.driver.executeScript(
                "return [...document.querySelectorAll('#accounts .balance')].map(cell => +cell.textContent.replace(',', ''))");
    long a = (Long) shown.get(1);
    assertThat(a).isLessThan(1_000);
    assertThat(shown).isEqualTo(List.of(2_000L, a, a, 2_000 - a, 2_000 - a));
  }

  @Test
  void openingMoreGroupsThanOneReadHoldsClosesTheOldest() {
    String wide = "wide/" + "w".repeat(60) + "%02d";
    live.client(ALDER)
        .open(IntStream.range(0, 60).mapToObj((wide + "/leaf%1$02d")::formatted).toList())
        .join();
    signIn(ALDER, token(ALDER, CredentialRole.READER, "wide"));
    browser.sees("#accounts", "w59");
    browser.driver.executeScript(
        "document.querySelectorAll('button.twisty').forEach(each => each.click())");
    browser.sees("#accounts", "Fresh", "leaf20", "leaf59");
    assertThat(browser.text("#accounts")).doesNotContain("leaf00");
  }

  @Test
  void aPausedOrDeadReplicasFiguresAreNotCalledFresh() throws IOException, InterruptedException {
    fund(BIRCH, "stale/main");
    signIn(BIRCH, token(BIRCH, CredentialRole.READER, "stale"));
    browser.click("#accounts", "main");
    NodeProcess replica = live.network().processesOf(BIRCH).getFirst();
    browser.sees("#detail", "Fresh");
    replica.pause();
    try {
      // Said only of a call that is still waiting, and not of one that has timed out.
      browser.sees("#health", "This replica is not answering");
      seesEveryPartOutOfDate();
      browser.photograph("paused");
    } finally {
      replica.resume();
    }
    browser.sees("#accounts", "Fresh");
    browser.sees("#detail", "Fresh");
    browser.eventually(() -> assertThat(browser.text("body")).doesNotContain("Out of date"));

    replica.kill();
    try {
      browser.sees("#health", "This replica did not answer");
      seesEveryPartOutOfDate();
      browser.photograph("dead");
    } finally {
      replica.start();
      live.awaitWhole();
    }
    browser.sees("#accounts", "Fresh");
  }

  @Test
  void aReplicaWithNoLeaderCallsNothingFresh() throws IOException, InterruptedException {
    signIn(BIRCH, live.network().profile(BIRCH).token());
    browser.sees("#accounts", "Fresh");
    List<NodeProcess> others = live.network().processesOf(BIRCH).subList(1, 3);
    try {
      for (NodeProcess process : others) {
        process.pause();
      }
      browser.sees("#health", "no leader");
      assertThat(browser.text("#accounts")).doesNotContain("Fresh");
    } finally {
      resume(others);
      live.awaitWhole();
    }
  }

  private static void seesEveryPartOutOfDate() {
    for (String part : List.of("#instructions", "#accounts", "#detail", "#finished")) {
      assertThat(browser.text(part)).contains("Out of date: as at").doesNotContain("Fresh");
    }
  }

  @Test
  void aCustodianSeesTradesPassAndWhichClientIsSuspendedOrSilent()
      throws IOException, InterruptedException {
    String token = Tokens.draw();
    live.client(HARBOR)
        .credentials()
        .issue("watch", null, CredentialRole.READER, null, token)
        .join();
    signIn(HARBOR, token);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      browser.eventually(() ->
          assertThat(browser.text("#rate"))
              .containsPattern("(?s)Locks settled.*\n[1-9][\\d,]* in the last"));
      browser.sees("#instructions", "None of this ledger’s own");
      browser.sees("#wait", "Only a trade’s own parties can time it");
      browser.photograph("custodian");
      trading.finish();
    }

    live.succeed("suspend --ledger harbor --child alder");
    try {
      browser.sees("#health", "Suspended: alder.");
      live.succeed("drain --ledger harbor");
      browser.sees("#health", "draining");
    } finally {
      live.succeed("resume --ledger harbor");
      live.succeed("resume --ledger harbor --child alder");
    }
    browser.eventually(() -> assertThat(browser.text("#health")).isEmpty());

    List<NodeProcess> client = live.network().processesOf(ALDER);
    try {
      for (NodeProcess process : client) {
        process.pause();
      }
      browser.sees("#health", "Out of this replica’s reach: alder.");
      browser.photograph("client-silent");
    } finally {
      resume(client);
      live.awaitWhole();
    }
    browser.eventually(() -> assertThat(browser.text("#health")).isEmpty());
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
      browser.sees("#upload .problem", "Nothing in the file");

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

  private static boolean pauseCatchesALock(List<NodeProcess> processes)
      throws IOException, InterruptedException {
    for (NodeProcess process : processes) {
      process.pause();
    }
    // Outcomes that were already on their way still end their locks.
    Thread.sleep(1_000);
    BalanceRequest shares = BalanceRequest.TOTALS.withAsset(SHARES.code()).asItStands();
    return !live.client(ALDER).desk().locks(shares).join().locks().isEmpty();
  }

  /** Checks each overdue trade. One that is decided is in no doubt, so it bears no mark. */
  private static boolean cutOffPageShowsAnUndecidedLock() {
    browser.click("#accounts", "background");
    browser.sees("#detail", "Locks", "As they stand", Trading.REFERENCE, SHARES.code());
    browser.sees("#accounts", "As they stand", "background");
    browser.sees("#health", "Trades through harbor are held up");
    browser.sees("#instructions", "As they stand");
    browser.sees("#instructions tbody", "Overdue", Trading.REFERENCE);
    List<String> overdue =
        Pattern.compile("Overdue\\s+(" + Trading.REFERENCE + "[0-9a-f-]+)")
            .matcher(browser.text("#instructions tbody"))
            .results()
            .map(row -> row.group(1))
            .toList();
    assertThat(overdue).isNotEmpty();
    for (String reference : overdue) {
      browser.click("#instructions", reference);
      browser.sees("#detail", reference, "Overdue", "Cut-off", "Rung");
      if (!browser.text("#detail").contains("leg is still to come")) {
        browser.sees("#detail", "Overdue", "As they stand", "Cut-off", "Rung", "Locked for");
        return true;
      }
      browser.eventually(() -> assertThat(browser.text("#detail")).doesNotContain("As they stand"));
    }
    return false;
  }

  private static void resume(List<NodeProcess> processes) throws IOException {
    for (NodeProcess process : processes) {
      process.resume();
    }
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

  /** Gives it 1,000 shares and USD 10,000. */
  private static void fund(LedgerName ledger, String account) {
    live.client(ledger).open(account).join();
    String source = LiveNetwork.ACCOUNT;
    live.client(ledger)
        .move(
            List.of(
                MoveRequest.of(account + " shares", source, account, SHARES, 1_000),
                MoveRequest.of(account + " cash", source, account, CASH, 10_000_00)))
        .join();
  }

  /** A new credential for a group of accounts, whose client is named after the group. */
  private static String token(LedgerName ledger, CredentialRole role, String group) {
    String token = Tokens.draw();
    issue(ledger, role, group, token);
    return token;
  }

  private static void issue(LedgerName ledger, CredentialRole role, String group, String token) {
    live.client(ledger)
        .credentials()
        .issue(group + "-" + Json.name(role), group, role, group, token)
        .join();
  }

  private static void visit(LedgerName ledger) {
    visit(ledger, live.network().profile(ledger).addresses().getFirst());
  }

  private static void visit(LedgerName ledger, String address) {
    browser.driver.get("https://" + address + "/?ledger=" + ledger);
  }

  private static void signIn(LedgerName ledger, String token) {
    visit(ledger);
    browser.press(token, Keys.ENTER);
    browser.sees("header", ledger.value());
  }

  private static void startInstruction(String action, String reference, String account) {
    browser.click("header", "New instruction");
    browser.fill("#instruct", "action", action, "reference", reference);
    browser.fill("#instruct", "isin", SHARES.code(), "quantity", "100");
    browser.fill("#instruct", "securities_account", account, "currency", "usd", "amount", "2500");
    // Today's cut-off, the default, may be seconds away.
    if (action.equals("Sell")) {
      browser.driver.executeScript(
          "arguments[0].value = arguments[1]",
          browser.find("#instruct [name=deadline]"),
          Instant.now().plusSeconds(3_600).toString().substring(0, 19));
    }
  }

  private static void cancel() {
    browser.click("#detail", "Cancel");
    browser.driver.switchTo().alert().accept();
    browser.sees("#detail", "Cancelled");
  }

  private static void tabTo(String text) {
    for (int i = 0; i < 50 && !browser.focus().getText().equals(text); i++) {
      browser.press(Keys.TAB);
    }
    assertThat(browser.focus().getText()).isEqualTo(text);
  }

  /** Instructs a sale that nobody will buy, as the order system of the account's group. */
  private static void sell(String reference, String account, long shares) {
    String group = account.substring(0, account.indexOf('/'));
    ORDER_SYSTEMS
        .computeIfAbsent(group, ConsoleTest::orderSystem)
        .instruct(sale(reference, account, shares))
        .join();
  }

  private static InstructionRequest sale(String reference, String account, long shares) {
    return InstructionRequest.deliver(reference, Instant.now().plusSeconds(3_600))
        .leg(SHARES, shares, account)
        .leg(CASH, 25_00 * shares, account)
        .build();
  }

  private static LedgerClient orderSystem(String group) {
    String token = Tokens.draw();
    live.client(ALDER).credentials().issue(group, null, CredentialRole.TRADER, group, token).join();
    ClientProfile alder = live.network().profile(ALDER);
    return CONNECTOR.client(
        new ClientProfile(alder.ledger(), alder.addresses(), alder.caFile(), token));
  }
}
