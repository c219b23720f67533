package org.tidewater.network.client;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.Subscription;
import org.tidewater.api.json.Outcome;
import org.tidewater.protocol.value.LedgerName;

/**
 * One client and one event stream for each ledger, shared by every job that drives the network. A
 * job claims a prefix for its references, and hears the outcomes that carry it.
 */
public final class Clients implements AutoCloseable {
  private static final char PREFIX_END = '-';
  private static final int HANDSHAKES_AT_ONCE = 32;

  /** Starts from the time, so that an earlier run's references are not used again. */
  private static final AtomicLong NEXT_PREFIX = new AtomicLong(System.currentTimeMillis() * 1_000);

  private final Function<LedgerName, LedgerClient> connect;
  private final Map<LedgerName, LedgerClient> clients = new ConcurrentHashMap<>();
  private final Map<LedgerName, Subscription> streams = new ConcurrentHashMap<>();
  private final Map<String, Consumer<Outcome>> listeners = new ConcurrentHashMap<>();
  private final Set<LedgerName> goingBack = ConcurrentHashMap.newKeySet();
  private volatile @Nullable RuntimeException brokenStream;

  /** {@code connect} is asked once for each ledger, and its owner closes the clients. */
  public Clients(Function<LedgerName, LedgerClient> connect) {
    this.connect = connect;
  }

  public LedgerClient of(LedgerName ledger) {
    return clients.computeIfAbsent(ledger, connect);
  }

  /** Waits for one call, and names the ledger if it fails. */
  public <T> T call(LedgerName ledger, Function<LedgerClient, CompletableFuture<T>> request) {
    try {
      return request.apply(of(ledger)).join();
    } catch (CompletionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IllegalStateException(ledger + ": " + cause.getMessage(), e);
    }
  }

  /** Connects to these ledgers, and listens to their outcomes from now until {@link #close}. */
  public synchronized void follow(Collection<LedgerName> ledgers) {
    Parallel.forEach(
        ledgers.stream().distinct().filter(ledger -> !streams.containsKey(ledger)).toList(),
        HANDSHAKES_AT_ONCE,
        this::openStream);
  }

  /** The listener runs on the clients' event loops, which it must not block. */
  public Job startJob(Consumer<Outcome> listener) {
    String prefix = Long.toString(NEXT_PREFIX.getAndIncrement(), Character.MAX_RADIX) + PREFIX_END;
    listeners.put(prefix, listener);
    return new Job(prefix);
  }

  /** Throws if an event stream has ended for good, because outcomes would then be missed. */
  public void checkStreams() {
    RuntimeException broken = brokenStream;
    if (broken != null) {
      throw broken;
    }
  }

  /** This ledger is about to lose events, so its stream may end once. */
  public void expectToLose(LedgerName ledger) {
    goingBack.add(ledger);
  }

  /** Listens to it again from now, if it was followed. */
  public void followAgain(LedgerName ledger) {
    Subscription old = streams.remove(ledger);
    if (old != null) {
      old.close();
      openStream(ledger);
    }
  }

  /** Ends every event stream, until {@link #follow} is called again. */
  public void unfollow() {
    streams.values().forEach(Subscription::close);
    streams.clear();
  }

  @Override
  public void close() {
    unfollow();
  }

  private void openStream(LedgerName ledger) {
    call(ledger, LedgerClient::ready);
    long last = call(ledger, client -> client.status(false)).lastEvent();
    Subscription stream = of(ledger).follow(last, this::route);
    streams.put(ledger, stream);
    var _ =
        stream
            .ended()
            .exceptionally(cause -> {
              String message = ledger + ": the event stream ended: " + cause.getMessage();
              if (!goingBack.remove(ledger)) {
                brokenStream = new IllegalStateException(message, cause);
              }
              return null;
            });
  }

  private void route(Outcome outcome) {
    String reference = outcome.reference();
    Consumer<Outcome> listener =
        listeners.get(reference.substring(0, reference.indexOf(PREFIX_END) + 1));
    if (listener != null) {
      listener.accept(outcome);
    }
  }

  /** A set of numbered references, which no other job uses. */
  public final class Job implements AutoCloseable {
    private final String prefix;

    private Job(String prefix) {
      this.prefix = prefix;
    }

    public String reference(int number) {
      return prefix + number;
    }

    public int number(String reference) {
      return Integer.parseInt(reference, prefix.length(), reference.length(), 10);
    }

    @Override
    public void close() {
      listeners.remove(prefix);
    }
  }
}
