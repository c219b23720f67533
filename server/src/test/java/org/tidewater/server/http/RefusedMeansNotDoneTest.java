package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tidewater.server.http.ApiRig.OPERATOR;
import static org.tidewater.server.http.ApiRig.code;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.files.iso.Aliases;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.translate.Orders;

/** Nothing that is called refused has acted, or still can. */
class RefusedMeansNotDoneTest extends WithClient {
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account,block\n";
  private static final String MOVE =
      Json.MAPPER.writeValueAsString(MoveRequest.of("m", "a", "b", SHARES, 1));

  private final Instant deadline = Instant.now().plusSeconds(600);

  @Test
  void aRowIsInDoubtWhileACopyOfItsFileLiesAtAnotherReplica() {
    rig.replicas.getFirst().connected = false;
    byte[] file = (HEADER + row("good", "a", "") + row("early", "not-yet", "")).getBytes(UTF_8);

    FileClient.Answer answer = client.files().offer(file, Map.of("format", "csv")).join();

    assertThat(answer.text())
        .containsSubsequence("good,accepted", "early,send_again", "unknown_outcome");
    assertThat(List.of(answer.accepted(), answer.refused(), answer.inDoubt()))
        .containsExactly(1, 0, 1);
  }

  @Test
  void aRowIsInDoubtWhileItsFirstBatchMayStillArrive() throws Exception {
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    HttpResponse<String> answer =
        upload(row("good", "a", "") + row("early", "not-yet", "") + row("never", "a/under", ""));

    FileReport report = Json.MAPPER.readValue(answer.body(), FileReport.class);
    assertThat(answer.statusCode()).isEqualTo(504);
    assertThat(report.rows().getFirst().created()).as("new, though sent twice").isTrue();
    assertThat(report.rows().get(1).error().code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    assertThat(report.error().code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    assertThat(report.accepted() + report.refused() + report.inDoubt()).isEqualTo(3);
  }

  @Test
  void aFileThatOneReplicaFindsTooLongMayHaveActedAtAnother() {
    assertThat(List.of(ErrorCode.MALFORMED_REQUEST, ErrorCode.REQUEST_TOO_LARGE))
        .map(code -> ApiError.of(code, null, "too long for this heap").afterDoubt().code())
        .containsOnly(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void aRowWithATicketIsNewThoughTheReplicaSentItTwice() throws Exception {
    String ticket =
        Orders.settle(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build())
            .ticketFor(new Secret(1, 2, 3, 4).hash())
            .text();
    String file =
        HEADER.replace("block", "ticket") + row("out", "a", ticket).replace("receive", "deliver");
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    assertThat(rig.send(OPERATOR, "POST", "files", file).body()).contains("\"created\":true");
  }

  @Test
  void aPlainUploadDoesNotSucceedWithARowInDoubt() {
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);
    byte[] file = (HEADER + row("early", "not-yet", "")).getBytes(UTF_8);

    assertThat(code(client.files().upload(file, Map.of()))).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    assertThat(client.files().upload(file, Map.of()).join().refused()).isOne();
  }

  @Test
  void aFileIsJudgedWholeAfterItsAliasesAreResolved() throws Exception {
    String rows = IntStream.range(0, 600).mapToObj(n -> row("r" + n, "a", "")).collect(joining());

    HttpResponse<String> answer =
        upload(rows + row("block", "a", "yes") + row("block", Aliases.of("a"), "yes"));

    assertThat(code(client.lookUp("r0"))).isEqualTo(ErrorCode.UNKNOWN_REFERENCE);
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("row 602");
  }

  @Test
  void aReleaseThatActedIsNotCalledAConflict() {
    client
        .instruct(InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").hold(true).build())
        .join();
    ScriptedReplica first = rig.replicas.getFirst();
    first.failures.add(Failure.UNKNOWN_OUTCOME);
    rig.replicas
        .get(1)
        .missed
        .add(
            new Control.Hold(new ClientId("operator"), new Reference("in"), true, new Revision(2)));

    assertThat(code(client.desk().release("in", 1))).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void anInstructionThatIsBuiltAfreshDoesNotConflictWithItsOwnLostTry() {
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);
    AtomicInteger tries = new AtomicInteger();
    Supplier<InstructionRequest> afresh =
        () ->
            InstructionRequest.receive("in", deadline.plusSeconds(tries.incrementAndGet()))
                .leg(SHARES, 1, "a")
                .build();

    assertThat(client.instructAfresh(afresh).join().ticket()).isNotNull();

    rig.replicas.forEach(replica -> replica.failures.add(Failure.UNKNOWN_OUTCOME));
    assertThat(code(client.instructAfresh(afresh))).isEqualTo(ErrorCode.REFERENCE_CONFLICT);
  }

  @Test
  void aNameThatIsTakenMayBeFreeWhenAnEarlierCopyComes() {
    client.credentials().issue("desk", null, CredentialRole.READER, null, Tokens.draw()).join();
    rig.replicas.getFirst().delaying = true;

    assertThat(
            code(
                client
                    .credentials()
                    .issue("desk", null, CredentialRole.READER, null, Tokens.draw())))
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  /** A ledger's widening can shrink. */
  @Test
  void aDeadlineThatIsTooNearMayNotBeWhenAnEarlierCopyComes() {
    rig.replicas.getFirst().delaying = true;
    Instant near = Instant.now().plusSeconds(5);

    assertThat(
            code(
                client.instruct(
                    InstructionRequest.receive("in", near).leg(SHARES, 1, "a").build())))
        .isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void anyClientCanSayThatItsWriteIsACopy() throws IOException {
    assertThat(resend("moves", MOVE)).contains(" 504 ", "unknown_outcome");
    assertThat(resend("credentials/revoke", "{\"name\": \"later\"}")).contains("unknown_outcome");
    assertThat(resend("moves/batch", "{\"items\": [" + MOVE + "]}")).contains("unknown_outcome");
    assertThat(resend("moves", MOVE.replace("\"b\"", "\"a\""))).contains(" 422 ", "same_account");
  }

  @ParameterizedTest
  @ValueSource(strings = {"moves", "moves/batch"})
  void aCopyThatLayAtAPausedReplicaIsDroppedIfItsSenderHasGone(String path) throws Exception {
    assumeTrue(Epoll.isAvailable(), "only epoll shows a hang-up with the bytes before it");
    String body = path.equals("moves") ? MOVE : "{\"items\": [" + MOVE + "]}";
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try (SSLSocket socket = rig.open("")) {
      socket.startHandshake();
      rig.loops
          .getFirst()
          .post(() -> {
            paused.complete(null);
            resumed.join();
          });
      paused.join();
      socket.getOutputStream().write(request(path, "", body).getBytes(UTF_8));
    } finally {
      resumed.complete(null);
    }

    assertThat(rig.send(OPERATOR, "GET", "instructions/m", "").statusCode()).isEqualTo(404);
    assertThat(rig.send(OPERATOR, "POST", "moves", MOVE).statusCode()).isEqualTo(201);
  }

  @Test
  @ExpectedToFail(value = "refused-then-succeeds", withExceptions = AssertionError.class)
  void aCopyThatComesAfterItsRefusalIsRefusedToo() throws Exception {
    ScriptedReplica first = rig.replicas.getFirst();
    first.delaying = true;
    assertThat(rig.send(OPERATOR, "POST", "moves", MOVE).statusCode()).isEqualTo(504);
    first.delaying = false;
    assertThat(rig.send(OPERATOR, "POST", "moves", MOVE).body()).contains("insufficient_balance");
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();

    first.deliverDelayed();

    assertThat(rig.send(OPERATOR, "GET", "instructions/m", "").statusCode()).isEqualTo(404);
  }

  @Test
  void aBatchThatIsSentAgainKeepsItsOrder() {
    client.open("c").join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    List<MoveRequest> moves =
        List.of(MoveRequest.of("1", "b", "c", SHARES, 1), MoveRequest.of("2", "a", "b", SHARES, 1));

    assertThat(client.move(moves).join().getFirst().ok()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "late-first-copy-runs-out-of-order",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseFirstCopyComesLast() {
    client.open("c").join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    ScriptedReplica first = rig.replicas.getFirst();
    first.delaying = true;
    client
        .move(
            List.of(
                MoveRequest.of("1", "b", "c", SHARES, 1), MoveRequest.of("2", "a", "b", SHARES, 1)))
        .join();

    assertThat(first.deliverDelayed().getFirst()).isInstanceOf(Result.Refused.class);
  }

  @Test
  void itsMovesStillSpendWhatWasThereAndWhatThoseAheadBring() throws IOException {
    client.open("c").join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 2)).join();
    MoveRequest repeat = MoveRequest.of("old", "a", "b", SHARES, 1);
    client.move(List.of(repeat)).join();
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("1", "a", "b", SHARES, 1),
            MoveRequest.of("2", "b", "c", SHARES, 1),
            repeat,
            MoveRequest.of("3", "b", "c", SHARES, 1));

    assertThat(resend("moves/batch", Json.MAPPER.writeValueAsString(Map.of("items", moves))))
        .contains(" 200 ", "\"reference\":\"3\"")
        .doesNotContain("error");
  }

  @Test
  void aMoveThatIsRepeatedInItsBatchCountsOnce() throws IOException {
    client.open("c").join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 2)).join();
    MoveRequest out = MoveRequest.of("out", "b", "a", SHARES, 1);
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("short", "b", "c", SHARES, 1),
            MoveRequest.of("in", "a", "b", SHARES, 2),
            out,
            out);
    client.move(moves).join();

    assertThat(resend("moves/batch", Json.MAPPER.writeValueAsString(Map.of("items", moves))))
        .contains("unknown_outcome");
  }

  @Test
  void andMayHaveBeenBookedOnlyAtItsSecondPlace() throws IOException {
    client.open(List.of("c", "d")).join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    MoveRequest pay = MoveRequest.of("pay", "b", "c", SHARES, 1);
    List<MoveRequest> moves =
        List.of(
            pay,
            MoveRequest.of("on", "c", "d", SHARES, 1),
            MoveRequest.of("fill", "a", "b", SHARES, 1),
            pay);
    client.move(moves).join();

    assertThat(resend("moves/batch", Json.MAPPER.writeValueAsString(Map.of("items", moves))))
        .contains("unknown_outcome");
  }

  @Test
  void anOlderDebitThatABatchRepeatsHidesNoCredit() throws IOException {
    client.open(List.of("c", "d")).join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    client.issue(SupplyRequest.of("j", "b", SHARES, 1)).join();
    MoveRequest old = MoveRequest.of("old", "a", "c", SHARES, 1);
    client.move(List.of(old)).join();
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("pay", "a", "d", SHARES, 1),
            MoveRequest.of("fill", "b", "a", SHARES, 1),
            old);
    client.move(moves).join();

    assertThat(resend("moves/batch", Json.MAPPER.writeValueAsString(Map.of("items", moves))))
        .contains("unknown_outcome");
  }

  @Test
  void whatMovesBehindBroughtAndTookAgainIsNotHeldBack() throws IOException {
    client.open(List.of("c", "d")).join();
    client.issue(SupplyRequest.of("i", "b", SHARES, 1)).join();
    List<MoveRequest> moves =
        List.of(
            MoveRequest.of("pay", "a", "d", SHARES, 1),
            MoveRequest.of("fill", "b", "a", SHARES, 1),
            MoveRequest.of("on", "a", "c", SHARES, 1));
    client.move(moves).join();
    client.issue(SupplyRequest.of("j", "a", SHARES, 1)).join();

    assertThat(resend("moves/batch", Json.MAPPER.writeValueAsString(Map.of("items", moves))))
        .contains(" 200 ", "\"reference\":\"pay\"")
        .doesNotContain("error");
  }

  @Test
  void aCheckRefusesTwoSpellingsOfOneReference() throws Exception {
    String rows = row("Z\u00fcrich", "a", "") + row("Zu\u0308rich", "a", "");

    assertThat(rig.send(OPERATOR, "POST", "files?dry_run=true", HEADER + rows).body())
        .contains("is the same as in row 2, with its accents composed otherwise");
  }

  @Test
  void aTrueRepeatIsNotNewThoughTheReplicaSentItTwice() throws Exception {
    upload(row("old", "a", ""));
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    assertThat(upload(row("old", "a", "")).body()).contains("\"created\":false");
  }

  @Test
  void anUploadGivesUpOnALedgerThatIsDownWithinTheTimeout() {
    rig.loops.forEach(EventLoop::close);
    CompletableFuture<FileClient.Answer> upload =
        client(ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(500)))
            .files()
            .upload(HEADER.getBytes(UTF_8), Map.of());

    assertThat(upload.handle((_, failure) -> failure)).succeedsWithin(Duration.ofSeconds(40));
    assertThat(code(upload)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void oneSilentReplicaDoesNotUseUpAnUploadsTimeout() throws IOException {
    ClientProfile sound = rig.profile();
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<String> addresses =
          List.of(
              "127.0.0.1:" + silent.getLocalPort(),
              sound.addresses().get(1),
              sound.addresses().get(2));
      LedgerClient hasty =
          rig.connector.client(
              new ClientProfile(sound.ledger(), addresses, sound.caFile(), sound.token()),
              ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));

      assertThat(
              hasty
                  .files()
                  .upload((HEADER + row("r", "a", "")).getBytes(UTF_8), Map.of())
                  .join()
                  .accepted())
          .isOne();
    }
  }

  @Test
  void advicesThatReachTheNewestEventAreFresh() throws Exception {
    for (String reference : List.of("x", "y")) {
      client
          .instruct(InstructionRequest.receive(reference, deadline).leg(SHARES, 1, "a").build())
          .join();
      client.cancel(reference).join();
    }
    assertThat(client.files().advices(0, 1).join().isLast()).isFalse();
    assertThat(client.files().advices(0, 2).join().isLast()).isTrue();
    rig.replicas.forEach(replica -> replica.cutOffAbove = true);

    assertThat(rig.send(OPERATOR, "GET", "advices", "").body()).contains("not_fresh");
    assertThat(rig.send(OPERATOR, "GET", "advices?after=2", "").body()).contains("not_fresh");
    assertThat(rig.send(OPERATOR, "GET", "advices?consistency=as_it_stands", "").body())
        .contains(">y<");
    assertThat(rig.send(OPERATOR, "GET", "advices?limit=1", "").body()).contains(">x<");
  }

  private String row(String reference, String account, String block) {
    return "%s,receive,%s,1,,,%s,%s,%s\n"
        .formatted(reference, ApiRig.ISIN, deadline, account, block);
  }

  private HttpResponse<String> upload(String rows) throws IOException, InterruptedException {
    return rig.send(OPERATOR, "POST", "files", HEADER + rows);
  }

  private String resend(String path, String body) throws IOException {
    try (SSLSocket socket = rig.open(request(path, "Tidewater-Resent: true\r\n", body))) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String request(String path, String headers, String body) {
    return """
    POST /v1/ledgers/csd/%s HTTP/1.1\r
    Authorization: Bearer %s\r
    %sConnection: close\r
    Content-Length: %d\r
    \r
    %s\
    """
        .formatted(path, OPERATOR, headers, body.length(), body);
  }
}
