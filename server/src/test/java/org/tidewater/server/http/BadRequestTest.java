package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.DESK;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.config.Limits;

/** Whatever is sent, the answer names the fault, and the replica goes on. */
@Timeout(120)
class BadRequestTest {
  private static final String VALID =
      """
      {"reference":"r","side":"receive","isin":"US0378331005","quantity":"5","securities_account":"a",\
      "deadline":"2030-01-31T17:00:00Z"}\
      """;
  private static final String HEAD =
      " HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + OPERATOR + "\r\n";

  private static ApiRig rig;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    rig.send(OPERATOR, "POST", "accounts", "{\"account\":\"a\"}");
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"reference":null}                      | missing_field | reference
          {"reference":"a\\u0000"}                | invalid_value | reference
          {"reference":"\\ud800"}                 | invalid_value | reference
          {"side":"short"}                        | invalid_value | side
          {"side":0}                              | invalid_value | side
          {"side":"0"}                            | invalid_value | side
          {"side":null}                           | missing_field | side
          {"isin":"US0378331006"}                 | invalid_value | isin
          {"isin":"USD"}                          | invalid_value | isin
          {"isin":null}                           | missing_field | isin
          {"quantity":5}                          | invalid_value | quantity
          {"quantity":"0"}                        | invalid_value | quantity
          {"quantity":"1.0000000005"}             | invalid_value | quantity
          {"quantity":"9223372036854775808"}      | invalid_value | quantity
          {"amount":"1.00"}                       | missing_field | currency
          {"currency":"USD"}                      | missing_field | amount
          {"currency":"USD","amount":"1.001"}     | invalid_value | amount
          {"currency":"ABC","amount":"1"}         | invalid_value | currency
          {"deadline":"2030-01-31T17:00:00"}      | invalid_value | deadline
          {"deadline":"+999999999-01-01T00:00Z"}  | invalid_value | deadline
          {"securities_account":"a/b/c/d/e/f"}    | invalid_value | securities_account
          {"securities_account":["a"]}            | invalid_value | securities_account
          {"priority":10}                         | invalid_value | priority
          {"priority":"1"}                        | invalid_value | priority
          {"priority":1.5}                        | invalid_value | priority
          {"priority":99999999999}                | invalid_value | priority
          {"internal":-1}                         | invalid_value | internal
          {"ticket":"tw1.AAAA"}                   | invalid_value | ticket
          {"qty":"5"}                             | unknown_field | qty
          {"securities_allocations":[{"account":"a","amount":"5"}]}                           | invalid_value | securities_allocations
          {"securities_account":null,"securities_allocations":[]}                             | missing_field | securities_account
          {"securities_account":null,"securities_allocations":[null]}                         | missing_field | securities_allocations[0]
          {"securities_account":null,"securities_allocations":[{"account":"a","amount":1}]}   | invalid_value | securities_allocations[0].amount
          {"securities_account":null,"securities_allocations":[{"account":"a","amount":"4"}]} | invalid_value | quantity
          """)
  void namesTheFieldAndLogsNothing(String change, String code, String field) throws Exception {
    int before = rig.replicas.getFirst().submissions.get();
    var body =
        Json.MAPPER.readTree(VALID).asObject().setAll(Json.MAPPER.readTree(change).asObject());

    expect(
        rig.send(
            DESK, "POST", "instructions", new String(Json.MAPPER.writeValueAsBytes(body), UTF_8)),
        code,
        field);
    assertThat(rig.replicas.getFirst().submissions).hasValue(before);
  }

  @Test
  void saysHowATruthValueIsSpelled() throws Exception {
    String body = VALID.replace("}", ",\"hold\":\"false\"}");

    assertThat(rig.send(DESK, "POST", "instructions", body).body())
        .contains("\"field\":\"hold\"", "true or false, without quotes");
  }

  @Test
  void namesTheAllocationOfABlockWhoseAccountIsNotOpen() throws Exception {
    String block =
        """
        {"reference":"block","side":"receive","isin":"US0378331005","deadline":"2030-01-31T17:00:00Z",
         "securities_allocations":[{"account":"a","amount":"1"},{"account":"typo","amount":"2"}]}
        """;
    expect(
        rig.send(DESK, "POST", "instructions", block),
        "unknown_account",
        "securities_allocations[1].account");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST   | accounts             | ''                            | malformed_request  |
          POST   | accounts             | null                          | malformed_request  |
          POST   | accounts             | []                            | malformed_request  |
          POST   | accounts             | {"account":"a"} {}            | malformed_request  |
          POST   | accounts             | {"account":"a","account":"b"} | malformed_request  |
          POST   | accounts             | {"account":"a/b"}             | under_a_leaf       | account
          POST   | accounts/batch       | {}                            | missing_field      | items
          POST   | accounts/batch       | {"items":[{},{"acount":"a"}]} | unknown_field      | items[1].acount
          POST   | issues               | {}                            | forbidden          |
          POST   | alarms/clear         | ''                            | forbidden          |
          GET    | status?hash=true     | ''                            | forbidden          | hash
          DELETE | instructions/r       | ''                            | method_not_allowed |
          GET    | instructions/batch   | ''                            | unknown_reference  | reference
          GET    | nothing              | ''                            | not_found          |
          GET    | balances?level=1     | ''                            | unknown_field      | level
          GET    | balances?levels=6    | ''                            | invalid_value      | levels
          GET    | balances?account=b   | ''                            | unknown_account    | account
          GET    | events?limit=1&limit=2 | ''                          | invalid_value      | limit
          GET    | events/stream?after=9999 | ''                        | cursor_ahead       | after
          """)
  void refusesWhatDoesNotFit(String method, String path, String body, String code, String field)
      throws Exception {
    expect(rig.send(DESK, method, path, body), code, field);
  }

  @Test
  void refusesEveryCredentialButTheLedgersOwn() throws Exception {
    expect(rig.send(null, "GET", "status", ""), "unauthenticated", "Authorization");
    expect(
        rig.send(Tokens.sha256(OPERATOR), "GET", "status", ""), "unauthenticated", "Authorization");
    HttpResponse<String> otherLedger = rig.send(ApiRig.RESERVE, "GET", "status", "");
    expect(otherLedger, "unauthenticated", "Authorization");
    assertThat(rig.send(ApiRig.RESERVE, "GET", "/v1/ledgers/absent/status", "").body())
        .isEqualTo(otherLedger.body());
    assertThat(rig.send(ApiRig.RESERVE, "GET", "/v1/ledgers/reserve/status", "").statusCode())
        .isEqualTo(200);
  }

  @Test
  void refusesWhatIsPastALimit() throws Exception {
    expect(
        rig.send(DESK, "POST", "accounts/batch", "{\"items\":[" + "{},".repeat(1_000) + "{}]}"),
        "request_too_large",
        "items");
    for (String body :
        List.of(
            "{\"items\":[" + "{},".repeat(300_000) + "{}]}",
            "{\"x\":" + "[".repeat(100_000),
            "{\"items\":[{\"account\":\"" + "a".repeat(500_000) + "\"}]}")) {
      assertThat(rig.send(DESK, "POST", "accounts/batch", body).statusCode()).isIn(400, 413);
    }
    assertThat(
            exchange("POST /v1/ledgers/csd/accounts" + HEAD + "Content-Length: 9999999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(
            exchange(
                "POST /v1/ledgers/csd/accounts"
                    + HEAD
                    + "Transfer-Encoding: chunked\r\n\r\n100001\r\n"
                    + " ".repeat(0x100001)))
        .startsWith("HTTP/1.1 413");
    assertThat(exchange("GET /" + "a".repeat(5_000) + HEAD + "\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("malformed_request");
  }

  @Test
  void boundsWhatOneCredentialLeavesUnfinished() throws Exception {
    String unfinished =
        "POST /v1/ledgers/csd/accounts"
            + HEAD
            + "Content-Length: 1000001\r\n\r\n"
            + " ".repeat(1_000_000);
    BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    List<SSLSocket> sockets = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      SSLSocket socket = rig.open(unfinished);
      sockets.add(socket);
      Thread.ofVirtual()
          .start(
              new FutureTask<>(
                  () -> answers.add(new String(socket.getInputStream().readNBytes(12), UTF_8))));
    }

    assertThat(answers.take()).isEqualTo("HTTP/1.1 429");
    assertThat(rig.send(DESK, "GET", "status", "").statusCode()).isEqualTo(200);
    for (SSLSocket socket : sockets) {
      socket.close();
    }
    List<String> accounts =
        Collections.nCopies(100_000, "b".repeat(64) + ("/" + "b".repeat(64)).repeat(4));
    assertThat(rig.connector.client(rig.profile()).open(accounts).join())
        .as("more than the quota, once that is free again")
        .allMatch(result -> result.ok() != null);
  }

  @Test
  void queuesFewRepliesForACallerWithNoCredential() throws Exception {
    String last = "GET /absent HTTP/1.1\r\nConnection: close\r\n\r\n";
    assertThat(exchange("GET /v1/openapi.json HTTP/1.1\r\n\r\n".repeat(300) + last))
        .containsOnlyOnce("HTTP/1.1 200");
    assertThat(
            exchange("GET /absent HTTP/1.1\r\n\r\n".repeat(300) + last).split("HTTP/1.1 404", -1))
        .hasSizeBetween(2, 50);
  }

  @Test
  void countsLookUpsOfBlocksAgainstTheQuota() throws Exception {
    rig.instructLargestBlock("large");

    // All are admitted before any is answered.
    String lookUp = "GET /v1/ledgers/csd/instructions/large" + HEAD;
    String body = "{\"account\": \"last\"}";
    String write =
        "POST /v1/ledgers/csd/accounts%sConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(HEAD, body.length(), body);
    int writesBefore = rig.replicas.getFirst().submissions.get();
    rig.replicas.getFirst().slow = true;
    try (SSLSocket socket = rig.open((lookUp + "\r\n").repeat(401) + write)) {
      while (rig.loops
              .getFirst()
              .executor()
              .submit(() -> rig.replicas.getFirst().status().backlog())
              .get()
          <= 400) {
        Thread.onSpinWait();
      }
      rig.replicas.getFirst().slow = false;
      // A client that takes its replies holds none. The write starts once all are made.
      while (rig.replicas.getFirst().submissions.get() == writesBefore) {
        Thread.sleep(10);
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).contains("HTTP/1.1 429"))
          .isTrue();
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String replies =
        exchange(
            "GET /v1/ledgers/csd/instructions/none"
                + HEAD
                + "\r\n"
                + "GET /v1/ledgers/csd/instructions/%zz"
                + HEAD
                + "\r\n"
                + "POST /v1/ledgers/csd/nothing"
                + HEAD
                + "Content-Length: 2\r\n\r\n{}"
                + "GET /v1/ledgers/csd/health"
                + HEAD
                + "Connection: close\r\n\r\n");

    assertThat(replies)
        .containsSubsequence("unknown_reference", "invalid_value", "not_found", "{\"ok\":true}");
  }

  @Test
  void survivesDamagedDocuments() throws Exception {
    Random random = new Random(1);
    String valid =
        "{\"items\":["
            + VALID.replace("2030-01-31T17:00:00Z", Instant.now().plusSeconds(600).toString())
            + "]}";
    for (int round = 0; round < 1_000; round++) {
      StringBuilder body = new StringBuilder(valid);
      int at = random.nextInt(body.length());
      body.replace(
          at,
          at + random.nextInt(4),
          List.of("", "\"", "{", "[", "]", ",", "9", "-", "\\", "null", "é")
              .get(random.nextInt(11)));
      assertThat(rig.send(DESK, "POST", "instructions/batch", body.toString()).statusCode())
          .as("%s", body)
          .isIn(200, 400);
    }
  }

  /** Together these pass the credential's quota, so each must have given its share back. */
  @Test
  void aLongBatchIsRefusedInTheSameWordsAsAShortOne() throws Exception {
    String items = "{\"items\":[{},{\"acount\":\"a\"}]}";
    String expected = rig.send(DESK, "POST", "accounts/batch", items).body();

    for (int round = 0; round < 40; round++) {
      assertThat(rig.send(DESK, "POST", "accounts/batch", " ".repeat(1_000_000) + items).body())
          .isEqualTo(expected)
          .contains("items[1].acount");
    }
  }

  private static String exchange(String text) throws IOException {
    try (SSLSocket socket = rig.open(text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void expect(HttpResponse<String> response, String code, String field) {
    ApiError error = Json.MAPPER.readValue(response.body(), ApiError.Reply.class).error();
    assertThat(error).as(response.body()).isNotNull();
    assertThat(Json.name(error.code()) + " " + error.field())
        .as(error.message())
        .isEqualTo(code + " " + field);
    assertThat(response.statusCode()).isEqualTo(error.code().httpStatus());
    assertThat(error.retry()).isFalse();
  }
}
