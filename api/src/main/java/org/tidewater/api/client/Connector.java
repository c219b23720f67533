package org.tidewater.api.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** Threads and TLS contexts that any number of clients share. Each client lives on one thread. */
public final class Connector implements AutoCloseable {
  private final EventLoopGroup loops;
  private final Map<Path, SslContext> contexts = new ConcurrentHashMap<>();
  private final Set<LedgerClient> clients = ConcurrentHashMap.newKeySet();

  public Connector(int threads) {
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("tidewater-client", true), NioIoHandler.newFactory());
  }

  public LedgerClient client(ClientProfile profile) {
    return client(profile, ClientOptions.DEFAULT);
  }

  /** Connects on first use. */
  public LedgerClient client(ClientProfile profile, ClientOptions options) {
    SslContext tls = contexts.computeIfAbsent(profile.caFile(), Connector::trusting);
    LedgerClient client =
        new LedgerClient(new Session(loops.next(), tls, profile, options), clients::remove);
    clients.add(client);
    return client;
  }

  /** Closes every client too. Not to be called from a client's callback. */
  @Override
  public void close() {
    clients.forEach(LedgerClient::close);
    var _ = loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static SslContext trusting(Path caFile) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(caFile.toFile())
          .endpointIdentificationAlgorithm("HTTPS")
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot read a PEM certificate from " + caFile, e);
    }
  }
}
