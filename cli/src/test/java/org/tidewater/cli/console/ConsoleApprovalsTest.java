package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.ledger.command.Refusal;

/** What the one who asked is shown of a request that needs a second person. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleApprovalsTest extends ConsoleFixture {
  @BeforeAll
  static void setTheRule() {
    fund(ALDER, "desk/main");
    live.client(ALDER).open("desk/side").join();
    live.succeed(
        "credential issue ann --role trader --account desk --ledger alder --out "
            + folder.resolve("ann"));
    live.succeed(
        "credential issue otto --role operator --ledger alder --out " + folder.resolve("otto"));
    live.succeed("four-eyes --ledger alder --moves --trades-above USD=1000 --sales-above other=10");
  }

  @Test
  void rowsThatAwaitApprovalAreCountedApartAndOfferNoRelease() throws IOException {
    signInAsAnn();
    String row =
        "%s,deliver,"
            + SHARES
            + ",1,USD,%s,desk/main,"
            + Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS)
            + "\n";
    Path file =
        Files.writeString(
            folder.resolve("sales.csv"),
            "reference,side,isin,quantity,currency,amount,securities_account,deadline\n"
                + row.formatted("small", "10.00")
                + row.formatted("large", "2000.00")
                + row.formatted("largest-of-them-all-by-far", "900000000000.00"));
    browser.click("header", "Upload a file");
    browser.fill("#upload", "file", file.toString());
    browser.click("#upload", "Check");
    browser.sees("#upload-report", "1 would be accepted, 2 would await approval");
    browser.click("#upload", "Send");

    browser.sees("#upload-report", "1 accepted, 2 awaiting approval");
    assertThat(
            browser
                .downloaded("sales-answer.csv")
                .lines()
                .map(line -> line.substring(line.lastIndexOf(',') + 1)))
        .containsExactly("awaits_approval", "", "true", "true");
    browser.click("#upload", "Close");
    browser.click("#instructions", "large");
    browser.sees("#detail", "second person", "Cancel");
    assertThat(browser.count("#detail [data-key=hold]")).isZero();

    browser.driver.manage().window().setSize(new Dimension(1_280, 1_000));
    browser.eventually(() ->
        assertThat(
                browser.driver.executeScript(
                    "return arguments[0].scrollWidth - arguments[0].clientWidth",
                    browser.find("#instructions .scroll")))
            .isEqualTo(0L));
  }

  @Test
  void anApproverSeesADateThatIsOnlyInTheTicketAndLearnsOfALostAnswer() {
    String date = SettlementDay.of(Instant.now()).plusDays(3).toString();
    String terms = " --quantity 4 --currency USD --amount 4321 --isin " + SHARES;
    live.succeed(
        "instruct --ledger birch --reference dated --side sell --account %s --settlement-date %s%s"
            .formatted(LiveNetwork.ACCOUNT, date, terms));
    String ticket = live.client(LiveNetwork.BIRCH).lookUp("dated").join().ticket();
    live.succeed(
        "instruct --reference dated --side buy --account desk/main --profile %s --ticket %s%s"
            .formatted(folder.resolve("ann"), ticket, terms));
    signIn(ALDER, live.network().profile(ALDER).token());

    browser.sees("#approvals", "4321.00 USD", "the ticket's settlement date " + date);
    intercept(
        "/approvals$",
        "options.body ? send().then(() => Promise.reject(new TypeError())) : (left++, send())");
    browser.eventually(() ->
        browser
            .driver
            .findElement(By.xpath("//*[@id='approvals']//tr[td='dated']//button[.='Approve']"))
            .click());
    browser.driver.switchTo().alert().accept();

    browser.sees("#approvals-verdict", "Approve has taken effect");
    assertThat(browser.text("#approvals")).doesNotContain("may have acted");
  }

  @Test
  void aThresholdIsReadAsThePagePrintsAnAmount() {
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("header", "Oversight");
    browser.sees("#oversight", "Set the rule");
    browser.fill("#oversight", "trades_above", "USD=60,00");
    browser.click("#oversight", "Set the rule");
    browser.sees("#oversight .problem", "a comma may only part thousands");

    browser.fill("#oversight", "trades_above", "usd=60,000", "sales_above", "other=1,500");
    browser.click("#oversight", "Set the rule");

    browser.sees("#approvals", "\"USD\":\"60000.00\"", "\"other\":\"1500\"");
  }

  @Test
  void aSearchShowsWhatBecameOfAMoveThatWasNotCarriedOut() throws IOException {
    askToMove("unwanted", 64);
    decide("reject");
    askToMove("first", 9_000);
    askToMove("unfunded", 8_000);
    decide("approve");
    decide("approve");
    signInAsAnn();

    browser.fill("#find", "reference", "unwanted" + Keys.ENTER);
    browser.sees("#detail", "unwanted", "reject", "64.00 USD");
    browser.fill("#find", "reference", "unfunded" + Keys.ENTER);
    browser.sees("#detail", "unfunded", "approve", "fail move 8000.00 USD");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aListOfMovesKeepsItsOrderFromOneBatchToTheNext() {
    List<MoveRequest> moves =
        IntStream.rangeClosed(0, Wire.MAX_BATCH_ITEMS)
            .mapToObj(i ->
                MoveRequest.of("m" + i, LiveNetwork.ACCOUNT, "desk/side", LiveNetwork.CASH, i + 1))
            .toList();
    live.client(ALDER).move(moves).join();

    String last =
        live.succeed("approvals --ledger alder")
            .lines()
            .filter(line -> line.contains("move 10.01 USD"))
            .findAny()
            .orElseThrow();
    assertThat(
            live.fail(
                "approve --profile "
                    + folder.resolve("otto")
                    + " "
                    + last.substring(0, last.indexOf(' '))))
        .contains(Refusal.APPROVED_OUT_OF_TURN.explanation());
  }

  @Test
  void enterInTheLogsDateLeavesTheRuleAlone() throws IOException {
    String before = live.succeed("four-eyes --ledger alder");
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("header", "Oversight");
    browser.sees("#oversight", "Set the rule");
    browser.find("#oversight [name=payments]").click();

    browser.find("#oversight [name=from]").sendKeys(Keys.ENTER);

    assertThat(browser.downloaded("actions-alder.csv")).contains("otto");
    assertThat(live.succeed("four-eyes --ledger alder")).isEqualTo(before);
  }

  private static void signInAsAnn() throws IOException {
    signIn(ALDER, ClientProfile.read(folder.resolve("ann")).token());
  }

  private static void askToMove(String reference, int dollars) {
    assertThat(
            live.fail(
                "move --from desk/main --to desk/side --asset USD --amount %d --reference %s --profile %s"
                    .formatted(dollars, reference, folder.resolve("ann"))))
        .contains("approv");
  }

  private static void decide(String verb) {
    var _ =
        live.run(
            verb
                + " --ledger alder "
                + live.client(ALDER).approvals().waiting(null).join().approvals().stream()
                    .filter(one -> one.text().startsWith("move"))
                    .findFirst()
                    .orElseThrow()
                    .id());
  }
}
