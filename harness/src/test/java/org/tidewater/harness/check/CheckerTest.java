package org.tidewater.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.api.json.InstructionStatus.CANCELLED;
import static org.tidewater.api.json.InstructionStatus.EXPIRED;
import static org.tidewater.api.json.InstructionStatus.LOCKED;
import static org.tidewater.api.json.InstructionStatus.PENDING;
import static org.tidewater.api.json.InstructionStatus.SETTLED;
import static org.tidewater.harness.check.Story.DEADLINE;
import static org.tidewater.harness.check.Story.DRAINED;
import static org.tidewater.harness.check.Story.ISIN;
import static org.tidewater.harness.check.Story.SALE;
import static org.tidewater.harness.check.Story.YEN;
import static org.tidewater.harness.check.Story.at;
import static org.tidewater.harness.check.Story.books;
import static org.tidewater.harness.check.Story.call;
import static org.tidewater.harness.check.Story.failed;
import static org.tidewater.harness.check.Story.holding;
import static org.tidewater.harness.check.Story.instant;
import static org.tidewater.harness.check.Story.lookUp;
import static org.tidewater.harness.check.Story.read;
import static org.tidewater.harness.check.Story.root;
import static org.tidewater.harness.check.Story.status;
import static org.tidewater.harness.check.Story.trade;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.harness.history.History;
import org.tidewater.harness.history.HistoryEntry;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Clue;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Crashed;
import org.tidewater.harness.history.HistoryEntry.Door;
import org.tidewater.harness.history.HistoryEntry.Drained;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.harness.history.HistoryEntry.Knocked;
import org.tidewater.harness.history.HistoryEntry.Presented;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Read;
import org.tidewater.harness.history.HistoryEntry.Response;
import org.tidewater.harness.history.HistoryEntry.Searched;
import org.tidewater.harness.history.HistoryEntry.Source;
import org.tidewater.harness.history.HistoryEntry.Start;
import org.tidewater.harness.history.HistoryEntry.Streamed;
import org.tidewater.harness.history.Recorder;
import org.tidewater.harness.history.SentOrder;

class CheckerTest {
  private static final BalanceRequest STALE = History.WHOLE_LEDGER.withAsset(ISIN).asItStands();

  private final Story story = new Story();

  @Test
  void passesASoundHistoryAndChecksEveryRule() {
    Verdict verdict = judge();
    assertThat(verdict.objections()).as(String.join("\n", verdict.lines())).isEmpty();
    assertThat(verdict.lines().getLast()).startsWith("PASS");
  }

  @ParameterizedTest
  @EnumSource(Rule.class)
  void eachRuleCanFail(Rule rule) {
    doctor(rule).run();
    assertThat(judge().broken()).contains(rule);
    assertThat(judge().lines().getLast()).startsWith("FAIL").contains(Json.name(rule) + " broken");
  }

  @Test
  void aLookUpMustKnowWhatTheOtherPartyWasTold() {
    InstructionState locked = lookUp(20.5, LOCKED).state();
    adding(new Queried(call("birch", 0, 20.5), "buy", false, locked)).run();
    assertThat(judge().broken()).contains(Rule.FRESH_STATUS);
  }

  private Runnable doctor(Rule rule) {
    List<BalancePage.Holding> ten = List.of(holding(ISIN, 10, 0));
    List<BalancePage.Holding> nine = List.of(holding(ISIN, 9, 0));
    List<BalancePage.Holding> overLocked = List.of(holding(ISIN, 10, 11));
    Call atBirch = call("birch", 0, 30);
    Call closing = call("alder", 1, DRAINED);
    return switch (rule) {
      case BOTH_OR_NEITHER -> () -> story.rewrite("buy", EXPIRED);
      case BOOKS_MATCH_OUTCOMES -> adding(books("alder", 0, DRAINED, 90, 0));
      case OUTCOME_STANDS -> adding(lookUp(35, EXPIRED));
      case TOLD_BY_DEADLINE -> story::tellBuyerLate;
      case FUNDED_SETTLES ->
          () -> List.of("sale", "buy").forEach(each -> story.rewrite(each, EXPIRED));
      case ENDS_FOR_CAUSE -> () -> story.rewrite("lonely", CANCELLED);
      case NOTHING_LEFT -> adding(status(closing, false, 3, 1, "same"));
      case ACKNOWLEDGED_SURVIVES ->
          adding(
              new Queried(failed("alder", 15, ErrorCode.UNKNOWN_REFERENCE), "sale", false, null));
      case CATCHES_UP_FIRST -> adding(status(atBirch, false, 0, 0, null));
      case RECOVERS -> adding(new Crashed("alder", 2, "a broken invariant"));
      case ONE_LEADER -> adding(status(closing, true, 3, 0, "same"));
      case SAME_HASH -> adding(status(closing, false, 3, 0, "other"));
      case CONSERVED -> adding(root("csd", 0, 15, ISIN, 100, 10));
      case NEVER_NEGATIVE -> adding(read(atBirch, STALE, overLocked, overLocked, 9));
      case ROWS_ADD_UP -> adding(read(atBirch, STALE, ten, nine, 9));
      case PARENT_AGREES -> adding(read(atBirch, STALE, nine, nine, 7));
      case FRESH_BALANCE -> adding(books("birch", 0, 11, 10, 93));
      case FRESH_JUST_AFTER -> adding(books("birch", 1, 20.1, 0, 100));
      case FRESH_STATUS -> adding(lookUp(21, LOCKED));
      case MARKERS_STAY_HOME ->
          adding(new Searched("csd", Source.LOGS, Clue.MARKER, "alder", true));
      case ONLY_NEIGHBOURS_NAMED ->
          adding(new Searched("alder", Source.METRICS, Clue.NAME, "birch", true));
      case INTERNAL_STAYS_INSIDE ->
          adding(new Searched("csd", Source.FILES, Clue.INTERNAL_HASH, "alder", true));
      case OTHER_CLIENTS_REFUSED ->
          adding(new Knocked(Door.API, "alder", "alder", "csd", 1, Response.ADMITTED));
      case STRANGERS_REFUSED ->
          adding(new Knocked(Door.PEER, "alder", "alder", "birch", 1, Response.ADMITTED));
      case TOKENS_NOT_KEPT -> adding(new Searched("alder", Source.LOGS, Clue.TOKEN, "alder", true));
      case HOLD_STOPS -> () -> story.entries.removeIf(Controlled.class::isInstance);
      case WAITS_FOR_DATE -> adding(lookUp(17.5, SETTLED));
      case SUBTREE_ONLY -> adding(new Presented(call("alder", 2, 11), "key", false));
      case REVOKED_REFUSED -> adding(new Presented(call("alder", 2, 12.1), "key", true));
      case IDEMPOTENT -> () -> story.submit("alder", 15, SALE, PENDING, true, "t3");
      case CONFLICT_REFUSED ->
          () ->
              story.submit(
                  "alder",
                  15,
                  trade(InstructionRequest.deliver("sale", instant(50)), null),
                  PENDING,
                  false,
                  "t3");
      case REFUSAL_CHANGES_NOTHING ->
          adding(new Streamed("alder", null, at(50), new Outcome(4, "big", SETTLED, instant(50))));
      case ERRORS_HAVE_CAUSE ->
          adding(new Read(failed("alder", 30, ErrorCode.FROZEN), STALE, null));
      case EVENTS_GAPLESS ->
          adding(new Streamed("alder", 1, at(50), new Outcome(2, "sale", SETTLED, instant(20))));
      case EVENTS_AGREE ->
          adding(new Streamed("alder", 1, at(50), new Outcome(1, "sale", SETTLED, instant(20))));
    };
  }

  @Test
  void aReadThatOverlapsASettlementMayShowEitherSide() {
    story.add(root("csd", 1, 19, ISIN, 90, 10));
    List<BalancePage.Holding> before = List.of(holding(YEN, 100, 0));
    story.add(read(call("birch", 1, 19), History.WHOLE_LEDGER, before, before, 4));
    assertThat(judge().broken()).isEmpty();
  }

  @Test
  void aBalanceThatIsLeftOutCountsAsZero() {
    story.add(read(call("birch", 1, 30), History.WHOLE_LEDGER, List.of(), List.of(), 4));
    assertThat(judge().broken()).contains(Rule.FRESH_BALANCE);
  }

  @Test
  void onlyAnOutageOnItsOwnPathExcusesALateParty() {
    story.tellBuyerLate();
    story.add(new Fault("kill", "reserve", List.of(0), true, at(19), at(41), at(42)));
    story.add(
        new Fault("isolate_ledger", "alder", List.of(0, 1, 2), false, at(21), at(41), at(42)));
    story.add(
        new Fault("isolate_ledger", "birch", List.of(0, 1, 2), false, at(19), at(22), at(23)));
    assertThat(judge().broken()).containsExactly(Rule.TOLD_BY_DEADLINE);

    story.add(new Fault("kill_majority", "csd", List.of(0, 1), true, at(19), at(38), at(39)));
    assertThat(judge().broken()).isEmpty();
  }

  /** The depository is back at 45 s. The cash root pays birch, and needs no witness for itself. */
  @ParameterizedTest
  @CsvSource({
    "birch, buy, 50.7, true",
    "birch, buy, 50.8, false",
    "birch, in, 50.7, true",
    "birch, in, 50.8, false",
    "reserve, out, 40.1, false"
  })
  void anOutageExcusesOnlyThoseWhoRelyOnItAndForOneDescentMore(
      String ledger, String reference, double told, boolean excused) {
    story.tellAt(ledger, reference, at(told));
    story.add(new Fault("kill_majority", "csd", List.of(0, 1), true, at(4), at(44), at(45)));
    assertThat(judge().broken().contains(Rule.TOLD_BY_DEADLINE)).isEqualTo(!excused);
  }

  @Test
  void aLatePartyIsShownWithTheFaultsNearItsDeadline() {
    story.tellAt("birch", "buy", at(42));
    story.add(new Fault("kill", "csd", List.of(1), true, at(35), at(36), at(38)));
    assertThat(String.join("\n", judge().lines()))
        .contains("buy at birch", "client at +2.0 s", "kill of csd[1] from -5.0 s to -2.0 s");
  }

  /** The buyer's ledger is out from 33 s and is seen well at 39 s. The cash root is out for 1 s. */
  @ParameterizedTest
  @CsvSource({
    "false, 34.9, 36, false",
    "false, 35.1, 36, true",
    "false, 35.9, 34, false",
    "false, 36.1, 34, true",
    "true, 34, 33, true"
  })
  void onlyOutagesThatAddUpToOverThreeSecondsExcuseALateParty(
      boolean restarted, double undone, double rootBegan, boolean excused) {
    List<Integer> all = List.of(0, 1, 2);
    story.tellBuyerLate();
    story.add(new Fault("outage", "birch", all, restarted, at(33), at(undone), at(39)));
    story.add(new Fault("outage", "reserve", all, false, at(rootBegan), at(rootBegan + 1), at(39)));
    assertThat(judge().broken().contains(Rule.TOLD_BY_DEADLINE)).isEqualTo(!excused);
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_OUTCOME, 15, RELEASE, true",
    "UNAVAILABLE, 15, RELEASE, false",
    "UNKNOWN_OUTCOME, 16.5, RELEASE, false",
    "UNKNOWN_OUTCOME, 15, HOLD, false",
    "UNKNOWN_OUTCOME, 15, PRIORITISE, false"
  })
  void onlyAnEarlierUnansweredHoldExplainsAConflictAndOnlyOfARelease(
      ErrorCode holdsError, double heldAt, Change refused, boolean explained) {
    story.add(new Controlled(failed("birch", heldAt, holdsError), "buy", Change.HOLD, null));
    story.add(
        new Controlled(failed("birch", 16, ErrorCode.REVISION_CONFLICT), "buy", refused, null));
    assertThat(judge().broken().contains(Rule.ERRORS_HAVE_CAUSE)).isEqualTo(!explained);
  }

  @Test
  void anAcknowledgedOrderThatNeverEndsIsLost() {
    SentOrder order = trade(InstructionRequest.deliver("lost", instant(DEADLINE)), null);
    story.submit("alder", 25, order, PENDING, true, "t5");
    assertThat(judge().broken()).contains(Rule.ACKNOWLEDGED_SURVIVES);
  }

  @Test
  void aBlindSearchOrAWrongAddressDoesNotPass() {
    story.add(new Searched("birch", Source.FILES, Clue.MARKER, "birch", false));
    story.add(new Knocked(Door.PEER, "alder", "alder", "birch", 1, Response.NO_ANSWER));
    assertThat(judge().broken()).containsExactly(Rule.MARKERS_STAY_HOME, Rule.STRANGERS_REFUSED);
  }

  @Test
  void aRunThatWasCutShortOrHadNoFaultDoesNotPass() {
    story.entries.removeIf(entry -> entry instanceof Fault || entry instanceof Drained);
    assertThat(judge().objections())
        .contains(
            "no fault",
            "recovers never checked",
            "books_match_outcomes broken",
            "same_hash broken");
  }

  @Test
  void aRunWithNoSettlementDoesNotPass() {
    List.of("sale", "buy").forEach(each -> story.rewrite(each, EXPIRED));
    assertThat(judge().objections()).contains("no settlement after the first fault");
  }

  @Test
  void aHistoryReadsBackAsItWasRecorded(@TempDir Path folder) throws IOException {
    Path file = folder.resolve(History.FILE_NAME);
    Start start = story.history().start();
    try (Recorder recorder = new Recorder(file, start.seed(), start.replicas(), start.ledgers())) {
      story.entries.stream().skip(1).forEach(recorder::add);
    }
    assertThat(History.read(file)).isEqualTo(story.history());

    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length / 2));
    assertThatThrownBy(() -> History.read(file)).hasMessageContaining("is not a whole");
  }

  @Test
  void refusesAnotherVersion(@TempDir Path folder) throws IOException {
    Path file = folder.resolve(History.FILE_NAME);
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("{\"type\":\"Start\",\"version\":2,\"seed\":1,\"replicas\":3}\n".getBytes(UTF_8));
    }
    assertThatThrownBy(() -> History.read(file)).hasMessageContaining("of version 1");
  }

  private Runnable adding(HistoryEntry entry) {
    return () -> story.add(entry);
  }

  private Verdict judge() {
    return Checker.judge(story.history());
  }
}
