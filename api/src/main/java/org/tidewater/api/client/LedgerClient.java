package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tidewater.api.client.BatchCall.Overload;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.ProcessFigures;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import tools.jackson.databind.ObjectReader;

/**
 * One ledger's API. Any thread may call it. Futures complete, and listeners run, on the client's
 * event loop, which they must not block. A future fails with an {@link ApiException}.
 *
 * <p>Calls that overlap may take effect in any order. A list may have any length: it is sent in
 * order as batches, and each item has its own result.
 */
public final class LedgerClient implements AutoCloseable {
  private static final ObjectReader ACCOUNT = Json.MAPPER.readerFor(OpenAccount.class);
  private static final ObjectReader ACCOUNTS = batchReader(OpenAccount.class);
  private static final ObjectReader RECEIPT = Json.MAPPER.readerFor(Receipt.class);
  static final ObjectReader RECEIPTS = batchReader(Receipt.class);

  private static final ObjectReader BALANCES = Json.MAPPER.readerFor(BalancePage.class);
  private static final ObjectReader STATUS = Json.MAPPER.readerFor(LedgerStatus.class);
  private static final ObjectReader PROCESS = Json.MAPPER.readerFor(ProcessFigures.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);

  private final Session session;
  private final Consumer<LedgerClient> onClose;
  private final AtomicBoolean closed = new AtomicBoolean();

  LedgerClient(Session session, Consumer<LedgerClient> onClose) {
    this.session = session;
    this.onClose = onClose;
  }

  public String ledger() {
    return session.profile().ledger();
  }

  /** That of its profile, which it never changes. */
  public long epoch() {
    return session.profile().epoch();
  }

  /** The client's event loop. A busy caller that prepares its calls there spares its own thread. */
  public Executor executor() {
    return session.loop();
  }

  public FileClient files() {
    return new FileClient(session);
  }

  public CompletableFuture<OpenAccount> open(String account) {
    return post("accounts", new OpenAccount(account), ACCOUNT);
  }

  public CompletableFuture<List<ItemResult<OpenAccount>>> open(List<String> accounts) {
    return batch("accounts/batch", accounts.stream().map(OpenAccount::new).toList(), ACCOUNTS);
  }

  public CompletableFuture<Receipt> instruct(InstructionRequest instruction) {
    return post("instructions", instruction, RECEIPT);
  }

  /**
   * A new try, which may take a reference that an earlier refusal has used up. Each copy asks for
   * its instruction afresh, so that a deadline can count from now, and that must not block. If an
   * unanswered copy took effect, that one's receipt is given.
   */
  public CompletableFuture<Receipt> instructAfresh(Supplier<InstructionRequest> instruction) {
    return instructAfresh(new Query("instructions"), instruction);
  }

  /**
   * Gives an unmatched instruction these terms. It fails with {@code revision_conflict} if its
   * accounts have changed since the look-up that gave {@code seen}.
   */
  public CompletableFuture<Receipt> amend(InstructionState seen, InstructionRequest terms) {
    Integer accounts = Objects.requireNonNull(seen.instruction()).reallocation();
    // With no number the ledger keeps any reallocation all the same, and 0.6.0 refuses a number.
    Query query = new Query("instructions").with("seen_reallocation", accounts);
    return instructAfresh(query, () -> seen.amendedTo(terms));
  }

  private CompletableFuture<Receipt> instructAfresh(
      Query query, Supplier<InstructionRequest> instruction) {
    Supplier<byte[]> body = () -> Json.MAPPER.writeValueAsBytes(instruction.get());
    return Call.newTry(session, Session.Lane.WRITES, query, Duration.ZERO)
        .thenCompose(path ->
            new Call<Receipt>(session, Session.Lane.WRITES, path, body.get(), RECEIPT)
                .rewriting(body)
                .start());
  }

  public CompletableFuture<List<ItemResult<Receipt>>> instruct(
      List<InstructionRequest> instructions) {
    return instructAll(instructions, Overload.RESEND);
  }

  /** As {@link #instruct(List)}, but an overloaded item is returned at once, not sent again. */
  public CompletableFuture<List<ItemResult<Receipt>>> offer(List<InstructionRequest> instructions) {
    return instructAll(instructions, Overload.RETURN);
  }

  private CompletableFuture<List<ItemResult<Receipt>>> instructAll(
      List<InstructionRequest> instructions, Overload overload) {
    return new BatchCall<>(
            session, "instructions/batch", instructions, BatchBody::ofInstructions, overload)
        .start();
  }

  /**
   * After a loss, gives an instruction from before it the legs that a neighbour has proved. Send it
   * unchanged. It fails with {@code not_found} if there are none, and never starts anything.
   */
  public CompletableFuture<Receipt> claim(InstructionRequest old) {
    return post("claims", old, RECEIPT);
  }

  /** The same, with your word that no other instruction settled under its ticket or common id. */
  public CompletableFuture<Receipt> claimAsCertain(InstructionRequest old) {
    return post(new Query("claims").with(Wire.CERTAIN, true).toString(), old, RECEIPT);
  }

  public CompletableFuture<List<ItemResult<Receipt>>> claim(List<InstructionRequest> old) {
    return new BatchCall<>(session, "claims/batch", old, BatchBody::ofInstructions, Overload.RESEND)
        .start();
  }

  public CompletableFuture<Receipt> move(MoveRequest move) {
    return post("moves", move, RECEIPT);
  }

  public CompletableFuture<List<ItemResult<Receipt>>> move(List<MoveRequest> moves) {
    return inOrder("moves/batch", moves);
  }

  public CompletableFuture<Receipt> issue(SupplyRequest issue) {
    return post("issues", issue, RECEIPT);
  }

  public CompletableFuture<List<ItemResult<Receipt>>> issue(List<SupplyRequest> issues) {
    return inOrder("issues/batch", issues);
  }

  public CompletableFuture<Receipt> redeem(SupplyRequest redemption) {
    return post("redemptions", redemption, RECEIPT);
  }

  public CompletableFuture<List<ItemResult<Receipt>>> redeem(List<SupplyRequest> redemptions) {
    return inOrder("redemptions/batch", redemptions);
  }

  /** Hold, release and priority, and listings of open instructions and locks. */
  public DeskClient desk() {
    return new DeskClient(this, null);
  }

  public CounterpartyClient counterparties() {
    return new CounterpartyClient(this);
  }

  public RulebookClient rulebook() {
    return new RulebookClient(this);
  }

  public CorporateActionClient corporateActions() {
    return new CorporateActionClient(this);
  }

  public ApprovalClient approvals() {
    return new ApprovalClient(this);
  }

  public OperatorClient operator() {
    return new OperatorClient(this, session);
  }

  /** Statements and audit exports. */
  public HistoryClient history() {
    return new HistoryClient(session);
  }

  public SnapshotClient snapshots() {
    return new SnapshotClient(session);
  }

  public CredentialClient credentials() {
    return new CredentialClient(this);
  }

  /** Ends an instruction now if it holds no lock, and otherwise if its attempt fails. */
  public CompletableFuture<InstructionState> cancel(String reference) {
    return desk().cancel(reference);
  }

  public CompletableFuture<InstructionState> lookUp(String reference) {
    return desk().lookUp(reference);
  }

  /** Up to {@code limit} of the outcomes that follow the event numbered {@code after}. */
  public CompletableFuture<Outcome.Page> events(long after, int limit) {
    return desk().events(after, limit);
  }

  /**
   * Gives the listener every outcome that follows the event numbered {@code after}, or 0 for all.
   */
  public Subscription follow(long after, Consumer<Outcome> listener) {
    return follow(after, Subscription.Kind.ofOutcomes(listener));
  }

  Subscription follow(long after, Subscription.Kind kind) {
    Subscription subscription = new Subscription(session, after, kind);
    session.loop().execute(subscription::open);
    return subscription;
  }

  /** Each change of status, for a client that asks. */
  public ChangeClient changes() {
    return new ChangeClient(this);
  }

  public CompletableFuture<BalancePage> balances(BalanceRequest request) {
    return get(request.lane(), request.path(), BALANCES);
  }

  /** The view of whichever replica answers; pin the client to ask a given one. A hash is costly. */
  public CompletableFuture<LedgerStatus> status(boolean withStateHash) {
    return get(Session.Lane.LOOKUPS, withStateHash ? "status?hash=true" : "status", STATUS);
  }

  /** One replica's figures in Prometheus's text format. It needs an operator's token. */
  public CompletableFuture<String> metrics() {
    return new Call<>(
            session, Session.Lane.LOOKUPS, "metrics", null, text -> new String(text, UTF_8))
        .start();
  }

  /** The few of {@link #metrics} that cost a busy replica almost nothing. */
  public CompletableFuture<ProcessFigures> processFigures() {
    return get(Session.Lane.LOOKUPS, "metrics/process", PROCESS);
  }

  /**
   * Succeeds once a replica would take an instruction, over the connection that writes will then
   * use.
   */
  public CompletableFuture<Done> ready() {
    return get(Session.Lane.WRITES, "health", DONE);
  }

  /**
   * An operator's word that the pinned replica's disk is the one that it last wrote, so that it may
   * vote although a peer is gone for good. If the disk is older, acknowledged writes may be lost.
   */
  public CompletableFuture<Done> vouchForDisk() {
    if (session.options().pinned().isEmpty()) {
      throw new IllegalStateException("vouching is for one replica, so the client must be pinned");
    }
    return post("vouch", Map.of(), DONE);
  }

  /**
   * An operator's word that the ledger's clocks are right, although a parent's are far behind. If
   * they are ahead, the log's time cannot come back.
   */
  public CompletableFuture<Done> vouchForClocks() {
    return post("clocks/vouch", Map.of(), DONE);
  }

  public MembershipClient membership() {
    return new MembershipClient(session);
  }

  /** Fails the calls that are waiting, and ends the subscriptions. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      onClose.accept(this);
      session.loop().execute(session::close);
    }
  }

  <T> CompletableFuture<T> get(Session.Lane lane, String path, ObjectReader reader) {
    return new Call<T>(session, lane, path, null, reader).start();
  }

  <T> CompletableFuture<T> postAfresh(String path, Object body, ObjectReader reader) {
    return afresh(path, newTry -> post(newTry, body, reader));
  }

  <T> CompletableFuture<T> afresh(String path, Function<String, CompletableFuture<T>> send) {
    return afresh(new Query(path), send);
  }

  <T> CompletableFuture<T> afresh(Query query, Function<String, CompletableFuture<T>> send) {
    return Call.newTry(session, Session.Lane.WRITES, query, Duration.ZERO).thenCompose(send);
  }

  <T> CompletableFuture<T> post(String path, Object body, ObjectReader reader) {
    return new Call<T>(
            session, Session.Lane.WRITES, path, Json.MAPPER.writeValueAsBytes(body), reader)
        .start();
  }

  <T> CompletableFuture<List<ItemResult<T>>> batch(
      String path, List<?> items, ObjectReader reader) {
    return batch(path, items, reader, Overload.RESEND);
  }

  private <I, T> CompletableFuture<List<ItemResult<T>>> batch(
      String path, List<I> items, ObjectReader reader, Overload overload) {
    return new BatchCall<I, T>(session, path, items, some -> BatchBody.json(some, reader), overload)
        .start();
  }

  /** These are booked or refused at once, so their order decides which of them get the funds. */
  private CompletableFuture<List<ItemResult<Receipt>>> inOrder(String path, List<?> items) {
    return batch(path, items, RECEIPTS, Overload.RESEND_IN_ORDER);
  }

  static ObjectReader batchReader(Class<?> item) {
    return Json.MAPPER.readerFor(
        Json.MAPPER.getTypeFactory().constructParametricType(Batch.Reply.class, item));
  }
}
