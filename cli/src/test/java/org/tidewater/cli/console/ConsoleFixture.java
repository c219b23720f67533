package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;

/** A real browser, on real replicas. Each test has a group of accounts to itself. */
abstract class ConsoleFixture {
  /** For tests that click during an attempt, which would otherwise lapse after ten seconds. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface LongAttempts {}

  private static final Map<String, LedgerClient> ORDER_SYSTEMS = new HashMap<>();
  @AutoClose private static Connector connector;

  @TempDir static Path folder;
  @AutoClose static Browser browser;
  @AutoClose static LiveNetwork live;

  @BeforeAll
  static void start(TestInfo test) throws IOException, InterruptedException {
    ORDER_SYSTEMS.clear();
    connector = new Connector(1);
    browser = new Browser(folder);
    boolean isLong = test.getTestClass().orElseThrow().isAnnotationPresent(LongAttempts.class);
    live =
        LiveNetwork.start(
            folder.resolve("network"),
            LiveNetwork.SHAPE,
            isLong ? withLongAttempts(Settings.DEFAULT) : Settings.DEFAULT);
  }

  private static Settings withLongAttempts(Settings usual) {
    Ladder ladder = usual.ladder();
    return new Settings(
        new Ladder(
            ladder.hopMillis(),
            ladder.failoverMillis(),
            ladder.skewMillis(),
            ladder.shortestAttemptMillis(),
            Duration.ofMinutes(10).toMillis()),
        usual.limits(),
        usual.tuning(),
        usual.routing());
  }

  @AfterEach
  void noScriptFailedAndNothingBrokeThePolicy() {
    assertThat(browser.complaints()).isEmpty();
  }

  /** Gives it 1,000 shares and USD 10,000. */
  static void fund(LedgerName ledger, String account) {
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
  static String token(LedgerName ledger, CredentialRole role, String group) {
    String token = Tokens.draw();
    issue(ledger, role, group, token);
    return token;
  }

  static void issue(LedgerName ledger, CredentialRole role, String group, String token) {
    live.client(ledger)
        .credentials()
        .issue(group + "-" + Json.name(role), group, role, group, token)
        .join();
  }

  static void visit(LedgerName ledger) {
    visit(ledger, live.network().profile(ledger).addresses().getFirst());
  }

  static void visit(LedgerName ledger, String address) {
    browser.driver.get("https://" + address + "/?ledger=" + ledger);
  }

  static void signIn(LedgerName ledger, String token) {
    visit(ledger);
    browser.press(token, Keys.ENTER);
    browser.sees("header", ledger.value());
  }

  static void startInstruction(String action, String reference, String account) {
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

  /** Instructs a sale that nobody will buy, as the order system of the account's group. */
  static void sell(String reference, String account, long shares) {
    String group = account.substring(0, account.indexOf('/'));
    ORDER_SYSTEMS
        .computeIfAbsent(group, ConsoleFixture::orderSystem)
        .instruct(sale(reference, account, shares))
        .join();
  }

  static InstructionRequest sale(String reference, String account, long shares) {
    return InstructionRequest.deliver(reference, Instant.now().plusSeconds(3_600))
        .leg(SHARES, shares, account)
        .leg(CASH, 25_00 * shares, account)
        .build();
  }

  static LedgerClient orderSystem(String group) {
    String token = Tokens.draw();
    live.client(ALDER).credentials().issue(group, null, CredentialRole.TRADER, group, token).join();
    ClientProfile alder = live.network().profile(ALDER);
    return connector.client(
        new ClientProfile(alder.ledger(), alder.addresses(), alder.caFile(), token));
  }

  static void desk(String group) {
    fund(ALDER, group + "/main");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, group));
  }

  /** Shows a new sale, and gives another client's controls of it. */
  static DeskClient open(String group, String reference) {
    desk(group);
    sell(reference, group + "/main", 1);
    browser.click("#instructions", reference);
    browser.sees("#detail", reference, "Cancel");
    return live.client(ALDER).desk().of(group);
  }

  static void cancel() {
    browser.click("#detail", "Cancel");
    browser.driver.switchTo().alert().accept();
  }

  static void holdBack(String pattern) {
    intercept(pattern, "send().then((response) => gate.then(() => response))");
  }

  static void intercept(String pattern, String answer) {
    intercept(pattern, answer, 1);
  }

  /**
   * Answers the next calls that match with an expression, in which {@code send()} makes the real
   * call, and {@code gate} resolves at {@link #letGo}.
   */
  static void intercept(String pattern, String answer, int calls) {
    browser.driver.executeScript(
        """
        const [pattern, real] = [new RegExp(arguments[0]), window.fetch];
        const gate = new Promise((resolve) => (window.letGo = resolve));
        let left = arguments[1];
        window.fetch = async (url, options) => {
          const send = () => real(url, options);
          return pattern.test(url) && left-- > 0 ? %s : send();
        };
        """
            .formatted(answer),
        pattern,
        calls);
  }

  static void letGo() {
    browser.driver.executeScript("window.letGo()");
  }
}
