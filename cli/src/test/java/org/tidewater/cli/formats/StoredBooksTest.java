package org.tidewater.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Statement;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.statement.Period;
import org.tidewater.server.statement.StatementCsv;
import org.tidewater.server.statement.StatementJson;
import org.tidewater.server.statement.StatementViews;
import org.tidewater.server.statement.StatementWriter;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Grants;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.LedgerViews;
import org.tidewater.server.translate.Listings;
import org.tidewater.server.translate.Orders;
import tools.jackson.databind.JsonNode;

/** Stored books must still say all that their ledger's API said when they were written. */
class StoredBooksTest {
  private static final String LEDGERS = "org.tidewater.cli.formats.Samples#LEDGERS";
  private static final int PAGE = 99;

  /** These depend on the moment of the call. */
  private static final Set<String> PASSING = Set.of("millis_left", "text");

  @TempDir private Path scratch;

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void aDataDirectoryOpens(String name) throws IOException {
    assertSaysTheSame(name, recover(name));
  }

  @ParameterizedTest
  @FieldSource(LEDGERS)
  void aBackupRestores(String name) throws IOException {
    HostConfig config = Samples.config(Samples.file(name));
    try (InputStream in = Files.newInputStream(Samples.file(name + "/backup.twb"));
        DataDirectory data = DataDirectory.lock(scratch)) {
      assertSaysTheSame(
          name,
          new BackupReader(in)
              .restore(config.replicas().getFirst().ledger(), data.disk(config.id())));
    }
  }

  @Test
  void theSampleHasEveryKindOfFileAndOfWork() throws IOException {
    try (Stream<Path> files = Files.walk(Samples.FOLDER)) {
      assertThat(files.map(file -> file.getFileName().toString().replaceAll("-.*", "")))
          .contains("wal", "snapshot", "outcomes", "lasting", "postings");
    }
    assertThat(stored("alder", "instructions").findValuesAsString("status"))
        .containsExactly("short", "held", "locked", "scheduled");
    assertThat(stored("alder", "events").findValuesAsString("status"))
        .contains("settled", "cancelled");
    assertThat(stored("alder", "credentials").findValues("revoked_at")).hasSize(1);
    for (String name : List.of("meridian", "harbor", "alder", "birch")) {
      assertThat(stored(name, "locks").get("locks")).as(name).hasSize(1);
    }
  }

  @Test
  void theComparisonCanFail() throws IOException {
    Ledger birch = recover("birch");
    assertThatThrownBy(() -> assertSaysTheSame("alder", birch)).hasMessageContaining("balances");
  }

  @Test
  void aStatementInCsvIsTheSame() throws IOException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    writeStatement("alder", recover("alder"), new StatementCsv(csv));
    assertThat(csv.toString(UTF_8))
        .isEqualTo(Files.readString(Samples.file("alder/api/statement.csv")));
  }

  @Test
  void aCursorThatCouldMissRowsIsRefused() throws IOException {
    String cursor = Files.readString(Samples.file("cursor.txt")).strip();
    assertThatThrownBy(() -> Listings.instructionCursor(cursor))
        .hasRootCauseMessage("the cursor has version 1, not 2");
  }

  @Test
  void aClientsRequestsStillMeanTheSame() throws IOException {
    List<JsonNode> requests = stored("alder", "instructions").findValues("instruction");
    assertThat(requests)
        .hasSize(4)
        .allSatisfy(json -> {
          InstructionRequest request =
              Documents.readerFor(InstructionRequest.class).readValue(json);
          assertKeeps(
              "request",
              json,
              InstructionViews.request(request.reference(), Orders.settle(request)));
        });
  }

  private Ledger recover(String name) throws IOException {
    return Samples.recover(Samples.copy(Samples.file(name), scratch));
  }

  private static void assertSaysTheSame(String name, Ledger ledger) throws IOException {
    var balances = ledger.balances(new BalanceQuery(null, null, null, 5, null, PAGE));
    var locks =
        ledger
            .locks(
                new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, PAGE),
                EnumSet.allOf(Tree.class))
            .finish();
    var events = ledger.events(new ClientId("operator"), 0, PAGE);
    var outcomes = events.outcomes().stream().map(InstructionViews::outcome).toList();
    var issued = ledger.credentials().all().stream().map(one -> Grants.view(one, null)).toList();
    ByteArrayOutputStream statement = new ByteArrayOutputStream();

    assertStillSays(
        name,
        "balances",
        LedgerViews.balances((Balances.Page) balances, Consistency.AS_IT_STANDS, Subtree.WHOLE));
    assertStillSays(name, "locks", Listings.locks(locks, Consistency.AS_IT_STANDS));
    assertStillSays(name, "instructions", open(ledger, null));
    assertStillSays(name, "events", new Outcome.Page(outcomes, events.last()));
    assertStillSays(name, "credentials", new IssuedCredential.Listing(issued));
    writeStatement(name, ledger, new StatementJson(statement));
    assertStillSays(name, "statement", Json.MAPPER.readTree(statement.toByteArray()));
  }

  private static InstructionPage open(Ledger ledger, OpenInstructions.@Nullable Cursor after) {
    var stages = EnumSet.allOf(OpenInstructions.Stage.class);
    var query =
        new OpenInstructions.Query(Subtree.WHOLE, stages, null, null, null, null, after, PAGE);
    return Listings.instructions(
        ledger.openInstructions(query, ledger.nowMillis()).finish(), ledger.nowMillis());
  }

  private static void writeStatement(String name, Ledger ledger, StatementWriter writer)
      throws IOException {
    Statement.Heading heading =
        Json.MAPPER.treeToValue(stored(name, "statement").get("heading"), Statement.Heading.class);
    StatementQuery query =
        new Period(null, Period.end(requireNonNull(heading.to())))
            .within(ledger.postings().keptFromMillis(), Long.MAX_VALUE, null, null);
    long askedMillis = heading.provisional() ? query.toMillis() : Long.MAX_VALUE;
    new StatementViews(Subtree.WHOLE)
        .write(
            StatementViews.heading(
                ledger.config().name(), query, askedMillis, Consistency.FRESH, null),
            new StatementReader(ledger.postings(), query),
            writer);
  }

  private static JsonNode stored(String name, String document) throws IOException {
    return Json.MAPPER.readTree(
        Files.readString(Samples.file(name + "/api/" + document + ".json")));
  }

  private static void assertStillSays(String name, String document, Object today)
      throws IOException {
    assertKeeps(name + " " + document, stored(name, document), today);
  }

  private static void assertKeeps(String place, JsonNode stored, Object today) {
    assertKeepsFields(place, stored, Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(today)));
  }

  /** A later release may add fields to a document, but not drop or change one. */
  private static void assertKeepsFields(String place, JsonNode stored, JsonNode today) {
    if (stored.isObject()) {
      stored.forEachEntry((field, value) -> {
        if (!PASSING.contains(field)) {
          assertKeepsFields(place + "." + field, value, today.path(field));
        }
      });
    } else if (stored.isArray()) {
      assertThat(today).as(place).hasSameSizeAs(stored);
      for (int i = 0; i < stored.size(); i++) {
        assertKeepsFields(place + "[" + i + "]", stored.get(i), today.get(i));
      }
    } else {
      assertThat(today.toString()).as(place).isEqualTo(stored.toString());
    }
  }
}
