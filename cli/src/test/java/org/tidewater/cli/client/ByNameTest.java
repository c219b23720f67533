package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.Outcome;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.LedgerName;

/** Matching as the commands and the Java client show it, on real processes. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ByNameTest {
  @TempDir static Path folder;
  @AutoClose static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
  }

  @Test
  void anUnknownCounterpartyIsRefusedAndAMereNameGetsATicket() {
    assertThat(live.fail(sell("stranger", 1, "10").replace("birch", "cedar")))
        .contains("unknown_counterparty", "card");
    assertThat(live.succeed(sell("old-way", 1, "10").replace(" --by-name", "")))
        .contains("ticket tw");
  }

  @Test
  void aDesksPurchaseBidsAsAnyOtherDoes() {
    Path desk = folder.resolve("bidder.json");
    live.succeed(
        "credential issue bidder --role trader --account background --ledger birch --out " + desk);
    live.succeed(sell("unready", 1, "78.00").replace(" --by-name", "") + " --hold");
    String ticket = live.client(ALDER).lookUp("unready").join().ticket();

    live.succeed(
        "instruct --side buy --reference bid --account %s --ticket %s --profile %s"
                .formatted(ACCOUNT, ticket, desk)
            + " --isin "
            + LiveNetwork.SHARES
            + " --quantity 1 --currency USD --amount 78.00");

    assertThat(live.client(BIRCH).desk().of("bidder").lookUp("bid").join().timeline().attempts())
        .isPositive();
  }

  @Test
  void aDeskIsNotToldWithWhomOthersTrade() {
    Path desk = folder.resolve("onlooker.json");
    String issue = "credential issue onlooker --role reader --account other --ledger alder --out ";
    assertThat(live.run(issue + desk).toString()).contains("pauses once it is funded", "outsiders");
    live.succeed(buy("watched", 1, "77.00"));
    live.succeed(sell("watched", 1, "77.00") + " --wait");

    assertThat(live.succeed("counterparty list --ledger alder")).contains("open");
    assertThat(live.succeed("counterparty list --profile " + desk))
        .contains("birch")
        .doesNotContain("open");
  }

  @Test
  void theBuyerGoesFirstAndPaysTheSellersAmount() throws InterruptedException {
    assertThat(live.succeed(buy("close", 2, "200.01"))).contains("unmatched");
    assertThat(live.succeed(sell("close", 2, "200.00") + " --wait")).doesNotContain("ticket");
    LiveNetwork.await(
        "the buyer is told",
        () ->
            live.client(BIRCH).events(0, 100).join().events().stream()
                .anyMatch(event -> event.reference().equals("close")));
    assertThat(live.client(BIRCH).lookUp("close").join().matchedAmount()).isEqualTo("200.00");
    assertThat(live.client(BIRCH).files().confirmation("close").join().text()).contains(">200.00<");
    assertThat(live.client(BIRCH).events(0, 100).join().events())
        .filteredOn(event -> event.reference().equals("close"))
        .map(Outcome::matching)
        .containsExactly(Matching.MATCHED);
  }

  @Test
  void aMatchedBlockWithOneShortFundIsReallocatedByCommandAndByFile() throws Exception {
    live.succeed("open --ledger birch block/empty block/other");
    String terms = " --isin " + LiveNetwork.SHARES + " --currency USD --counterparty alder";
    live.succeed(
        "instruct --ledger birch --reference block --side buy --hold --deadline 10m"
            + terms
            + " --allocate %s=40 --allocate block/empty=7".formatted(ACCOUNT)
            + " --allocate-cash %s=400 --allocate-cash block/empty=70".formatted(ACCOUNT));
    live.succeed(sell("block", 47, "470.00"));
    LiveNetwork.await(
        "a match", () -> live.client(BIRCH).lookUp("block").join().matching() == Matching.MATCHED);

    String replace = "reallocate --ledger birch block --replace block/empty=block/other";
    live.succeed(replace);
    live.succeed(replace);
    InstructionRequest now = live.client(BIRCH).lookUp("block").join().instruction();
    assertThat(now.reallocation()).isEqualTo(1);
    assertThat(now.cashAllocations().getLast().account()).isEqualTo("block/other");
    assertThat(
            live.fail(
                "amend --ledger birch block --account " + ACCOUNT + " --cash-account " + ACCOUNT))
        .contains("already_matched", "reallocation");

    String row =
        "block,buy,%s,USD,%s,alder,true,2,true,".formatted(LiveNetwork.SHARES, now.deadline());
    Path file =
        Files.writeString(
            folder.resolve("block.csv"),
            "reference,side,isin,currency,deadline,counterparty,hold,reallocation,block,"
                + "securities_account,cash_account,quantity,amount\n"
                + row
                + "block/other,"
                + ACCOUNT
                + ",7,70.00\n"
                + row
                + ACCOUNT
                + ","
                + ACCOUNT
                + ",40,400.00\n");
    live.succeed("instruct --ledger birch " + file);
    live.succeed("release --ledger birch block");

    LiveNetwork.await(
        "it settles", () -> live.client(BIRCH).lookUp("block").join().status().isFinal());
    assertThat(live.succeed("balances --ledger birch block/other"))
        .containsPattern(LiveNetwork.SHARES + " +7\\b");
  }

  @Test
  void aCardTakesNoMistypedCode() {
    String card = "counterparty card --ledger alder ";
    assertThat(live.run(card + "--bic NOTABIC").toString()).contains("is not a BIC");
    assertThat(live.run(card + "--lei 506700GE1G29325QX364").toString()).contains("is not an LEI");
    assertThat(live.succeed(card + "--lei 506700GE1G29325QX363")).contains("QX363");
  }

  @Test
  void aFreeDeliveryAgainstATradeIsAdvisedAsSuch() throws InterruptedException {
    live.succeed(
        sell("free", 83, "1").replaceAll(" --(currency|amount) \\S+", "") + " --common-id F");
    live.succeed(buy("free", 83, "8300") + " --common-id F");
    awaitAdvice(BIRCH, "free", "FRAP");
    live.succeed("cancel free --ledger alder");
    live.succeed("cancel free --ledger birch");
  }

  @Test
  void bothSeeADifferenceUntilOneAmendsIt() throws InterruptedException {
    live.succeed(sell("near", 3, "300") + " --hold");
    live.succeed(buy("near", 3, "350"));
    awaitAdvice(ALDER, "near", "DMON</Cd></Cd><AddtlRsnInf>amount is 300.00 here and 350.00 there");
    awaitAdvice(BIRCH, "near", "amount is 350.00 here and 300.00 there");

    live.succeed("amend near --ledger alder --amount 350");
    awaitAdvice(ALDER, "near", "<Mtchd");
    awaitAdvice(BIRCH, "near", "<Mtchd");
    assertThat(live.succeed("amend near --ledger alder --amount 350"))
        .contains("held matched", "sent before");
    assertThat(live.fail("amend near --ledger alder --amount 360")).contains("already_matched");

    assertThat(live.fail("cancel near --ledger birch"))
        .contains("until the counterparty cancels too");
    awaitAdvice(ALDER, "near", "<CxlReqd>");
    live.succeed("cancel near --ledger alder --timeout 120");
    awaitAdvice(BIRCH, "near", "CANI");
  }

  @Test
  void anAmendmentUndoesNoHold() {
    live.succeed(sell("kept", 4, "4000"));
    live.succeed("hold kept --ledger alder");
    live.client(ALDER).desk().prioritise("kept", 7).join();
    assertThat(live.succeed("amend kept --ledger alder --quantity 44")).contains("held unmatched");
    assertThat(live.client(ALDER).lookUp("kept").join().priority()).isEqualTo(7);
    live.succeed("cancel kept --ledger alder");
  }

  @Test
  void aTradeThatBecomesABlockLeavesNoCashAccountBehind() {
    live.client(ALDER).open(List.of("split/a", "split/b")).join();
    live.succeed(sell("split", 43, "4300"));
    String amend = "amend split --ledger alder --allocate split/a=40 --allocate split/b=3";

    assertThat(live.fail(amend)).contains("cash_account");
    live.succeed(amend + " --cash-account split/a");
    assertThat(termsOf("split").cashAccount()).isEqualTo("split/a");
    live.succeed("cancel split --ledger alder");
  }

  @Test
  void anAmendmentUndoesNoRelease() {
    live.succeed(sell("freed", 41, "4100") + " --hold");
    live.succeed("release freed --ledger alder");
    assertThat(live.succeed("amend freed --ledger alder --quantity 42"))
        .contains("pending unmatched");
    live.succeed("cancel freed --ledger alder");
  }

  @Test
  void aWorksheetTellsAReferenceFromItsGuardedTwin() throws IOException {
    live.succeed(sell("+44", 75, "7500"));
    live.client(ALDER)
        .instruct(
            termsOf("+44")
                .with(InstructionField.REFERENCE, "'+44")
                .with(InstructionField.QUANTITY, "6011"))
        .join();
    correctInWorksheet(",6011,", ",65,");

    assertThat(termsOf("'+44").quantity()).isEqualTo("65");
    assertThat(termsOf("+44").quantity()).isEqualTo("75");
  }

  @Test
  void aCommandCanBeRunAgainOnceItsDeadlineIsAmended() {
    String command = sell("prolonged", 57, "5700") + " --deadline 1h";
    live.succeed(command);
    live.succeed(
        "amend prolonged --ledger alder --deadline "
            + LocalDate.now(ZoneOffset.UTC).plusDays(2)
            + "T12:00:00Z");

    assertThat(live.succeed(command)).contains("sent before");
    assertThat(live.fail(command.replace("5700", "5701"))).contains("other terms");
    live.succeed("cancel prolonged --ledger alder");
    assertThat(live.fail(command)).contains("cancelled", "sent before");
  }

  @Test
  void aNewDateKeepsAStatedDeadlineAndBringsNoOther() throws IOException {
    LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(3);
    String deadline = day + "T12:00:00Z";
    live.succeed(sell("due", 51, "5100") + " --settlement-date " + day + " --deadline " + deadline);
    live.succeed("amend due --ledger alder --settlement-date " + day.minusDays(1));
    assertThat(termsOf("due").deadline()).isEqualTo(deadline);

    live.succeed(
        sell("evening", 53, "5300") + " --deadline " + day.plusDays(1) + "T18:59:59-05:00");
    live.succeed("amend evening --ledger alder --settlement-date " + day.plusDays(1));
    assertThat(termsOf("evening").deadline()).isEqualTo(day.plusDays(1) + "T23:59:59+00:00");
    assertThat(live.client(ALDER).lookUp("evening").join().businessDay()).isNull();

    LocalDate last = day.plusDays(6);
    live.succeed(
        sell("late", 54, "5400")
            + " --settlement-date %s --deadline %sT23:59:59Z".formatted(day.plusDays(5), last));
    correctInWorksheet("," + day.plusDays(5) + ",", "," + last + ",");
    assertThat(termsOf("late").deadline()).isEqualTo(last + "T23:59:59+00:00");

    live.succeed(sell("dated", 52, "5200") + " --settlement-date " + day);
    correctInWorksheet("," + day + ",", "," + day.minusDays(1) + ",");
    assertThat(live.client(ALDER).lookUp("dated").join().businessDay().date())
        .isEqualTo(day.minusDays(1).toString());
  }

  @Test
  void aWorksheetDoesNotMoveSharedCashToOneAccount() {
    live.client(ALDER).open(List.of("income")).join();
    live.succeed(
        sell("shared", 6012, "600")
            + " --allocate-cash income=400 --allocate-cash "
            + ACCOUNT
            + "=200");
    assertThatThrownBy(() -> correctInWorksheet(",6012,", ",66,"))
        .hasMessageContaining("securities_account");
    assertThat(termsOf("shared").cashAllocations()).hasSize(2);
  }

  @Test
  void aFileThatIsSentAgainIsAnsweredWithItsAmendedTerms() throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("again.csv"),
            "reference,side,isin,quantity,amount,currency,deadline,account,counterparty\n"
                + "again,sell,%s,7001,71.00,USD,%s,%s,birch\n"
                    .formatted(
                        LiveNetwork.SHARES,
                        Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS),
                        ACCOUNT));
    Path answer = folder.resolve("answer.csv");
    live.succeed("instruct --ledger alder --by-name " + file);
    live.succeed("amend again --ledger alder --quantity 7002");
    live.succeed("instruct --ledger alder --by-name " + file + " --out " + answer);
    assertThat(answer).content().contains(",7002,").doesNotContain(",7001,");
  }

  @Test
  void aDryRunRefusesTheSecondAcceptanceOfOneAllegement() throws Exception {
    // The other cases leave unmatched sales in the usual ISIN.
    live.succeed(buy("once", 8001, "81.81").replace(LiveNetwork.SHARES.code(), "US0378331005"));
    String id = awaitAllegement(ALDER, "81.81").id();
    Path sheet = folder.resolve("alleged.csv");
    live.succeed("allegements --ledger alder --out " + sheet);
    List<String> lines = Files.readAllLines(sheet);
    String row =
        lines.stream()
            .filter(line -> line.startsWith("A-" + id + ","))
            .findAny()
            .orElseThrow()
            .replace("Z,", "Z," + ACCOUNT);
    Files.write(sheet, List.of(lines.getFirst(), row, "other" + row));
    assertThat(live.fail("instruct --ledger alder --dry-run " + sheet))
        .contains("1 would be accepted", "1 refused");
  }

  @Test
  void aPaymentIsNotAcceptedIntoTwoAccounts() throws InterruptedException {
    live.succeed(
        "transfer --ledger alder --reference dues --counterparty birch --asset USD --amount 6.66 --from "
            + ACCOUNT);
    String id = awaitAllegement(BIRCH, "6.66").id();
    assertThat(
            live.run("accept " + id + " --ledger birch --cash-account other --account " + ACCOUNT)
                .toString())
        .contains("give only one");
  }

  @Test
  void aDeskSeesTheFailsOnItsAccountsWhoeverInstructedThem() {
    live.succeed(
        sell("missed", 91, "9100")
            + " --settlement-date "
            + LocalDate.now(ZoneOffset.UTC).minusDays(2));
    live.client(ALDER).open(List.of("apart")).join();
    assertThat(failsSeenFrom("own", ACCOUNT)).contains("missed");
    assertThat(failsSeenFrom("apart", "apart")).doesNotContain("missed");
  }

  private static String failsSeenFrom(String desk, String account) {
    Path profile = folder.resolve(desk + ".json");
    live.succeed(
        "credential issue --ledger alder %s --role trader --account %s --out %s"
            .formatted(desk, account, profile));
    return live.succeed("fails --profile " + profile);
  }

  private static Allegement awaitAllegement(LedgerName ledger, String amount)
      throws InterruptedException {
    Supplier<Optional<Allegement>> alleged =
        () ->
            live.client(ledger).desk().allegements(null, 100).join().allegements().stream()
                .filter(one -> amount.equals(one.amount()))
                .findAny();
    LiveNetwork.await("it is alleged", () -> alleged.get().isPresent());
    return alleged.get().orElseThrow();
  }

  /** Sends back only the rows that have the wrong text. */
  private static void correctInWorksheet(String wrong, String right) throws IOException {
    Path sheet = Files.createTempDirectory(folder, "sheet").resolve("unmatched.csv");
    live.succeed("unmatched --ledger alder --out " + sheet);
    Files.write(
        sheet,
        Files.readAllLines(sheet).stream()
            .filter(line -> line.startsWith("reference") || line.contains(wrong))
            .map(line -> line.replace(wrong, right))
            .toList());
    live.succeed("instruct --ledger alder " + sheet);
  }

  private static InstructionRequest termsOf(String reference) {
    return live.client(ALDER).lookUp(reference).join().instruction();
  }

  @Test
  void aPaymentIsAllegedAndAcceptedOnce() throws InterruptedException {
    live.succeed(
        "transfer --ledger alder --reference fee --counterparty birch --asset USD --amount 5.55 --from "
            + ACCOUNT);

    String accept =
        "accept "
            + awaitAllegement(BIRCH, "5.55").id()
            + " --ledger birch --wait --account "
            + ACCOUNT;
    assertThat(live.succeed(accept)).contains("settled");
    assertThat(live.succeed(accept)).contains("sent before");
    assertThat(live.fail(accept + " --reference twice")).contains("unknown_allegement");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aRevokedCounterpartyTradesAgainWithItsNextCard() throws IOException {
    Path card =
        Files.writeString(
            folder.resolve("birch.json"), live.succeed("counterparty card --ledger birch"));
    live.succeed("counterparty revoke Birch --ledger alder");
    assertThat(live.fail(sell("later", 6, "60000"))).contains("counterparty_revoked");
    assertThat(live.fail("counterparty add --ledger alder " + card)).contains("revoked");

    live.succeed("counterparty rotate --ledger birch");
    live.client(BIRCH).counterparties().rotate(1).join();
    assertThat(live.fail("counterparty rotate --ledger birch")).contains("retire it");
    assertThat(live.client(BIRCH).counterparties().card().join().generation()).isEqualTo(2);
    Files.writeString(card, live.succeed("counterparty card --ledger birch"));
    live.succeed("counterparty add --ledger alder " + card);
    live.succeed("counterparty retire --ledger birch");
    live.succeed(sell("later", 6, "60000"));
    live.succeed(buy("later", 6, "60000") + " --wait");
  }

  @Test
  void theOtherHalfOfOnesOwnMismatchIsMarkedAndCannotBeAccepted() throws InterruptedException {
    live.succeed(sell("twice", 97, "2500") + " --common-id T");
    live.succeed(buy("twice-too", 97, "2050") + " --common-id T");
    for (var own : Map.of(ALDER, "twice", BIRCH, "twice-too").entrySet()) {
      awaitAdvice(own.getKey(), own.getValue(), "DMON");
      DeskClient desk = live.client(own.getKey()).desk();
      String id = desk.lookUp(own.getValue()).join().nearMiss().allegement();
      assertThat(desk.allegement(id).join().orElseThrow().resemblesOwn()).isTrue();
      assertThat(live.fail("accept " + id + " --account " + ACCOUNT + " --ledger " + own.getKey()))
          .contains("trade twice");
    }
  }

  private static void awaitAdvice(LedgerName ledger, String reference, String text)
      throws InterruptedException {
    LiveNetwork.await(
        ledger + " advises " + text,
        () -> live.client(ledger).files().advice(reference).join().text().contains(text));
  }

  private static String sell(String reference, int shares, String amount) {
    return "instruct --ledger alder --side sell --counterparty birch"
        + terms(reference, shares, amount);
  }

  private static String buy(String reference, int shares, String amount) {
    return "instruct --ledger birch --side buy --counterparty alder"
        + terms(reference, shares, amount);
  }

  private static String terms(String reference, int shares, String amount) {
    return " --by-name --reference %s --isin %s --quantity %d --currency USD --amount %s --account %s"
        .formatted(reference, LiveNetwork.SHARES, shares, amount, ACCOUNT);
  }
}
