package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.Credential;
import org.tidewater.server.http.control.KnownOperators;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** Three API ports over real TLS on loopback. Each serves the ledgers "csd" and "reserve". */
final class ApiRig implements AutoCloseable {
  static final String ISIN = "US0378331005";
  static final String OPERATOR = "operator-token";
  static final String DESK = "desk-token";
  static final String RESERVE = "reserve-token";

  private static final LedgerName CSD = new LedgerName("csd");
  private static final LedgerName CASH_ROOT = new LedgerName("reserve");
  private static final Branch ROOT = new Branch(null, 1, List.of(new LedgerName("child")));
  private static final List<Credential> CREDENTIALS =
      List.of(
          new Credential(CSD, new ClientId("operator"), Rights.OPERATOR, Tokens.sha256(OPERATOR)),
          new Credential(CSD, new ClientId("desk"), Rights.TRADER, Tokens.sha256(DESK)),
          new Credential(
              CASH_ROOT, new ClientId("operator"), Rights.OPERATOR, Tokens.sha256(RESERVE)));

  final List<ScriptedReplica> replicas = new ArrayList<>();
  final List<ScriptedReplica> reserveReplicas = new ArrayList<>();
  final List<EventLoop> loops = new ArrayList<>();
  final Connector connector;

  /** How many the first port has accepted. */
  final AtomicInteger connections = new AtomicInteger();

  final Authority authority = new Authority("test");
  final KnownOperators knownOperators;
  final Ledger csd;
  final Ledger reserve;

  private final List<Address> addresses = new ArrayList<>();
  private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
  private final List<EmbeddedChannel> bare = new ArrayList<>();
  private final Path caFile;
  private final SSLContext trust;
  private final HttpClient http;

  ApiRig(Path folder, Limits limits) throws IOException, GeneralSecurityException {
    this(folder, limits, new Connector(1));
  }

  ApiRig(Path folder, Limits limits, Connector connector)
      throws IOException, GeneralSecurityException {
    this(
        folder,
        new LedgerConfig(CSD, Role.DEPOSITORY, ROOT, null, CASH_ROOT, Ladder.DEFAULT, limits),
        limits,
        connector);
  }

  /** One in which "csd" is an institution. */
  static ApiRig ofAnInstitution(Path folder) throws IOException, GeneralSecurityException {
    Branch custodian = new Branch(new LedgerName("custodian"), 3, List.of());
    Branch bank = new Branch(new LedgerName("bank"), 3, List.of());
    ApiRig rig =
        new ApiRig(
            folder,
            new LedgerConfig(
                CSD, Role.INSTITUTION, custodian, bank, null, Ladder.DEFAULT, Limits.DEFAULT),
            Limits.DEFAULT,
            new Connector(1));
    var _ = rig.csd.apply(0, new Command.SealKey(new Secret(1, 2, 3, 4)));
    return rig;
  }

  private ApiRig(Path folder, LedgerConfig first, Limits limits, Connector connector)
      throws IOException, GeneralSecurityException {
    this.connector = connector;
    knownOperators = new LoneOperator(authority);
    caFile = Files.writeString(folder.resolve("ca.pem"), authority.identity().certificatePem());
    trust = trusting(authority);
    http = HttpClient.newBuilder().sslContext(trust).version(HttpClient.Version.HTTP_1_1).build();
    Identity identity = authority.issue(List.of("127.0.0.1"));
    SslContext tls = SslContextBuilder.forServer(identity.key(), identity.certificate()).build();
    csd = new Ledger(first);
    reserve =
        new Ledger(
            new LedgerConfig(
                CASH_ROOT, Role.CENTRAL_BANK, null, ROOT, CSD, Ladder.DEFAULT, limits));
    for (int place = 0; place < 3; place++) {
      replicas.add(new ScriptedReplica(csd, place));
      reserveReplicas.add(new ScriptedReplica(reserve, place));
      serve(tls, List.of(replicas.getLast(), reserveReplicas.getLast()));
    }
  }

  ClientProfile profile() {
    return new ClientProfile(
        "csd", addresses.stream().map(Address::toString).toList(), caFile, OPERATOR);
  }

  /**
   * A path is under the ledger "csd" unless it starts with a slash. {@code headers} are names and
   * values in turn.
   */
  HttpResponse<String> send(
      String token, String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "https://"
                + addresses.getFirst()
                + (path.startsWith("/") ? "" : "/v1/ledgers/csd/")
                + path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  static ErrorCode code(CompletableFuture<?> failing) {
    return failing.handle((_, failure) -> ApiException.errorOf(failure).code()).join();
  }

  ClientProfile reserveProfile(String token) {
    return new ClientProfile("reserve", profile().addresses(), caFile, token);
  }

  /** A connection on which the text has been sent. */
  SSLSocket open(String text) throws IOException {
    SSLSocket socket =
        (SSLSocket) trust.getSocketFactory().createSocket("127.0.0.1", addresses.getFirst().port());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  /** TLS over a connection that the test can end by itself. */
  SSLSocket secure(Socket tcp) throws IOException {
    return (SSLSocket)
        trust.getSocketFactory().createSocket(tcp, "127.0.0.1", tcp.getPort(), false);
  }

  /** As {@link #open}, with no socket and no TLS. Its time passes only when a test says. */
  EmbeddedChannel connect(HttpApi api, String text) {
    EmbeddedChannel channel = new EmbeddedChannel();
    bare.add(channel);
    channel.freezeTime();
    api.configure(channel.pipeline());
    BareConnections.send(channel, text);
    return channel;
  }

  EmbeddedChannel connect(ScriptedReplica replica, String text) {
    return connect(api(List.of(replica), Long.MAX_VALUE), text);
  }

  @Override
  public void close() {
    bare.forEach(EmbeddedChannel::finishAndReleaseAll);
    connector.close();
    http.shutdownNow();
    loops.forEach(EventLoop::close);
    assertThat(escaped).as("exceptions that would have halted a replica").isEmpty();
  }

  /** One that is on no port yet. */
  HttpApi api(List<ScriptedReplica> hosted, long descriptors) {
    return api(hosted, descriptors, false);
  }

  private HttpApi api(List<ScriptedReplica> hosted, long descriptors, boolean hasSpareCore) {
    return new HttpApi(
        List.copyOf(hosted),
        CREDENTIALS,
        ledger -> "up{ledger=\"" + ledger + "\"} 1\n",
        knownOperators,
        ledger -> LedgerKey.draw(new SplittableRandom(ledger.hashCode())),
        new StagedRelease(),
        descriptors,
        hasSpareCore);
  }

  private void serve(SslContext tls, List<ScriptedReplica> hosted) throws IOException {
    SystemClock clock = new SystemClock();
    EventLoop loop = new EventLoop("api-test", clock, escaped::add);
    HttpApi api = api(hosted, Long.MAX_VALUE, /* hasSpareCore= */ true);
    loop.drive(
        () -> {
          hosted.forEach(ScriptedReplica::turn);
          return clock.monotonicMillis() + 5;
        },
        () -> 0);
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      addresses.add(Address.loopback(free.getLocalPort()));
    }
    AtomicInteger accepted = loops.isEmpty() ? connections : new AtomicInteger();
    loop.listen(
        addresses.getLast(),
        channel -> {
          accepted.incrementAndGet();
          api.configure(channel.pipeline().addLast(tls.newHandler(channel.alloc())));
        });
    loops.add(loop);
  }

  /** The instruction with the longest answer: 1,000 allocations, to accounts with long names. */
  void instructLargestBlock(String reference) {
    Map<String, Long> shares = new LinkedHashMap<>();
    for (int i = 0; i < 1_000; i++) {
      shares.put(("c".repeat(64) + "/").repeat(4) + i, 1L);
    }
    LedgerClient client = connector.client(profile());
    client.open(List.copyOf(shares.keySet())).join();
    client
        .instruct(
            InstructionRequest.receive(reference, Instant.now().plusSeconds(600))
                .block(Asset.of(ISIN), shares)
                .build())
        .join();
  }

  private static SSLContext trusting(Authority authority)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("ca", authority.identity().certificate());
    TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, managers.getTrustManagers(), null);
    return context;
  }
}
