package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.CorporateActionClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Status;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** The panel says no more than the ledger knows. The steps run in order, to share their waits. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleDividendsTest extends ConsoleFixture {
  /** Alder holds all 1,000 of it, and birch, the paying ledger, none. */
  private static final Asset BOND = Instruments.isin(2);

  private static final String FAR_OFF = "2099-01-05T10:00:00Z";

  private static CorporateActionClient depository;
  private static String desk;

  @BeforeAll
  static void announceTheFirst() {
    depository = live.client(MERIDIAN).corporateActions();
    fund(ALDER, "holder/main");
    desk = token(ALDER, CredentialRole.READER, "holder");
    try (Clients shared = new Clients(live::client)) {
      new Funding(live.topology(), shared, _ -> {})
          .fund(List.of(new Holding(new LedgerAccount(ALDER, "holder/main"), BOND, 1_000)));
    }
    announce("a-unfunded", BOND, "EUR", soon());
    announce("z-late", BOND, "USD", soon());
  }

  @Test
  @Order(1)
  void aPaymentThatTheHoldersHaveNotGotIsNotCalledPaid() throws Exception {
    awaitRecord("a-unfunded");
    depository.pay("a-unfunded", "250.00").join();

    for (LedgerName hub : List.of(MERIDIAN, HARBOR)) {
      operate(hub);
      browser.sees(
          "#corporate-actions", "Paid in vouchers", "yet to give 250.00 EUR", "a-unfunded");
    }
    operate(BIRCH);
    browser.sees("#corporate-actions", "Nothing owed", "a-unfunded");
    browser.sees("#warnings", "too little cash in paying-agent");
  }

  @Test
  @Order(2)
  void theLedgersOwnSaleIsNamedAndHasNoControls() {
    operate(ALDER);
    browser.sees("#corporate-actions", "Waiting for cash from the paying ledger");
    browser.sees("#instructions", "sale-", "own sale of vouchers");

    browser.eventually(() -> browser.find("#instructions [data-client]").click());

    browser.sees("#detail", "own sale of vouchers");
    assertThat(browser.count("#detail :is([data-key=hold], [data-key=cancel])")).isZero();
  }

  @Test
  @Order(3)
  void aSearchFindsAnActionAtAHolderAndAtTheDepository() {
    signIn(ALDER, desk);
    browser.fill("#find", "reference", "z-late" + Keys.ENTER);
    browser.click("#detail", "Show its holders");
    browser.sees("#entitlements", "Holders of z-late", "holder/main", "250.00");

    operate(MERIDIAN);
    browser.fill("#find", "reference", "a-unfunded" + Keys.ENTER);
    browser.sees("#detail", "pay action 250.00 EUR");
  }

  @Test
  @Order(4)
  void anActionThatMayHaveBeenWithdrawnIsMarked() throws Exception {
    announce("b-dropped", SHARES, "USD", FAR_OFF);
    signIn(ALDER, desk);
    browser.click("#corporate-actions", "b-dropped");
    browser.sees("#entitlements", "holder/main", "Announced");

    live.network().pause(HARBOR);
    try {
      depository.withdraw("b-dropped").join();
      browser.sees("#corporate-actions-doubt", "As they stand");
    } finally {
      live.network().resume(HARBOR);
    }

    browser.sees("#corporate-actions tbody", "Withdrawn", "b-dropped");
    browser.eventually(() -> assertThat(browser.text("#corporate-actions-doubt")).isEmpty());
    live.awaitWhole();
  }

  @Test
  @Order(5)
  void aDeskIsToldThatPositionsAreUnconfirmed() throws Exception {
    live.network().pause(HARBOR);
    try {
      announce("c-unheard", BOND, "USD", soon());
      awaitRecord("c-unheard");
      live.client(ALDER)
          .move(MoveRequest.of("after", "holder/main", LiveNetwork.ACCOUNT, BOND, 400))
          .join();
    } finally {
      live.network().resume(HARBOR);
    }
    live.awaitWhole();
    depository.pay("c-unheard", "250.00").join();

    signIn(ALDER, desk);
    browser.click("#corporate-actions", "c-unheard");

    browser.sees("#corporate-actions tbody", "Due", "Unconfirmed", "c-unheard");
    browser.sees("#entitlements", "may not be the positions at the record time", "600");
    browser.photograph("unconfirmed");
  }

  @Test
  @Order(6)
  void aLateActionOnALaterPageIsWarnedOfAndCanBePaid() throws Exception {
    for (int i = 0; i < 20; i++) {
      announce("m-" + i, SHARES, "USD", FAR_OFF);
      depository.withdraw("m-" + i).join();
    }
    LiveNetwork.await("it is late", () -> find("z-late").late());

    operate(MERIDIAN);

    browser.sees("#late-payments", "Not paid on time", "z-late");
    browser.sees("#exceptions", "1 late");
    assertThat(browser.text("#corporate-actions tbody")).doesNotContain("z-late");
    assertThat(browser.find("#pay-action").isDisplayed()).isTrue();
  }

  @Test
  @Order(7)
  void theFormsComeThoughTheCalendarFailsOnceAndFitANarrowWindow() throws IOException {
    visit(MERIDIAN);
    intercept("/calendar", "Promise.reject(new TypeError())");
    browser.press(live.network().profile(MERIDIAN).token(), Keys.ENTER);

    browser.sees("#corporate-actions", "Paying ledger birch", "Ex-date", "2099-01-04", "Announce");

    try {
      for (int width : List.of(1_280, 800, 390)) {
        browser.resize(width, 1_000);
        browser.driver.executeScript(
            "arguments[0].scrollIntoView(false)", browser.find("#announce-action"));
        browser.photograph("dividends-" + width);
        assertThat(browser.overflow(width < 800 ? "html" : "#corporate-actions .scroll")).isZero();
        assertThat(browser.find("#announce-action [name=isin]").getSize().width).isGreaterThan(120);
      }
    } finally {
      browser.restoreSize();
    }
  }

  @Test
  @Order(8)
  void theFormSaysWhatASecondOperatorDecided() {
    live.succeed(
        "credential issue otto --role operator --ledger meridian --out " + folder.resolve("otto"));
    live.succeed("four-eyes --ledger meridian --moves");
    operate(MERIDIAN);
    browser.click("#corporate-actions", "Next ›");

    askToPay();
    decide("reject");
    browser.sees("#corporate-actions", "payment of z-late was rejected by otto");
    assertThat(waiting()).isEmpty();

    askToPay();
    browser.sees("#corporate-actions", "rejected by otto", "waits for a second operator");
    decide("approve");
    browser.sees("#corporate-actions", "payment of z-late was approved by otto");
    assertThat(browser.text("#corporate-actions")).doesNotContain("waits for a second");
  }

  private static void askToPay() {
    browser.eventually(() -> browser.fill("#pay-action", "id", "z-late", "total", "250.00"));
    browser.click("#pay-action", "Pay");
    browser.sees("#corporate-actions", "waits for a second");
  }

  private static List<String> waiting() {
    return live.client(MERIDIAN).approvals().waiting(null).join().approvals().stream()
        .map(one -> one.id())
        .toList();
  }

  private static void decide(String verb) {
    live.succeed(verb + " --profile " + folder.resolve("otto") + " " + waiting().getFirst());
  }

  private static void operate(LedgerName ledger) {
    signIn(ledger, live.network().profile(ledger).token());
  }

  /** It must still be over 14 s away when a starved depository gets the announcement. */
  private static String soon() {
    return Instant.now().plusSeconds(25).toString();
  }

  private static void announce(String id, Asset security, String currency, String record) {
    String exDate = record.equals(FAR_OFF) ? "2099-01-04" : null;
    depository
        .announce(
            new CorporateAction.Terms(
                id,
                CorporateAction.Type.DIVIDEND,
                security.code(),
                currency,
                "0.25",
                record,
                null,
                exDate,
                BIRCH.value()))
        .join();
  }

  private static CorporateAction find(String id) {
    return depository.find(id, Consistency.AS_IT_STANDS).join();
  }

  private static void awaitRecord(String id) throws InterruptedException {
    LiveNetwork.await(id + " is recorded", () -> find(id).status() == Status.RECORDED);
  }
}
