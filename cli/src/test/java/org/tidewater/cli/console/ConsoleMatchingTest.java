package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.LiveNetwork;

/** Trades by name in the console. Birch's side is played by its order system. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleMatchingTest extends ConsoleFixture {

  @Test
  @Order(1)
  void anOperatorExchangesCards() throws IOException {
    // The last case can then revoke birch only as a new try.
    assertThat(live.fail("counterparty revoke --ledger alder birch"))
        .contains("unknown_counterparty");
    openCounterparties();
    browser.sees("#counterparties", "generation 1", "No card has been added.");
    browser.fill("#counterparties", "aliases", "ALDRGB2L");
    browser.click("#counterparties", "Download your card");
    Path own = Files.writeString(folder.resolve("own.json"), browser.downloaded("alder.json"));
    live.succeed("counterparty add --ledger birch " + own);
    assertThat(live.succeed("counterparty list --ledger birch")).contains("ALDRGB2L");

    add(Files.writeString(folder.resolve("junk.json"), "hello"));
    browser.sees("#counterparties", "junk.json is not a card");
    add(
        Files.writeString(
            folder.resolve("birch.json"), live.succeed("counterparty card --ledger birch")));
    browser.sees("#counterparties tbody", "birch", "Revoke");
    browser.photograph("counterparties");
  }

  @Test
  void aTraderAcceptsAnAllegement() throws IOException {
    birchBuys("alleged", 7);
    fund(ALDER, "taker/main");
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.sees("#allegements", "birch", "Sell", "7", "2,500.00");
    browser.photograph("allegements");
    browser.click("#allegements", "Accept");
    browser.fill("#instruct", "securities_account", "taker/main");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Settled", "Matched", "birch");
    browser.eventually(() -> assertThat(browser.find("#allegements").isDisplayed()).isFalse());
  }

  @Test
  void anAllegementThatAColleagueHasAcceptedSaysSo() {
    birchBuys("shared", 3);
    fund(ALDER, "second/main");
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("#allegements", "Accept");
    browser.fill("#instruct", "securities_account", "second/main");
    // The colleague's request differs only in its account, and comes first.
    intercept(
        "/instructions\\?after_refusal",
        "real(url, {...options, body: options.body.replace('second/main', '%s')}).then(send)"
            .formatted(LiveNetwork.ACCOUNT));

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "This allegement was accepted before");
  }

  @Test
  void aCancelInDoubtOfAMatchedTradeSaysThatItMayStillSettle() {
    birchBuys("doubted", 100);
    desk("doubting");
    sellByName("doubted", "doubting/main");
    browser.find("#instruct [name=hold]").click();
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Held", "Matched");
    intercept("/cancel", "send().then(() => Promise.reject(new TypeError()))");

    cancel();

    browser.sees("#detail .verdict", "may still settle until the counterparty cancels too");
  }

  @Test
  void aTraderOfTheWholeLedgerSeesBothValuesAndAmendsItsOwn() throws IOException {
    birchBuys("disputed", 110);
    fund(ALDER, "amending/main");
    signIn(ALDER, live.network().profile(ALDER).token());
    sellByName("disputed", "amending/main");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Unmatched", "Ours", "Theirs", "quantity", "100", "110");
    browser.click("#filters", "Unmatched");
    browser.sees("#instructions", "disputed", "Agreement on quantity");
    browser.photograph("near-miss");

    browser.click("#detail", "Amend");
    browser.fill("#instruct", "quantity", "110");
    browser.photograph("amend");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Settled", "Matched", "110");
    browser.click("header", "New instruction");
    browser.sees("#instruct", "New instruction");
  }

  @Test
  void theFormOfAnAmendmentHasThePresentHold() {
    introduce();
    desk("freeing");
    sellByName("freed", "freeing/main");
    browser.find("#instruct [name=hold]").click();
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Held");
    browser.click("#detail", "Release");
    browser.sees("#detail", "Pending");

    browser.click("#detail", "Amend");
    browser.sees("#instruct", "Amend an instruction");
    assertThat(browser.find("#instruct [name=hold]").isSelected()).isFalse();
  }

  @Test
  void aMatchedTradeEndsOnlyWhenBothCancel() {
    birchBuys("undone", 100);
    desk("undoing");
    sellByName("undone", "undoing/main");
    browser.find("#instruct [name=hold]").click();
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "Held", "Matched");
    live.client(BIRCH).cancel("undone").join();
    browser.sees("#instructions", "Matched", "They ask to cancel");
    cancel();
    browser.sees("#detail", "Cancelled");
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void aPaymentWithNoDateGoesByThePaymentsCutOff() throws InterruptedException {
    fund(ALDER, "collector/main");
    publishCutOffs("00:01", "23:59:59");
    signIn(ALDER, live.network().profile(ALDER).token());
    String before = SettlementDay.of(Instant.now()).toString();
    browser.click("header", "New instruction");
    browser.fill("#instruct", "action", "Collect", "reference", "undated");
    browser.fill("#instruct", "currency", "USD", "amount", "5", "cash_account", "collector/main");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "undated");

    assertThat(live.client(ALDER).lookUp("undated").join().instruction())
        .extracting(InstructionRequest::settlementDate)
        .isIn(before, SettlementDay.of(Instant.now()).toString());
    live.client(ALDER).cancel("undated").join();
    publishCutOffs("23:59:59", "23:59:59");
  }

  private static void publishCutOffs(String trades, String payments) throws InterruptedException {
    live.succeed(
        "calendar --ledger meridian --cut-off %s --payment-cut-off %s".formatted(trades, payments));
    LiveNetwork.await(
        "alder has heard",
        () -> live.client(ALDER).rulebook().calendar().join().calendar().cutOff().equals(trades));
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void theDepositoryPublishesAndADeskSeesItsFail() throws IOException, InterruptedException {
    String fund = "LU0274208692";
    introduce();
    signIn(LiveNetwork.MERIDIAN, live.network().profile(LiveNetwork.MERIDIAN).token());
    browser.click("header", "Calendar");
    browser.sees("#calendar", "The business day is");
    browser.fill("#calendar", "holidays", "2099-12-25");
    browser.photograph("calendar");
    browser.find("#calendar [name=cut_off]").sendKeys(Keys.ENTER);
    browser.eventually(() -> assertThat(browser.find("#calendar").isDisplayed()).isFalse());
    browser.click("header", "Instruments");
    browser.sees("#instruments", "Nothing is listed");
    browser.fill("#instruments", "isin", fund, "decimals", "3");
    browser.click("#instruments", "List it");
    browser.driver.switchTo().alert().accept();
    browser.sees("#instruments tbody", fund, "Units", "3");
    browser.photograph("instruments");
    LiveNetwork.await(
        "alder has heard", () -> live.client(ALDER).rulebook().instrument(fund).join().enforced());
    assertThat(live.succeed("calendar --ledger alder")).contains("2099-12-25");

    live.succeed(
        "instruct --ledger alder --reference late --side buy --counterparty birch --quantity 1.125 --currency USD --amount 9 --isin %s --account %s --settlement-date %s"
            .formatted(fund, LiveNetwork.ACCOUNT, SettlementDay.of(Instant.now()).minusDays(1)));
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.sees("#instructions", "Failed on", "late", "1.125");
    browser.photograph("fail");
    browser.click("header", "Calendar");
    browser.click("#calendar", "Download");
    assertThat(browser.downloaded("fails-alder.csv")).contains("late_instruction");

    browser.click("#calendar", "Close");
    LocalDate today = SettlementDay.of(Instant.now());
    live.succeed("calendar --ledger meridian --holidays " + today + "," + today.plusDays(1));
    browser.sees("#exceptions", "1 carried");
    assertThat(browser.text("#open")).doesNotContain("scheduled");
  }

  @Test
  void theDepositorySetsAToleranceAndADeskSeesIt() throws Exception {
    signIn(LiveNetwork.MERIDIAN, live.network().profile(LiveNetwork.MERIDIAN).token());
    browser.click("header", "Tolerances");
    browser.sees("#tolerances tbody", "Any", "25", "100,000");
    live.succeed("tolerances --ledger meridian --set CHF=3");
    browser.fill(
        "#tolerances",
        "currency",
        "jpy",
        "small",
        "300",
        "large",
        "4000",
        "large_above",
        "15000000");
    browser.click("#tolerances", "Publish");
    browser.sees("#tolerances", "CHF", "another change has come since");
    publishTolerance("0.5");
    browser.sees("#tolerances .problem", "Tolerance: JPY has no decimals");
    publishTolerance("300");
    browser.sees("#tolerances tbody", "CHF", "3.00", "JPY", "4,000", "Any other");
    browser.photograph("tolerances");

    LiveNetwork.await(
        "alder has heard", () -> live.succeed("tolerances --ledger alder").contains("JPY"));
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("header", "Tolerances");
    browser.sees("#tolerances tbody", "JPY", "300", "15,000,000");
    assertThat(browser.find("#tolerance-fields").isDisplayed()).isFalse();
  }

  private static void publishTolerance(String small) {
    browser.eventually(
        () -> assertThat(browser.button("#tolerances", "Publish").isEnabled()).isTrue());
    browser.fill("#tolerances", "small", small);
    browser.click("#tolerances", "Publish");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void anOperatorRotatesAndRevokes() {
    introduce();
    openCounterparties();
    browser.sees("#counterparties", "generation 1");
    confirm("Rotate your key");
    browser.sees("#counterparties", "generation 2");
    confirm("Retire old cards");
    confirm("Revoke");
    browser.sees("#counterparties tbody", "birch", "Revoked");
  }

  private static void confirm(String button) {
    browser.eventually(
        () -> assertThat(browser.button("#counterparties", button).isEnabled()).isTrue());
    browser.click("#counterparties", button);
    browser.driver.switchTo().alert().accept();
  }

  private static void openCounterparties() {
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("header", "Counterparties");
  }

  private static void add(Path card) {
    browser.eventually(
        () -> assertThat(browser.button("#counterparties", "Add").isEnabled()).isTrue());
    browser.fill("#counterparties", "cards", card.toString());
    browser.click("#counterparties", "Add");
  }

  private static void introduce() {
    if (live.client(ALDER).counterparties().list().join().counterparties().isEmpty()) {
      live.succeed("counterparty exchange --dir " + live.network().folder().path());
    }
  }

  private static void birchBuys(String id, long shares) {
    introduce();
    live.client(BIRCH)
        .instruct(
            InstructionRequest.receive(id, Instant.now().plusSeconds(3_600))
                .leg(SHARES, shares, LiveNetwork.ACCOUNT)
                .against(CASH, 2_500_00)
                .byName("alder")
                .commonId(id)
                .build())
        .join();
  }

  private static void sellByName(String id, String account) {
    startInstruction("Sell", id, account);
    browser.find("#instruct [name=by_name]").click();
    browser.fill("#instruct", "counterparty", "birch", "common_id", id);
  }
}
