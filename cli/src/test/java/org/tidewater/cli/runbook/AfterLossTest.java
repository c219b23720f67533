package org.tidewater.cli.runbook;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.runbook.Step.Kind;

/** The steps that are left at a ledger that serves again. */
class AfterLossTest {
  private static final IssuedCredential DESK =
      new IssuedCredential(
          "desk", "desk", CredentialRole.TRADER, null, Instant.EPOCH, Instant.EPOCH, true, null);

  @Test
  void theKeepingTimeIsNeverTakenFromBooksThatMayHaveLostIt() {
    assertThat(step(Kind.DRAINED, true, false).commands())
        .containsExactly("tidewater resume --ledger alder --postings-days N");
    assertThat(step(Kind.DONE, false, false).commands())
        .containsExactly("tidewater limits --ledger alder --raise postings_days=N");
  }

  @Test
  void aLostRuleOfFourEyesNeedsASecondOperatorBeforeTheLedgerResumes() {
    assertThat(step(Kind.DRAINED, true, false).text()).contains("second operator");
  }

  @Test
  void underFourEyesItSaysWhoCanApproveTheNewTokens() {
    assertThat(step(Kind.TOKENS, true, true).text()).contains("second operator", "Under four eyes");
    assertThat(step(Kind.TOKENS, true, false).text()).doesNotContain("second operator");
  }

  @Test
  void itRemindsTheOperatorThatPartsAreOffBeforeDesksInstructAnew() {
    assertThat(step(Kind.ANEW, true, false).text())
        .containsSubsequence("partials --on", "lost.csv");
  }

  @Test
  void aChildThatWasExcusedAndHasAnsweredIsToBeResumed() {
    assertThat(step(Kind.EXCUSED, false, false).commands())
        .containsExactly(
            "tidewater resume --ledger alder --child fund",
            "tidewater suspend --ledger alder --child fund");
  }

  private static Step.Document step(Kind kind, boolean isRecent, boolean hasFourEyes) {
    Condition now =
        Json.MAPPER.readValue(
            """
            {"ledger": "alder", "stage": "serving", "draining": %s, "keeps_all_postings": true,
             "alarms": {%s}, "open_instructions": 0, "open_records": 0, "limits": {"postings_days": 400},
             "links": [{"neighbour": "fund", "sent": 0, "acknowledged": 0, "received": 0, "suspended": true, "excused": %s}],
             "loss": {"epoch": 7, "from": "2030-01-31T03:00:00Z", "until": "2030-01-31T04:00:00Z"}}
            """
                .formatted(
                    isRecent,
                    isRecent ? "\"restored\": 1" : "",
                    kind == Kind.EXCUSED ? true : null),
            Condition.class);
    Suspense empty =
        Json.MAPPER.readValue("{\"leg_count\": 0, \"held\": [], \"unheard\": []}", Suspense.class);
    LedgerStatus leader =
        Json.MAPPER.readValue(
            """
            {"replica": 0, "role": "leader", "term": 1, "applied_index": 1, "backlog": 0,
             "last_event": 0, "frozen": false}
            """,
            LedgerStatus.class);
    CommandLines lines = new CommandLines("alder", Path.of(NetworkFolder.DEFAULT), null);
    return new AfterLoss(lines, now, hasFourEyes)
        .steps(new GroupStatus(1, List.of(leader)), List.of(DESK), empty, 7).stream()
            .map(Step::document)
            .filter(step -> step.step() == kind)
            .findFirst()
            .orElseThrow();
  }
}
