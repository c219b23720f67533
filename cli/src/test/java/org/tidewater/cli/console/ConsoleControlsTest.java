package org.tidewater.cli.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.cli.local.NodeProcess;

/** The console follows each control to its end, whatever the user has opened since. */
@ConsoleFixture.LongAttempts
class ConsoleControlsTest extends ConsoleFixture {
  private static final String LATE = "(gate.then(send), Promise.reject(new TypeError()))";

  @Test
  void aHoldAndAReleaseWithNoMajorityAreToldOnceTheyAct() throws Exception {
    DeskClient desk = open("outage", "first");
    sell("second", "outage/main", 1);
    browser.sees("#instructions", "second");
    // The page gives up, and its request is still on its way when the majority is back.
    intercept("/hold", "(gate.then(() => real(url, {...options, signal: null})), send())");
    List<NodeProcess> others = live.network().processesOf(ALDER).subList(1, 3);
    try {
      for (NodeProcess process : others) {
        process.pause();
      }
      browser.click("#detail", "Hold");
      browser.click("#instructions", "second");
      browser.sees("#notices", "first", "Hold is in doubt");
    } finally {
      for (NodeProcess process : others) {
        process.resume();
      }
      live.awaitWhole();
    }
    letGo();
    browser.sees("#notices", "first", "Hold has taken effect");
    assertThat(browser.text("#notices")).doesNotContain("in doubt");

    browser.click("#instructions", "first");
    intercept("/release", LATE);
    browser.click("#detail", "Release");
    browser.sees("#detail", "Release is in doubt");
    browser.click("#instructions", "second");
    browser.sees("#notices", "first", "Release is in doubt");
    letGo();
    browser.sees("#notices", "first", "Release has taken effect");

    desk.cancel("first").join();
    browser.click("#notices", "first");
    browser.sees("#detail", "first", "Cancelled");
    assertThat(browser.text("body")).doesNotContain("no effect");
  }

  @Test
  void aHoldThatActedUnseenIsNotSaidToHaveHadNoEffect() {
    DeskClient desk = open("unseen", "undone");
    sell("ended", "unseen/main", 1);
    holdUnseen(desk, "undone", () -> desk.release("undone").join());
    browser.sees("#detail", "Hold is no longer in doubt", "changed since", "not on hold");

    browser.click("#instructions", "ended");
    browser.sees("#detail", "ended", "Hold");
    holdUnseen(desk, "ended", () -> desk.cancel("ended").join());
    browser.sees("#detail", "Hold no longer matters: the instruction is cancelled");
  }

  @Test
  void aCancelInDoubtIsNotSaidToHaveEndedWhatExpired() {
    desk("expiring");
    intercept("/cancel", "Promise.reject(new TypeError())");
    orderSystem("expiring")
        .instruct(
            InstructionRequest.receive("brief", Instant.now().plusSeconds(40))
                .leg(SHARES, 1, "expiring/main")
                .build())
        .join();
    browser.click("#instructions", "brief");
    browser.sees("#detail", "brief", "Cancel");

    cancel();

    browser.sees("#detail .verdict", "Cancel no longer matters: the instruction is expired");
  }

  @Test
  void aPressThatFindsNoMajoritySaysThatNothingWasSent() throws Exception {
    desk("unsent");
    startInstruction("Sell", "never-sent", "unsent/main");
    List<NodeProcess> others = live.network().processesOf(ALDER).subList(1, 3);
    try {
      for (NodeProcess process : others) {
        process.pause();
      }
      browser.click("#instruct", "Instruct");
      browser.sees("#instruct .problem", "Nothing was sent");
    } finally {
      for (NodeProcess process : others) {
        process.resume();
      }
      live.awaitWhole();
    }
  }

  @Test
  void enterOnAMenuSendsNothing() {
    desk("menu");
    startInstruction("Sell", "not-yet", "menu/main");
    browser.driver.executeScript(
        "document.addEventListener('submit', () => (window.wasSent = true))");

    browser.find("#instruct [name=internal]").sendKeys(Keys.ENTER);

    assertThat(browser.driver.executeScript("return window.wasSent")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"Cancel, Cancel had no effect", "Hold, Hold did not stop it"})
  void aControlThatLosesToALockedAttemptIsToldAfterTheUserHasMovedOn(String control, String verdict)
      throws Exception {
    String group = "loses-" + control.length();
    fund(ALDER, group + "/main");
    fund(BIRCH, group + "/main");
    signIn(ALDER, token(ALDER, CredentialRole.TRADER, group));
    sell("other", group + "/main", 1);
    InstructionRequest sale = sale(group, group + "/main", 1);
    String ticket = live.client(BIRCH).instruct(sale).join().ticket();
    List<NodeProcess> seller = live.network().processesOf(BIRCH);
    try {
      for (NodeProcess process : seller) {
        process.pause();
      }
      InstructionRequest purchase =
          InstructionRequest.receive(group, Instant.parse(requireNonNull(sale.deadline())))
              .leg(SHARES, 1, group + "/main")
              .leg(CASH, 25_00, group + "/main")
              .ticket(requireNonNull(ticket))
              .build();
      live.client(ALDER).instruct(purchase).join();
      browser.click("#instructions", group);
      browser.sees("#detail", group, "Locked");
      if (control.equals("Cancel")) {
        cancel();
      } else {
        browser.click("#detail", control);
      }
      browser.sees("#detail", control.equals("Cancel") ? "Cancel requested" : "Release");
      browser.click("#instructions", "other");
    } finally {
      for (NodeProcess process : seller) {
        process.resume();
      }
      live.awaitWhole();
    }

    browser.sees("#notices", group, verdict);
  }

  /** The hold acts, its answer is lost, and the page sees nothing until more has happened. */
  private static void holdUnseen(DeskClient desk, String reference, Runnable more) {
    intercept("/hold", "send().then(() => Promise.reject(new TypeError()))");
    intercept("/instructions/" + reference + "\\?", "gate.then(send)", Integer.MAX_VALUE);
    browser.click("#detail", "Hold");
    browser.sees("#detail", "Hold is in doubt");
    assertThat(desk.lookUp(reference).join().held()).isTrue();
    more.run();
    letGo();
  }
}
