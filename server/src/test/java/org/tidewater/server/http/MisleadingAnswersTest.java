package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.tidewater.server.http.ApiRig.OPERATOR;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Waiting;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.translate.Orders;

/** Cases in which a plausible answer would mislead the client. */
class MisleadingAnswersTest extends WithClient {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "drain?drain_revision=0",
        "alarms/clear?alarm_revision=0",
        "vouch",
        "clocks/vouch",
        "instructions/in/cancel",
        "instructions/in/hold?hold_revision=0",
        "instructions/in/release?hold_revision=0"
      })
  void aBodyThatWouldBeIgnoredIsRefused(String path) throws Exception {
    expect("in", 1);

    assertThat(rig.send(OPERATOR, "POST", path, "{\"child\": \"child\"}").body())
        .contains("unknown_field", "\"field\":\"child\"", "takes no fields");
    assertThat(List.of("", "{}"))
        .allSatisfy(
            body -> assertThat(rig.send(OPERATOR, "POST", path, body).statusCode()).isEqualTo(200));
  }

  /** One of up to ten accounts is read at once, and a larger one in a second step. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aShortBlockNamesTheAccountThatIsShortAndByHowMuch(int size) throws Exception {
    Map<String, Long> shares = new LinkedHashMap<>();
    IntStream.range(0, size).forEach(place -> shares.put("b" + place, 25L));
    client.open(List.copyOf(shares.keySet())).join();
    for (int place = 0; place < size - 1; place++) {
      client.issue(SupplyRequest.of("i" + place, "b" + place, SHARES, place == 1 ? 15 : 99)).join();
    }
    Instant deadline = Instant.now().plusSeconds(600);
    InstructionRequest block =
        InstructionRequest.deliver("out", deadline).block(SHARES, shares).build();
    String ticket = Orders.settle(block).ticketFor(new Secret(1, 2, 3, 4).hash()).text();
    client.instruct(block.with(InstructionField.TICKET, ticket)).join();

    String words = "b1 lacks 10 " + SHARES + ", and 2 of its " + size + " accounts are short";
    Waiting waiting = client.lookUp("out").join().waiting();
    assertThat(waiting.shortfall()).isEqualTo(new Waiting.Shortfall("b1", SHARES.code(), "10", 2));
    assertThat(waiting.text()).contains(words);
    assertThat(client.files().advice("out").join().text()).contains("LACK", words);
    for (String listing : List.of("instructions", "instructions?all=true")) {
      assertThat(rig.send(OPERATOR, "GET", listing, "").body()).contains(words);
    }
  }

  @Test
  void aLedgerThatWaitsForItsParentsTimeIsNotReadyUntilItsClocksAreVouchedFor() throws Exception {
    rig.replicas.forEach(replica -> replica.open = false);
    assertThat(rig.send(OPERATOR, "GET", "health", "").body())
        .contains("unavailable", "its books or its time");

    assertThat(rig.send(OPERATOR, "POST", "clocks/vouch", "").statusCode()).isEqualTo(200);
    assertThat(rig.send(OPERATOR, "GET", "health", "").statusCode()).isEqualTo(200);
  }

  @Test
  void aDeadlineFromNowCountsFromTheTryThatIsTaken() {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(600);
    AtomicInteger tries = new AtomicInteger();

    client
        .instructAfresh(() -> {
          if (tries.incrementAndGet() == 1) {
            rig.replicas.getFirst().failures.add(Failure.OVERLOADED);
          }
          return InstructionRequest.receive("in", start.plusSeconds(tries.get()))
              .leg(SHARES, 1, "a")
              .build();
        })
        .join();

    assertThat(Instant.parse(client.lookUp("in").join().instruction().deadline()))
        .isEqualTo(start.plusSeconds(2));
  }

  @Test
  void aDatedRowTakesItsTicketsDeadlineOnlyWithinItsDate() throws Exception {
    LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(3);
    Instant noon = day.atTime(12, 0).toInstant(ZoneOffset.UTC);
    String ticket =
        Orders.settle(InstructionRequest.receive("in", noon).leg(SHARES, 1, "a").build())
            .ticketFor(new Secret(1, 2, 3, 4).hash())
            .text();
    StringBuilder file =
        new StringBuilder(
            "reference,side,isin,quantity,amount,currency,settlement_date,securities_account,ticket\n");
    for (int days : List.of(-1, 1, 0)) {
      file.append(
          "r%d,deliver,%s,1,,,%s,a,%s\n".formatted(days, ApiRig.ISIN, day.plusDays(days), ticket));
    }

    // Only the last has taken that deadline, and so is refused for no more than its date.
    assertThat(
            rig.send(OPERATOR, "POST", "files?format=csv", file.toString()).body().lines().skip(1))
        .allMatch(line -> line.contains(",refused") && line.contains("ticket_mismatch"))
        .map(line -> line.contains("ask for a ticket that states it"))
        .containsExactly(false, false, true);
  }

  @Test
  void onlyAFreshConditionShowsRevisions() throws Exception {
    assertThat(rig.send(OPERATOR, "GET", "condition", "").body())
        .contains("draining")
        .doesNotContain("revision");
    assertThat(rig.send(OPERATOR, "GET", "condition?consistency=fresh", "").body())
        .contains("drain_revision", "alarm_revision", "suspension_revision");
  }

  @Test
  void aSumPastSixtyThreeBitsIsExact() {
    List.of("x", "y", "z").forEach(reference -> expect(reference, Long.MAX_VALUE));

    assertThat(client.balances(BalanceRequest.TOTALS).join().totals().getFirst().expected())
        .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE).multiply(BigInteger.valueOf(3)).toString());
  }

  @Test
  void aWriteWhoseAnswerCannotBeMadeIsNotCalledRefused() throws Exception {
    rig.replicas.getFirst().losingResults = true;

    assertThat(rig.send(OPERATOR, "POST", "accounts", "{\"account\": \"c\"}").body())
        .contains("unknown_outcome");
    assertThat(rig.send(OPERATOR, "GET", "balances?account=c", "").statusCode()).isEqualTo(200);
  }

  @Test
  void theTwoReadsOfALookUpShareOneDeadline() throws Exception {
    expect("in", 1);
    ScriptedReplica asked = rig.replicas.getFirst();
    asked.waitingAbove = true;
    asked.slow = true;
    CompletableFuture.delayedExecutor(3_500, TimeUnit.MILLISECONDS)
        .execute(() -> asked.slow = false);

    String body =
        assertTimeoutPreemptively(
            Duration.ofMillis(3_500 + Replica.TIMEOUT_MILLIS),
            () -> rig.send(OPERATOR, "GET", "instructions/in", "").body());
    assertThat(body).contains("pending");
  }

  @Test
  void soDoTheStepsOfAStatementThatNeedsATick() {
    ScriptedReplica asked = rig.replicas.getFirst();
    asked.clockErrorMillis = -600_000;
    asked.losingTicks = true;
    String path = "statement?to=" + Instant.now().plusSeconds(60).truncatedTo(ChronoUnit.SECONDS);

    String body =
        assertTimeoutPreemptively(
            Duration.ofMillis(2 * Replica.TIMEOUT_MILLIS),
            () -> rig.send(OPERATOR, "GET", path, "").body());
    assertThat(body).contains("not_fresh");
  }

  @Test
  void aDivergedReplicaIsNotCalledVouchedFor() throws Exception {
    rig.replicas.getFirst().diverged = true;

    assertThat(rig.send(OPERATOR, "POST", "vouch", "").body()).contains("disk_damaged", "diverged");
  }

  @Test
  void whatASettlementMayHaveChangedIsShownOnlyAsItStandsWhileAParentIsCutOff() throws Exception {
    Instant deadline = Instant.now().plusSeconds(600);
    expect("in", 1);
    Split share = Split.of(SHARES, new Amount(1), new AccountPath("elsewhere"));
    String ticket =
        new Order.Settle(
                Side.RECEIVE,
                share,
                null,
                new Deadline(deadline.toEpochMilli()),
                Scope.NETWORK,
                0,
                null)
            .ticketFor(new Secret(1, 2, 3, 4).hash())
            .text();
    client
        .instruct(
            InstructionRequest.deliver("out", deadline).leg(SHARES, 1, "a").ticket(ticket).build())
        .join();
    rig.replicas.forEach(replica -> replica.cutOffAbove = true);

    for (String path : List.of("instructions", "instructions/out", "instructions/out/advice")) {
      assertThat(rig.send(OPERATOR, "GET", path, "").body()).contains("not_fresh");
      assertThat(rig.send(OPERATOR, "GET", path + "?consistency=as_it_stands", "").body())
          .contains("your own shares")
          .containsPattern("as_it_stands|As it stands");
    }
    assertThat(client.lookUp("in").join().status()).isEqualTo(InstructionStatus.PENDING);
    assertThat(client.desk().hold("out").join().held()).isTrue();
    assertThat(client.lookUp("out").join().consistency()).isEqualTo(Consistency.FRESH);
  }

  @ParameterizedTest
  @CsvSource({"1, <Pdg>", "25, <Flng>"})
  void anAdviceSaysFailingOnceTheSettlementDateHasPassed(long hoursAgo, String status) {
    Instant now = Instant.now();
    client
        .instruct(
            InstructionRequest.receive("in", now.plusSeconds(600))
                .leg(SHARES, 1, "a")
                .settlementDate(now.minusSeconds(3_600 * hoursAgo).toString())
                .build())
        .join();

    assertThat(client.files().advice("in").join().text()).contains("<SttlmSts>" + status);
  }

  @Test
  void aCallWithNoRealTimeoutStillEnds() {
    ClientOptions patient = ClientOptions.DEFAULT.withTimeout(ChronoUnit.FOREVER.getDuration());

    assertThat(client(patient).open("c")).succeedsWithin(Duration.ofSeconds(30));
  }

  private void expect(String reference, long quantity) {
    Instant deadline = Instant.now().plusSeconds(600);
    client
        .instruct(
            InstructionRequest.receive(reference, deadline).leg(SHARES, quantity, "a").build())
        .join();
  }
}
