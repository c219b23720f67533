package org.tidewater.cli.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.LiveNetwork;

/** An amendment changes what its user changed, and leaves what a colleague has done meanwhile. */
@Timeout(300)
class ConsoleAmendTest extends ConsoleFixture {
  private static LedgerClient colleague;

  @BeforeAll
  static void introduce() {
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    colleague = live.client(ALDER);
  }

  @Test
  void aColleaguesReleaseAndPriorityStand() {
    openAmend(held("released"));
    live.succeed("release --ledger alder released");
    live.succeed("prioritise --ledger alder released 9");

    InstructionState state = amendAmount("released");

    assertThat(state.held()).isFalse();
    assertThat(state.priority()).isEqualTo(9);
  }

  @Test
  void soDoesAPriorityThatIsSetWhileTheAmendmentIsOnItsWay() {
    openAmend(byName("raced"));
    browser.fill("#instruct", "amount", "77");
    intercept("/instructions\\?after_refusal", "(window.isOnItsWay = true, gate.then(send))");
    browser.click("#instruct", "Instruct");
    browser.eventually(
        () -> assertThat(browser.driver.executeScript("return window.isOnItsWay")).isEqualTo(true));
    live.succeed("prioritise --ledger alder raced 9");
    letGo();

    browser.sees("#detail", "77.00");
    assertThat(stateOf("raced").priority()).isEqualTo(9);
  }

  @Test
  void whatTheFormDoesNotShowStays() {
    InstructionRequest before =
        openAmend(
            byName("named")
                .with(InstructionField.PARTY, "ALDRGB2L")
                .with(InstructionField.DEADLINE, null)
                .with(
                    InstructionField.SETTLEMENT_DATE,
                    SettlementDay.of(Instant.now()).plusDays(2).toString()));

    assertThat(amendAmount("named").instruction())
        .isEqualTo(before.amended().with(InstructionField.AMOUNT, "77.00"));
  }

  @Test
  void whatTheUserChangesOrClearsIsSent() {
    fund(ALDER, "moved/main");
    openAmend(byName("changed"));
    browser.fill("#instruct", "securities_account", "moved/main", "priority", "4", "common_id", "");
    browser.find("#instruct [name=hold]").click();

    InstructionState state = amendAmount("changed");

    assertThat(state.held()).isTrue();
    assertThat(state.priority()).isEqualTo(4);
    assertThat(state.instruction())
        .extracting(
            InstructionRequest::securitiesAccount,
            InstructionRequest::cashAccount,
            InstructionRequest::commonId)
        .containsExactly("moved/main", "moved/main", null);
  }

  @Test
  void changeAccountsMakesABlockOfOneThatHasATicket() {
    fund(ALDER, "split/main");
    InstructionRequest sale =
        byName("split").with(InstructionField.BY_NAME, null).with(InstructionField.COMMON_ID, null);
    String ticket = colleague.instruct(sale).join().ticket();
    show("split");
    browser.click("#detail", "Change accounts");
    browser.fill("#reallocate", "securities_account", "split/main=3", "cash_account", "split/main");
    browser.click("#reallocate", "Change accounts");
    browser.sees("#reallocate .problem", "the allocations add up to 3");

    browser.fill("#reallocate", "securities_account", "split/main=3 " + LiveNetwork.ACCOUNT + "=7");
    browser.click("#reallocate", "Change accounts");

    browser.sees("#detail", "split/main");
    InstructionState state = stateOf("split");
    assertThat(state.ticket()).isEqualTo(ticket);
    assertThat(state.instruction().reallocation()).isEqualTo(1);
    assertThat(state.instruction().securitiesAllocations()).hasSize(2);
  }

  @Test
  void aNewSecuritiesAccountDoesNotUndoAColleaguesCashAccount() {
    fund(ALDER, "theirs/cash");
    fund(ALDER, "mine/shares");
    InstructionRequest seen = openAmend(byName("repaid"));
    colleague
        .instruct(seen.reallocated().with(InstructionField.CASH_ACCOUNT, "theirs/cash"))
        .join();
    browser.fill("#instruct", "amount", "77", "securities_account", "mine/shares");

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "accounts were changed since you opened");
    assertThat(stateOf("repaid").instruction())
        .extracting(InstructionRequest::cashAccount, InstructionRequest::amount)
        .containsExactly("theirs/cash", "250.00");
  }

  @Test
  void norDoesAnAmendmentThatWasOnItsWayWhenTheyChangedIt() {
    fund(ALDER, "passed/cash");
    InstructionRequest seen = openAmend(byName("passed"));
    browser.fill("#instruct", "amount", "77");
    intercept("/instructions\\?after_refusal", "(window.isOnItsWay = true, gate.then(send))");
    browser.click("#instruct", "Instruct");
    browser.eventually(
        () -> assertThat(browser.driver.executeScript("return window.isOnItsWay")).isEqualTo(true));
    colleague
        .instruct(seen.reallocated().with(InstructionField.CASH_ACCOUNT, "passed/cash"))
        .join();
    letGo();

    browser.sees("#instruct .problem", "accounts were changed since you opened");
    assertThat(amendAmount("passed").instruction())
        .extracting(InstructionRequest::cashAccount)
        .isEqualTo("passed/cash");
  }

  @Test
  void norDoesAnotherActionUndoTheirSecuritiesAccount() {
    fund(ALDER, "turned/main");
    InstructionRequest seen = openAmend(byName("turned"));
    colleague
        .instruct(seen.reallocated().with(InstructionField.SECURITIES_ACCOUNT, "turned/main"))
        .join();
    browser.fill("#instruct", "action", "Buy");

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "accounts were changed since you opened");
    browser.fill("#instruct", "action", "Sell");
    assertThat(amendAmount("turned").instruction())
        .extracting(InstructionRequest::securitiesAccount)
        .isEqualTo("turned/main");
  }

  @Test
  void changeAccountsDoesNotUndoAnAmendmentOfAnAccount() {
    fund(ALDER, "amended/main");
    InstructionRequest sale = byName("overtaken");
    colleague.instruct(sale).join();
    show("overtaken");
    browser.click("#detail", "Change accounts");
    colleague.instruct(sale.amended().with(InstructionField.CASH_ACCOUNT, "amended/main")).join();

    browser.click("#reallocate", "Change accounts");

    browser.sees("#reallocate .problem", "Close this form");
    assertThat(stateOf("overtaken").instruction())
        .extracting(InstructionRequest::cashAccount)
        .isEqualTo("amended/main");
  }

  @Test
  void untickingNeverInPartsTakesItOff() {
    openAmend(byName("divisible").with(InstructionField.WHOLE, true));
    browser.find("#instruct [name=whole]").click();

    assertThat(amendAmount("divisible").instruction())
        .extracting(InstructionRequest::whole)
        .isEqualTo(false);
  }

  @Test
  void untickingHoldReleasesIt() {
    openAmend(held("unticked"));
    browser.find("#instruct [name=hold]").click();

    amendAmount("unticked");

    browser.sees("#detail", "Pending");
    assertThat(stateOf("unticked").held()).isFalse();
  }

  @Test
  void butNotFromAHoldThatAColleagueHasPlacedSince() {
    openAmend(held("reheld"));
    browser.find("#instruct [name=hold]").click();
    live.succeed("release --ledger alder reheld");
    live.succeed("hold --ledger alder reheld");

    amendAmount("reheld");

    browser.sees("#detail .verdict", "Release was not carried out");
    assertThat(stateOf("reheld").held()).isTrue();
  }

  @Test
  void anotherAmendmentIsNamedAsTheConflict() {
    openAmend(byName("twice"));
    live.succeed("amend --ledger alder twice --quantity 12");
    browser.fill("#instruct", "amount", "77");

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "amended since you opened");
    assertThat(stateOf("twice").instruction())
        .extracting(InstructionRequest::quantity, InstructionRequest::amount)
        .containsExactly("12", "250.00");
  }

  @Test
  void aLostAnswerIsFoundOut() {
    openAmend(byName("unanswered"));
    browser.fill("#instruct", "amount", "77");
    intercept(
        "/instructions\\?after_refusal", "send().then(() => Promise.reject(new TypeError()))");

    browser.click("#instruct", "Instruct");

    browser.sees("#notices", "unanswered", "The amendment has taken effect");
    assertThat(browser.find("#instruct").isDisplayed()).isFalse();
    browser.click("header", "New instruction");
    assertThat(browser.text("#instruct")).doesNotContain("may have acted", "may still take effect");
  }

  @Test
  void aSearchFindsTheStartOfAReferenceOrACommonIdOpenOrFinished() {
    colleague.instruct(byName("sought-open").with(InstructionField.COMMON_ID, "VENUE-1")).join();
    colleague.instruct(byName("sought-ended").with(InstructionField.COMMON_ID, "VENUE-2")).join();
    live.succeed("cancel --ledger alder sought-ended");
    signIn(ALDER, live.network().profile(ALDER).token());

    browser.fill("#find", "reference", "sought" + Keys.ENTER);
    browser.sees("#detail", "sought-open", "VENUE-1", "sought-ended", "VENUE-2");
    browser.fill("#find", "reference", "VENUE-2" + Keys.ENTER);
    browser.eventually(() -> assertThat(browser.text("#detail")).doesNotContain("sought-open"));
    browser.click("#detail", "sought-ended");
    browser.sees("#detail", "Cancelled", "Common id");
  }

  @Test
  void aDatedAllegementShowsItsDates() {
    String today = SettlementDay.of(Instant.now()).toString();
    String later = SettlementDay.of(Instant.now()).plusDays(3).toString();
    live.succeed(
        "instruct --ledger birch --reference dated --side buy --counterparty alder --quantity 31 --currency USD --amount 9 --isin %s --account %s --settlement-date %s --trade-date %s"
            .formatted(SHARES, LiveNetwork.ACCOUNT, later, today));

    signIn(ALDER, live.network().profile(ALDER).token());

    browser.sees("#allegements", "birch", "31", today, later);
  }

  @Test
  void aFractionOfAShareIsMarkedAtTheQuantity() {
    signIn(ALDER, live.network().profile(ALDER).token());
    startInstruction("Sell", "fraction", LiveNetwork.ACCOUNT);
    browser.fill("#instruct", "quantity", "1.5");

    browser.click("#instruct", "Instruct");

    browser.sees("#instruct .problem", "Quantity: ", "no decimals");
    assertThat(browser.find("#instruct [aria-invalid]").getAttribute("name")).isEqualTo("quantity");
  }

  @Test
  void aControlThatFailsOutOfSightIsAnnouncedOnTheScreen() {
    colleague.instruct(byName("scrolled")).join();
    show("scrolled");
    intercept("/hold", "gate.then(() => Promise.reject(new TypeError()))");
    browser.click("#detail", "Hold");
    browser.driver.executeScript(
        "document.getElementById('accounts').style.minHeight = '5000px'; scrollTo(0, 4000)");

    letGo();

    browser.sees("#notices", "scrolled", "Hold is in doubt");
    assertThat(
            browser.driver.executeScript(
                """
                const { top, bottom } = arguments[0].getBoundingClientRect();
                return scrollY > 3000 && top >= 0 && bottom <= innerHeight;
                """,
                browser.find("#notices")))
        .isEqualTo(true);
  }

  private static InstructionRequest byName(String reference) {
    return InstructionRequest.deliver(
            reference, Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS))
        .leg(SHARES, 10, LiveNetwork.ACCOUNT)
        .against(CASH, 250_00)
        .byName("birch")
        .commonId(reference)
        .build();
  }

  private static InstructionRequest held(String reference) {
    return byName(reference).with(InstructionField.HOLD, true);
  }

  /** Returns the terms as the ledger spells them. */
  private static InstructionRequest openAmend(InstructionRequest sale) {
    colleague.instruct(sale).join();
    show(sale.reference());
    browser.click("#detail", "Amend");
    browser.sees("#instruct", "Amend an instruction");
    return requireNonNull(stateOf(sale.reference()).instruction());
  }

  private static void show(String reference) {
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("#instructions", reference);
    browser.sees("#detail", reference);
  }

  private static InstructionState amendAmount(String reference) {
    browser.fill("#instruct", "amount", "77");
    browser.click("#instruct", "Instruct");
    browser.sees("#detail", "77.00");
    return stateOf(reference);
  }

  private static InstructionState stateOf(String reference) {
    return colleague.lookUp(reference).join();
  }
}
