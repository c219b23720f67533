package org.tidewater.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.Matching;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.live.LiveNetwork;

/** Approvals and the record of actions, in the console and the commands, on real processes. */
@Timeout(300)
class ConsoleOversightTest extends ConsoleFixture {
  @Test
  void aTradeIsApprovedByAnotherAsItFinallyStandsAndAnAuditShowsWho() throws IOException {
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    fund(ALDER, "desk/main");
    String ann = issue("ann --role trader --account desk --client desk");
    String bob = issue("bob --role trader --account desk");
    signIn(ALDER, live.network().profile(ALDER).token());
    browser.click("header", "Oversight");
    browser.sees("#oversight", "Set the rule");
    browser.find("#oversight [name=on]").click();
    browser.find("#oversight [name=moves]").click();
    browser.fill("#oversight", "trades_above", "EUR=0 USD=1000");
    browser.fill("#oversight", "sales_above", "other=10");
    browser.click("#oversight", "Set the rule");
    browser.sees("#oversight", "second operator");
    browser.photograph("oversight");
    issue("otto --role operator");
    browser.click("#oversight", "Set the rule");
    browser.eventually(
        () -> assertThat(live.succeed("four-eyes --ledger alder")).contains("above 1000.00 USD"));

    String terms =
        " --by-name --reference big --isin " + SHARES + " --quantity 10 --currency USD --amount ";
    live.succeed(
        "instruct --ledger birch --side buy --counterparty alder --account "
            + LiveNetwork.ACCOUNT
            + terms
            + 9000);
    assertThat(
            live.succeed(
                "instruct --side sell --counterparty birch --account desk/main"
                    + terms
                    + 900
                    + ann))
        .contains("pending");
    assertThat(live.succeed("amend big --amount 5000" + ann)).contains("held");
    Path stale = folder.resolve("stale.csv");
    live.succeed("approvals --out " + stale + bob);
    live.succeed("amend big --amount 9000" + ann);
    assertThat(live.fail("approve --file " + stale + bob)).contains("unknown_approval");
    assertThat(live.fail("release big" + ann)).contains("not_approved");

    signIn(ALDER, ClientProfile.read(folder.resolve("bob")).token());
    browser.sees("#instructions", "Held", "A second person");
    browser.sees("#approvals", "ann", "big", "9000.00 USD", "birch");
    browser.click("#instructions", "big");
    browser.photograph("approvals");
    browser.click("#approvals", "Approve");
    browser.driver.switchTo().alert().accept();
    browser.sees("#detail", "Settled");
    browser.click("#detail", "Who did what");
    browser.sees("#detail", "ann instruct", "ann amend", "bob approve");
    assertThat(live.succeed("actions" + bob)).doesNotContain("file:operator");

    Path export = folder.resolve("alder.twa");
    Path actions = folder.resolve("actions.csv");
    live.succeed("audit export --ledger alder " + export);
    live.succeed("audit verify " + export + " --actions " + actions);
    assertThat(Files.readString(actions))
        .isEqualTo(live.succeed("actions --ledger alder"))
        .contains("file:operator,issue_credential,,otto", "bob,approve,desk,big");

    aMarkedFileApprovesNothing(ann, bob);
    anApproverSeesEveryTerm(ann);
    aRejectedTradeIsNotSaidToSettle(terms.replace("big", "unwanted") + 7000, ann, bob);
  }

  private static void aRejectedTradeIsNotSaidToSettle(String terms, String ann, String bob) {
    live.succeed("instruct --side sell --counterparty birch --account desk/main" + terms + ann);
    live.succeed(
        "instruct --ledger birch --side buy --counterparty alder --account "
            + LiveNetwork.ACCOUNT
            + terms);
    browser.eventually(() ->
        assertThat(live.client(ALDER).desk().of("desk").lookUp("unwanted").join().matching())
            .isEqualTo(Matching.MATCHED));
    live.succeed(
        "reject "
            + live.client(ALDER).approvals().waiting(null).join().approvals().getLast().id()
            + bob);

    assertThat(live.fail("cancel unwanted" + ann))
        .contains("rejected")
        .doesNotContain("may still settle");
  }

  private static void aMarkedFileApprovesNothing(String ann, String bob) throws IOException {
    live.client(ALDER).open("desk/side").join();
    assertThat(live.fail("move --from desk/main --to desk/side --asset USD --amount 64" + ann))
        .contains("--reference move-");
    Path file = folder.resolve("marked.csv");
    live.succeed("approvals --out " + file + bob);
    List<String> lines = Files.readAllLines(file);

    Files.write(file, List.of(lines.getFirst() + ",Approved", lines.getLast() + ",NO"));
    assertThat(live.fail("approve --file " + file + bob)).contains("outside the columns");
    Files.write(file, List.of(lines.getFirst(), lines.getLast().replace("64.00", "6.40")));
    assertThat(live.fail("approve --file " + file + bob)).contains("differs from what is waiting");
    Files.write(file, List.of(lines.getFirst(), lines.getLast().replace(",move-", ",NO move-")));
    assertThat(live.fail("approve --file " + file + bob))
        .contains("reference", "differs from what is waiting");
    Files.write(file, lines);
    live.succeed("reject --file " + file + bob);
    assertThat(live.succeed("actions --ledger alder")).contains("move 64.00 USD from desk/main");
  }

  private static void anApproverSeesEveryTerm(String ann) throws IOException {
    live.succeed(
        "instruct --by-name --side sell --counterparty birch --currency USD --amount 0.01 --quantity 30 --isin "
            + SHARES
            + " --allocate desk/main=18 --allocate desk/side=12 --cash-account desk/side --trade-date 2026-01-05"
            + ann);
    browser.sees(
        "#approvals", "desk/main (18) and desk/side (12)", "deadline 20", "trade date 2026-01-05");

    Path carol = folder.resolve("carol");
    String told = live.fail("credential issue carol --role trader --ledger alder --out " + carol);
    String hash = Tokens.sha256(ClientProfile.read(folder.resolve("carol.pending")).token());
    assertThat(List.of(told, live.succeed("approvals --ledger alder")))
        .allMatch(text -> text.contains(hash));
  }

  /** Gives the option with which a command acts as that person. */
  private static String issue(String terms) {
    Path profile = folder.resolve(terms.substring(0, terms.indexOf(' ')));
    live.succeed("credential issue " + terms + " --ledger alder --out " + profile);
    return " --profile " + profile;
  }
}
