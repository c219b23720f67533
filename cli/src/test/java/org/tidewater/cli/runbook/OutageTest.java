package org.tidewater.cli.runbook;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.Tidewater;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.GroupStatus;

/** The step for each way in which a ledger can serve nothing. Every command must parse. */
class OutageTest {
  private static final CommandLines HERE =
      new CommandLines("alder", Path.of(NetworkFolder.DEFAULT), null);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          halted      | halted            | halted  | broken_run    | recover --ledger alder --accept-local-loss --rebuild --funds N
          halted      | halted            | halted  | keeper_silent | up
          unconfirmed | unconfirmed       | covered | none          | rebuild --ledger alder --accept-local-loss --funds N
          unconfirmed | unconfirmed       | covered | fund_missing  | vouch --ledger alder --replica 2 --accept-local-loss --funds N
          behind      | behind_neighbours | covered | none          | rebuild --ledger alder --accept-local-loss --funds N
          rebuilding  | unconfirmed       | covered | none          | excuse --ledger alder --child fund
          serving     | child_ahead       | covered | none          | rebuild --ledger alder --accept-local-loss --funds N
          """)
  void atALeader(String stage, String alarm, String state, String obstacle, String last) {
    Step step = new Outage(HERE, true).atLeader(condition(stage, alarm, state, obstacle), 2);

    assertThat(commands(requireNonNull(step))).last().isEqualTo("tidewater " + last);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | true  | covered | none          | recover --ledger alder
          0 | false | none    | none          | up
          1 | true  | asking  | none          | replace --ledger alder --replica N --host HOST
          3 | true  | asking  | keeper_silent | up
          3 | true  | asking  | wrong_key     | recover --ledger alder
          3 | true  | halted  | disks_old     | recover --ledger alder --accept-local-loss --rebuild --funds N
          3 | false | halted  | disks_old     | vouch --ledger alder --replica 2 --accept-local-loss
          3 | true  | loading | none          | next-step --ledger alder
          """)
  void withNoLeader(int answers, boolean hasKeeper, String state, String obstacle, String last) {
    assertThat(commands(probing(answers, hasKeeper, state, obstacle)))
        .last()
        .isEqualTo("tidewater " + last);
  }

  @Test
  void twoReplicasThatProbeBesideADeadOneAreOfferedAVouch() {
    assertThat(commands(probing(2, true, "asking", "none")))
        .contains("tidewater vouch --ledger alder --replica 1 --disk-is-current");
    assertThat(commands(probing(1, true, "asking", "none")))
        .noneMatch(one -> one.contains("vouch"));
  }

  private static Step probing(int answers, boolean hasKeeper, String state, String obstacle) {
    List<LedgerStatus> replicas =
        IntStream.range(0, answers)
            .mapToObj(replica ->
                Json.MAPPER.readValue(
                    """
                    {"replica": %d, "role": "probing", "term": 1, "applied_index": 1, "backlog": 0,
                     "last_event": 0, "frozen": false, "keeper": %s}
                    """
                        .formatted(replica, cover(state, obstacle)),
                    LedgerStatus.class))
            .toList();

    return new Outage(HERE, hasKeeper)
        .withoutLeader(
            new GroupStatus(3, replicas), _ -> condition("halted", "halted", state, obstacle));
  }

  @Test
  void aNumberOfFundsThatIsTooLowIsAskedForAgain() {
    Condition now = condition("unconfirmed", "unconfirmed", "covered", "funds_uncounted");
    String counted =
        Json.MAPPER.writeValueAsString(now).replace("\"known\":1", "\"known\":1,\"counted\":0");

    Step step = new Outage(HERE, true).atLeader(Json.MAPPER.readValue(counted, Condition.class), 2);

    assertThat(commands(requireNonNull(step)))
        .containsExactly("tidewater rebuild --ledger alder --accept-local-loss --funds N");
  }

  @Test
  void restoredBooksNeedNoRebuildToGoOnWithoutAClosedChild() {
    String closed =
        Json.MAPPER
            .writeValueAsString(condition("unconfirmed", "unconfirmed", "covered", "none"))
            .replace("\"suspended\":false", "\"suspended\":true,\"closed\":true");

    Step step = new Outage(HERE, true).atLeader(Json.MAPPER.readValue(closed, Condition.class), 2);

    assertThat(commands(requireNonNull(step)))
        .first()
        .isEqualTo("tidewater excuse --ledger alder --child fund");
  }

  @Test
  void aLedgerThatWaitsForALostParentIsFirstOfferedWhatLosesNothing() {
    Condition now = condition("unconfirmed", "parent_unheard", "covered", "none");

    assertThat(commands(requireNonNull(new Outage(HERE, true).atLeader(now, 2))))
        .containsExactly(
            "tidewater vouch --ledger alder --replica 2 --disk-is-current",
            "tidewater rebuild --ledger alder --accept-local-loss --funds N");
  }

  @Test
  void aLedgerThatServesHasNoOutage() {
    assertThat(
            new Outage(HERE, true).atLeader(condition("serving", "rebuilt", "covered", "none"), 0))
        .isNull();
  }

  @Test
  void aCommandReachesTheLedgerAsItsOperatorDid() {
    assertThat(new CommandLines("alder", Path.of("it's $here"), null).at("resume"))
        .isEqualTo("tidewater resume --ledger alder --dir 'it'\\''s $here'");
    assertThat(new CommandLines("alder", null, Path.of("ops.json")).at("resume"))
        .isEqualTo("tidewater resume --profile ops.json");
  }

  private static List<String> commands(Step step) {
    List<String> commands = step.document().commands();
    for (String command : commands) {
      String arguments = command.replace("tidewater ", "").replaceAll(" N\\b", " 0");
      Tidewater.commandLine().parseArgs(arguments.split(" ", -1));
    }
    return commands;
  }

  private static Condition condition(String stage, String alarm, String state, String obstacle) {
    return Json.MAPPER.readValue(
        """
        {"ledger": "alder", "books_at": "2030-01-31T03:00:00Z", "stage": "%s", "draining": false,
         "funds": {"known": 1}, "alarms": {"%s": 1}, "open_instructions": 0, "open_records": 0,
         "links": [{"neighbour": "fund", "sent": 0, "acknowledged": 0, "received": 0, "suspended": false}],
         "keeper": %s}
        """
            .formatted(stage, alarm, cover(state, obstacle)),
        Condition.class);
  }

  private static String cover(String state, String obstacle) {
    return "{\"state\": \"%s\", \"kept_index\": 0, \"obstacle\": %s}"
        .formatted(state, obstacle.equals("none") ? "null" : "\"" + obstacle + "\"");
  }
}
