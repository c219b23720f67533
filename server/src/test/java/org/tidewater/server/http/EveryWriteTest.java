package org.tidewater.server.http;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;

/**
 * A copy that was held up acts neither after its refusal nor after the opposite request, and a
 * repeat of what was accepted is not refused. Every write of the API must have its place here.
 */
class EveryWriteTest extends WithClient {
  private static final String LEDGER = "/v1/ledgers/{ledger}/";
  private static final String DEADLINE = "{deadline}";
  private static final String OPEN_C = "accounts {'account':'c'}";
  private static final String FUND = "issues " + supply("fund", "a");
  private static final String RECEIPT =
      "{'reference':'new','side':'receive','isin':'%s','quantity':'1','securities_account':'c','deadline':'%s'}"
          .formatted(ApiRig.ISIN, DEADLINE);
  private static final String MOVE =
      "{'reference':'new','from':'a','to':'b','asset':'%s','amount':'1'}".formatted(ApiRig.ISIN);
  private static final String REALLOCATE =
      "instructions " + RECEIPT.replace("'new'", "'in','reallocation':1");

  /** Writes that this rig cannot drive, or to which the rule does not apply, by the reason. */
  private static final Map<String, String> OTHERS =
      Map.of(
          "Nothing undoes it, and a copy only repeats it",
          "accounts accounts/batch children card limits/raise instruments",
          "It only records what has settled",
          "claims claims/batch claims/files",
          "CardsTest and RefusedMeansNotDoneTest, at an institution",
          "counterparties counterparties/batch counterparties/revoke counterparties/rotate counterparties/retire",
          "FourEyesTest, with a second person",
          "approvals approvals/batch approvals/rule",
          "GazetteTest, DividendTest and RefusedActionTest",
          "calendar tolerances corporate-actions corporate-actions/withdraw corporate-actions/pay"
              + " corporate-actions/correct corporate-actions/confirm",
          "LateCopyTest, CloseChildTest, PauseTest and PartialSettlementTest",
          "alarms/clear children/close pause partials",
          "It is for one replica's process, and not for the books",
          "hand-over upgrade/switch upgrade/cancel limits/prepare vouch clocks/vouch",
          "It is a step of a recovery, which no test here covers",
          "excuse loss/accept loss/funds rebuild suspense/allocate suspense/decide");

  private final Instant deadline =
      Instant.now().plusSeconds(86_400).truncatedTo(ChronoUnit.SECONDS);

  /**
   * Each request is a path, and then any body.
   *
   * @param then what removes the reason for its refusal, or else reverses it
   */
  record Row(String write, boolean isRefused, List<String> before, List<String> then) {
    String endpoint() {
      return write.split("[ ?]", -1)[0].replaceAll(
          "^instructions/\\w+/", "instructions/{reference}/");
    }

    Row after(String... requests) {
      return new Row(write, isRefused, List.of(requests), then);
    }
  }

  private static Row refused(String write, String... cure) {
    return new Row(write, true, List.of(), List.of(cure));
  }

  private static Row undone(String write, String... opposite) {
    return new Row(write, false, List.of(), List.of(opposite));
  }

  static Stream<Row> rows() {
    String hold = "instructions/in/hold?hold_revision=";
    String release = "instructions/in/release?hold_revision=";
    String priority = "instructions/in/priority?priority_revision=";
    String child = " {'child':'child'}";
    String desk =
        "credentials {'name':'desk-2','role':'reader','token_sha256':'%s'}"
            .formatted("1".repeat(64));
    String revoke = "credentials/revoke {'name':'desk-2'}";
    return Stream.of(
        refused("instructions " + RECEIPT, OPEN_C),
        refused("instructions/batch " + batch(RECEIPT), OPEN_C),
        refused(REALLOCATE, OPEN_C),
        refused(
            "files reference,side,isin,quantity,amount,currency,securities_account,deadline\nnew,receive,%s,1,,,c,%s\n"
                .formatted(ApiRig.ISIN, DEADLINE),
            OPEN_C),
        refused("moves " + MOVE, FUND),
        refused("moves/batch " + batch(MOVE), FUND),
        refused("issues " + supply("new", "c"), OPEN_C),
        refused("issues/batch " + batch(supply("new", "c")), OPEN_C),
        refused("redemptions " + supply("new", "a"), FUND),
        refused("redemptions/batch " + batch(supply("new", "a")), FUND),
        refused("instructions/new/cancel", OPEN_C, "instructions " + RECEIPT),
        refused(IsoRequests.cancel("in", "c"), OPEN_C, REALLOCATE),
        refused(IsoRequests.hold("m-1", "in", "c", true), OPEN_C, REALLOCATE),
        undone(IsoRequests.hold("m-1", "in", "a", false), IsoRequests.hold("m-2", "in", "a", true)),
        undone(hold + 0, release + 1),
        undone(release + 0, hold + 1),
        undone(priority + "0 {'priority':5}", priority + "1 {'priority':0}"),
        undone("changes/start", "changes/stop?changes_revision=2"),
        undone("changes/stop?changes_revision=1", "changes/start?after_refusal=1")
            .after("changes/start"),
        undone("suspend?suspension_revision=0" + child, "resume?suspension_revision=1" + child),
        undone("resume?suspension_revision=0" + child, "suspend?suspension_revision=1" + child),
        undone("drain?drain_revision=0", "resume?drain_revision=1 {}"),
        undone("resume?drain_revision=0 {}", "drain?drain_revision=1"),
        undone("totals/require?totals_revision=0", "totals/waive?totals_revision=1"),
        undone("totals/waive?totals_revision=0", "totals/require?totals_revision=1"),
        undone(desk, revoke),
        refused(revoke, desk));
  }

  private static String supply(String reference, String account) {
    return "{'reference':'%s','account':'%s','asset':'%s','amount':'1'}"
        .formatted(reference, account, ApiRig.ISIN);
  }

  private static String batch(String item) {
    return "{'items':[" + item + "]}";
  }

  @Test
  void everyWriteIsListed() throws Exception {
    try (InputStream in = HttpApi.class.getResourceAsStream("openapi.json")) {
      assertThat(Json.MAPPER.readTree(in).get("paths").properties())
          .filteredOn(path -> path.getValue().has("post"))
          .map(path -> path.getKey().replace(LEDGER, ""))
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(
                      rows().map(Row::endpoint),
                      OTHERS.values().stream().flatMap(paths -> Stream.of(paths.split(" "))))
                  .collect(toSet()));
    }
  }

  @ParameterizedTest
  @MethodSource("rows")
  void aLateCopyChangesNothing(Row row) throws Exception {
    client.instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build()).join();
    for (String request : row.before()) {
      assertThat(isRefused(request)).as(request).isFalse();
    }
    for (int copy = 0; copy < 2; copy++) {
      assertThat(isRefused(row.write())).as("copy %d is refused", copy).isEqualTo(row.isRefused());
    }
    for (String request : row.then()) {
      // A cancel that found nothing has used up the reference.
      assertThat(isRefused(request) && !row.write().endsWith("cancel")).as(request).isFalse();
    }
    List<Object> before = books();

    var _ = isRefused(row.write());
    assertThat(books()).isEqualTo(before);
  }

  private boolean isRefused(String request) throws Exception {
    String[] words = (request + " ").split(" ", 2);
    HttpResponse<String> reply =
        rig.send(
            OPERATOR,
            "POST",
            words[0],
            words[1].strip().replace(DEADLINE, deadline.toString()).replace('\'', '"')
                + (words[0].equals("files") ? "\n" : ""));
    assertThat(reply.statusCode()).as(reply.body()).isLessThan(500);
    assertThat(reply.body()).doesNotContain("malformed_request");
    return reply.statusCode() >= 300 || reply.body().matches("(?s).*(\"error\"|<Rjctd|<Dnd).*");
  }

  /** Whatever acts is among the actions, but for the start and stop of a feed. */
  private List<Object> books() throws Exception {
    HttpResponse<String> actions = rig.send(OPERATOR, "GET", "actions", "");
    assertThat(actions.statusCode()).as(actions.body()).isEqualTo(200);
    return List.of(
        Json.MAPPER.readTree(actions.body()).required("actions"),
        rig.send(OPERATOR, "GET", "changes", "").statusCode(),
        rig.send(OPERATOR, "GET", "instructions/new", "").statusCode());
  }
}
