package org.tidewater.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Answers for two made-up names, and leaves the rest to the system. */
public final class StubResolver extends InetAddressResolverProvider {
  /** As a Debian machine resolves its own name. */
  public static final String OWN_NAME = "own.invalid";

  /** A look-up of it completes {@link #ASKED}, and then waits for {@link #ANSWER}. */
  public static final String SLOW_NAME = "slow.invalid";

  public static final CompletableFuture<Void> ASKED = new CompletableFuture<>();
  public static final CompletableFuture<Void> ANSWER = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver system = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String name, LookupPolicy policy)
          throws UnknownHostException {
        if (name.equals(SLOW_NAME)) {
          ASKED.complete(null);
          ANSWER.join();
          throw new UnknownHostException(name);
        }
        return name.equals(OWN_NAME)
            ? Stream.of(InetAddress.getByAddress(name, new byte[] {127, 0, 1, 1}))
            : system.lookupByName(name, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return system.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "stub";
  }
}
