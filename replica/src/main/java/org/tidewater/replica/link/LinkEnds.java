package org.tidewater.replica.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryWeight;

/** A leader's ends of all its ledger's links. */
public final class LinkEnds {
  private final Map<LedgerName, LinkEnd> byNeighbour = new HashMap<>();
  private final List<LinkEnd> ends = new ArrayList<>();
  private int nextToServe;
  private boolean needsEntry;
  private long messagesWaiting;
  private boolean awaitsAcknowledgement;

  /** Announces the new leader to every neighbour. */
  public LinkEnds(LedgerReader ledger, Map<LedgerName, LinkCarrier> carriers, boolean cleared) {
    carriers.forEach((neighbour, carrier) -> add(ledger, neighbour, carrier, cleared));
  }

  /** {@code cleared} says whether the keeper is known to have all that is applied. */
  public void add(LedgerReader ledger, LedgerName neighbour, LinkCarrier carrier, boolean cleared) {
    LinkEnd end = new LinkEnd(ledger, ledger.links().get(neighbour), carrier, cleared);
    byNeighbour.put(neighbour, end);
    ends.add(end);
  }

  public LinkEnd to(LedgerName neighbour) {
    LinkEnd end = Objects.requireNonNull(byNeighbour.get(neighbour));
    end.followRestart();
    return end;
  }

  /** Sends all that is due from the entries that may leave, and returns when more will be. */
  public long step(long applied, long cleared, long released, long nowMillis) {
    long due = Long.MAX_VALUE;
    needsEntry = false;
    messagesWaiting = 0;
    awaitsAcknowledgement = false;
    for (LinkEnd end : ends) {
      due = Math.min(due, end.stepIfDue(applied, cleared, released, nowMillis));
      needsEntry |= end.needsEntry(nowMillis);
      messagesWaiting += end.messagesWaiting();
      awaitsAcknowledgement |= end.wasUnacknowledged();
    }
    return due;
  }

  /** As of the last {@link #step}, as are the next two. */
  public boolean needsEntry() {
    return needsEntry;
  }

  public long messagesWaiting() {
    return messagesWaiting;
  }

  public boolean awaitsAcknowledgement() {
    return awaitsAcknowledgement;
  }

  /** Fills an entry from the links in turn, so that no neighbour can crowd out another. */
  public void contribute(EntryBody body, EntryWeight weight, long nowMillis) {
    ends.forEach(end -> end.contributeState(body));
    int drained = 0;
    while (drained < ends.size() && !body.isFull() && !weight.isFull()) {
      drained = ends.get(nextToServe).contribute(body, weight, nowMillis) ? 0 : drained + 1;
      nextToServe = (nextToServe + 1) % ends.size();
    }
  }
}
