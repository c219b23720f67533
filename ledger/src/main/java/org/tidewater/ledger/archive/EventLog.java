package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.tidewater.ledger.archive.Clients.Client;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.Notices.Notice;

/** Numbers each client's outcomes as its events, and finds them again by number. */
public final class EventLog {
  /** So that a step is short even if each event lies on a page of its own. */
  private static final int BYTES_PER_STEP = 256 << 10;

  /** A client's first event on each page is in the index, and then one in so many. */
  private static final int EVENTS_PER_KEY = 16;

  private final Clients clients;
  private final Outcomes recent;
  private final Keys keys;
  private final int pageBytes;
  private final NewestOutcomes newest = new NewestOutcomes();

  /** The number after which events have gone on since the latest restore, or 0. */
  private long base;

  EventLog(Clients clients, Outcomes recent, Keys keys, int pageBytes) {
    this.clients = clients;
    this.recent = recent;
    this.keys = keys;
    this.pageBytes = pageBytes;
  }

  /** No number above this was given out before the latest restore. */
  public long base() {
    return base;
  }

  void goOnAfter(long number) {
    base = Math.max(base, number);
  }

  /** Notes an outcome that has just been put on this page. */
  void add(Client client, boolean jumped, Ending ending, long page, long nowMillis) {
    index(client, client.events.last(), jumped, page);
    newest.add(client.id, client.events.last(), ending, nowMillis);
  }

  void index(Client client, long event, boolean jumped, long page) {
    if (page != client.lastPage || jumped || event % EVENTS_PER_KEY == 0) {
      recent.index().add(keys.ofEvent(client.number, event), page);
    }
    if (page != client.lastPage) {
      client.lastPage = page;
      client.firstOnLastPage = event;
    }
  }

  public Events after(ClientId id, long after, int limit) {
    return after(id, after, limit, Integer.MAX_VALUE);
  }

  /** The first of those events: as many as a few pages hold. */
  public Events someAfter(ClientId id, long after, int limit) {
    return after(id, after, limit, BYTES_PER_STEP / pageBytes);
  }

  private Events after(ClientId id, long after, int limit, int mostPages) {
    Client client = clients.known(id);
    if (client == null) {
      return new Events(List.of(), new EventNumbers().isLost(after, base), 0);
    }
    long last = client.events.last();
    if (client.events.isLost(after, base)) {
      return new Events(List.of(), true, last);
    }
    List<Instruction> outcomes = new ArrayList<>();
    Iterator<StoredOutcome> run = Collections.emptyIterator();
    int blockWeight = 0;
    int pages = 0;
    for (long seen = Math.max(0, after);
        seen < last && outcomes.size() < limit && blockWeight < Events.MAX_BLOCK_WEIGHT;
        seen = outcomes.getLast().event()) {
      if (!run.hasNext()) {
        if (pages++ == mostPages) {
          break;
        }
        run = eventsFrom(client, client.events.following(seen)).iterator();
      }
      if (!run.hasNext()) {
        return new Events(List.of(), true, last);
      }
      outcomes.add(run.next().instruction());
      blockWeight += Events.blockWeight(outcomes.getLast());
    }
    return new Events(outcomes, false, last);
  }

  /** Some events in brief, and cheaply for a caller that keeps up. */
  public Notices notices(ClientId id, long after, int limit) {
    Client client = clients.known(id);
    List<Notice> kept = client == null ? List.of() : newest.after(id, after, limit);
    if (client != null && !kept.isEmpty()) {
      return new Notices(kept, false, client.events.last());
    }
    Events events = someAfter(id, after, limit);
    return new Notices(
        events.outcomes().stream().map(Notice::of).toList(), events.expired(), events.last());
  }

  private List<StoredOutcome> eventsFrom(Client client, long first) {
    if (first >= client.firstOnLastPage) {
      return recent.eventsOnPage(client.lastPage, client.number, first);
    }
    List<StoredOutcome> run = null;
    for (long event = first; run == null && event >= first - first % EVENTS_PER_KEY; event--) {
      run =
          recent
              .index()
              .find(
                  keys.ofEvent(client.number, event),
                  page -> {
                    List<StoredOutcome> found = recent.eventsOnPage(page, client.number, first);
                    return found.isEmpty() ? null : found;
                  });
    }
    return run == null ? List.of() : run;
  }
}
