package org.tidewater.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Examples;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.tls.NodeTls;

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
  private NodeTls tls;
  private Address port;
  private Address unused;

  @BeforeEach
  void listen() throws IOException {
    HARBOR.issue(LOOPBACK).write(folder.resolve("node.crt"), folder.resolve("node.key"));
    for (var ca : Map.of("harbor", HARBOR, "meridian", MERIDIAN, "alder", ALDER).entrySet()) {
      Files.writeString(
          folder.resolve(ca.getKey() + ".crt"), ca.getValue().identity().certificatePem());
    }
    Path config = Files.writeString(folder.resolve("node.json"), Examples.CUSTODIAN);
    tls = new NodeTls(ConfigFiles.readNode(config), folder);
    port = freePort();
    unused = freePort();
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

  private final class Sender {
    private final EventLoop loop = newLoop();
    private final HostId to;
    private final PeerNetwork network;

    Sender(String to) {
      this.to = new HostId(to);
      network =
          new PeerNetwork(
              new HostId("harbor-1"), Map.of(this.to, new Peer(port, SETTINGS)), loop, tls);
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
    Peer silent = new Peer(unused, SETTINGS);
    Map<HostId, Peer> peers =
        Map.of(
            new HostId("harbor-1"), silent,
            new HostId("alder-1"), silent,
            new HostId("meridian-0"), silent);
    new PeerNetwork(new HostId(name), peers, newLoop(), tls)
        .listen(port, (from, packet) -> received.add(from + " sent " + packet.length + " bytes"));
  }

  private EventLoop newLoop() {
    loops.add(new EventLoop("test", new SystemClock(), error -> received.add(error.toString())));
    return loops.getLast();
  }

  private void assertRefused(Identity identity, String from, String to) throws Exception {
    assertThat(isAccepted(identity, from, to)).isFalse();
    assertThat(received).isEmpty();
  }

  /** Greets and sends one packet. An accepted connection gets a heartbeat. */
  private boolean isAccepted(Identity identity, String from, String to) throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {new Presenting(identity)}, trustingHarbor(), null);
    try (Socket socket = context.getSocketFactory().createSocket(port.host(), port.port())) {
      try {
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        byte[] hello = new Hello(new HostId(from), new HostId(to), diallersSettings).encode();
        for (byte[] frame : List.of(hello, "claim".getBytes(UTF_8))) {
          out.writeInt(frame.length);
          out.write(frame);
        }
        return socket.getInputStream().read() >= 0;
      } catch (IOException refused) {
        return false;
      }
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
