package org.tidewater.harness.exercise;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.Subscription;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.harness.history.HistoryEntry;
import org.tidewater.harness.history.HistoryEntry.Call;
import org.tidewater.harness.history.HistoryEntry.Change;
import org.tidewater.harness.history.HistoryEntry.Controlled;
import org.tidewater.harness.history.HistoryEntry.Credentialed;
import org.tidewater.harness.history.HistoryEntry.Listed;
import org.tidewater.harness.history.HistoryEntry.Opened;
import org.tidewater.harness.history.HistoryEntry.Presented;
import org.tidewater.harness.history.HistoryEntry.Queried;
import org.tidewater.harness.history.HistoryEntry.Read;
import org.tidewater.harness.history.HistoryEntry.StreamFailed;
import org.tidewater.harness.history.HistoryEntry.Streamed;
import org.tidewater.harness.history.HistoryEntry.Submitted;
import org.tidewater.harness.history.HistoryEntry.Surveyed;
import org.tidewater.harness.history.Recorder;
import org.tidewater.harness.history.SentOrder;
import org.tidewater.protocol.value.LedgerName;

/** One ledger's client. Each call blocks, goes where it is told, and is recorded. */
final class RecordingClient {
  private static final Duration ONE_TRY = Duration.ofSeconds(4);
  private static final Duration MANY_TRIES = Duration.ofSeconds(8);

  private interface Result<T, E> {
    E of(Call call, @Nullable T answer);
  }

  private final LedgerName name;
  private final OwnAccounts accounts;
  private final Recorder recorder;
  private final Connector connector;
  private final ClientProfile profile;
  private final LedgerClient ordinary;
  private final List<LedgerClient> pinned = new ArrayList<>();
  private final Map<String, CompletableFuture<Outcome>> outcomes = new ConcurrentHashMap<>();
  private final List<Subscription> streams = new ArrayList<>();
  private final AtomicLong references = new AtomicLong();
  private final AtomicLong newestEvent = new AtomicLong();

  RecordingClient(
      ClientProfile profile, OwnAccounts accounts, Connector connector, Recorder recorder) {
    this.name = new LedgerName(profile.ledger());
    this.accounts = accounts;
    this.recorder = recorder;
    this.connector = connector;
    this.profile = profile;
    ordinary = connector.client(profile, ClientOptions.DEFAULT.withTimeout(MANY_TRIES));
    follow(ordinary, null);
    for (int replica = 0; replica < profile.addresses().size(); replica++) {
      pinned.add(connector.client(profile, oneTryAt(replica)));
      follow(connector.client(profile, ClientOptions.DEFAULT.pinnedTo(replica)), replica);
    }
  }

  private static ClientOptions oneTryAt(int replica) {
    return ClientOptions.DEFAULT.pinnedTo(replica).withoutRetries().withTimeout(ONE_TRY);
  }

  LedgerName name() {
    return name;
  }

  OwnAccounts accounts() {
    return accounts;
  }

  List<Integer> replicas() {
    return IntStream.range(0, pinned.size()).boxed().toList();
  }

  /** One replica, or now and then null for the ordinary client. */
  @Nullable Integer anywhere(RandomGenerator random) {
    return random.nextInt(6) == 0 ? null : Integer.valueOf(random.nextInt(pinned.size()));
  }

  String newReference() {
    return reference(references.incrementAndGet());
  }

  /** One of the last few references given out, which may not have been sent yet. */
  String recentReference(RandomGenerator random) {
    return reference(Math.max(1, references.get() - random.nextInt(1 << random.nextInt(10))));
  }

  long newestEvent() {
    return newestEvent.get();
  }

  boolean streamsAreLevel() {
    return streams.stream().allMatch(stream -> stream.last() >= newestEvent());
  }

  /** Completes when the first stream tells it, which is recorded first. */
  CompletableFuture<Outcome> outcome(String reference) {
    return outcomes.computeIfAbsent(reference, _ -> new CompletableFuture<>());
  }

  Opened open(String account) throws InterruptedException {
    return ask(null, client -> client.open(account), (call, _) -> new Opened(call, account));
  }

  Submitted submit(@Nullable Integer replica, SentOrder order) throws InterruptedException {
    return ask(
        replica,
        client ->
            switch (order) {
              case SentOrder.Instruct(InstructionRequest request) -> client.instruct(request);
              case SentOrder.Move(MoveRequest request) -> client.move(request);
              case SentOrder.Issue(SupplyRequest request) -> client.issue(request);
              case SentOrder.Redeem(SupplyRequest request) -> client.redeem(request);
            },
        (call, receipt) -> new Submitted(call, order, receipt));
  }

  Queried query(@Nullable Integer replica, String reference, boolean cancel)
      throws InterruptedException {
    return ask(
        replica,
        client -> cancel ? client.cancel(reference) : client.lookUp(reference),
        (call, state) -> new Queried(call, reference, cancel, state));
  }

  Controlled control(int replica, String reference, Change change) throws InterruptedException {
    return ask(
        replica,
        client ->
            switch (change) {
              case HOLD -> client.desk().hold(reference);
              case RELEASE -> client.desk().release(reference);
              case PRIORITISE ->
                  client.desk().prioritise(reference, Math.floorMod(reference.hashCode(), 10));
            },
        (call, state) -> new Controlled(call, reference, change, state));
  }

  Credentialed issue(@Nullable Integer replica, String credential, String top, String token)
      throws InterruptedException {
    return ask(
        replica,
        client ->
            client
                .credentials()
                .issue(credential, accounts.marker() + "-desk", CredentialRole.TRADER, top, token),
        (call, _) -> new Credentialed(call, credential, false));
  }

  Credentialed revoke(@Nullable Integer replica, String credential) throws InterruptedException {
    return ask(
        replica,
        client -> client.credentials().revoke(credential),
        (call, _) -> new Credentialed(call, credential, true));
  }

  /** Makes one try with another token than the operator's. */
  <T> Presented present(
      int replica,
      String credential,
      String token,
      boolean inside,
      Function<LedgerClient, CompletableFuture<T>> request)
      throws InterruptedException {
    ClientProfile bearer =
        new ClientProfile(profile.ledger(), profile.addresses(), profile.caFile(), token);
    try (LedgerClient client = connector.client(bearer, oneTryAt(replica))) {
      return ask(
          replica,
          _ -> request.apply(client),
          (call, _) -> new Presented(call, credential, inside));
    }
  }

  Listed list(int replica, long after, int limit) throws InterruptedException {
    return ask(
        replica,
        client -> client.events(after, limit),
        (call, page) -> new Listed(call, after, page));
  }

  Read read(int replica, BalanceRequest request) throws InterruptedException {
    return ask(
        replica, client -> client.balances(request), (call, page) -> new Read(call, request, page));
  }

  Surveyed survey(int replica, boolean withHash) throws InterruptedException {
    return ask(replica, client -> client.status(withHash), Surveyed::new);
  }

  private <T, E extends HistoryEntry> E ask(
      @Nullable Integer replica,
      Function<LedgerClient, CompletableFuture<T>> request,
      Result<T, E> result)
      throws InterruptedException {
    long sent = recorder.now();
    T answer = null;
    ApiError error = null;
    try {
      answer = request.apply(replica == null ? ordinary : pinned.get(replica)).get();
    } catch (ExecutionException e) {
      error =
          Objects.requireNonNullElseGet(
              ApiException.errorOf(e), () -> ApiError.of(ErrorCode.OTHER, null, e.toString()));
    }
    E entry = result.of(new Call(name.value(), replica, sent, recorder.now(), error), answer);
    recorder.add(entry);
    return entry;
  }

  private void follow(LedgerClient client, @Nullable Integer replica) {
    Subscription stream =
        client.follow(
            0,
            outcome -> {
              recorder.add(new Streamed(name.value(), replica, recorder.now(), outcome));
              newestEvent.accumulateAndGet(outcome.event(), Math::max);
              outcome(outcome.reference()).complete(outcome);
            });
    var _ =
        stream
            .ended()
            .exceptionally(failure -> {
              recorder.add(new StreamFailed(name.value(), replica, failure.toString()));
              return null;
            });
    streams.add(stream);
  }

  private String reference(long number) {
    return accounts.marker() + "-" + number;
  }
}
