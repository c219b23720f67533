package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Alert;
import org.openqa.selenium.Keys;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.LiveNetwork;

/** What a form or a view says can be seen, and can be read only one way. */
@Timeout(300)
class ConsoleFormsTest extends ConsoleFixture {
  private static final String SALE =
      "instruct --ledger alder --side sell --counterparty birch --by-name --currency USD --amount 100 --quantity 10 --isin "
          + SHARES;

  @BeforeAll
  static void setUp() {
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    List.of("fund/a", "fund/b", "fund/c").forEach(account -> fund(ALDER, account));
    live.succeed("credential issue otto --role operator --ledger alder --out " + otto());
    live.succeed("four-eyes --ledger alder --payments");
  }

  @AfterEach
  void restoreTheWindow() {
    browser.restoreSize();
  }

  @Test
  void anErrorAndADoubtAreInSightInALowWindow() throws IOException {
    operate();
    browser.resize(800, 500);
    startInstruction("Sell", "low", "fund/absent");
    browser.find("#instruct [name=reference]").sendKeys(Keys.ENTER);
    browser.sees("#instruct .problem", "no such account");
    assertInSight("#instruct .problem");

    browser.fill("#instruct", "securities_account", "fund/a");
    intercept("/instructions\\?after_refusal", "Promise.reject(new TypeError())");
    browser.find("#instruct [name=reference]").sendKeys(Keys.ENTER);
    browser.sees("#instruct-doubts", "could trade twice");
    assertInSight("#instruct-doubts");
    browser.photograph("low-window");
  }

  @Test
  void changingABlockNamesAWrongAccountAndAsksAboutCashThatStaysBehind() {
    live.succeed(
        SALE
            + " --reference block --allocate fund/a=6 --allocate fund/b=4 --allocate-cash fund/a=60 --allocate-cash fund/b=40 --deadline "
            + Instant.now().plusSeconds(3_600));
    show("block");
    browser.click("#detail", "Change accounts");
    assertThat(browser.find("#reallocate [name=cash_account]").getAttribute("placeholder"))
        .doesNotContain("left empty");

    browser.fill("#reallocate", "securities_account", "fund/a=5 fund/b=4 fund/x=1");
    browser.click("#reallocate", "Change accounts");
    browser.sees("#reallocate .problem", "fund/x: no such account");

    browser.fill("#reallocate", "securities_account", "fund/a=6 fund/c=4");
    browser.click("#reallocate", "Change accounts");
    Alert question = browser.driver.switchTo().alert();
    assertThat(question.getText()).startsWith("fund/b would have none of the securities");
    question.dismiss();
    assertThat(live.succeed("lookup --json --ledger alder block")).doesNotContain("fund/c");
  }

  @Test
  void theControlsFitAndAWaitForADaySaysWhenThatOpens() throws IOException {
    live.succeed(
        SALE
            + " --reference dated --account fund/a --settlement-date "
            + SettlementDay.of(Instant.now()).plusDays(2));
    show("dated");
    browser.sees("#instructions", "dated", "opens in");
    browser.sees("#detail", "day opens in", "left until it expires", "Amend", "Cancel");

    for (int width : List.of(1_280, 800, 390)) {
      browser.resize(width, 1_800);
      browser.photograph("desk-" + width);
      assertThat(List.of(browser.overflow("html"), browser.overflow("#detail"))).containsOnly(0L);
    }
  }

  @Test
  void aRejectedPaymentSaysSoAndAnApproversMessageCanBeDismissed() {
    String terms =
        " --reference unwanted --currency USD --amount 5 --cash-account " + LiveNetwork.ACCOUNT;
    live.succeed("instruct --ledger birch --side receive --deadline 1h" + terms);
    String ticket = live.client(LiveNetwork.BIRCH).lookUp("unwanted").join().ticket();
    live.succeed("instruct --profile " + otto() + " --side deliver --ticket " + ticket + terms);
    show("unwanted");
    intercept(
        "/approvals$",
        "options.body ? send().then(() => Promise.reject(new TypeError())) : (left++, send())");

    browser.click("#approvals", "Reject");
    browser.driver.switchTo().alert().accept();

    browser.sees("#detail", "Cancelled", "rejected by file:operator");
    browser.sees("#approvals-verdict", "Reject has taken effect");
    browser.click("#approvals", "Dismiss");
    browser.eventually(() -> assertThat(browser.find("#approvals").isDisplayed()).isFalse());
  }

  @Test
  void aRuleThatCouldNotBeReadIsNotReplacedByTheEmptyForm() {
    operate();
    intercept("/approvals/rule", "Promise.reject(new TypeError())");
    browser.click("header", "Oversight");

    browser.click("#oversight", "Set the rule");

    browser.sees("#oversight .problem", "nothing was sent");
    assertThat(live.succeed("approvals --ledger alder")).doesNotContain("set the rule");
  }

  private static Path otto() {
    return folder.resolve("otto");
  }

  private static void operate() {
    signIn(ALDER, live.network().profile(ALDER).token());
  }

  private static void show(String reference) {
    operate();
    browser.click("#instructions", reference);
    browser.sees("#detail", reference);
  }

  private static void assertInSight(String part) {
    String script =
        """
        const { top, bottom } = arguments[0].getBoundingClientRect();
        const dialog = arguments[0].closest('dialog').getBoundingClientRect();
        return top >= dialog.top && bottom <= Math.min(dialog.bottom, innerHeight);
        """;
    browser.eventually(
        () -> assertThat(browser.driver.executeScript(script, browser.find(part))).isEqualTo(true));
  }
}
