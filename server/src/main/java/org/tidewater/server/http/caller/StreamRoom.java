package org.tidewater.server.http.caller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.ClientId;

/** Bounds one replica's event streams, and tells them of new events. It is used on the loop. */
public final class StreamRoom {
  private static final int MAX_STREAMS = 256;
  private static final int MAX_STREAMS_OF_A_DESK = 16;

  private record Lead(Object stream, boolean keepsUp) {}

  private record Listener(ClientId client, Runnable onEvents) {}

  private final List<Listener> streams = new CopyOnWriteArrayList<>();
  private final Map<ClientId, Lead> leads = new HashMap<>();

  /**
   * Whether this is the one stream of that client whose new events take no turns. The first to ask
   * is, until it is behind and another keeps up.
   */
  public boolean leads(ClientId client, Object stream, boolean keepsUp) {
    Lead lead = leads.get(client);
    if (lead != null && !lead.stream.equals(stream) && (lead.keepsUp || !keepsUp)) {
      return false;
    }
    leads.put(client, new Lead(stream, keepsUp));
    return true;
  }

  public void giveWay(ClientId client, Object stream) {
    leads.computeIfPresent(client, (_, lead) -> lead.stream.equals(stream) ? null : lead);
  }

  public void requireRoom(Caller caller) {
    if (!caller.subtree().isWhole()
        && streams.stream().filter(stream -> stream.client.equals(caller.client())).count()
            >= MAX_STREAMS_OF_A_DESK) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          null,
          "this client already has " + MAX_STREAMS_OF_A_DESK + " event streams at this replica");
    }
    if (streams.size() >= MAX_STREAMS) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          null,
          "this replica already serves " + MAX_STREAMS + " event streams");
    }
  }

  /** Gives the step that leaves again. */
  public Runnable enter(Caller caller, Runnable onEvents) {
    Listener listener = new Listener(caller.client(), onEvents);
    streams.add(listener);
    return () -> streams.remove(listener);
  }

  void announceEvents() {
    streams.forEach(stream -> stream.onEvents.run());
  }
}
