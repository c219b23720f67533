package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.PriorityChange;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import tools.jackson.databind.JsonNode;

/** Control, statuses and credentials, as HTTP shows them. */
@Timeout(120)
class DeskApiTest {
  private Office office;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    office = new Office(folder, Instant.now().plus(Duration.ofDays(3)));
    office.fund("emea", "bank/emea/a");
    office.fund("apac", "bank/apac/a");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void aTokenInTheFileCannotTradeAsAClientThatIsADesks() throws Exception {
    // As if the file's entry had been added after this.
    Grant desk =
        new Grant(
            new CredentialName("narrow"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(new AccountPath("narrow")),
            "a".repeat(64));
    office.rig.csd.apply(office.rig.csd.nowMillis(), new Access.Issue(desk));

    var answer = office.rig.send(ApiRig.DESK, "POST", "accounts", "{\"account\": \"wide\"}");

    assertThat(answer.statusCode()).isEqualTo(403);
    assertThat(answer.body()).contains("credentials.json");
  }

  @Test
  void aSupervisorSeesAndReleasesADesksHeldPayment() throws Exception {
    office.succeed("apac", "instructions", office.receipt("in", "bank/apac/a").build());
    String ticket = office.expectedByChild();
    office.succeed(
        "emea", "instructions", office.payment("out", "bank/emea/a", ticket).hold(true).build());

    assertThat(
            office
                .succeed("head", "instructions", null)
                .get("instructions")
                .valueStream()
                .map(row ->
                    row.get("client").asString() + ": " + row.at("/waiting/text").asString()))
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .matches("emea: Waiting for you to release it from hold. 2 d 23 h left."),
            line -> assertThat(line).matches("apac: Waiting for the other side. 2 d 23 h left."));
    office.succeed("head", "instructions/out/release?client=emea&hold_revision=1", Map.of());

    office.succeed("head", "instructions/in/cancel?client=apac", Map.of());

    assertThat(office.succeed("head", "locks", null).at("/locks/0/reference").asString())
        .isEqualTo("out");
    assertThat(office.succeed("emea", "instructions/out", null).at("/waiting/text").asString())
        .startsWith("Waiting for the network: an attempt is under way");
    assertThat(office.succeed("head", "events?client=apac", null).at("/events/0/status").asString())
        .isEqualTo("cancelled");
    assertThat(office.succeed("head", "whoami", null).get("clients").toString())
        .isEqualTo("[\"apac\",\"emea\",\"head\"]");
  }

  @Test
  void listsMoreThanOneStepsWorthAgainAndAgain() {
    LedgerClient emea = office.rig.connector.client(office.rig.reserveProfile("emea"));
    emea.instruct(
            IntStream.range(0, 12_000)
                .mapToObj(
                    i -> office.receipt("in-" + (99_999 - i), "bank/emea/a").hold(true).build())
                .toList())
        .join()
        .forEach(ItemResult::orThrow);

    // More than may be under way at once, so each must give up its place.
    Stream.generate(() -> emea.desk().open(InstructionFilter.ALL, null, 1))
        .limit(12)
        .toList()
        .forEach(listing -> {
          InstructionPage page = listing.join();
          assertThat(page.counts().values()).contains(12_000);
          assertThat(page.instructions().getFirst().reference()).isEqualTo("in-88000");
        });
  }

  @Test
  void aSettlementDateAloneGivesThatDaysCutOff() throws Exception {
    LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(2);
    Map<String, String> request =
        new HashMap<>(
            Map.of(
                "reference",
                "dated",
                "side",
                "receive",
                "currency",
                "EUR",
                "amount",
                "1",
                "cash_account",
                "bank/emea/a",
                "settlement_date",
                "" + day));
    office.succeed("emea", "instructions", request);

    JsonNode state = office.succeed("emea", "instructions/dated", null);
    assertThat(
            Stream.of(
                    "/status",
                    "/waiting/cause",
                    "/business_day/cut_off_at",
                    "/instruction/settlement_date")
                .map(field -> state.at(field).asString()))
        .containsExactly("scheduled", "settlement_date", day + "T23:59:59Z", "" + day);
    for (String bad :
        List.of("31/01/2030", "2030-02-30", "2030-01-31T10:00", "+999999999-01-01", "1969-12-31")) {
      request.put("settlement_date", bad);
      assertRefused("emea", "instructions", request, 400, "settlement_date");
    }
  }

  @Test
  void badRequestsNameTheirField() throws Exception {
    assertRefused(
        "emea",
        "instructions/x/priority?priority_revision=0",
        new PriorityChange(10),
        400,
        "priority");
    assertRefused("emea", "instructions/x/priority?priority_revision=0", Map.of(), 400, "priority");
    assertRefused("emea", "instructions?status=short,settled", null, 400, "status");
    for (String cursor : List.of("", "!", "AQ", "AgAA", "AQB_______9_____")) {
      assertRefused("emea", "instructions?cursor=" + cursor, null, 400, "cursor");
      assertRefused("emea", "locks?cursor=" + cursor, null, 400, "cursor");
    }
    assertRefused(
        ApiRig.RESERVE,
        "credentials",
        new CredentialRequest("x", null, CredentialRole.OPERATOR, "bank", null),
        400,
        "account");
    assertRefused(
        ApiRig.RESERVE,
        "credentials",
        new CredentialRequest("x", "operator", CredentialRole.READER, "bank", null),
        409,
        "client");
    assertRefused(
        ApiRig.RESERVE,
        "credentials",
        new CredentialRequest(
            "x", null, CredentialRole.READER, "bank", Tokens.sha256(ApiRig.RESERVE)),
        409,
        "token_sha256");
    assertRefused(
        ApiRig.RESERVE,
        "credentials/revoke",
        new CredentialRequest.Revocation("x", null),
        404,
        "name");
  }

  @Test
  void eachRoleReachesOnlyItsOwnEndpoints() throws Exception {
    office.issue("monitor", CredentialRole.MONITOR, null);
    String reader =
        office
            .succeed(
                ApiRig.RESERVE,
                "credentials",
                new CredentialRequest("reader", null, CredentialRole.READER, null, null))
            .get("token")
            .asString();

    assertThat(Stream.of("monitor", reader, "emea").map(this::reach))
        .containsExactly(
            List.of(200, 200, 403, 403), List.of(403, 200, 200, 403), List.of(403, 403, 200, 200));
    assertThat(office.call(ApiRig.RESERVE, "credentials", null).body())
        .contains("reader")
        .doesNotContain(reader, Tokens.sha256(reader));
  }

  private List<Integer> reach(String token) {
    try {
      return List.of(
          office.call(token, "metrics", null).statusCode(),
          office.call(token, "status", null).statusCode(),
          office.call(token, "balances", null).statusCode(),
          office.call(token, "accounts", new OpenAccount("bank/emea/a")).statusCode());
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void revokingEndsAStreamAndRefusesAnOpenConnection() throws Exception {
    try (Socket stream =
        office.rig.open(
            "GET "
                + Office.PATH
                + "events/stream HTTP/1.1\r\nAuthorization: Bearer emea\r\n\r\n")) {
      assertThat(new String(stream.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

      office.succeed(
          ApiRig.RESERVE, "credentials/revoke", new CredentialRequest.Revocation("emea", null));

      assertThat(new String(stream.getInputStream().readAllBytes(), UTF_8)).doesNotContain("data:");
    }
    assertRefused("emea", "balances", null, 401, "Authorization");
  }

  @Test
  void aDamagedPageEndsAStreamSoThatItsClientGoesElsewhere() throws Exception {
    office.rig.reserveReplicas.forEach(replica -> replica.damaged = true);
    try (Socket stream =
        office.rig.open(
            "GET "
                + Office.PATH
                + "events/stream HTTP/1.1\r\nAuthorization: Bearer emea\r\n\r\n")) {
      assertThat(new String(stream.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .doesNotContain("data:");
    }
  }

  @Test
  void aReplicaThatIsBehindJudgesATokenOnFreshBooks() throws Exception {
    ScriptedReplica replica = office.rig.replicas.getFirst();
    Grant grant =
        new Grant(
            new CredentialName("late"),
            new ClientId("late"),
            Rights.TRADER,
            Subtree.WHOLE,
            Tokens.sha256("late"));

    replica.missed.add(new Access.Issue(grant));
    assertThat(office.rig.send("late", "GET", "balances", "").statusCode()).isEqualTo(503);
    assertThat(office.rig.send("late", "GET", "balances", "").statusCode()).isEqualTo(200);

    replica.connected = false;
    assertThat(office.rig.send("late", "GET", "balances?consistency=as_it_stands", "").statusCode())
        .isEqualTo(503);
    replica.connected = true;

    replica.missed.add(new Access.Revoke(grant.name()));
    assertThat(office.rig.send("late", "GET", "balances", "").statusCode()).isEqualTo(401);
  }

  private void assertRefused(String token, String path, Object document, int status, String field)
      throws Exception {
    var response = office.call(token, path, document);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(Json.MAPPER.readTree(response.body()).at("/error/field").asString())
        .isEqualTo(field);
  }

  @Test
  void aDeskCannotReleaseItsSupervisorsHold() throws Exception {
    office.succeed("emea", "instructions", office.receipt("in", "bank/emea/a").hold(true).build());
    office.succeed("head", "instructions/in/hold?client=emea&hold_revision=1", Map.of());
    office.succeed("emea", "instructions/in/hold?hold_revision=2", Map.of());

    assertThat(
            office.call("emea", "instructions/in/release?hold_revision=3", Map.of()).statusCode())
        .isEqualTo(403);
    assertThat(isHeld("in")).isTrue();

    office.succeed("head", "instructions/in/release?client=emea&hold_revision=3", Map.of());
    office.succeed("emea", "instructions/in/hold?hold_revision=4", Map.of());
    office.succeed("emea", "instructions/in/release?hold_revision=5", Map.of());
    assertThat(isHeld("in")).isFalse();
  }

  @Test
  void aDeskCannotReleaseWhatItsSupervisorInstructedOnHold() throws Exception {
    office.succeed("head", "instructions", office.receipt("in", "bank/emea/a").hold(true).build());

    assertThat(
            office
                .call("emea", "instructions/in/release?client=head&hold_revision=1", Map.of())
                .statusCode())
        .isEqualTo(403);
  }

  private boolean isHeld(String reference) throws Exception {
    return office.succeed("emea", "instructions/" + reference, null).path("held").asBoolean();
  }
}
