package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.server.http.ApiRig.code;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.pki.Authority;

/** The Java client against the real HTTP layer, while replicas fail. */
@Tag("alone")
class ClientFailoverTest extends WithClient {
  private static final long KEEP_MILLIS = Limits.DEFAULT.keepMillis();

  @Test
  void resendsAnUnknownOutcomeWithoutRepeatingIt() {
    rig.replicas.getFirst().failures.add(Failure.UNKNOWN_OUTCOME);

    assertThat(client.issue(issue(1)).join().created()).isFalse();
    assertThat(client.balances(BalanceRequest.TOTALS).join().totals().getFirst().balanceUnits())
        .isEqualTo(1);
  }

  @Test
  void believesThatALedgerIsFrozenOnlyOnceEveryReplicaSaysSo() {
    rig.replicas.subList(0, 2).forEach(lagging -> lagging.failures.add(Failure.WITHHELD));
    assertThat(client.issue(issue(1)).join().created()).isTrue();

    rig.replicas.forEach(replica -> replica.failures.add(Failure.WITHHELD));
    assertThat(code(client.issue(issue(2)))).isEqualTo(ErrorCode.FROZEN);
  }

  @Test
  void waitsOutOverloadOnTheSameReplica() throws Exception {
    rig.replicas.getFirst().failures.addAll(List.of(Failure.OVERLOADED, Failure.OVERLOADED));

    var refused = rig.send(ApiRig.OPERATOR, "GET", "balances", "");
    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.headers().firstValue("Retry-After")).contains("1");
    assertThat(client(ClientOptions.DEFAULT.pinnedTo(0)).issue(issue(1)).join().created()).isTrue();
  }

  @Test
  void anOfferReturnsTheItemsOfABatchThatIsPutOffWhole() {
    Instant deadline = Instant.now().plusSeconds(600);
    List<InstructionRequest> items =
        IntStream.rangeClosed(0, Wire.MAX_BATCH_ITEMS)
            .mapToObj(
                n -> InstructionRequest.receive("r" + n, deadline).leg(SHARES, 1, "a").build())
            .toList();
    rig.replicas.getFirst().failures.add(Failure.OVERLOADED);

    var results = client(ClientOptions.DEFAULT.pinnedTo(0)).offer(items).join();

    assertThat(results.subList(0, Wire.MAX_BATCH_ITEMS))
        .allMatch(
            result -> result.error() != null && result.error().code() == ErrorCode.OVERLOADED);
    assertThat(results.getLast().orThrow().created()).isTrue();
  }

  @Test
  void withoutRetriesSaysWhetherAnythingMayHaveChanged() {
    LedgerClient once = client(ClientOptions.DEFAULT.pinnedTo(1).withoutRetries());
    rig.replicas.get(1).failures.add(Failure.UNKNOWN_OUTCOME);
    assertThat(code(once.issue(issue(1)))).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);

    rig.loops.get(2).close();
    assertThat(code(client(ClientOptions.DEFAULT.pinnedTo(2).withoutRetries()).issue(issue(2))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void callsAMoveRefusedBecauseTheCopyThatMayStillArriveCannotAct() {
    rig.replicas.getFirst().delaying = true;

    assertThat(code(client.move(MoveRequest.of("m", "a", "b", SHARES, 1))))
        .isEqualTo(ErrorCode.INSUFFICIENT_BALANCE);
    client.issue(SupplyRequest.of("funds", "a", SHARES, 1)).join();
    assertThat(rig.replicas.getFirst().deliverDelayed().getFirst())
        .isInstanceOf(Result.Refused.class);
  }

  @Test
  void aQuestionForALaterLeaderStandsUntilThereIsOne() throws Exception {
    ScriptedReplica follower = rig.replicas.getFirst();
    follower.leader = 1;
    assertThat(rig.send(ApiRig.DESK, "GET", "leader", "").body())
        .isEqualTo("{\"replica\":0,\"term\":1,\"leader\":1}");
    String question =
        "GET /v1/ledgers/csd/leader?after_term=1 HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer ";

    try (SSLSocket socket = rig.open(question + ApiRig.DESK + "\r\n\r\n")) {
      client.issue(issue(1)).join();
      follower.leader = 2;
      follower.term = 2;

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .endsWith("{\"replica\":0,\"term\":2,\"leader\":2}");
    }
  }

  @Test
  void hearsHeartbeatsFromASlowReplica() throws IOException {
    rig.replicas.getFirst().slow = true;
    String request =
        "GET /v1/ledgers/csd/balances HTTP/1.1\r\nConnection: Tidewater-Heartbeat\r\n"
            + "Tidewater-Heartbeat: on\r\nAuthorization: Bearer "
            + ApiRig.DESK
            + "\r\n\r\n";
    CompletableFuture<Receipt> waiting = client.issue(issue(1));

    try (SSLSocket socket = rig.open(request)) {
      String twice = "HTTP/1.1 102 Processing\r\n\r\n".repeat(2);
      assertThat(new String(socket.getInputStream().readNBytes(twice.length()), UTF_8))
          .isEqualTo(twice);
    }
    rig.replicas.getFirst().slow = false;
    assertThat(waiting.join().status()).isEqualTo(InstructionStatus.SETTLED);
  }

  @Test
  void movesToTheLeader() {
    rig.replicas.forEach(replica -> replica.leader = 2);
    client.ready().join();

    assertThat(client.status(false).join().replica()).isEqualTo(2);
  }

  @Test
  void leavesASilentReplicaOnceAnotherLeadsHoweverPatientItIs() {
    Duration patience = Duration.ofMinutes(5);
    LedgerClient patient =
        client(new ClientOptions(Duration.ofSeconds(30), patience, true, OptionalInt.empty()));
    patient.issue(issue(1)).join();
    Semaphore resume = new Semaphore(0);
    rig.loops.getFirst().executor().execute(resume::acquireUninterruptibly);
    rig.replicas.forEach(replica -> replica.leader = 2);

    try {
      assertThat(patient.issue(issue(2)).join().created()).isTrue();
      assertThat(patient.status(false).join().replica()).isEqualTo(2);
    } finally {
      resume.release();
    }
  }

  @Test
  void followsEventsPastACutOffAPausedAndADeadReplica() throws InterruptedException {
    BlockingQueue<Outcome> events = new LinkedBlockingQueue<>();
    client(ClientOptions.DEFAULT).follow(0, events::add);
    expectEvents(events, 0, 2_500);

    rig.replicas.getFirst().connected = false;
    expectEvents(events, 2_500, 2_600);

    Semaphore resume = new Semaphore(0);
    rig.loops.get(1).executor().execute(resume::acquireUninterruptibly);
    expectEvents(events, 2_600, 2_700);
    resume.release();

    rig.loops.get(2).close();
    expectEvents(events, 2_700, 2_800);
    assertThat(events).isEmpty();
  }

  @Test
  void aListenerThatThrowsAnErrorEndsItsSubscription() {
    client.issue(issue(1)).join();
    BlockingQueue<Outcome> events = new LinkedBlockingQueue<>();
    Error thrown = new AssertionError("in the listener");

    var subscription =
        client.follow(
            0,
            outcome -> {
              if (events.add(outcome) && events.size() == 1) {
                throw thrown;
              }
            });

    assertThat(subscription.ended())
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withCause(thrown);
    assertThat(events).hasSize(1);
    assertThat(subscription.last()).isZero();
  }

  @Test
  void anExpiredCursorIsAnError() {
    client.issue(LongStream.range(0, 5_000).mapToObj(ClientFailoverTest::issue).toList()).join();
    synchronized (rig.csd) {
      // One jump of the clock would forget nothing.
      for (long passed = 0; passed <= 2 * KEEP_MILLIS; passed += KEEP_MILLIS / 48) {
        rig.csd.apply(System.currentTimeMillis() + passed, new Command.Tick());
      }
    }
    client.issue(issue(-1)).join();

    assertThat(code(client.follow(0, _ -> {}).ended())).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(code(client.events(0, 1))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(client.events(5_000, 10).join().events()).hasSize(1);
  }

  @Test
  void keepsEachResultInPlaceAcrossBatches() {
    String padding = ("/" + "x".repeat(64)).repeat(4);
    List<String> accounts =
        IntStream.range(0, 2_500).mapToObj(i -> (i % 7 == 0 ? "!" : "n") + i + padding).toList();

    List<ItemResult<OpenAccount>> results = client.open(accounts).join();

    assertThat(
            results.stream().map(result -> result.ok() == null ? "refused" : result.ok().account()))
        .containsExactlyElementsOf(
            accounts.stream().map(name -> name.startsWith("!") ? "refused" : name).toList());
  }

  @Test
  void keepsEarlierResultsWhenALaterBatchFails() {
    List<SupplyRequest> issues =
        new ArrayList<>(LongStream.range(0, 1_002).mapToObj(ClientFailoverTest::issue).toList());
    issues.set(1_000, SupplyRequest.of("x".repeat(Wire.MAX_BODY_BYTES), "a", SHARES, 1));

    List<ItemResult<Receipt>> results = client.issue(issues).join();

    assertThat(results.get(999).orThrow().created()).isTrue();
    assertThat(results.get(1_000).error().code()).isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
    assertThat(results.get(1_001).error().message()).contains("not sent");
  }

  @ParameterizedTest
  @ValueSource(strings = {".", ".."})
  void refusesAReferenceThatABrowserWouldDropFromAPath(String reference) {
    assertThat(code(client.issue(SupplyRequest.of(reference, "a", SHARES, 1))))
        .isEqualTo(ErrorCode.INVALID_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"batch", "a/b c+d%20?e#f", "Müller & Söhne", "x/cancel", "...", "{reference}"})
  void anyReferenceCanBeLookedUpByItsOwnClientOnly(String reference) {
    client.issue(SupplyRequest.of(reference, "a", SHARES, 1)).join();
    ClientProfile desk =
        new ClientProfile("csd", rig.profile().addresses(), rig.profile().caFile(), ApiRig.DESK);

    assertThat(client.lookUp(reference).join().reference()).isEqualTo(reference);
    assertThat(code(rig.connector.client(desk).lookUp(reference)))
        .isEqualTo(ErrorCode.UNKNOWN_REFERENCE);
    assertThat(rig.connector.client(desk).events(0, 10).join().events()).isEmpty();
  }

  @Test
  void sendsNothingToAnotherAuthorityOrHostName() throws IOException {
    ClientProfile good = rig.profile();
    Path otherCa =
        Files.writeString(
            folder.resolve("other.pem"), new Authority("other").identity().certificatePem());
    List<String> otherName = List.of(good.addresses().getFirst().replace("127.0.0.1", "localhost"));

    for (ClientProfile bad :
        List.of(
            new ClientProfile("csd", good.addresses(), otherCa, good.token()),
            new ClientProfile("csd", otherName, good.caFile(), good.token()))) {
      assertThatThrownBy(() ->
              rig.connector
                  .client(bad, ClientOptions.DEFAULT.withoutRetries())
                  .issue(issue(1))
                  .join())
          .hasMessageContaining("certificate")
          .hasMessageContaining("(unavailable)");
    }
    assertThat(client.events(0, 1).join().last()).isZero();
  }

  @Test
  void aNewClientTrustsWhatItsAuthorityFileSaysNow() throws IOException {
    assertThat(client.events(0, 1).join().last()).isZero();
    Files.writeString(rig.profile().caFile(), new Authority("test").identity().certificatePem());
    LedgerClient later =
        rig.connector.client(rig.profile(), ClientOptions.DEFAULT.withoutRetries());

    assertThatThrownBy(() -> later.issue(issue(1)).join()).hasMessageContaining("certificate");
  }

  private void expectEvents(BlockingQueue<Outcome> events, long from, long to)
      throws InterruptedException {
    client.issue(LongStream.range(from, to).mapToObj(ClientFailoverTest::issue).toList()).join();
    for (long number = from; number < to; number++) {
      Outcome outcome = events.take();
      assertThat(outcome.event() + " " + outcome.reference())
          .isEqualTo((number + 1) + " issue-" + number);
    }
  }

  private static SupplyRequest issue(long number) {
    return SupplyRequest.of("issue-" + number, "a", SHARES, 1);
  }
}
