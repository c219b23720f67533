package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.ApiRig.OPERATOR;
import static org.tidewater.server.http.BareConnections.head;
import static org.tidewater.server.http.BareConnections.replies;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.Tokens;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.memory.MemoryBudget;

/** Requests on one connection take effect in the order in which they were sent. */
class RequestOrderTest extends WithClient {
  private static final Pattern STATUS = Pattern.compile("HTTP/1.1 (\\d+)");
  private static final String LAST = head("GET health", OPERATOR, "Connection: close");
  private static final String REVOKE = post("credentials/revoke", "{\"name\":\"r\"}");

  private final Instant deadline = Instant.now().plusSeconds(600);

  @Test
  void controlsDoNotOvertakeALongBatch() throws IOException {
    String sent =
        post("instructions/batch", longBatch())
            + post("instructions/in-0/cancel", "")
            + post("instructions/in-999/hold?hold_revision=0", "");

    assertThat(statuses(exchange(sent))).containsExactly(200, 200, 200, 200);
    assertThat(client.lookUp("in-0").join().status()).isEqualTo(InstructionStatus.CANCELLED);
    assertThat(client.lookUp("in-999").join().held()).isTrue();
  }

  @Test
  void aLongBatchThatCannotBeReadHoldsNothingUp() throws IOException {
    String sent = post("instructions/batch", longBatch().substring(1)) + instruct("in");

    assertThat(statuses(exchange(sent))).containsExactly(400, 201, 200);
  }

  @Test
  void aCancelDoesNotOvertakeAFile() throws IOException {
    String file =
        "reference,side,isin,quantity,amount,currency,deadline,securities_account\n"
            + "in,receive,%s,1,,,%s,a\n".formatted(ApiRig.ISIN, deadline);

    assertThat(statuses(exchange(post("files", file) + post("instructions/in/cancel", ""))))
        .containsExactly(200, 200, 200);
  }

  @Test
  void writesGoTogetherAndReadsGoTogetherButNeitherPassesTheOther() {
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    String lookUp = head("GET instructions/x", OPERATOR);
    EmbeddedChannel channel =
        rig.connect(
            replica,
            instruct("x")
                + instruct("y")
                + post("instructions/y/cancel", "")
                + lookUp.repeat(2)
                + post("instructions/x/cancel", ""));

    // A look-up of an open instruction reads twice.
    for (int together : List.of(3, 2, 2, 1)) {
      assertThat(replica.status().backlog()).isEqualTo(together);
      replica.turn();
      channel.runPendingTasks();
    }
    assertThat(statuses(replies(channel))).containsExactly(201, 201, 200, 200, 200, 200);
  }

  @Test
  void whatStillWaitsWhenItsConnectionClosesIsDroppedAndFreesItsQuota() {
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    HttpApi api = rig.api(List.of(replica), Long.MAX_VALUE);
    String bulky = post("accounts", " ".repeat(1_000_000) + "{\"account\":\"c\"}");
    EmbeddedChannel channel =
        rig.connect(api, head("GET instructions/x", OPERATOR) + bulky.repeat(33));
    channel.finishAndReleaseAll();
    replica.turn();
    assertThat(replica.submissions).hasValue(0);

    rig.connect(api, bulky.repeat(2));
    assertThat(replica.submissions).hasValue(2);
  }

  @Test
  void aRequestThatWaitedBehindItsOwnRevocationIsRefused() {
    client.credentials().issue("r", null, CredentialRole.READER, null, "r").join();
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    EmbeddedChannel channel = rig.connect(replica, REVOKE + head("GET status", "r"));
    replica.turn();
    channel.runPendingTasks();

    assertThat(statuses(replies(channel))).containsExactly(200, 401);
  }

  @Test
  void aRevocationDoesNotOvertakeAnIssue() throws Exception {
    client.credentials().issue("r", null, CredentialRole.READER, null, "old").join();
    client.credentials().revoke("r").join();

    assertThat(statuses(exchange(issue("new") + REVOKE))).containsExactly(200, 200, 200);
    assertThat(rig.send("new", "GET", "whoami", "").statusCode()).isEqualTo(401);
  }

  @Test
  void aRevocationIsNotAnsweredWithTheCredentialThatIsIssuedBehindIt() {
    client.credentials().issue("r", null, CredentialRole.READER, null, "old").join();
    ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
    replica.answeringLate = true;
    EmbeddedChannel channel = rig.connect(replica, REVOKE + issue("new"));
    runOut(replica, channel);
    replica.answeringLate = false;
    runOut(replica, channel);

    String replies = replies(channel);
    assertThat(statuses(replies)).containsExactly(200, 200);
    int second = replies.lastIndexOf("HTTP/1.1");
    assertThat(replies.substring(0, second)).contains("revoked_at");
    assertThat(replies.substring(second)).doesNotContain("revoked_at");
  }

  @ParameterizedTest
  @ValueSource(strings = {"limits/raise", "limits/prepare"})
  void aWriteDoesNotOvertakeARaiseThatAsksTheProcesssOtherLedgers(String path) {
    LedgerName other = new LedgerName("housemate");
    CompletableFuture<Integer> itsLimit = new CompletableFuture<>();
    MemoryBudget.OWN.add(other, () -> itsLimit);
    try {
      ScriptedReplica replica = new ScriptedReplica(rig.csd, 0);
      EmbeddedChannel channel =
          rig.connect(
              replica, post(path, "{\"limit\":\"memory_mib\",\"value\":1}") + instruct("in"));
      runOut(replica, channel);
      assertThat(replica.submissions).hasValue(0);

      itsLimit.complete(0);
      runOut(replica, channel);
      assertThat(statuses(replies(channel))).hasSize(2).endsWith(201);
    } finally {
      MemoryBudget.OWN.remove(other);
    }
  }

  private static void runOut(ScriptedReplica replica, EmbeddedChannel channel) {
    do {
      replica.turn();
      channel.runPendingTasks();
    } while (replica.status().backlog() > 0);
  }

  private static String issue(String token) {
    return post(
        "credentials",
        Json.MAPPER.writeValueAsString(
            new CredentialRequest("r", null, CredentialRole.READER, null, Tokens.sha256(token))));
  }

  /** Over a real socket, with a last request that closes it. */
  private String exchange(String requests) throws IOException {
    try (SSLSocket socket = rig.open(requests + LAST)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private String longBatch() {
    return Json.MAPPER.writeValueAsString(
        new Batch<>(IntStream.range(0, 1_000).mapToObj(i -> receipt("in-" + i)).toList()));
  }

  private String instruct(String reference) {
    return post("instructions", Json.MAPPER.writeValueAsString(receipt(reference)));
  }

  private InstructionRequest receipt(String reference) {
    return InstructionRequest.receive(reference, deadline).leg(SHARES, 1, "a").build();
  }

  private static String post(String path, String body) {
    return head("POST " + path, OPERATOR, "Content-Length: " + body.length()) + body;
  }

  private static List<Integer> statuses(String replies) {
    return STATUS.matcher(replies).results().map(found -> Integer.valueOf(found.group(1))).toList();
  }
}
