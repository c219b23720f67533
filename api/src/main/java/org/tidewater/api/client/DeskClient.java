package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LockPage;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.PriorityChange;
import tools.jackson.databind.ObjectReader;

/**
 * Controls and lists one ledger's open instructions. {@link LedgerClient#desk} gives one.
 *
 * <p>A hold, a release and a change of priority each look the instruction up and name the revision
 * that they found, so a copy that arrives late undoes nothing.
 */
public final class DeskClient {
  private static final ObjectReader STATE = Json.MAPPER.readerFor(InstructionState.class);
  private static final ObjectReader INSTRUCTIONS = Json.MAPPER.readerFor(InstructionPage.class);
  private static final ObjectReader ALLEGEMENTS = Json.MAPPER.readerFor(Allegement.Page.class);
  private static final ObjectReader LOCKS = Json.MAPPER.readerFor(LockPage.class);
  private static final ObjectReader EVENTS = Json.MAPPER.readerFor(Outcome.Page.class);

  private final LedgerClient ledger;
  private final @Nullable String client;

  DeskClient(LedgerClient ledger, @Nullable String client) {
    this.ledger = ledger;
    this.client = client;
  }

  /** For a supervisor: the same calls, on the references and events of another client. */
  public DeskClient of(@Nullable String otherClient) {
    return new DeskClient(ledger, otherClient);
  }

  /** Reflects every settlement that either party has been told of, or fails. */
  public CompletableFuture<InstructionState> lookUp(String reference) {
    return lookUp(reference, Consistency.FRESH);
  }

  /** As it stands, it asks no other ledger, and so works while a parent is cut off. */
  public CompletableFuture<InstructionState> lookUp(String reference, Consistency consistency) {
    return ledger.get(
        lane(consistency), query(reference, "").with("consistency", consistency).toString(), STATE);
  }

  /** A read that may wait for other ledgers must not hold up those that never do. */
  private static Session.Lane lane(Consistency consistency) {
    return consistency == Consistency.FRESH ? Session.Lane.BALANCES : Session.Lane.LOOKUPS;
  }

  /** Stops new attempts. One that already holds a lock runs to its end, and may settle. */
  public CompletableFuture<InstructionState> hold(String reference) {
    return changeHold(reference, "/hold");
  }

  public CompletableFuture<InstructionState> release(String reference) {
    return changeHold(reference, "/release");
  }

  /** The same with no look-up, given the hold's revision: 1 if it was instructed on hold. */
  public CompletableFuture<InstructionState> release(String reference, long holdRevision) {
    return ledger.post(
        query(reference, "/release").with("hold_revision", holdRevision).toString(),
        Map.of(),
        STATE);
  }

  public CompletableFuture<InstructionState> prioritise(String reference, int priority) {
    return control(
        reference,
        "/priority",
        "priority_revision",
        InstructionState::priorityRevision,
        new PriorityChange(priority));
  }

  /** Ends an instruction now if it holds no lock, and otherwise if its attempt fails. */
  public CompletableFuture<InstructionState> cancel(String reference) {
    return ledger.post(path(reference, "/cancel"), Map.of(), STATE);
  }

  /** Up to {@code limit} of the outcomes that follow the event numbered {@code after}. */
  public CompletableFuture<Outcome.Page> events(long after, int limit) {
    Query query =
        new Query("events").with("after", after).with("limit", limit).with("client", client);
    return ledger.get(Session.Lane.LOOKUPS, query.toString(), EVENTS);
  }

  /** A page of the open instructions that the caller may see, exceptions first. */
  public CompletableFuture<InstructionPage> open(
      InstructionFilter filter, @Nullable String cursor, int limit) {
    return open(filter, cursor, limit, Consistency.FRESH);
  }

  public CompletableFuture<InstructionPage> open(
      InstructionFilter filter, @Nullable String cursor, int limit, Consistency consistency) {
    Query query =
        filter.query().with("cursor", cursor).with("limit", limit).with("consistency", consistency);
    return ledger.get(lane(consistency), query.toString(), INSTRUCTIONS);
  }

  /** A page of what counterparties have instructed by name, and this ledger has not. */
  public CompletableFuture<Allegement.Page> allegements(@Nullable String cursor, int limit) {
    Query query = new Query("allegements").with("cursor", cursor).with("limit", limit);
    return ledger.get(Session.Lane.LOOKUPS, query.toString(), ALLEGEMENTS);
  }

  /** Empty if it has been matched or withdrawn. */
  public CompletableFuture<Optional<Allegement>> allegement(String id) {
    return ledger
        .<Allegement.Page>get(
            Session.Lane.LOOKUPS, new Query("allegements").with("id", id).toString(), ALLEGEMENTS)
        .thenApply(page -> page.allegements().stream().findFirst());
  }

  /** A page of the locks behind the balances that the request would read. Levels play no part. */
  public CompletableFuture<LockPage> locks(BalanceRequest request) {
    return ledger.get(request.lane(), request.query("locks").toString(), LOCKS);
  }

  private CompletableFuture<InstructionState> changeHold(String reference, String action) {
    return control(reference, action, "hold_revision", InstructionState::holdRevision, Map.of());
  }

  /** An instruction that has its outcome has no revision, and no control can change it. */
  private CompletableFuture<InstructionState> control(
      String reference,
      String action,
      String parameter,
      Function<InstructionState, @Nullable Long> revisionOf,
      Object document) {
    return lookUp(reference, Consistency.AS_IT_STANDS)
        .thenCompose(found -> {
          Long revision = revisionOf.apply(found);
          return revision == null
              ? CompletableFuture.completedFuture(found)
              : ledger.post(
                  query(reference, action).with(parameter, revision).toString(), document, STATE);
        });
  }

  private String path(String reference, String action) {
    return query(reference, action).toString();
  }

  private Query query(String reference, String action) {
    return new Query(instructionPath(reference) + action).with("client", client);
  }

  static String instructionPath(String reference) {
    return "instructions/" + URLEncoder.encode(reference, UTF_8).replace("+", "%20");
  }
}
