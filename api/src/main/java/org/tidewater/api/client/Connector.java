package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.tidewater.api.operator.Certificates;

/** Threads and TLS contexts that any number of clients share. Each client lives on one thread. */
public final class Connector implements AutoCloseable {
  /** A CA file may hold other blocks and text. Tools call a certificate TRUSTED or X509 too. */
  private static final Pattern PEM =
      Pattern.compile("-BEGIN [^-\\n]*CERTIFICATE[^-\\n]*-+([^-]+)-+END");

  private record CaFile(Path path, String pem) {}

  private final EventLoopGroup loops;

  /** By the text of the file, so that a new client trusts what the file says now. */
  private final Map<String, SslContext> contexts = new ConcurrentHashMap<>();

  private final Map<CaFile, Revocations> revocations = new ConcurrentHashMap<>();

  private final Set<LedgerClient> clients = ConcurrentHashMap.newKeySet();

  public Connector(int threads) {
    this(
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("tidewater-client", true),
            NioIoHandler.newFactory()));
  }

  /** Takes over NIO loops of the caller's. Their clock times every call, and closing stops them. */
  public Connector(EventLoopGroup loops) {
    this.loops = loops;
  }

  public LedgerClient client(ClientProfile profile) {
    return client(profile, ClientOptions.DEFAULT);
  }

  /** Connects on first use. */
  public LedgerClient client(ClientProfile profile, ClientOptions options) {
    CaFile ca = read(profile.caFile());
    SslContext tls = contexts.computeIfAbsent(ca.pem, _ -> trusting(ca));
    Revocations revoked =
        revocations.computeIfAbsent(ca, _ -> new Revocations(ca.path, authoritiesIn(ca)));
    revoked.recall();
    LedgerClient client =
        new LedgerClient(
            new Session(loops.next(), tls, revoked, profile, options), clients::remove);
    clients.add(client);
    return client;
  }

  /** Closes every client too. Not to be called from a client's callback. */
  @Override
  public void close() {
    clients.forEach(LedgerClient::close);
    var _ = loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static CaFile read(Path file) {
    try {
      return new CaFile(file, Files.readString(file, ISO_8859_1));
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  private static SslContext trusting(CaFile ca) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(authoritiesIn(ca))
          .endpointIdentificationAlgorithm("HTTPS")
          .protocols("TLSv1.3")
          .build();
    } catch (IOException e) {
      throw unreadable(ca.path, e);
    }
  }

  /**
   * TLS and revocations go by this one list. A replica's own certificate is left out: TLS would
   * accept it, and no revocation could be verified by it.
   */
  private static List<X509Certificate> authoritiesIn(CaFile ca) {
    List<X509Certificate> authorities;
    try {
      authorities =
          PEM.matcher(ca.pem)
              .results()
              .map(block -> Certificates.decode(block.group(1).replaceAll("\\s", "")))
              .filter(
                  each -> each.getBasicConstraints() >= 0 || Certificates.isIssuedBy(each, each))
              .toList();
    } catch (IllegalArgumentException e) {
      throw unreadable(ca.path, e);
    }
    if (authorities.isEmpty()) {
      throw new IllegalArgumentException(
          "cannot read a PEM certificate from " + ca.path + ": it holds no authority");
    }
    return authorities;
  }

  private static IllegalArgumentException unreadable(Path file, Exception cause) {
    return new IllegalArgumentException("cannot read a PEM certificate from " + file, cause);
  }
}
