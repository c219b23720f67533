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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.files.iso.Aliases;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.translate.Orders;
import org.tidewater.server.translate.Refusals;

/** Nothing that is called refused has acted, or still can. */
class RefusedMeansNotDoneTest extends WithClient {
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account,block\n";
  private static final String MOVE =
      Json.MAPPER.writeValueAsString(MoveRequest.of("m", "a", "b", SHARES, 1));
  private static final String INVALID_MOVE = MOVE.replace("\"1\"", "\"1.0000000005\"");
  private static final String NEXT_MOVE = MOVE.replace("\"m\"", "\"n\"");
  private static final String READER = "{\"name\": \"desk\", \"role\": \"reader\"}";

  private final Instant deadline = Instant.now().plusSeconds(600);

  @Test
  void aRefusedRowStaysSoThoughACopyOfItsFileComesLater() {
    ScriptedReplica first = rig.replicas.getFirst();
    first.delayingOnce = true;
    byte[] file = (HEADER + row("good", "a", "") + row("early", "not-yet", "")).getBytes(UTF_8);

    FileClient.Answer answer = client.files().offer(file, Map.of("format", "csv")).join();
    client.open("not-yet").join();
    first.deliverDelayed();

    assertThat(answer.text()).containsSubsequence("good,accepted", "early,refused");
    assertThat(List.of(answer.accepted(), answer.refused(), answer.inDoubt()))
        .containsExactly(1, 1, 0);
    assertThat(code(client.lookUp("early"))).isEqualTo(ErrorCode.UNKNOWN_REFERENCE);
  }

  @Test
  void aRefusalEndsTheDoubtAboutARowsFirstBatch() throws Exception {
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    HttpResponse<String> answer = upload(row("good", "a", "") + row("early", "not-yet", ""));

    FileReport report = Json.MAPPER.readValue(answer.body(), FileReport.class);
    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(report.rows().getFirst().created()).as("new, though sent twice").isTrue();
    assertThat(report.rows().get(1).error().code()).isEqualTo(ErrorCode.UNKNOWN_ACCOUNT);
  }

  @Test
  void aFileThatIsSentAnewTriesItsRefusedRowsAgainAndAMereCopyDoesNot() throws Exception {
    String rows = row("early", "not-yet", "") + row("typo", "bb", "");
    assertThat(client.files().upload((HEADER + rows).getBytes(UTF_8), Map.of()).join().refused())
        .isEqualTo(2);
    client.open("not-yet").join();
    rows = rows.replace("bb", "b");

    assertThat(upload(rows).body())
        .containsSubsequence(
            "unknown_account", "after_refusal", "reference_conflict", "after_refusal");
    assertThat(client.files().upload((HEADER + rows).getBytes(UTF_8), Map.of()).join().accepted())
        .isEqualTo(2);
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
    client.operator().drain().join();
    rig.replicas.getFirst().delayingOnce = true;
    byte[] file = (HEADER + row("good", "a", "")).getBytes(UTF_8);

    assertThat(code(client.files().upload(file, Map.of()))).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
  }

  @Test
  void aRowInDoubtIsCountedAndAnsweredWith504() throws Exception {
    client.operator().drain().join();
    rig.replicas.getFirst().delayingOnce = true;

    HttpResponse<String> answer = upload(row("good", "a", ""));

    assertThat(answer.statusCode()).isEqualTo(504);
    assertThat(answer.headers().firstValue("Tidewater-In-Doubt")).contains("1");
    assertThat(answer.body()).contains("unknown_outcome");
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
    AtomicInteger tries = new AtomicInteger();
    Supplier<InstructionRequest> afresh =
        () -> {
          if (tries.incrementAndGet() % 2 == 1) {
            rig.replicas.get(tries.get() / 2).failures.add(Failure.UNKNOWN_OUTCOME);
          }
          return InstructionRequest.receive("in", deadline.plusSeconds(tries.get()))
              .leg(SHARES, 1, "a")
              .build();
        };

    assertThat(client.instructAfresh(afresh).join().ticket()).isNotNull();

    assertThat(tries).hasValue(2);
    assertThat(code(client.instructAfresh(afresh))).isEqualTo(ErrorCode.REFERENCE_CONFLICT);
  }

  @Test
  void aCredentialThatWasRefusedNeverComesAlive() {
    client.credentials().issue("desk", null, CredentialRole.READER, null, Tokens.draw()).join();
    rig.replicas.getFirst().delaying = true;

    assertThat(
            code(
                client
                    .credentials()
                    .issue("desk", null, CredentialRole.READER, null, Tokens.draw())))
        .isEqualTo(ErrorCode.CREDENTIAL_CONFLICT);
    client.credentials().revoke("desk").join();

    assertThat(rig.replicas.getFirst().deliverDelayed()).allMatch(Result.Refused.class::isInstance);
  }

  @Test
  void aRevocationThatFoundNothingSparesTheNextCredential() {
    rig.replicas.getFirst().delaying = true;
    assertThat(code(client.credentials().revoke("desk"))).isEqualTo(ErrorCode.UNKNOWN_CREDENTIAL);
    client.credentials().issue("desk", null, CredentialRole.READER, null, Tokens.draw()).join();

    assertThat(rig.replicas.getFirst().deliverDelayed().getFirst())
        .isInstanceOf(Result.Refused.class);
  }

  /** A ledger's widening can shrink, and another run of a command has another deadline. */
  @Test
  void aDeadlineThatIsTooNearEndsEveryEarlierTry() throws Exception {
    ScriptedReplica first = rig.replicas.getFirst();
    first.delayingOnce = true;
    String far =
        Json.MAPPER.writeValueAsString(
            InstructionRequest.receive("in", deadline).leg(SHARES, 1, "a").build());
    assertThat(rig.send(OPERATOR, "POST", "instructions", far).statusCode()).isEqualTo(504);
    Instant near = Instant.now().plusSeconds(5);

    assertThat(
            code(
                client.instruct(
                    InstructionRequest.receive("in", near).leg(SHARES, 1, "a").build())))
        .isEqualTo(ErrorCode.DEADLINE_TOO_NEAR);
    assertThat(first.deliverDelayed().getFirst()).isInstanceOf(Result.Refused.class);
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
      socket.getOutputStream().write(request(path, body).getBytes(UTF_8));
    } finally {
      resumed.complete(null);
    }

    assertThat(rig.send(OPERATOR, "GET", "instructions/m", "").statusCode()).isEqualTo(404);
    assertThat(rig.send(OPERATOR, "POST", "moves", MOVE).statusCode()).isEqualTo(201);
  }

  @Test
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

    assertThat(first.deliverDelayed().get(1)).isInstanceOf(Result.Refused.class);
  }

  /** Each list has a move that is short until one behind it is booked. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "short:b>c in:a>b out:b>a out:b>a",
        "pay:b>c on:c>d fill:a>b pay:b>c",
        "old:a>c old:a>c pay:b>d fill:a>b",
        "pay:b>d fill:a>b on:b>c"
      })
  void aListThatIsSentAgainBooksNothingMore(String list) {
    client.open(List.of("c", "d")).join();
    client.issue(SupplyRequest.of("i", "a", SHARES, 2)).join();
    List<MoveRequest> moves =
        Stream.of(list.split(" "))
            .map(move -> List.of(move.split("[:>]", -1)))
            .map(words -> MoveRequest.of(words.get(0), words.get(1), words.get(2), SHARES, 1))
            .toList();
    List<Boolean> booked = client.move(moves).join().stream().map(one -> one.ok() != null).toList();

    assertThat(booked).contains(true, false);
    assertThat(client.move(moves).join()).map(one -> one.ok() != null).isEqualTo(booked);
  }

  @Test
  void aBatchThatOvertakesTheOneBeforeItIsPutOff() throws Exception {
    client.issue(SupplyRequest.of("i", "a", SHARES, 1)).join();
    String second = "{\"items\": [" + MOVE.replace("\"m\"", "\"n\"") + "]}";

    assertThat(rig.send(OPERATOR, "POST", "moves/batch?after=m", second).body())
        .contains("overloaded", "ahead of it");
    assertThat(rig.send(OPERATOR, "POST", "moves", MOVE).statusCode()).isEqualTo(201);
    assertThat(rig.send(OPERATOR, "POST", "moves/batch?after=m", second).body())
        .contains("insufficient_balance");
  }

  @Test
  void aFractionOfAnUnlistedIsinIsRefusedForGood() throws Exception {
    client.open(List.of("a", "b")).join();

    assertThat(post("moves", MOVE.replace("\"1\"", "\"1.5\"")))
        .contains("unknown_instrument", "no decimals");
    assertThat(post("moves", MOVE)).contains("reference_conflict");
  }

  @Test
  void noCopyOfAFileThatWasRefusedForAFractionActs() throws Exception {
    String file = HEADER + row("f", "a", "").replace(ApiRig.ISIN + ",1,", "IE00B4L5Y983,1.5,");
    int first = rig.send(OPERATOR, "POST", "files", file).statusCode();
    client
        .rulebook()
        .list(List.of(new ListedInstrument("IE00B4L5Y983", ListedInstrument.Kind.UNITS, 1)))
        .join();

    assertThat(rig.send(OPERATOR, "POST", "files", file).statusCode()).isEqualTo(first);
    assertThat(rig.send(OPERATOR, "POST", "files?dry_run=true", file).body())
        .contains("after_refusal");
    assertThat(code(client.lookUp("f"))).isEqualTo(ErrorCode.UNKNOWN_REFERENCE);
    assertThat(client.files().upload(file.getBytes(UTF_8), Map.of()).join().accepted()).isOne();
  }

  @Test
  void norOneThatComesUnderAnotherContentType() throws Exception {
    String file = HEADER + row("f", "a", "").replace(ApiRig.ISIN + ",1,", "IE00B4L5Y983,1.5,");
    assertThat(rig.send(OPERATOR, "POST", "files", file, "Content-Type", "text/csv").statusCode())
        .isEqualTo(400);
    client
        .rulebook()
        .list(List.of(new ListedInstrument("IE00B4L5Y983", ListedInstrument.Kind.UNITS, 1)))
        .join();

    for (String type : List.of("application/octet-stream", "text/csv; charset=utf-8")) {
      assertThat(rig.send(OPERATOR, "POST", "files", file, "Content-Type", type).body())
          .contains("after_refusal");
    }
    assertThat(code(client.lookUp("f"))).isEqualTo(ErrorCode.UNKNOWN_REFERENCE);
  }

  @Test
  void norOneWhoseRefusalWasStoredWithItsContentType() throws Exception {
    String file = HEADER + row("f", "a", "");
    byte[] digest = Sha256.newDigest().digest(("files{}text/csv\n" + file).getBytes(UTF_8));
    ScriptedReplica replica = rig.replicas.getFirst();
    replica.missed.add(
        new Command.TurnedAway(
            new ClientId(client.credentials().whoAmI().join().client()),
            HexFormat.of().formatHex(digest),
            replica.inspect().grounds()));
    client.open("c").join();

    assertThat(rig.send(OPERATOR, "POST", "files", file, "Content-Type", "text/csv").body())
        .contains("after_refusal");
  }

  @Test
  void norOfOneThatLackedItsTotalsThoughACorrectedFileNeedsNoNewTry() throws Exception {
    String file = HEADER + row("f", "a", "");
    String desk = Tokens.draw();
    client.credentials().issue("a-desk", null, CredentialRole.TRADER, "a", desk).join();
    rig.replicas.getFirst().missed.add(new Command.RequireTotals(true, Revision.ANY));
    client.open("c").join();
    assertThat(rig.send(desk, "POST", "files", file).statusCode()).isEqualTo(400);
    rig.replicas.getFirst().missed.add(new Command.RequireTotals(false, Revision.ANY));
    client.open("c").join();

    assertThat(rig.send(desk, "POST", "files", file).body()).contains("after_refusal");
    assertThat(rig.send(desk, "POST", "files?count=1", file).body()).contains("\"created\":true");
  }

  @Test
  void aFileIsNotCalledMalformedUntilTheLedgerHasNotedThat() throws Exception {
    rig.replicas.getFirst().delayingOnce = true;

    assertThat(upload("f,sideways\n").statusCode()).isEqualTo(503);
    assertThat(upload("f,sideways\n").statusCode()).isEqualTo(400);
  }

  @Test
  void noCopyOfARefusedRotationOrRetirementActs() throws Exception {
    rig.close();
    rig = ApiRig.ofAnInstitution(folder);
    client = client(ClientOptions.DEFAULT);
    assertThat(post("counterparties/retire", "{\"generation\": 1}")).contains("rotate first");
    client.counterparties().rotate(1).join();
    assertThat(post("counterparties/rotate", "{\"generation\": 2}")).contains("third card");

    assertThat(post("counterparties/retire", "{\"generation\": 1}")).contains("after_refusal");
    client.counterparties().retire(1).join();
    assertThat(post("counterparties/rotate", "{\"generation\": 2}")).contains("after_refusal");
    assertThat(client.counterparties().card().join().generation()).isEqualTo(2);
    client.counterparties().rotate(2).join();
    assertThat(client.counterparties().card().join().generation()).isEqualTo(3);
  }

  @Test
  void anInvalidItemHasItsAnswerForGoodAndHoldsUpNoBatch() throws Exception {
    assertThat(post("moves/batch", batchOf(INVALID_MOVE))).contains("invalid_value");

    assertThat(post("moves/batch?after=m", batchOf(NEXT_MOVE))).contains("insufficient_balance");
    assertThat(post("moves/batch", batchOf(INVALID_MOVE))).contains("invalid_value");
    assertThat(post("moves/batch", batchOf(MOVE))).contains("reference_conflict");
  }

  @Test
  void anInvalidItemLetsNothingOvertakeTheMoveBeforeIt() throws Exception {
    assertThat(post("moves/batch?after=l", batchOf(INVALID_MOVE))).contains("ahead of it");
    assertThat(post("moves/batch?after=m", batchOf(NEXT_MOVE))).contains("ahead of it");
  }

  @Test
  void aForbiddenItemHoldsUpNoBatchEither() throws Exception {
    String desk = Tokens.draw();
    client.credentials().issue("a-desk", null, CredentialRole.TRADER, "a", desk).join();
    assertThat(rig.send(desk, "POST", "moves/batch", batchOf(MOVE)).body()).contains("forbidden");

    String within = batchOf(NEXT_MOVE.replace("\"b\"", "\"a/c\""));
    assertThat(rig.send(desk, "POST", "moves/batch?after=m", within).body())
        .contains("unknown_account");
  }

  @Test
  void whateverOnlyPutsARequestOffSaysToSendItAgain() {
    assertThat(Refusal.values())
        .allMatch(reason -> Refusals.of(reason, Field.NONE).retry() == reason.putsOff());
    assertThat(Refusals.of(Refusal.TOO_MANY_ACCOUNTS, Field.ACCOUNT).retry()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationByNameAloneSparesTheNextCredential(boolean foundOne) throws Exception {
    if (foundOne) {
      client.credentials().issue("desk", null, CredentialRole.READER, null, Tokens.draw()).join();
    }
    String revocation = "{\"name\": \"desk\"}";
    post("credentials/revoke", revocation);
    assertThat(post("credentials/revoke", revocation))
        .contains(foundOne ? "revoked_at" : "unknown_credential");
    assertThat(post("credentials", READER)).contains("twk_");

    assertThat(post("credentials/revoke", revocation)).contains("missing_field", "issued_at");
    assertThat(client.credentials().list().join().credentials().getFirst().revokedAt()).isNull();
    assertThat(client.credentials().revoke("desk").join().revokedAt()).isNotNull();
  }

  @Test
  void aRefusedIssueStaysSoThoughTheServerDrawsEachCopyAnotherToken() throws Exception {
    client.credentials().issue("desk", null, CredentialRole.READER, null, Tokens.draw()).join();
    assertThat(post("credentials", READER)).contains("credential_conflict");
    client.credentials().revoke("desk").join();

    assertThat(post("credentials", READER)).contains("credential_conflict", "token_sha256");
  }

  @Test
  void norDoesOneThatWasCarriedOutActAgain() throws Exception {
    post("credentials", READER);
    client.credentials().revoke("desk").join();

    assertThat(post("credentials", READER))
        .contains("credential_conflict", "token_sha256")
        .doesNotContain("twk_");
    assertThat(client.credentials().list().join().credentials().getFirst().revokedAt()).isNotNull();
  }

  @Test
  void aCancelThatUsesUpAReferenceSaysSo() throws Exception {
    assertThat(post("instructions/nothing/cancel", "{}")).contains("unknown_reference", "used up");
  }

  @Test
  void aRepeatWithoutItsCounterpartyIsToldThatTheFirstStands() throws Exception {
    String file = HEADER.replace("block", "Counterparty") + row("sale", "a", "Birch");
    assertThat(post("files", file)).contains("\"accepted\":1");

    assertThat(post("files?ignore_columns=Counterparty", file))
        .contains("reference_conflict", "\"counterparty\"", "was accepted");
  }

  @Test
  void aFileThatEndsInAnAccountIsRefusedOnlyIfAnotherStartsSo() throws Exception {
    client.open(List.of("fund-1", "fund-12", "fund-2")).join();
    String file =
        "reference,side,isin,quantity,amount,currency,deadline,account\r\nin,receive,%s,1,,,%s,"
            .formatted(SHARES, deadline);
    assertThat(post("files", file + "fund-1")).contains("cut off");
    assertThat(post("files", file + "fund-12")).contains("\"accepted\":1");
  }

  private String post(String path, String body) throws Exception {
    return rig.send(OPERATOR, "POST", path, body).body();
  }

  private static String batchOf(String item) {
    return "{\"items\": [" + item + "]}";
  }

  @Test
  void aCheckRefusesTwoSpellingsOfOneReference() throws Exception {
    String rows = row("Z\u00fcrich", "a", "") + row("Zu\u0308rich", "a", "");

    assertThat(rig.send(OPERATOR, "POST", "files?dry_run=true", HEADER + rows).body())
        .contains("is the same as in row 2, with its accents composed otherwise");
  }

  @Test
  void aRowIsNewThoughTheClientSentItsFileTwice() {
    assertThat(answerAfterAFailover(row("new", "a", ""))).contains("\"created\":true");
  }

  @Test
  void aTrueRepeatIsNotNewThoughTheClientSentItsFileTwice() throws Exception {
    upload(row("old", "a", ""));

    assertThat(answerAfterAFailover(row("old", "a", "") + row("new", "a", "")))
        .containsSubsequence("\"created\":false", "\"created\":true");
  }

  /** The first replica is lost once it has carried out the row "new". */
  private String answerAfterAFailover(String rows) {
    ScriptedReplica first = rig.replicas.getFirst();
    first.answeringLate = true;
    first.submissions.set(0);
    CompletableFuture<FileClient.Answer> upload =
        client.files().upload((HEADER + rows).getBytes(UTF_8), Map.of());
    while (client.lookUp("new").handle((found, _) -> found).join() == null) {
      Thread.onSpinWait();
    }
    assertThat(first.submissions).as("the first replica took the file").hasPositiveValue();
    rig.loops.getFirst().close();
    return upload.join().text();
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

  private static String request(String path, String body) {
    return """
    POST /v1/ledgers/csd/%s HTTP/1.1\r
    Authorization: Bearer %s\r
    Connection: close\r
    Content-Length: %d\r
    \r
    %s\
    """
        .formatted(path, OPERATOR, body.length(), body);
  }
}
