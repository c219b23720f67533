package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.Waiting;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.NodeProcess;

/** What the console shows, to whom, and what it says when its figures may be old. */
class ConsoleViewsTest extends ConsoleFixture {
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

  private static void seesEveryPartOutOfDate() {
    for (String part : List.of("#instructions", "#accounts", "#detail", "#finished")) {
      assertThat(browser.text(part)).contains("Out of date: as at").doesNotContain("Fresh");
    }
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
    browser.sees("#figures", "Exceptions", "As they stand", "On course", "As they stand");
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
      // The cash leg may come at any moment, so the page and the ledger are read again together.
      browser.eventually(() -> assertDetailOfOverdue(reference));
      if (legToCome(reference) == null) {
        return true;
      }
    }
    return false;
  }

  /** The ledger says which it is, so that a page that wrongly calls it decided fails. */
  private static void assertDetailOfOverdue(String reference) {
    Waiting.Leg toCome = legToCome(reference);
    String detail = browser.text("#detail");
    if (toCome == null) {
      assertThat(detail)
          .containsSubsequence(
              reference, "Overdue", "As they stand", "Cut-off", "Rung", "Locked for")
          .doesNotContain("Settled", "leg is still to come");
    } else {
      // Only the custodian is cut off, and a fresh look-up takes the booked cash as proof.
      assertThat(detail)
          .containsSubsequence(
              reference, "Settled", "securities leg is still to come", "overdue", "Cut-off", "Rung")
          .doesNotContain("As they stand");
    }
  }

  private static Waiting.@Nullable Leg legToCome(String reference) {
    return live.client(ALDER)
        .desk()
        .lookUp(reference, Consistency.AS_IT_STANDS)
        .join()
        .waiting()
        .legToCome();
  }

  private static void resume(List<NodeProcess> processes) throws IOException {
    for (NodeProcess process : processes) {
      process.resume();
    }
  }
}
