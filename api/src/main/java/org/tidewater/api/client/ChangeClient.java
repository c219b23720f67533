package org.tidewater.api.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.StatusChange;
import tools.jackson.databind.ObjectReader;

/** A client's feed of changes: each new status, outcome and allegement, in one numbered order. */
public final class ChangeClient {
  private static final ObjectReader PAGE = Json.MAPPER.readerFor(StatusChange.Page.class);
  private static final ObjectReader CHANGE = Json.MAPPER.readerFor(StatusChange.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);

  /** The largest block's state is one line. */
  private static final int MAX_LINE_BYTES = 8 << 20;

  /** Takes a change's ISO 20022 messages. A block has several, and a move has none. */
  public interface MessageListener {
    void accept(long number, List<String> messages);
  }

  private final LedgerClient ledger;

  ChangeClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Has the ledger keep them from now on, and gives a cursor that follows all there are so far. */
  public CompletableFuture<Long> start() {
    return ledger
        .<Done>postAfresh("changes/start", Map.of(), DONE)
        .thenCompose(_ -> page(null, 1))
        .thenApply(StatusChange.Page::last);
  }

  /** The ledger forgets those that it has. It fails with {@code not_found} if they are not kept. */
  public CompletableFuture<Done> stop() {
    return page(null, 1)
        .thenCompose(seen ->
            ledger.post(
                new Query("changes/stop")
                    .with("changes_revision", seen.changesRevision())
                    .toString(),
                Map.of(),
                DONE));
  }

  /** With null, from the oldest that is kept. */
  public CompletableFuture<StatusChange.Page> page(@Nullable Long after, int limit) {
    Query query = new Query("changes").with("after", after).with("limit", limit);
    return ledger.get(Session.Lane.LOOKUPS, query.toString(), PAGE);
  }

  /** Gives the listener each change after that number, once and in order, across any failover. */
  public Subscription follow(long after, Consumer<StatusChange> listener) {
    return follow(
        "changes/stream", after, (_, data) -> listener.accept(CHANGE.readValue(data.getFirst())));
  }

  /** The same as sese.024, sese.025, sese.028 and sese.029 messages. */
  public Subscription followInIso(long after, MessageListener listener) {
    return follow("changes/stream?iso=true", after, listener);
  }

  private Subscription follow(String path, long after, MessageListener listener) {
    return ledger.follow(
        after, new Subscription.Kind(path, MAX_LINE_BYTES, () -> new Events(listener)::read));
  }

  /** Reads one connection's server-sent events, which may end in any piece. */
  private static final class Events {
    private final MessageListener listener;
    private final List<String> data = new ArrayList<>();
    private long id = -1;

    Events(MessageListener listener) {
      this.listener = listener;
    }

    List<Subscription.Item> read(String lines) {
      List<Subscription.Item> whole = new ArrayList<>();
      for (String line : lines.lines().toList()) {
        if (line.startsWith("id: ")) {
          id = Long.parseLong(line.substring("id: ".length()));
        } else if (line.startsWith("data: ")) {
          data.add(line.substring("data: ".length()));
        } else if (line.isEmpty() && id >= 0) {
          long number = id;
          List<String> its = List.copyOf(data);
          whole.add(new Subscription.Item(number, () -> listener.accept(number, its)));
          data.clear();
          id = -1;
        }
      }
      return whole;
    }
  }
}
