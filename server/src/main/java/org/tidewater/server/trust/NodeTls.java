package org.tidewater.server.trust;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigException;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.loop.SocketBuffers;

/** One host's TLS 1.3 contexts. A new certificate serves the connections that are made after it. */
public final class NodeTls {
  private static final String PROTOCOL = "TLSv1.3";

  // A handshake takes milliseconds, and anybody can ask for one, so none is worked out on a loop.
  public static final Executor PEER_HANDSHAKES = oneThread("handshakes-of-peers");
  private static final Executor CLIENT_HANDSHAKES = oneThread("handshakes-of-clients");

  /** A site that returns has a hub dial hundreds at once. No stranger's call delays these. */
  public static final Executor OWN_HANDSHAKES = oneThread("handshakes-of-own-calls");

  /** A Java server takes no more from whoever dials it. */
  private static final int MAX_PEER_CHAIN = 8;

  private record Contexts(
      X509Certificate certificate, SslContext accepting, SslContext dialling, SslContext api) {}

  private final HostId host;
  private final Path certificateFile;
  private final Path keyFile;
  private final Directory directory;
  private final Known known;

  /** The machines of this operator's hosts. */
  private final Set<String> siblings;

  private volatile Contexts contexts;

  /** Reads the files that the configuration names, relative to {@code folder}. */
  public NodeTls(NodeConfig config, HostId host, Path folder, Directory directory)
      throws IOException {
    this(config.certificate(), config.privateKey(), host, folder, directory);
  }

  public NodeTls(
      String certificate, String privateKey, HostId host, Path folder, Directory directory)
      throws IOException {
    this.host = host;
    this.directory = directory;
    known = new Known(folder);
    siblings = new TreeSet<>();
    directory.hostsOf(directory.own().name()).forEach(each -> siblings.add(machineOf(each)));
    certificateFile = folder.resolve(certificate);
    keyFile = folder.resolve(privateKey);
    contexts = load();
  }

  private static Executor oneThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  /** Reads the files again, on any thread. If they will not do, the old certificate stays. */
  public void reload() throws IOException {
    contexts = load();
  }

  private Contexts load() throws IOException {
    List<X509Certificate> chain = PemFiles.read(certificateFile);
    String fault = faultIn(chain);
    if (fault != null) {
      throw new ConfigException(certificateFile, "certificate: " + fault, null);
    }
    if (Files.getPosixFilePermissions(keyFile).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigException(
          keyFile, "privateKey: every user can read this key; run chmod 600 on it", null);
    }
    PrivateKey key = PemFiles.readKey(keyFile, chain.getFirst());
    checkNames(
        Certificates.names(chain.getFirst()).stream()
            .map(NodeTls::canonical)
            .collect(Collectors.toCollection(TreeSet::new)));
    OperatorTrust trust = new OperatorTrust(directory);
    SslContextBuilder server =
        SslContextBuilder.forServer(key, chain).protocols(PROTOCOL).trustManager(trust);
    SslContext api = server.build();
    SslContext dialling =
        SslContextBuilder.forClient()
            .keyManager(key, chain.stream().limit(MAX_PEER_CHAIN).toList())
            .protocols(PROTOCOL)
            .trustManager(trust)
            .endpointIdentificationAlgorithm(null)
            .build();
    return new Contexts(
        chain.getFirst(), server.clientAuth(ClientAuth.REQUIRE).build(), dialling, api);
  }

  /**
   * A sound certificate may have only a name that clients use, which nothing here lists. So it must
   * share one with the last that was presented, and a first must not be plainly another replica's.
   */
  private void checkNames(Set<String> names) throws IOException {
    Set<String> before = known.namesOf(host);
    boolean foreign =
        before.isEmpty()
            ? !Collections.disjoint(names, siblings)
            : Collections.disjoint(names, before);
    if (foreign && !names.contains(machineOf(host))) {
      throw new ConfigException(
          certificateFile,
          "certificate: it is for %s, so no client could reach %s; copy this process's own files%s"
              .formatted(
                  String.join(", ", names),
                  host,
                  before.isEmpty()
                      ? ""
                      : ", or if it has a new name, delete " + known.namesFile(host)),
          null);
    }
    known.keepNames(host, names);
  }

  private String machineOf(HostId each) {
    return canonical(directory.address(each).host());
  }

  /** An IPv6 address has many spellings. */
  private static String canonical(String name) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(name);
    return address == null ? name.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }

  private @Nullable String faultIn(List<X509Certificate> chain) {
    Operator own = directory.own();
    X509Certificate certificate = chain.getFirst();
    String renew = "; issue another with 'tidewater certificate renew'";
    if (own.hasReplaced(host, certificate)) {
      return "another machine has replaced " + host + ", so this one must stay stopped";
    } else if (own.hasRevoked(certificate)) {
      return "it has been revoked" + renew;
    } else if (!own.hasSigned(chain)) {
      return "it is out of date, or not from a present authority of " + own.name() + renew;
    } else if (Certificates.edition(certificate) > own.card().number()) {
      // Without the card, a replacement could not tell its peers to shut its predecessor out.
      return "it is newer than the card here; copy " + Cards.GIVEN + " along with it";
    }
    return null;
  }

  /** For the peer port. It demands a certificate of this operator or of a neighbour's. */
  public SslContext accepting() {
    return contexts.accepting();
  }

  public SslContext dialling() {
    return contexts.dialling();
  }

  /** For the API port. The connection ends when the certificate that it was shown does. */
  public ChannelPipeline secure(Channel client) {
    Contexts now = contexts;
    closeAt(client, now.certificate().getNotAfter().toInstant());
    client.config().setAllocator(SocketBuffers.OF_CLIENTS);
    return client.pipeline().addLast(now.api().newHandler(client.alloc(), CLIENT_HANDSHAKES));
  }

  /** The one that this process presents now. */
  public X509Certificate certificate() {
    return contexts.certificate();
  }

  /** When that certificate runs out. */
  public Instant expiry() {
    return certificate().getNotAfter().toInstant();
  }

  /** Whether the other end of a connection may speak for that host, as things stand now. */
  public boolean speaksFor(Channel channel, HostId peer) {
    return directory.speaksFor(peerChain(channel), peer);
  }

  /** TLS looks at a certificate's dates only in the handshake, and a connection can last years. */
  public static void closeAtExpiry(Channel channel) {
    closeAt(channel, peerChain(channel).getFirst().getNotAfter().toInstant());
  }

  private static void closeAt(Channel channel, Instant expiry) {
    long leftMillis = Duration.between(Instant.now(), expiry).toMillis();
    Runnable close =
        () -> {
          var _ = channel.close();
        };
    Future<?> timer = channel.eventLoop().schedule(close, leftMillis, TimeUnit.MILLISECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Empty if the other end has proved nothing. */
  private static List<X509Certificate> peerChain(Channel channel) {
    SslHandler ssl = channel.pipeline().get(SslHandler.class);
    try {
      return ssl == null
          ? List.of()
          : Stream.of(ssl.engine().getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList();
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }
}
