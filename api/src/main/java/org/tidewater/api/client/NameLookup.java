package org.tidewater.api.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** Asks the system's resolver, which blocks, on other threads than the loops that clients share. */
final class NameLookup extends InetNameResolver {
  static final AddressResolverGroup<InetSocketAddress> GROUP =
      new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
          return new NameLookup(loop).asAddressResolver();
        }
      };

  /** Unbounded, or slow names could queue ahead of a quick one. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tidewater-lookup", true));

  private NameLookup(EventExecutor loop) {
    super(loop);
  }

  @Override
  protected void doResolve(String name, Promise<InetAddress> promise) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      promise.trySuccess(literal);
    } else {
      lookUp(() -> InetAddress.getByName(name), promise);
    }
  }

  @Override
  protected void doResolveAll(String name, Promise<List<InetAddress>> promise) {
    lookUp(() -> List.of(InetAddress.getAllByName(name)), promise);
  }

  private <T> void lookUp(Callable<T> query, Promise<T> promise) {
    THREADS.execute(() -> {
      try {
        T found = query.call();
        onLoop(() -> promise.trySuccess(found));
      } catch (Exception e) {
        onLoop(() -> promise.tryFailure(e));
      }
    });
  }

  private void onLoop(Runnable step) {
    try {
      executor().execute(step);
    } catch (RejectedExecutionException _) {
      // The connector was closed meanwhile, and nobody is waiting.
    }
  }
}
