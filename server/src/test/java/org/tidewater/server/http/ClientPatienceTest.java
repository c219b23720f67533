package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Wire;
import org.tidewater.server.config.Address;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** Every call of the Java client ends, and none is given up that would have succeeded. */
@Timeout(120)
class ClientPatienceTest {
  private static final String OK = "HTTP/1.1 200 OK\r\n";
  private static final String NO_EVENTS = "content-length: 22\r\n\r\n{\"events\":[],\"last\":0}";
  private static final String ME_JSON =
      "{'ledger':'csd','client':'c','role':'trader','last_event':0,'last_refusal':0}";
  private static final String ME =
      "%scontent-length: %d\r\n\r\n%s".formatted(OK, ME_JSON.length(), ME_JSON.replace('\'', '"'));
  private static final String BUSY =
      "HTTP/1.1 429 Busy\r\nretry-after: 60\r\ncontent-length: 61\r\n\r\n"
          + "{\"error\":{\"code\":\"overloaded\",\"message\":\"busy\",\"retry\":true}}";
  private static final String ENDLESS = OK + "transfer-encoding: chunked\r\n\r\n";
  private static final ClientOptions HASTY =
      new ClientOptions(ofSeconds(30), Duration.ofMillis(401), true, OptionalInt.empty());

  private interface Script {
    void answer(int replica, String path, Channel channel);
  }

  @TempDir Path folder;

  /** The client and the scripted replicas share it, so neither is ever behind the clock. */
  private final StillLoop loop = new StillLoop();

  private final Connector connector = new Connector(loop);

  @AfterEach
  void stop() {
    connector.close();
  }

  @Test
  void closingEndsCallsThatAreBetweenTries() throws Exception {
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT.pinnedTo(0),
            (_, path, channel) ->
                say(channel, 0, path.contains("after=1") ? OK + NO_EVENTS : BUSY));
    CompletableFuture<?> refused = client.events(0, 1);
    // Replies come in order, so the first has been read.
    client.events(1, 1).join();

    connector.close();

    assertThat(refused).isCompletedExceptionally();
  }

  @Test
  void aReplicaThatAnswersInBurstsIsDoubtedOnlyOnceTheyStop() throws Exception {
    int burst = 20;
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger probes = new AtomicInteger();
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (_, path, channel) -> {
              if (path.contains("whoami")) {
                probes.incrementAndGet();
                say(channel, 0, ME.replace(OK, OK + Wire.LEADER_HEADER + ": 0\r\n"));
              } else if (path.contains("events") && asked.incrementAndGet() % burst == 0) {
                say(channel, 180, (OK + NO_EVENTS).repeat(burst));
              }
            });
    for (int round = 0; round < 20; round++) {
      probes.set(round == 10 ? 0 : probes.get()); // By then it knows the rhythm.
      var calls = Stream.generate(() -> client.events(0, 1)).limit(burst).toList();
      assertThat(loop.within(Duration.ofMinutes(1), calls.getLast())).isCompleted();
    }
    assertThat(probes).hasValue(0);

    var _ = client.events(0, 1);
    loop.pass(Duration.ofMillis(700));
    assertThat(probes).hasPositiveValue();
  }

  @Test
  void aDownloadOutlastsASearchButNotItsReplica() throws Exception {
    CompletableFuture<Channel> download = new CompletableFuture<>();
    CompletableFuture<Void> answeredTwice = new CompletableFuture<>();
    CompletableFuture<Channel> probe = new CompletableFuture<>();
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT.withTimeout(ofSeconds(8)).pinnedTo(0),
            (_, path, channel) -> {
              if (path.contains("audit")) {
                say(channel, 0, ENDLESS);
                download.complete(channel);
              } else if (!answeredTwice.isDone()) {
                say(channel, 0, OK + NO_EVENTS);
                if (!probe.complete(channel)) {
                  answeredTwice.complete(null);
                }
              }
            });
    try (InputStream export = client.history().auditExport(Consistency.FRESH).join()) {
      assertThat(loop.within(Duration.ofMinutes(1), answeredTwice)).isCompleted();
      say(download.join(), 0, "1\r\nx\r\n");

      assertThat(export.read()).isEqualTo('x');
      assertThat(probe.join().closeFuture().await(60, SECONDS)).isTrue();
      say(download.join(), 0, "1\r\ny\r\n");
      assertThat(export.read()).as("it has closed its idle probe, and goes on").isEqualTo('y');
      loop.pass(Duration.ofMinutes(1));
      assertThatThrownBy(export::read).hasMessageContaining("cut short");
    }
  }

  @Test
  void aDownloadOutlastsAProxyThatClosesAfterEachAnswer() throws Exception {
    CompletableFuture<Channel> download = new CompletableFuture<>();
    AtomicInteger probes = new AtomicInteger();
    LedgerClient client =
        behindProxy(
            ClientOptions.DEFAULT,
            (_, path, channel) -> {
              if (path.contains("audit")) {
                say(channel, 0, ENDLESS);
                download.complete(channel);
              } else {
                sayAndClose(channel, OK + "connection: close\r\n" + NO_EVENTS);
                probes.incrementAndGet();
              }
            });
    try (InputStream export = client.history().auditExport(Consistency.FRESH).join()) {
      loop.pass(ofSeconds(10));
      assertThat(probes).hasValueGreaterThan(3);
      say(download.join(), 0, "1\r\nx\r\n0\r\n\r\n");

      assertThat(export).hasContent("x");
    }
  }

  /** An address that is only down says nothing of the others, so each is tried first. */
  @ParameterizedTest
  @CsvSource({"429 Too Many Requests, 1", "503 Service Unavailable, 3"})
  void aGatewaysRetryAfterIsWaitedOut(String status, int triesAtOnce) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    String later = "HTTP/1.1 " + status + "\r\nretry-after: 8\r\ncontent-length: 6\r\n\r\n<html>";
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (_, path, channel) ->
                say(
                    channel,
                    0,
                    path.contains("events") && tries.incrementAndGet() <= triesAtOnce
                        ? later
                        : OK + NO_EVENTS));

    CompletableFuture<?> read = client.events(0, 1);

    assertThat(loop.within(ofSeconds(7), read)).isNotDone();
    assertThat(tries).hasValue(triesAtOnce);
    assertThat(loop.within(ofSeconds(7), read)).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"429 Too Many Requests, 1", "503 Service Unavailable, 3"})
  void aStreamWaitsItOutToo(String status, int triesAtOnce) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    String later = "HTTP/1.1 " + status + "\r\nretry-after: 8\r\ncontent-length: 6\r\n\r\n<html>";
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (_, path, channel) -> {
              tries.addAndGet(path.contains("stream") ? 1 : 0);
              say(channel, 0, later);
            });

    var _ = client.follow(0, _ -> {});

    loop.pass(ofSeconds(7));
    assertThat(tries).hasValue(triesAtOnce);
    loop.pass(ofSeconds(7));
    assertThat(tries).hasValue(triesAtOnce + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "413 Request Entity Too Large, 6, request_too_large, 1",
    "413 Request Entity Too Large, 600, request_too_large, 1",
    "403 Forbidden, 6, unknown_outcome, 3"
  })
  void aProxysOwnRefusalIsNamedAndEndsTheCall(String status, int length, String code, int tries)
      throws Exception {
    AtomicInteger uploads = new AtomicInteger();
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (_, path, channel) -> {
              if (path.contains("files")) {
                uploads.incrementAndGet();
                sayAndClose(
                    channel,
                    "HTTP/1.1 %s\r\ncontent-length: %d\r\n\r\n<html>".formatted(status, length));
              } else {
                say(channel, 0, OK + NO_EVENTS);
              }
            });

    CompletableFuture<?> upload = client.files().upload(new byte[1], Map.of());

    assertThatThrownBy(loop.within(Duration.ofMinutes(2), upload)::join)
        .hasMessageContainingAll("proxy", status.substring(0, 3), code);
    assertThat(uploads).hasValue(tries);
  }

  private static void sayAndClose(Channel channel, String text) {
    var _ =
        channel
            .writeAndFlush(Unpooled.copiedBuffer(text, UTF_8))
            .addListener(ChannelFutureListener.CLOSE);
  }

  @Test
  void aSlowCallGrowsPatientThoughOthersSucceed() throws Exception {
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (replica, path, channel) -> {
              if (path.contains("stream")) {
                say(channel, 0, ENDLESS);
              } else {
                answeringAfter(2_000).answer(replica, path, channel);
              }
            });
    var _ = client.follow(0, _ -> {});

    assertThat(loop.within(ofSeconds(40), client.files().upload(new byte[1], Map.of())))
        .isCompleted();
  }

  @Test
  void aFileThatTakesLongerThanTheLongestUsualSilenceIsAnswered() throws Exception {
    LedgerClient client = behindProxy(ClientOptions.DEFAULT, answeringAfter(26_000));

    assertThat(loop.within(ofSeconds(90), client.files().upload(new byte[1], Map.of())))
        .isCompleted();
  }

  @Test
  void soAreACallADownloadAndAFileForOneReplica() throws Exception {
    Script slow = answeringAfter(3_000);
    ClientOptions pinned = ClientOptions.DEFAULT.withTimeout(ofSeconds(2)).pinnedTo(0);

    assertThat(
            loop.within(
                ofSeconds(40),
                CompletableFuture.allOf(
                    behindProxy(HASTY, slow).events(0, 1),
                    behindProxy(HASTY, slow).history().auditExport(Consistency.FRESH),
                    behindProxy(pinned, slow).files().upload(new byte[1], Map.of()))))
        .isCompleted();
  }

  /** Tries of 0.4 to 2 s take 6 s, the next takes 8 s, and the last would take 32 s. */
  @Test
  void patienceEndsWithItsCallAndHoldsUpNoOther() throws Exception {
    Script script =
        (_, path, channel) -> {
          if ((path.contains("events") && !path.contains("after=1")) || path.contains("audit")) {
            channel.config().setAutoRead(false);
          } else {
            say(channel, 0, OK + NO_EVENTS);
          }
        };
    ClientOptions options = HASTY.withTimeout(ofSeconds(18));
    LedgerClient client = behindProxy(options, script);
    CompletableFuture<?> download =
        behindProxy(options, script).history().auditExport(Consistency.FRESH);

    assertThat(loop.within(Duration.ofMinutes(2), client.events(0, 1)).exceptionNow())
        .hasMessageContaining("gave up");

    assertThat(loop.within(ofSeconds(10), client.events(1, 1))).isCompleted();
    assertThat(loop.within(ofSeconds(5), download).exceptionNow())
        .hasMessageContaining("no answer");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'message':'timing out'}",
        "{'error':{'code':504,'message':'timing out'}}",
        "{'error':{'code':'GatewayTimeout','message':'timing out'}}"
      })
  void aGatewaysOwnJsonIsNoRefusal(String json) throws Exception {
    String reply =
        "HTTP/1.1 504 Timeout\r\ncontent-length: %d\r\n\r\n%s"
            .formatted(json.length(), json.replace('\'', '"'));
    LedgerClient client =
        serve(ClientOptions.DEFAULT.withoutRetries(), (_, _, channel) -> say(channel, 0, reply));

    assertThatThrownBy(client.open("main")::join).hasMessageContaining("unknown_outcome");
  }

  private static Script answeringAfter(int millis) {
    return (_, path, channel) ->
        say(
            channel,
            path.contains("card") || path.contains("whoami") || isGreeting(path) ? 0 : millis,
            path.contains("whoami") ? ME : OK + NO_EVENTS);
  }

  /**
   * A client that follows events greets its spare connections at random times, and may send its
   * next request behind a greeting. Replies go in order, so a script must answer that one at once.
   */
  private static boolean isGreeting(String path) {
    return path.endsWith("health");
  }

  /** One address, which sends no heartbeats. */
  private LedgerClient behindProxy(ClientOptions options, Script script) throws IOException {
    ClientProfile all = listen(script);
    return connector.client(
        new ClientProfile(all.ledger(), all.addresses().subList(0, 1), all.caFile(), all.token()),
        options);
  }

  @Test
  void aFollowerIsNotLeftForALeaderThatIsOutOfReach() throws Exception {
    LedgerClient client =
        serve(
            ClientOptions.DEFAULT,
            (replica, path, channel) -> {
              String hint = "tidewater-leader: 0\r\ntidewater-replica: " + replica + "\r\n";
              if (replica == 0) {
                var _ = channel.close();
              } else {
                say(channel, path.contains("whoami") ? 0 : 380, OK + hint + NO_EVENTS);
              }
            });

    assertThat(loop.within(ofSeconds(40), client.events(0, 1))).isCompleted();
  }

  @Test
  void aStreamThatMovesToTheLeaderGoesOnUntilTheLeaderHasAnEvent() throws Exception {
    List<CompletableFuture<Channel>> streams =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    LedgerClient client =
        serve(
            new ClientOptions(
                Duration.ofMinutes(1), Duration.ofMinutes(1), true, OptionalInt.empty()),
            (replica, path, channel) -> {
              String hint = "tidewater-leader: 1\r\ntidewater-replica: " + replica + "\r\n";
              if (path.contains("stream")) {
                say(channel, 0, OK + hint + "transfer-encoding: chunked\r\n\r\n");
                streams.get(replica).complete(channel);
              } else if (isGreeting(path)) {
                say(channel, 0, OK + NO_EVENTS);
              }
            });
    BlockingQueue<Long> heard = new LinkedBlockingQueue<>();
    var _ = client.follow(0, outcome -> heard.add(outcome.event()));
    Channel leader = loop.within(ofSeconds(30), streams.getLast()).resultNow();
    Channel follower = streams.getFirst().join();

    say(follower, 0, event(1));
    assertThat(heard.poll(30, SECONDS)).isEqualTo(1);

    say(leader, 0, event(1) + event(2));
    assertThat(heard.poll(30, SECONDS)).isEqualTo(2);
    assertThat(follower.closeFuture().await(30, SECONDS)).isTrue();
  }

  @Test
  void aClientThatFollowsEventsMovesWithItsGroupAndDialsNobody() throws Exception {
    Set<Channel> known = ConcurrentHashMap.newKeySet();
    CompletableFuture<Runnable> election = new CompletableFuture<>();
    Map<String, Channel> atSuccessor = new ConcurrentHashMap<>();
    LedgerClient client =
        serve(
            new ClientOptions(
                Duration.ofMinutes(1), Duration.ofMinutes(1), true, OptionalInt.empty()),
            (replica, path, channel) -> {
              if (path.endsWith("after_term=0")) {
                say(channel, 0, leader(replica, 1, 0));
              } else if (path.contains("after_term")) {
                election.complete(() -> say(channel, 0, leader(replica, 2, 2)));
              } else if (isGreeting(path) || path.contains("card")) {
                known.add(channel);
                say(channel, 0, OK + NO_EVENTS);
              } else if (replica == 2) {
                atSuccessor.put(path.contains("stream") ? "stream" : "call", channel);
              } else if (path.contains("stream")) {
                say(channel, 0, ENDLESS);
              }
            });
    var _ = client.follow(0, _ -> {});
    loop.pass(ofSeconds(10));
    Set<Channel> standing = Set.copyOf(known);

    election.resultNow().run();
    loop.pass(Duration.ofMillis(100));
    var _ = client.open("main");
    loop.pass(Duration.ofMillis(100));

    assertThat(atSuccessor).containsOnlyKeys("stream", "call");
    assertThat(atSuccessor.values()).isSubsetOf(standing);
  }

  private static String leader(int replica, int term, int leader) {
    String json = "{\"replica\":%d,\"term\":%d,\"leader\":%d}".formatted(replica, term, leader);
    return OK + "content-length: " + json.length() + "\r\n\r\n" + json;
  }

  @Test
  void aHandshakeThatIsWaitingItsTurnIsNotBegunAgain() throws Exception {
    try (ServerSocketChannel busy =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      busy.configureBlocking(false);
      ClientProfile all = listen((_, _, _) -> {});
      String address = Address.loopback(busy.socket().getLocalPort()).toString();
      LedgerClient client =
          connector.client(
              new ClientProfile(all.ledger(), List.of(address), all.caFile(), all.token()), HASTY);

      assertThat(loop.within(ofSeconds(8), client.open("main"))).isNotDone();

      try (SocketChannel first = busy.accept();
          SocketChannel second = busy.accept()) {
        assertThat(first).isNotNull();
        assertThat(second).isNull();
      }
    }
  }

  private static String event(int number) {
    String text = "data: %d\tr\tsettled\t%s\t\n\n".formatted(number, Instant.EPOCH);
    return Integer.toHexString(text.length()) + "\r\n" + text + "\r\n";
  }

  /** The shorter is gathered, and then does not fit while it is read. */
  @ParameterizedTest
  @ValueSource(ints = {8, 100})
  void aReplyTooLongForTheHeapEndsItsWriteAtOnceAndInDoubt(int mib) throws Exception {
    String body = "{\"account\":\"" + "x".repeat((mib << 20) - 100_000) + "\"}";
    String reply = OK + "content-length: " + body.length() + "\r\n\r\n" + body;
    Path profile = folder.resolve("profile.json");
    listen((_, path, channel) -> say(channel, 0, path.contains("accounts") ? reply : BUSY))
        .write(profile);

    Process program =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx40m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                SmallProgram.class.getName(),
                profile.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
        .contains("unknown_outcome", "does not fit in this program's heap");
  }

  static final class SmallProgram {
    private SmallProgram() {}

    static void main(String[] arguments) throws IOException {
      try (Connector connector = new Connector(1)) {
        connector.client(ClientProfile.read(Path.of(arguments[0]))).open("main").join();
      }
    }
  }

  private static void say(Channel channel, int afterMillis, String text) {
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.writeAndFlush(Unpooled.copiedBuffer(text, UTF_8));
                },
                afterMillis,
                MILLISECONDS);
  }

  private LedgerClient serve(ClientOptions options, Script script) throws IOException {
    return connector.client(listen(script), options);
  }

  private ClientProfile listen(Script script) throws IOException {
    Authority authority = new Authority("test");
    Identity identity = authority.issue(List.of("127.0.0.1"));
    SslContext tls = SslContextBuilder.forServer(identity.key(), identity.certificate()).build();
    List<String> addresses = new ArrayList<>();
    for (int replica : List.of(0, 1, 2)) {
      addresses.add(Address.loopback(listen(tls, replica, script)).toString());
    }
    Path caFile =
        Files.writeString(
            Files.createTempFile(folder, "ca", ".pem"), authority.identity().certificatePem());
    return new ClientProfile("csd", addresses, caFile, "token");
  }

  /** Returns the port. */
  private int listen(SslContext tls, int replica, Script script) {
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            tls.newHandler(channel.alloc()),
                            new HttpRequestDecoder(),
                            new HttpObjectAggregator(1_000),
                            new Scripted(replica, script));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private static final class Scripted extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final int replica;
    private final Script script;

    Scripted(int replica, Script script) {
      this.replica = replica;
      this.script = script;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      script.answer(replica, request.uri(), context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
