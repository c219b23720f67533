package org.tidewater.cli.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.Set;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Statement;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.statement.Period;
import org.tidewater.server.statement.StatementJson;
import org.tidewater.server.statement.StatementViews;
import org.tidewater.server.statement.StatementWriter;
import org.tidewater.server.translate.Grants;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.LedgerViews;
import org.tidewater.server.translate.Listings;
import tools.jackson.databind.JsonNode;

/** Compares a ledger with what a release said of it, in a sample's folder {@code api}. */
final class StoredAnswers {
  private static final int PAGE = 999;

  /** These depend on the moment of the call. */
  private static final Set<String> PASSING = Set.of("millis_left", "text");

  private StoredAnswers() {}

  static void assertSaysTheSame(String name, LedgerReader ledger) throws IOException {
    var locks =
        ledger
            .locks(
                new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, PAGE),
                EnumSet.allOf(Tree.class))
            .finish();
    var events = ledger.events(new ClientId("operator"), 0, PAGE);
    var outcomes = events.outcomes().stream().map(InstructionViews::outcome).toList();
    var issued =
        ledger.credentials().all().stream()
            .map(one -> Grants.view(one, ledger.credentials(), null))
            .toList();

    assertStillSays(name, "balances", balances(ledger));
    assertStillSays(name, "locks", Listings.locks(locks, Consistency.AS_IT_STANDS));
    assertStillSays(name, "instructions", open(ledger, storedConsistency(name)));
    assertStillSays(name, "events", new Outcome.Page(outcomes, events.last()));
    assertStillSays(name, "credentials", new IssuedCredential.Listing(issued));
    assertHasTheStatement(name, ledger);
  }

  static void assertHasTheStatement(String name, LedgerReader ledger) throws IOException {
    ByteArrayOutputStream statement = new ByteArrayOutputStream();
    writeStatement(name, ledger, new StatementJson(statement));
    assertStillSays(name, "statement", Json.MAPPER.readTree(statement.toByteArray()));
  }

  static JsonNode balances(LedgerReader ledger) {
    var page = (Balances.Page) ledger.balances(new BalanceQuery(null, null, null, 5, null, PAGE));
    return toJson(LedgerViews.balances(page, Consistency.AS_IT_STANDS, Subtree.WHOLE));
  }

  static JsonNode toJson(Object document) {
    return Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(document));
  }

  private static Consistency storedConsistency(String name) throws IOException {
    return stored(name, "instructions").path("consistency").asString("").equals("as_it_stands")
        ? Consistency.AS_IT_STANDS
        : Consistency.FRESH;
  }

  private static InstructionPage open(LedgerReader ledger, Consistency consistency) {
    var stages = EnumSet.allOf(OpenInstructions.Stage.class);
    var query =
        new OpenInstructions.Query(Subtree.WHOLE, stages, null, null, null, null, null, PAGE);
    return Listings.instructions(
        ledger.openInstructions(query, ledger.nowMillis()).finish(),
        ledger.nowMillis(),
        consistency);
  }

  static void writeStatement(String name, LedgerReader ledger, StatementWriter writer)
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
                ledger.config().name(), query, askedMillis, askedMillis, Consistency.FRESH, null),
            new StatementReader(ledger.postings(), query),
            writer);
  }

  static JsonNode stored(String name, String document) throws IOException {
    return Json.MAPPER.readTree(
        Files.readString(Samples.file(name + "/api/" + document + ".json")));
  }

  static void assertStillSays(String name, String document, Object today) throws IOException {
    assertKeeps(name + " " + document, stored(name, document), today);
  }

  static void assertKeeps(String place, JsonNode stored, Object today) {
    assertKeepsFields(place, stored, toJson(today));
  }

  /** A later release may add fields to a document, but not drop or change one. */
  private static void assertKeepsFields(String place, JsonNode stored, JsonNode today) {
    if (stored.isObject()) {
      stored.forEachEntry((field, value) -> {
        if (field.equals("deadline") && standsForNone(place, value, stored)) {
          assertThat(today.has(field)).as("%s.%s", place, field).isFalse();
        } else if (!PASSING.contains(field)) {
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

  /** So 0.4.0 showed, and a new request still gives, no deadline. Earlier books had a real one. */
  private static boolean standsForNone(String place, JsonNode deadline, JsonNode request) {
    return (place.startsWith(Samples.FOURTH_RELEASE) || place.equals("request"))
        && deadline.asString().equals(request.path("settlement_date").asString("") + "T23:59:59Z");
  }
}
