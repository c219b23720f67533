package org.tidewater.cli.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.type;
import static org.tidewater.cli.formats.BusyNetwork.LEDGERS;
import static org.tidewater.cli.formats.BusyNetwork.STOPPED_MILLIS;
import static org.tidewater.cli.formats.StoredAnswers.assertKeeps;
import static org.tidewater.cli.formats.StoredAnswers.toJson;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.liquidity.Pauses;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Orders;
import org.tidewater.server.upgrade.Upgrade;
import tools.jackson.databind.JsonNode;

/**
 * Eight ledgers that each earlier release stopped in a burst, with a trade at every step of the
 * protocol. Once upgraded they must say what that release said, and end the day as it would have.
 */
@ParameterizedClass
@ValueSource(strings = {"", Samples.SECOND_RELEASE, Samples.THIRD_RELEASE})
class BusyDayTest {
  private static final ClientId OPERATOR = new ClientId("operator");
  private static final List<String> INSTITUTIONS = List.of("alder", "birch", "ash");

  /** Trades in other assets race with their cancellation, and may end either way. */
  private static final Set<String> CERTAIN_ASSETS = Set.of("XS0000000017", "USD");

  @Parameter private String release;
  @TempDir private Path scratch;
  private List<Path> configFiles;

  @BeforeEach
  void upgrade() throws IOException, InterruptedException {
    configFiles = BusyNetwork.layOut(scratch, release);
    assertThat(Upgrade.run(configFiles, BusyNetwork.replayerOf(release))).isTrue();
  }

  @Test
  void everyReplicaOpensWithAllThatWasSaidOfIt() throws IOException {
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      for (String name : LEDGERS) {
        for (Replica replica : network.replicas(name)) {
          LedgerReader ledger = replica.inspect();
          StoredAnswers.assertSaysTheSame(release + "busy/" + name, ledger);
          for (JsonNode said : stored(name, "look-ups")) {
            assertKeeps(name + " " + reference(said), said, state(ledger, said));
          }
        }
      }
      LedgerReader harbor = network.replicas("harbor").getFirst().inspect();
      assertThat(harbor.joined()).singleElement().matches(c -> c.name().value().equals("cedar"));
      assertThat(harbor.closures().of(new LedgerName("cedar")).closed()).isTrue();
      assertThat(harbor.health(STOPPED_MILLIS).locks()).isPositive();
      LedgerReader caldera = network.replicas("caldera").getFirst().inspect();
      assertThat(caldera.health(STOPPED_MILLIS).attempts().queued()).isPositive();
      assertThat(caldera.nowMillis()).isBetween(STOPPED_MILLIS - 1_000, STOPPED_MILLIS);
    }
  }

  @Test
  void booksThatHadNoKeyForPausesHaveOneBeforeTheirNextInstruction() throws IOException {
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS)) {
      for (String name : INSTITUTIONS) {
        assertThat(network.replicas(name).getFirst().inspect())
            .extracting("parts.parties.allocator.review.pauses", type(Pauses.class))
            .matches(Pauses::hasKey);
      }
    }
  }

  @Test
  void theSampleHasEveryStatus() throws IOException {
    List<String> statuses = new ArrayList<>();
    for (String name : INSTITUTIONS) {
      statuses.addAll(stored(name, "look-ups").findValuesAsString("status"));
    }
    assertThat(statuses)
        .contains(
            "held", "scheduled", "short", "pending", "locked", "settled", "expired", "cancelled");
  }

  /** After a short stop the attempts in flight complete. After a long one they lapse first. */
  @ParameterizedTest
  @ValueSource(longs = {0, 45_000})
  void theDayEndsAsItWouldHave(long stoppedForMillis) throws IOException {
    long endMillis;
    try (BusyNetwork network = new BusyNetwork(configFiles, STOPPED_MILLIS + stoppedForMillis)) {
      network.run(stoppedForMillis == 0 ? 5_000 : 10_000);
      if (stoppedForMillis == 0) {
        assertNoAttemptLapsed(network);
      }
      assertRemembersReferencesTicketsAndCredentials(network);
      cureReleaseAndBuy(network);
      while (network.wallMillis() < STOPPED_MILLIS + 280_000) {
        network.run(1_200);
        network.skip(8_000);
      }
      network.run(2_000);
      assertEnded(network);
      endMillis = network.wallMillis();
    }
    try (BusyNetwork restarted = new BusyNetwork(configFiles, endMillis)) {
      restarted.run(3_000);
      assertEnded(restarted);
    }
  }

  /** A retry would hide the loss of a message or a record, so there must be none. */
  private void assertNoAttemptLapsed(BusyNetwork network) throws IOException {
    for (String name : INSTITUTIONS) {
      for (JsonNode said : stored(name, "look-ups")) {
        if (reference(said).matches("(plain|block|burst|internal|transfer)-.*")) {
          assertThat(lookUp(network.books(name), said).status())
              .as("%s at %s", reference(said), name)
              .isEqualTo(Status.SETTLED);
        }
      }
    }
  }

  private void assertRemembersReferencesTicketsAndCredentials(BusyNetwork network)
      throws IOException {
    List<Command.Request> repeats = new ArrayList<>();
    List<Command.Request> reuses = new ArrayList<>();
    for (JsonNode said : stored("birch", "look-ups")) {
      if (said.has("instruction")) {
        Order.Settle order =
            Orders.settle(
                Documents.readerFor(InstructionRequest.class).readValue(said.get("instruction")));
        repeats.add(instruct(reference(said), order));
        if (reference(said).matches("(finished|plain)-.*")) {
          reuses.add(instruct("again-" + reference(said), order));
        }
      }
    }
    assertThat(network.submit("birch", repeats))
        .hasSizeGreaterThan(100)
        .allMatch(result -> result instanceof Result.Accepted repeat && !repeat.created());
    assertThat(network.submit("birch", reuses))
        .hasSizeGreaterThan(40)
        .allMatch(
            result -> result instanceof Result.Refused no && no.reason() == Refusal.TICKET_IN_USE);
    Command.Request open = new Command.Open(new AccountPath("growth/emea"));
    assertThat(network.submit("alder", new Access.Signed(grant(network, "desk"), open)))
        .isEqualTo(Result.DONE);
    assertThat(network.submit("alder", new Access.Signed(grant(network, "leaver"), open)))
        .isInstanceOf(Result.Refused.class);
  }

  private static Grant grant(BusyNetwork network, String name) {
    return requireNonNull(network.books("alder").credentials().find(new CredentialName(name)))
        .grant();
  }

  /** What the sample's writer did after the stop. */
  private void cureReleaseAndBuy(BusyNetwork network) throws IOException {
    network.submit("alder", instruct("cure", move("short/shares", "XS0000000017", 7)));
    network.submit("birch", instruct("cure", move("short/cash", "USD", 700)));
    Instruction sale =
        requireNonNull(network.books("alder").lookUp(OPERATOR, new Reference("bought-later")));
    Order.Settle terms = (Order.Settle) sale.order();
    Order.Settle purchase =
        new Order.Settle(
            Side.RECEIVE,
            terms.securities(),
            terms.cash(),
            terms.deadline(),
            terms.scope(),
            0,
            sale.ticket());
    network.submit("birch", instruct("bought-later", purchase));
    for (String name : INSTITUTIONS) {
      for (JsonNode said : stored(name, "look-ups")) {
        if (reference(said).matches("held-from-the-start|by-the-desk|held-for-good|scheduled")) {
          assertThat(lookUp(network.books(name), said).status().isFinal()).isFalse();
        }
        if (said.path("held").asBoolean(false) && !reference(said).equals("held-for-good")) {
          network.submit(
              name, new Control.Hold(client(said), new Reference(reference(said)), false));
        }
      }
    }
  }

  private void assertEnded(BusyNetwork network) throws IOException {
    Map<String, Boolean> races = new HashMap<>();
    for (String name : LEDGERS) {
      LedgerReader ledger = network.books(name);
      JsonNode expected = stored(name, "closing-statuses");
      for (JsonNode said : stored(name, "look-ups")) {
        String reference = reference(said);
        String status = state(ledger, said).get("status").asString();
        if (reference.startsWith("racing-")) {
          boolean settled = status.equals("settled");
          assertThat(races.computeIfAbsent(reference, _ -> settled))
              .as(reference)
              .isEqualTo(settled);
        } else {
          assertThat(status)
              .as("%s at %s", reference, name)
              .isEqualTo(expected.get(reference).asString());
        }
      }
      assertThat(certainHoldings(StoredAnswers.balances(ledger)))
          .as(name)
          .isEqualTo(certainHoldings(stored(name, "closing-balances")));
      assertAtRest(network, name);
      assertHistoryGoesOn(name, ledger);
    }
  }

  private static void assertAtRest(BusyNetwork network, String name) {
    LedgerReader ledger = network.books(name);
    Health health = ledger.health(network.wallMillis());
    assertThat(
            List.of(health.openInstructions(), health.expects(), health.locks(), health.matching()))
        .as(name)
        .containsOnly(0);
    assertThat(health.alarms()).as(name).isEmpty();
    assertThat(network.replicas(name)).allMatch(replica -> replica.status().isCaughtUp());
    for (JsonNode total : StoredAnswers.balances(ledger).get("totals")) {
      String asset = total.get("asset").asString();
      Tree tree = Asset.of(asset).tree();
      Branch branch = requireNonNull(ledger.config().branch(tree));
      if (branch.parent() != null) {
        Map<String, String> above =
            holdings(StoredAnswers.balances(network.books(branch.parent().value())));
        assertThat(above).containsEntry("@" + name + " " + asset, figures(total));
      }
    }
  }

  private void assertHistoryGoesOn(String name, LedgerReader ledger) throws IOException {
    StoredAnswers.assertHasTheStatement(release + "busy/" + name, ledger);
    var events = ledger.events(OPERATOR, 0, 999);
    assertThat(events.outcomes().stream().map(Instruction::event))
        .isEqualTo(LongStream.rangeClosed(1, events.last()).boxed().toList());
    JsonNode earlier = stored(name, "events").get("events");
    assertKeeps(
        name + " events",
        earlier,
        events.outcomes().stream().limit(earlier.size()).map(InstructionViews::outcome).toList());
    Path export = scratch.resolve(name + ".twa");
    try (OutputStream out = Files.newOutputStream(export)) {
      ledger.export().writeTo(out);
    }
    CommandRun audit = CommandRun.of(List.of("audit", "verify", export.toString()));
    assertThat(audit.exitCode()).as("%s", audit).isZero();
  }

  private static Map<String, String> certainHoldings(JsonNode balances) {
    Map<String, String> holdings = holdings(balances);
    holdings.keySet().removeIf(key -> CERTAIN_ASSETS.stream().noneMatch(key::endsWith));
    return holdings;
  }

  private static Map<String, String> holdings(JsonNode balances) {
    Map<String, String> holdings = new TreeMap<>();
    for (JsonNode account : balances.get("accounts")) {
      for (JsonNode holding : account.get("holdings")) {
        String key = account.get("account").asString() + " " + holding.get("asset").asString();
        holdings.put(key, figures(holding));
      }
    }
    return holdings;
  }

  private static String figures(JsonNode holding) {
    return List.of("balance", "locked", "expected", "promised").stream()
        .map(holding::get)
        .toList()
        .toString();
  }

  private static Command.Instruct instruct(String reference, Order order) {
    return new Command.Instruct(OPERATOR, new Reference(reference), order, null);
  }

  private static Order move(String to, String asset, long units) {
    return new Order.Move(
        new AccountPath("house/main"),
        new AccountPath(to),
        new Leg(Asset.of(asset), new Amount(units)));
  }

  private JsonNode stored(String ledger, String document) throws IOException {
    return StoredAnswers.stored(release + "busy/" + ledger, document);
  }

  private static String reference(JsonNode said) {
    return said.get("reference").asString();
  }

  private static ClientId client(JsonNode said) {
    return new ClientId(said.get("client").asString());
  }

  private static Instruction lookUp(LedgerReader ledger, JsonNode said) {
    return requireNonNull(
        ledger.lookUp(client(said), new Reference(reference(said))), reference(said));
  }

  private static JsonNode state(LedgerReader ledger, JsonNode said) {
    return toJson(InstructionViews.state(client(said), lookUp(ledger, said), ledger.nowMillis()));
  }
}
