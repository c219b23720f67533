package org.tidewater.cli.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.DeskClient;
import org.tidewater.cli.local.NodeProcess;

/**
 * The console says what became of all that it sent. Where a moment matters, the page's own calls
 * are held back or spoilt, and the ledger behind them is real.
 */
class ConsoleDoubtTest extends ConsoleFixture {
  private static final String NO_LEADER =
      """
      new Response('{"error": {"code": "unavailable", "message": "no leader; try another", "retry": true}}', {status: 503})\
      """;
  private static final String INSTRUCT = "/instructions\\?after_refusal";
  private static final String LOST = "send().then(() => Promise.reject(new TypeError()))";

  private final Instant deadline = Instant.now().plusSeconds(3_600);

  @Test
  void aRowThatIsRefusedAfterALostAnswerIsRefusedForGood() throws IOException {
    fund(ALDER, "doubt/main");
    signIn(ALDER, live.network().profile(ALDER).token());
    choose("doubt.csv", "doubt/main", "doubt/not-yet");
    intercept("/files", LOST);
    browser.click("#upload", "Send");
    browser.sees("#upload-doubts", "doubt.csv", "may still take effect");

    browser.click("#upload", "Send");

    browser.sees("#upload-report", "1 sent before, and 1 refused");
    assertThat(browser.text("#upload")).doesNotContain("may still take effect");
  }

  @Test
  void onlyTheSameContentEndsAFilesDoubt() throws IOException {
    desk("named");
    fund(ALDER, "named/other");
    choose("day.csv", "named/main");
    Path renamed = Files.copy(folder.resolve("day.csv"), folder.resolve("renamed.csv"));
    intercept("/files", LOST);
    browser.click("#upload", "Send");
    browser.sees("#upload-doubts", "day.csv", "may still take effect");

    Path other = Files.createDirectory(folder.resolve("later")).resolve("day.csv");
    Files.writeString(other, rows("day.csv", "named/other"));
    browser.fill("#upload", "file", other.toString());
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "day.csv: 1 accepted");
    assertThat(browser.text("#upload")).contains("may still take effect");

    browser.fill("#upload", "file", renamed.toString());
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "renamed.csv: 0 accepted, 1 sent before");
    assertThat(browser.text("#upload")).doesNotContain("may still take effect");
  }

  @Test
  void aCorrectedFileEndsTheDoubtOfTheRowsThatItAnswersFor() throws IOException {
    desk("mended");
    choose("typo.csv", "mended/main", "mended/mian", "mended/left-out");
    intercept("/files", LOST);
    browser.click("#upload", "Send");
    browser.sees("#upload-doubts", "typo.csv", "may still take effect");

    String mended =
        rows("typo.csv", "mended/main", "mended/mian").replace(",mended/mian", ",mended/main");
    browser.fill(
        "#upload", "file", Files.writeString(folder.resolve("mended.csv"), mended).toString());
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "1 accepted, 1 sent before, and 0 refused");
    browser.sees("#upload-doubts", "typo.csv", "typo.csv-mended/left-out");
    assertThat(browser.text("#upload-doubts")).doesNotContain("mian");

    String rest = rows("typo.csv", "mended/left-out");
    browser.fill("#upload", "file", Files.writeString(folder.resolve("rest.csv"), rest).toString());
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "0 accepted, and 1 refused");
    assertThat(browser.text("#upload")).doesNotContain("may still take effect");
  }

  @Test
  void aMalformedFileLeavesNoDoubtOnceThatIsKnown() throws IOException {
    desk("malformed");
    browser.click("header", "Upload a file");
    String bad = rows("bad", "malformed/main").replace("sell", "swap");
    browser.fill("#upload", "file", Files.writeString(folder.resolve("swap.csv"), bad).toString());
    intercept("/files", LOST);
    browser.click("#upload", "Send");
    browser.sees("#upload-doubts", "swap.csv");

    browser.click("#upload", "Send");

    browser.sees("#upload", "Nothing in this copy of the file");
    assertThat(browser.text("#upload")).doesNotContain("may still take effect");
  }

  @Test
  void aRefusalEndsAnInstructionsDoubtAndAPressThatSentNothingLeavesNone() {
    desk("final");
    startInstruction("Sell", "refused-for-good", "final/absent");
    // Every call fails, since the activity panel makes the same one, and may come first.
    intercept("/whoami", "(window.isBack ? send() : Promise.reject(new TypeError()))", 1_000);
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct .problem", "Nothing was sent");
    browser.driver.executeScript("window.isBack = true");
    assertThat(browser.text("#instruct")).doesNotContain("may still take effect");
    intercept(INSTRUCT, LOST);
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct-doubts", "refused-for-good");

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "Securities account");
    assertThat(browser.text("#instruct")).doesNotContain("may still take effect");
  }

  @Test
  void aRefusedPressLeavesNoBusinessDayBehind() {
    desk("dated");
    startInstruction("Sell", "after-the-cut-off", "dated/absent");
    browser.driver.executeScript(
        "arguments[0].value = ''", browser.find("#instruct [name=deadline]"));
    LocalDate closed = LocalDate.now(ZoneOffset.UTC).plusDays(2);
    intercept(
        "/calendar",
        "new Response(JSON.stringify({...await (await send()).json(), business_day: window.day}))",
        1_000);
    browser.driver.executeScript("window.day = arguments[0]", closed.toString());
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct .problem", "Securities account");

    browser.driver.executeScript("window.day = arguments[0]", closed.plusDays(1).toString());
    browser.fill("#instruct", "securities_account", "dated/main");
    browser.click("#instruct", "Instruct");

    browser.sees("#detail", "after-the-cut-off", closed.plusDays(1).toString());
  }

  @Test
  void aFileIsHeldToTheTotalsInItsForm() throws IOException {
    desk("totals");
    choose("totals.csv", "totals/main");
    browser.fill("#upload", "count", "2");
    browser.click("#upload", "Send");
    browser.sees("#upload", "Nothing in this copy of the file", "gives 2, but the rows number 1");
    browser.fill("#upload", "count", "1", "control_total", "250.00");
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "1 accepted");
  }

  @Test
  void aFileSentWithoutAMajorityIsNotCalledRefused() throws IOException, InterruptedException {
    fund(ALDER, "alone/main");
    signIn(ALDER, live.network().profile(ALDER).token());
    choose("alone.csv", "alone/main");
    // The page first reads from the ledger, and without a majority would send nothing.
    intercept("/files", "gate.then(send)");
    browser.countCalls("/files");
    browser.click("#upload", "Send");
    browser.eventually(() -> assertThat(browser.calls()).isEqualTo(1L));
    List<NodeProcess> others = live.network().processesOf(ALDER).subList(1, 3);
    try {
      for (NodeProcess process : others) {
        process.pause();
      }
      letGo();
      browser.sees("#upload-report", "0 accepted, 1 ", "and 0 refused. Send the file again");
    } finally {
      for (NodeProcess process : others) {
        process.resume();
      }
      live.awaitWhole();
    }
  }

  @Test
  void aLaterErrorDoesNotHideThatAnInstructionMayAct() {
    desk("twice");
    startInstruction("Sell", "keep-me", "twice/main");
    intercept(INSTRUCT, LOST);
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct .problem", "did not answer");
    intercept(INSTRUCT, NO_LEADER);
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct", "No leader", "keep-me", "may still take effect", "trade twice");

    browser.click("#instruct", "Close");
    browser.click("header", "New instruction");
    assertThat(browser.text("#instruct")).contains("keep-me").doesNotContain("No leader");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "keep-me", "Pending");
    browser.click("header", "New instruction");
    assertThat(browser.text("#instruct")).doesNotContain("keep-me");
  }

  @Test
  void aPressThatTheBrowserSentTwiceIsNotCalledARepeat() {
    desk("reset");
    startInstruction("Sell", "pressed-once", "reset/main");
    intercept(INSTRUCT, "send().then(send)");

    browser.click("#instruct", "Instruct");

    browser.sees("#detail", "pressed-once", "Pending");
    assertThat(browser.find("#instruct").isDisplayed()).isFalse();
  }

  @Test
  void norIsItCalledRefusedIfItsSecondCopyFoundNoLeader() {
    desk("cut");
    startInstruction("Sell", "cut-off", "cut/main");
    intercept(INSTRUCT, "send().then(() => " + NO_LEADER + ")");
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct", "No leader", "cut-off", "may still take effect");

    browser.click("#instruct", "Instruct");

    browser.sees("#detail", "cut-off", "Pending");
    assertThat(browser.find("#instruct").isDisplayed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"unavailable", "overloaded"})
  void norAreAFilesRowsCalledNotTaken(String code) throws IOException {
    String account = "file-" + code + "/main";
    desk("file-" + code);
    choose("reset.csv", account);
    String answer =
        "new Response('row,result,error_code,error_field,error_message\\n2,send_again,%s,,later\\n')"
            .formatted(code);
    intercept("/files", "send().then(() => " + answer + ")", 2);
    browser.click("#upload", "Check");
    browser.sees("#upload-report", "0 would be accepted, 1 not taken yet");
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "0 accepted, 1 in doubt, and 0 refused. Send the file again");
    browser.sees("#upload-doubts", "reset.csv", "may still take effect");

    browser.click("#upload", "Send");

    browser.sees("#upload-report", "0 accepted, 1 sent before");
    assertThat(browser.text("#upload")).doesNotContain("may still take effect");
  }

  @Test
  void aPointBeforeThreeDigitsIsNotGuessedAt() {
    desk("points");
    startInstruction("Sell", "pointed", "points/main");
    browser.fill("#instruct", "quantity", "1.000" + Keys.ENTER);
    browser.sees("#instruct .problem", "Quantity: 1.000 could be thousands");
    browser.fill("#instruct", "quantity", "1", "amount", "25.000" + Keys.ENTER);
    browser.sees("#instruct .problem", "Amount: 25.000 could be thousands");
    browser.fill("#instruct", "currency", "KWD" + Keys.ENTER);
    browser.sees("#detail", "pointed", "25.000 KWD");
  }

  @Test
  void aFormIsLockedWhileItWorksAndItsResultNamesItsFile() throws IOException {
    desk("locked");
    choose("first.csv", "locked/main");
    holdBack("/files");
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "Working");
    assertThat(browser.find("#upload [name=file]").isEnabled()).isFalse();
    browser.click("#upload", "Close");

    letGo();

    browser.sees("#upload-report", "first.csv: 1 accepted");
  }

  @Test
  void whatAFileDidIsShownEvenIfItsTokenIsRevokedMeanwhile() throws IOException {
    desk("revoked");
    choose("half.csv", "revoked/main");
    holdBack("/files");
    browser.click("#upload", "Send");
    browser.sees("#instructions", "half.csv-revoked/main");
    live.client(ALDER).credentials().revoke("revoked-trader").join();
    browser.sees("#instructions .problem", "not valid");

    letGo();

    browser.sees("#upload-report", "half.csv: 1 accepted");
    browser.click("#upload", "Close");
    browser.sees("body", "The token is no longer valid");
  }

  @Test
  void repeatsAreToldFromNewRows() throws IOException {
    desk("again");
    choose("again.csv", "again/main", "again/absent");
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "1 accepted, and 1 refused", "3", "securities_account");
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "0 accepted, 1 sent before, and 1 refused");
    live.client(ALDER).desk().of("again").cancel("again.csv-again/main").join();
    browser.click("#upload", "Send");
    browser.sees("#upload-report", "0 accepted, 1 sent before and ended unsettled");
    browser.click("#upload", "Close");

    startInstruction("Sell", "once", "again/main");
    Object typed = browser.find("#instruct [name=deadline]").getDomProperty("value");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "once", "Pending");
    live.client(ALDER).desk().of("again").cancel("once").join();
    startInstruction("Sell", "once", "again/main");
    browser.driver.executeScript(
        "arguments[0].value = arguments[1]", browser.find("#instruct [name=deadline]"), typed);
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct .problem", "sent before, and is cancelled");
  }

  @Test
  void aFilesErrorUsesTheFormsWordsAndGoesWithTheFile() throws IOException {
    desk("words");
    browser.click("header", "Upload a file");
    String text = rows("w", "words/main").replace(",10,", ",1.000,").replace(".00,", ",");
    browser.fill("#upload", "file", Files.writeString(folder.resolve("bad.csv"), text).toString());
    browser.click("#upload", "Check");
    browser.sees("#upload", "Nothing in this copy of the file", "“Decimal mark”");
    assertThat(browser.text("#upload")).doesNotContain("--decimal-mark");

    browser.fill("#upload", "file", Files.writeString(folder.resolve("next.csv"), "").toString());

    browser.eventually(() -> assertThat(browser.text("#upload")).doesNotContain("Nothing in"));
  }

  @ParameterizedTest
  @CsvSource({"frozen, Cancel was not carried out", "unavailable, Cancel is in doubt"})
  void aCancelThatFailsIsToldEvenIfAnotherInstructionIsOpen(String code, String verdict) {
    open(code, "first");
    sell("second", code + "/main", 1);
    intercept("/cancel", "gate.then(() => " + NO_LEADER.replace("unavailable", code) + ")");
    cancel();
    browser.click("#instructions", "second");
    browser.sees("#detail", "second");

    letGo();

    browser.sees("#notices", "first", verdict);
  }

  @Test
  void anErrorGoesOnceItsControlHasActed() {
    DeskClient desk = open("stale", "late");
    intercept("/cancel", "Promise.reject(new TypeError())");
    cancel();
    browser.sees("#detail", "Cancel is in doubt");
    intercept("/cancel", NO_LEADER);
    cancel();
    browser.sees("#detail", "Cancel is in doubt", "no leader");

    desk.cancel("late").join();

    browser.sees("#detail", "Cancelled");
    assertThat(browser.text("#detail")).doesNotContain("no leader");
  }

  @Test
  void aControlsDoubtIsThereWhenItsInstructionIsOpenedAgain() {
    open("back", "first");
    sell("second", "back/main", 1);
    intercept("/cancel", "Promise.reject(new TypeError())");
    cancel();
    browser.sees("#detail", "Cancel is in doubt");
    browser.click("#instructions", "second");
    browser.sees("#detail", "second");

    browser.click("#instructions", "first");

    browser.sees("#detail", "first", "Cancel is in doubt");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "plain|{message: 'The upstream server is timing out'}",
        "coded|{error: {code: 'gateway_timeout', message: 'timing out'}}",
        "empty|null"
      })
  void aGatewaysOwnJsonLeavesAWriteInDoubt(String name, String body) {
    String timedOut = "Response.json(" + body + ", {status: 504})";
    String reference = "gateway-" + name;
    desk(reference);
    startInstruction("Sell", reference, reference + "/main");
    intercept(INSTRUCT, "send().then(() => " + timedOut + ")");
    browser.click("#instruct", "Instruct");
    browser.sees("#instruct", "did not answer", reference, "may still take effect");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", reference, "Pending");

    intercept("/cancel", timedOut);
    cancel();

    browser.sees("#detail", "Cancel is in doubt");
  }

  @Test
  void theIraqiDinarHasThreeDecimals() {
    desk("dinars");
    startInstruction("Sell", "dinars", "dinars/main");
    browser.fill("#instruct", "currency", "IQD", "amount", "1,250" + Keys.ENTER);
    browser.sees("#instruct .problem", "could be a fraction of IQD");
  }

  @Test
  void aControlThatComesTooLateSaysSo() {
    DeskClient desk = open("tardy", "gone");
    intercept("/hold", "gate.then(send)");
    browser.click("#detail", "Hold");
    desk.cancel("gone").join();

    letGo();

    browser.sees("#detail", "Hold had no effect: the instruction is cancelled");
  }

  @Test
  void aTradeThatIsDecidedOffersNoControl() {
    open("decided", "half");
    browser.driver.executeScript(
        """
        const real = window.fetch;
        window.fetch = async (url, options) => {
          const response = await real(url, options);
          if (!url.includes('/instructions/half')) return response;
          const state = await response.json();
          return Response.json({...state, waiting: {...state.waiting, text: 'Decided', leg_to_come: 'cash'}});
        };
        """);
    browser.sees("#detail", "Decided");

    assertThat(browser.count("#detail [data-key=cancel]")).isZero();
  }

  @Test
  void thePriorityMenuShowsWhatTheLedgerHas() {
    DeskClient desk = open("menu", "ranked");
    // No read shows the 5, so the page draws the same menu before and after.
    intercept("/instructions/ranked\\?", "gate.then(send)", Integer.MAX_VALUE);
    browser.find("[data-key=priority]").sendKeys("5");
    browser.eventually(() -> assertThat(desk.lookUp("ranked").join().priority()).isEqualTo(5));
    desk.prioritise("ranked", 0).join();

    letGo();

    browser.eventually(() ->
        assertThat(browser.find("[data-key=priority]").getDomProperty("value")).isEqualTo("0"));
  }

  private void choose(String name, String... accounts) throws IOException {
    browser.click("header", "Upload a file");
    browser.fill(
        "#upload",
        "file",
        Files.writeString(folder.resolve(name), rows(name, accounts)).toString());
  }

  private String rows(String name, String... accounts) {
    return Stream.of(accounts)
        .map(account ->
            "%s-%s,sell,%s,10,250.00,USD,%s,%2$s\n".formatted(name, account, SHARES, deadline))
        .collect(
            joining(
                "",
                "reference,side,isin,quantity,amount,currency,deadline,securities_account\n",
                ""));
  }
}
