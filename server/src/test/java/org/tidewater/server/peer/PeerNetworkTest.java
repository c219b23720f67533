package org.tidewater.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Examples;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Operator;
import org.tidewater.server.trust.Passes;

/** The peer port of harbor-0, whose neighbours are meridian and alder. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerNetworkTest {
  private static final List<String> LOOPBACK = List.of("127.0.0.1");
  private static final String SETTINGS = "digest";
  private static final Authority HARBOR = new Authority("harbor");
  private static final Authority MERIDIAN = new Authority("meridian");
  private static final Authority ALDER = new Authority("alder");

  @TempDir Path folder;
  private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<Principal> authoritiesNamed = new ArrayList<>();
  private String diallersSettings = SETTINGS;
  private final List<Set<HostId>> replaced = new CopyOnWriteArrayList<>();
  private int fullHandshakes;
  private final List<Card> shown = new ArrayList<>();
  private Address port;

  /** While set, connections share it, and so resume its sessions. */
  private SSLContext resuming;

  @BeforeEach
  void listen() throws IOException {
    HARBOR.issue(LOOPBACK).write(folder.resolve("node.crt"), folder.resolve("node.key"));
    for (var ca : Map.of("harbor", HARBOR, "meridian", MERIDIAN, "alder", ALDER).entrySet()) {
      Files.writeString(
          folder.resolve(ca.getKey() + ".crt"), ca.getValue().identity().certificatePem());
    }
    port = freePort();
    startHost("harbor-0");
  }

  @AfterEach
  void stop() {
    loops.forEach(EventLoop::close);
  }

  @Test
  void aNeighbourIsHeardAndIsNotToldOfTheOthers() throws Exception {
    assertThat(isAccepted(ALDER.issue(LOOPBACK), "alder-1", "harbor-0")).isTrue();

    assertThat(received.take()).isEqualTo("alder-1 sent 5 bytes");
    assertThat(authoritiesNamed).isEmpty();
  }

  @Test
  void aReplicaThatHangsUpHasEndedOnlyOnceNothingListensAtItsAddress() throws Exception {
    BlockingQueue<String> news = new LinkedBlockingQueue<>();
    try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = Address.loopback(deaf.getLocalPort());
      PeerNetwork network = network("harbor-0", newLoop(), new HostId("harbor-1"));
      network.onLost(host -> news.add("lost " + host));
      network.onRefused(host -> news.add("refused by " + host));
      port = freePort();
      network.listen(port, (_, _) -> {});
      assertThat(isAccepted(HARBOR.issue(LOOPBACK), "harbor-1", "harbor-0")).isTrue();
      assertThat(news.take()).isEqualTo("lost harbor-1");

      for (int call = 0; call < 3; call++) {
        deaf.accept().close();
      }
      assertThat(news).isEmpty();
    }

    assertThat(news.take()).isEqualTo("refused by harbor-1");
  }

  @Test
  void aRefusalIsReportedThoughThatPeerNeverHungUp() throws Exception {
    BlockingQueue<HostId> refusers = new LinkedBlockingQueue<>();
    HostId peer = new HostId("harbor-1");
    port = freePort();
    EventLoop loop = newLoop();
    PeerNetwork network = network("harbor-0", loop, peer);
    network.onRefused(refusers::add);

    loop.post(() -> network.dial(peer));

    assertThat(refusers.poll(1, TimeUnit.MINUTES)).isEqualTo(peer);
  }

  @Test
  void revokingClosesAnOpenConnectionAndKeepsItsCertificateOut() throws Exception {
    Identity stolen = ALDER.issue(LOOPBACK);
    try (Socket open = connect(stolen, "alder-1", "harbor-0")) {
      assertThat(received.take()).isEqualTo("alder-1 sent 5 bytes");
      shown.add(
          card(ALDER, "alder", List.of(), List.of(Certificates.serial(stolen.certificate()))));
      try (Socket _ = connect(ALDER.issue(LOOPBACK), "alder-2", "harbor-0")) {
        assertThat(received.take()).isEqualTo("alder-2 sent 5 bytes");
      }
      awaitClosed(open);
    }
    assertRefused(stolen, "alder-1", "harbor-0");
  }

  @Test
  void aResumedSessionIsJudgedAgainAfterARevocation() throws Exception {
    Identity stolen = ALDER.issue(LOOPBACK);
    SSLContext thief = context(stolen);
    resuming = thief;
    assertThat(isAccepted(stolen, "alder-1", "harbor-0")).isTrue();
    assertThat(received.take()).isEqualTo("alder-1 sent 5 bytes");
    resuming = null;
    shown.add(card(ALDER, "alder", List.of(), List.of(Certificates.serial(stolen.certificate()))));
    try (Socket _ = connect(ALDER.issue(LOOPBACK), "alder-2", "harbor-0")) {
      assertThat(received.take()).isEqualTo("alder-2 sent 5 bytes");
    }

    int before = fullHandshakes;
    resuming = thief;
    assertRefused(stolen, "alder-1", "harbor-0");
    assertThat(fullHandshakes).as("no certificate was shown this time").isEqualTo(before);
  }

  @Test
  void aConnectionEndsWhenItsCertificateDoes() throws Exception {
    Identity details = ALDER.issue(LOOPBACK, 0, Duration.ofSeconds(6));
    try (Socket open = connect(details, "alder-1", "harbor-0")) {
      assertThat(received.take()).isEqualTo("alder-1 sent 5 bytes");
      awaitClosed(open);
    }
    assertThat(Instant.now().plusMillis(100))
        .isAfter(details.certificate().getNotAfter().toInstant());
  }

  @Test
  void aClientsConnectionEndsWhenTheProcessesCertificateDoes() throws Exception {
    try (SSLSocket client = clientOf(HARBOR.issue(LOOPBACK, 0, Duration.ofSeconds(6)))) {
      client.startHandshake();
      client.setSoTimeout(30_000);
      awaitClosed(client);
    }
  }

  @Test
  void aRevocationComesBackOverAConnectionThatItsOperatorDidNotDial() throws Exception {
    Sender early = new Sender("harbor-0");
    assertThat(early.sendUntilReceived(400)).isNotNull();
    shown.add(card(ALDER, "alder", List.of(), List.of("1f")));

    // Nobody listens at harbor-1's address, so harbor-0 can never dial it.
    try (Socket _ = connect(ALDER.issue(LOOPBACK), "alder-2", "harbor-0")) {
      awaitEditionsTaken(2);
    }
    new Sender("harbor-0").send(1);
    awaitEditionsTaken(3);
  }

  @Test
  void aNeighbourWithOtherSettingsIsHeardOnlyAboutItsRevocations() throws Exception {
    Identity stolen = ALDER.issue(LOOPBACK);
    diallersSettings = "another digest";
    shown.add(card(ALDER, "alder", List.of(), List.of(Certificates.serial(stolen.certificate()))));
    assertRefused(ALDER.issue(LOOPBACK), "alder-2", "harbor-0");
    awaitEditionsTaken(1);

    diallersSettings = SETTINGS;
    assertRefused(stolen, "alder-1", "harbor-0");
  }

  @Test
  void aFirstStartRefusesAnotherReplicasCertificate(@TempDir Path unused) throws Exception {
    for (String name : List.of("harbor.crt", "meridian.crt", "alder.crt")) {
      Files.copy(folder.resolve(name), unused.resolve(name));
    }
    NodeConfig config =
        ConfigFiles.readNode(Files.writeString(unused.resolve("node.json"), Examples.CUSTODIAN));
    Directory directory =
        new Directory(config, config.loops().getFirst(), unused, listener(_ -> {}));
    HostId self = new HostId("harbor-0");
    HARBOR
        .issue(List.of(directory.address(new HostId("harbor-1")).host()))
        .write(unused.resolve("node.crt"), unused.resolve("node.key"));

    assertThatThrownBy(() -> new NodeTls(config, self, unused, directory))
        .hasMessageContaining("copy this process's own files");

    Identity forClientsOnly = HARBOR.issue(List.of("api.example"));
    Files.writeString(unused.resolve("node.crt"), forClientsOnly.certificatePem());
    Files.writeString(unused.resolve("node.key"), forClientsOnly.keyPem());
    assertThat(new NodeTls(config, self, unused, directory).certificate())
        .isEqualTo(forClientsOnly.certificate());
  }

  private void awaitEditionsTaken(int count) throws InterruptedException {
    while (replaced.size() < count) {
      Thread.sleep(10);
    }
  }

  @Test
  @ExpectedToFail(value = "revocation-unheard", withExceptions = AssertionError.class)
  void aNeighbourThatNoSoundProcessReachesRefusesARevokedCertificate() throws Exception {
    Identity stolen = ALDER.issue(LOOPBACK);
    var _ = card(ALDER, "alder", List.of(), List.of(Certificates.serial(stolen.certificate())));

    assertRefused(stolen, "alder-1", "harbor-0");
  }

  /** A connection to the API port of a process that presents this. */
  private SSLSocket clientOf(Identity presented) throws Exception {
    Files.writeString(folder.resolve("node.key"), presented.keyPem());
    Files.writeString(folder.resolve("node.crt"), presented.certificatePem());
    NodeConfig config = ConfigFiles.readNode(folder.resolve("node.json"));
    Directory directory =
        new Directory(config, config.loops().getFirst(), folder, listener(_ -> {}));
    NodeTls tls = new NodeTls(config, new HostId("harbor-0"), folder, directory);
    Address api = freePort();
    newLoop().listen(api, tls::secure);
    return (SSLSocket) context(presented).getSocketFactory().createSocket(api.host(), api.port());
  }

  private Directory.Listener listener(Consumer<Operator> onChange) {
    return new Directory.Listener() {
      @Override
      public void save(List<Card> cards) {}

      @Override
      public void changed(Operator operator, Set<HostId> hosts) {
        replaced.add(hosts);
        onChange.accept(operator);
      }
    };
  }

  @Test
  void aClientOfTheFirstAuthorityAcceptsItsSuccessorsCertificates() throws Exception {
    Authority second = new Authority("harbor");
    Authority third = new Authority("harbor");
    Identity renewed = third.issue(LOOPBACK);
    Files.writeString(folder.resolve("node.key"), renewed.keyPem());
    Files.writeString(
        folder.resolve("node.crt"),
        Identity.pem(
            List.of(renewed.certificate(), second.endorse(third), HARBOR.endorse(second))));
    loops.removeFirst().close();
    startHost("harbor-0");

    assertThat(isAccepted(ALDER.issue(LOOPBACK), "alder-1", "harbor-0")).isTrue();
  }

  @Test
  void aSuccessorShutsOutEveryEarlierCertificateOfItsHostBeforeItIsHeard() throws Exception {
    Identity old = HARBOR.issue(LOOPBACK);
    Edition.Move move = new Edition.Move("harbor-1", freePort().toString(), 1);
    shown.add(card(HARBOR, "harbor", List.of(move), List.of()));
    try (Socket _ =
        connect(HARBOR.issue(LOOPBACK, 1, Duration.ofDays(1)), "harbor-1", "harbor-0")) {
      assertThat(received.take()).isEqualTo("harbor-1 sent 5 bytes");
    }
    assertThat(replaced).containsExactly(Set.of(new HostId("harbor-1")));
    assertRefused(old, "harbor-1", "harbor-0");
    assertThat(isAccepted(old, "harbor-2", "harbor-0")).isTrue();
  }

  @Test
  void aNeighbourCanShowOnlyItsOwnCardSignedByItsOwnAuthority() throws Exception {
    for (Card card :
        List.of(
            card(MERIDIAN, "meridian", List.of(), List.of()),
            card(new Authority("alder"), "alder", List.of(), List.of()))) {
      shown.add(card);
      try (Socket socket = connect(ALDER.issue(LOOPBACK), "alder-1", "harbor-0")) {
        awaitClosed(socket);
      }
    }
    assertThat(received).isEmpty();
    assertThat(replaced).isEmpty();
  }

  @Test
  void aLongFrameIsNotGatheredBeforeTheGreeting() throws Exception {
    SSLContext context = context(ALDER.issue(LOOPBACK));
    try (Socket socket = context.getSocketFactory().createSocket(port.host(), port.port())) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(new ByteWriter().writeInt(Network.MAX_PACKET_BYTES).toArray());
      awaitClosed(socket);
    }
  }

  @Test
  void aLongPacketThatIsStillArrivingBringsReceipts() throws Exception {
    try (Socket socket = connect(ALDER.issue(LOOPBACK), "alder-1", "harbor-0")) {
      assertThat(socket.getInputStream().read()).isZero();
      ByteWriter head = new ByteWriter().writeInt(1 << 20).writeByte(FrameKind.PACKET);
      socket.getOutputStream().write(head.toArray());
      socket.setSoTimeout(100);
      boolean receipt = false;
      while (!receipt) {
        socket.getOutputStream().write(0);
        try {
          receipt = socket.getInputStream().read() == 0;
        } catch (SocketTimeoutException _) {
          assertThat(socket.isClosed()).isFalse();
        }
      }
    }
  }

  @Test
  void noCertificateIsRefused() throws Exception {
    assertRefused(null, "alder-1", "harbor-0");
  }

  @Test
  void aStrangerIsRefusedEvenWithANeighboursNameInItsCertificate() throws Exception {
    assertRefused(new Authority("birch").issue(LOOPBACK), "birch-0", "harbor-0");
    assertRefused(new Authority("alder").issue(LOOPBACK), "alder-1", "harbor-0");
  }

  @Test
  void aNeighbourCannotClaimToBeAnotherOrOneOfOurReplicas() throws Exception {
    assertRefused(ALDER.issue(LOOPBACK), "meridian-0", "harbor-0");
    assertRefused(ALDER.issue(LOOPBACK), "harbor-1", "harbor-0");
  }

  @Test
  void aReplicaWithOtherSettingsIsRefused() throws Exception {
    diallersSettings = "another digest";

    assertRefused(HARBOR.issue(LOOPBACK), "harbor-1", "harbor-0");
  }

  @Test
  void aConnectionMeantForAnotherHostIsRefused() throws Exception {
    assertRefused(ALDER.issue(LOOPBACK), "alder-1", "harbor-2");
  }

  @Test
  void nothingIsSentToAnAddressWhereAnotherOperatorAnswers() throws Exception {
    // It would be accepted under that name, so only the sender's own check stands in the way.
    loops.removeFirst().close();
    startHost("alder-0");
    Sender sender = new Sender("alder-0");

    assertThat(sender.sendUntilReceived(10)).isNull();
  }

  @Test
  void theLongestPacketArrivesAndTheSenderReconnects() throws Exception {
    Sender sender = new Sender("harbor-0");
    sender.send(Network.MAX_PACKET_BYTES);
    assertThat(received.take()).isEqualTo("harbor-1 sent " + Network.MAX_PACKET_BYTES + " bytes");

    loops.removeFirst().close();
    startHost("harbor-0");

    assertThat(sender.sendUntilReceived(400)).isEqualTo("harbor-1 sent 1 bytes");
  }

  @Test
  void aHostWithNothingToSayIsConnectedBeforeItHas() throws Exception {
    Sender quiet = new Sender("harbor-0");

    quiet.network.listen(freePort(), (_, _) -> {});

    while (!quiet.loop.executor().submit(() -> quiet.network.reaches(quiet.to)).get()) {
      Thread.sleep(50);
    }
    assertThat(received).isEmpty();
  }

  @Test
  void shortAndLongPacketsArriveWholeAndInOrderThroughAFullSocket() throws Exception {
    loops.removeFirst().close();
    BlockingQueue<byte[]> packets = new LinkedBlockingQueue<>();
    EventLoop receiver = newLoop();
    network("harbor-0", receiver, new HostId("harbor-0"))
        .listen(port, (_, packet) -> packets.add(packet));
    Sender sender = new Sender("harbor-0");
    sender.send(1);
    assertThat(packets.take()).hasSize(1);
    while (!sender.loop.executor().submit(() -> sender.network.reaches(sender.to)).get()) {
      Thread.sleep(10);
    }
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 2_600; i++) {
      // The socket fills during a short packet. Long ones follow, and then a trickle of both.
      sent.add(new byte[random.nextInt(i > 2_000 && i % 20 == 0 ? 40_000 : 8_000)]);
      random.nextBytes(sent.getLast());
    }

    Semaphore sentAll = new Semaphore(0);
    receiver.socketLoop().executor().execute(sentAll::acquireUninterruptibly);
    sender
        .loop
        .executor()
        .execute(() -> {
          sent.subList(0, 2_300).forEach(packet -> sender.network.send(sender.to, packet));
          sentAll.release();
        });
    for (int i = 0; i < sent.size(); i++) {
      byte[] packet = sent.get(i);
      if (i >= 2_300) {
        sender.loop.executor().execute(() -> sender.network.send(sender.to, packet));
      }
      assertThat(packets.take()).isEqualTo(packet);
    }
  }

  private final class Sender {
    private final EventLoop loop = newLoop();
    private final HostId to;
    private final PeerNetwork network;

    Sender(String to) throws IOException {
      this.to = new HostId(to);
      network = network("harbor-1", loop, this.to);
    }

    void send(int bytes) {
      loop.executor().execute(() -> network.send(to, new byte[bytes]));
    }

    String sendUntilReceived(int tries) throws InterruptedException {
      String heard = null;
      for (int i = 0; i < tries && heard == null; i++) {
        send(1);
        heard = received.poll(100, TimeUnit.MILLISECONDS);
      }
      return heard;
    }
  }

  private void startHost(String name) throws IOException {
    network(name, newLoop(), new HostId(name))
        .listen(port, (from, packet) -> received.add(from + " sent " + packet.length + " bytes"));
  }

  /** {@code listening} is at the test's port, and nobody is at any other host's. */
  private PeerNetwork network(String name, EventLoop loop, HostId listening) throws IOException {
    String text =
        Examples.CUSTODIAN
            .replaceAll("(\\w+\\.example|\\[::1]):\\d+", freePort().toString())
            .replaceAll("\"" + listening + "\": \"[^\"]+", "\"" + listening + "\": \"" + port);
    NodeConfig config = ConfigFiles.readNode(Files.writeString(folder.resolve("node.json"), text));
    AtomicReference<PeerNetwork> network = new AtomicReference<>();
    Directory.Listener listener = listener(operator -> network.get().review(operator));
    Directory directory = new Directory(config, config.loops().getFirst(), folder, listener);
    HostId self = new HostId(name);
    NodeTls tls = new NodeTls(config, self, folder, directory);
    network.set(
        new PeerNetwork(
            self,
            directory,
            new Passes(directory, new Known(folder), Map.of()),
            _ -> SETTINGS,
            loop,
            tls));
    return network.get();
  }

  private EventLoop newLoop() {
    loops.add(startLoop(error -> received.add(error.toString())));
    return loops.getLast();
  }

  EventLoop startLoop(Consumer<Throwable> onFailure) {
    return new EventLoop("test", new SystemClock(), onFailure);
  }

  private void assertRefused(Identity identity, String from, String to) throws Exception {
    assertThat(isAccepted(identity, from, to)).isFalse();
    assertThat(received).isEmpty();
  }

  /** An accepted connection gets a receipt. */
  private boolean isAccepted(Identity identity, String from, String to) throws Exception {
    try (Socket socket = connect(identity, from, to)) {
      return socket.getInputStream().read() >= 0;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Greets, shows any cards and sends one packet. */
  private Socket connect(Identity identity, String from, String to) throws Exception {
    SSLContext context = resuming != null ? resuming : context(identity);
    Socket socket = context.getSocketFactory().createSocket(port.host(), port.port());
    ByteWriter out = new ByteWriter();
    out.writeBytes(new Hello(new HostId(from), new HostId(to), diallersSettings).encode());
    shown.forEach(card -> frame(out, FrameKind.CARD, Json.MAPPER.writeValueAsBytes(card)));
    frame(out, FrameKind.PACKET, "claim".getBytes(UTF_8));
    socket.getOutputStream().write(out.toArray());
    shown.clear();
    return socket;
  }

  private SSLContext context(Identity identity) throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {new Presenting(identity)}, trustingHarbor(), null);
    return context;
  }

  private static void frame(ByteWriter out, byte kind, byte[] body) {
    out.writeInt(1 + body.length).writeByte(kind).writeRaw(body, 0, body.length);
  }

  private static Card card(
      Authority signer, String operator, List<Edition.Move> moves, List<String> revoked) {
    List<String> authorities = List.of(Certificates.encode(signer.identity().certificate()));
    return Card.blank(operator).with(signer.sign(new Edition(1, authorities, moves, revoked, "")));
  }

  private static void awaitClosed(Socket socket) {
    try {
      socket.getInputStream().readAllBytes();
    } catch (IOException reset) {
      assertThat(reset).isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  private static TrustManager[] trustingHarbor() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("harbor", HARBOR.identity().certificate());
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return factory.getTrustManagers();
  }

  private static Address freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Address.loopback(socket.getLocalPort());
    }
  }

  /** Presents its certificate whatever the server asks for, and notes what that was. */
  private final class Presenting extends X509ExtendedKeyManager {
    private final Identity identity;

    Presenting(Identity identity) {
      this.identity = identity;
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      authoritiesNamed.addAll(issuers == null ? List.of() : List.of(issuers));
      return identity != null && List.of(types).contains("EC") ? "only" : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      fullHandshakes++;
      return new X509Certificate[] {identity.certificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return identity.key();
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }
  }
}
