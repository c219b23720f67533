package org.tidewater.ledger.archive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RetentionClock;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.view.Events;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.Notices.Notice;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Every client's finished instructions, which are its events. */
public final class Archive {
  /** So that a step is short even if each event lies on a page of its own. */
  private static final int BYTES_PER_STEP = 256 << 10;

  private static final class Client {
    final ClientId id;
    final int number;
    final EventNumbers events = new EventNumbers();

    /** The page of its last event, and its first event there. Followers mostly ask for these. */
    long lastPage = -1;

    long firstOnLastPage;

    Client(ClientId id, int number) {
      this.id = id;
      this.number = number;
    }
  }

  private final Context context;
  private final Keys keys;
  private final Map<ClientId, Client> clients = new LinkedHashMap<>();
  private final NewestOutcomes newest = new NewestOutcomes();
  private final Outcomes recent;

  /** Second copies, so that one far deadline does not keep all the outcomes after it. */
  private final Outcomes lasting;

  /** Most ledgers have one busy client, and a trade asks for it six times. */
  private @Nullable Client lastClient;

  private long added;

  private final RetentionClock clock;

  /** Whether these books are from a backup, and no time has passed in them since. */
  private boolean resuming;

  /** The number after which events have gone on since the latest restore, or 0. */
  private long eventBase;

  public Archive(Context context, Shelf shelf) {
    this.context = context;
    this.keys = new Keys(context.salt());
    this.clock = new RetentionClock(context.limits().keepMillis());
    int pageBytes = context.limits().pageBytes();
    ByteWriter scratch = new ByteWriter();
    recent = new Outcomes(Series.OUTCOMES, shelf, pageBytes, keys, clock, scratch);
    lasting = new Outcomes(Series.LASTING, shelf, pageBytes, keys, clock, scratch);
  }

  /** Records an outcome as the client's next event. */
  public void add(ClientId id, Ending ending) {
    Client client = clientCalled(id);
    long nowMillis = context.nowMillis();
    long event = client.events.next(eventBase);
    long toDeadlineMillis = Math.max(0, ending.deadlineMillis() - nowMillis);
    long forgetAfterMillis = clock.keptUntil(clock.millis() + toDeadlineMillis);
    if (toDeadlineMillis > context.limits().keepMillis()) {
      lasting.add(client.number, event, ending, nowMillis, forgetAfterMillis);
      forgetAfterMillis = clock.keptUntil(clock.millis());
    }
    long page = recent.add(client.number, event, ending, nowMillis, forgetAfterMillis);
    if (page != client.lastPage) {
      client.lastPage = page;
      client.firstOnLastPage = event;
    }
    newest.add(id, event, ending, nowMillis);
    added++;
  }

  /** Records a move, an issue or a redemption, and returns it as its client sees it. */
  public Instruction addDone(ClientId id, Reference reference, Order order) {
    add(id, Ending.local(reference, order));
    long event = clientCalled(id).events.last();
    return new Instruction(
        reference, order, null, Status.SETTLED, false, 0, event, context.nowMillis(), null, null);
  }

  private Client clientCalled(ClientId id) {
    Client known = known(id);
    return known != null ? known : clients.computeIfAbsent(id, _ -> new Client(id, clients.size()));
  }

  private @Nullable Client known(ClientId id) {
    if (lastClient == null || !lastClient.id.equals(id)) {
      lastClient = clients.get(id);
    }
    return lastClient;
  }

  /** Notes the keys under which an instruction is, or will be, indexed. */
  public void noteKeys(ClientId id, Reference reference, HashLock hash, Digests digests) {
    Client client = known(id);
    if (client != null) {
      digests.add(keys.ofReference(client.number, reference));
      digests.add(keys.ofHash(hash, false));
    }
  }

  /** Starts the loads that looking for these keys will need, and forgets them. */
  public long touchAll(Digests digests) {
    return recent.index().touch(digests, Integer.MAX_VALUE);
  }

  /** The same, for adding them. */
  public long touchNewest(Digests digests) {
    return recent.index().touch(digests, 1);
  }

  public @Nullable Instruction find(ClientId id, Reference reference, Abridgement abridgement) {
    Client client = known(id);
    if (client == null) {
      return null;
    }
    long digest = keys.ofReference(client.number, reference);
    if (!recent.index().mayHold(digest) && !lasting.index().mayHold(digest)) {
      return null;
    }
    ByteWriter text = new ByteWriter();
    Compact.writeText(reference.value(), text);
    byte[] wanted = text.toArray();
    StoredOutcome found =
        find(
            digest,
            (its, _, rest) -> its == client.number && beginsWith(rest, wanted),
            abridgement,
            outcome ->
                outcome.client() == client.number
                    && outcome.instruction().reference().equals(reference));
    return found == null ? null : found.instruction();
  }

  public boolean holdsAnySpelling(ClientId id, Reference reference) {
    Client client = known(id);
    return client != null
        && find(
                keys.ofReference(client.number, reference),
                (its, _, _) -> its == client.number,
                Abridgement.BRIEF,
                outcome ->
                    outcome.client() == client.number
                        && outcome.instruction().reference().readsAs(reference))
            != null;
  }

  private static boolean beginsWith(ByteReader record, byte[] bytes) {
    boolean same = record.remaining() >= bytes.length;
    // References mostly differ at their ends.
    for (int i = bytes.length - 1; same && i >= 0; i--) {
      same = (byte) record.peekByte(i) == bytes[i];
    }
    return same;
  }

  /**
   * Rule 10: whether any client has used this hash, as the party with the secret or as the other. A
   * ticket whose instruction was cancelled may be used again, so that use does not count.
   */
  public boolean hasPlayed(HashLock hash, boolean holdsSecret) {
    return hasPlayed(_ -> true, hash, holdsSecret);
  }

  /** Whether this client has used the hash in that way. */
  public boolean hasPlayed(ClientId id, HashLock hash, boolean holdsSecret) {
    Client client = known(id);
    return client != null && hasPlayed(its -> its == client.number, hash, holdsSecret);
  }

  private boolean hasPlayed(IntPredicate byClient, HashLock hash, boolean holdsSecret) {
    return find(
            keys.ofHash(hash, holdsSecret),
            (its, _, _) -> byClient.test(its),
            Abridgement.BRIEF,
            outcome ->
                byClient.test(outcome.client())
                    && hash.equals(outcome.usedHash())
                    && outcome.heldSecret() == holdsSecret)
        != null;
  }

  private @Nullable StoredOutcome find(
      long digest,
      StoredOutcome.Filter filter,
      Abridgement abridgement,
      Predicate<StoredOutcome> confirmed) {
    StoredOutcome found = recent.find(digest, filter, abridgement, confirmed);
    return found != null ? found : lasting.find(digest, filter, abridgement, confirmed);
  }

  public Events events(ClientId id, long after, int limit) {
    return events(id, after, limit, Integer.MAX_VALUE);
  }

  /** The first of those events: as many as a few pages hold. */
  public Events someEvents(ClientId id, long after, int limit) {
    return events(id, after, limit, BYTES_PER_STEP / context.limits().pageBytes());
  }

  private Events events(ClientId id, long after, int limit, int mostPages) {
    Client client = known(id);
    if (client == null) {
      return new Events(List.of(), new EventNumbers().isLost(after, eventBase), 0);
    }
    long last = client.events.last();
    if (client.events.isLost(after, eventBase)) {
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
    Client client = known(id);
    List<Notice> kept = client == null ? List.of() : newest.after(id, after, limit);
    if (client != null && !kept.isEmpty()) {
      return new Notices(kept, false, client.events.last());
    }
    Events events = someEvents(id, after, limit);
    return new Notices(
        events.outcomes().stream().map(Notice::of).toList(), events.expired(), events.last());
  }

  private List<StoredOutcome> eventsFrom(Client client, long first) {
    return first >= client.firstOnLastPage
        ? recent.eventsOnPage(client.lastPage, client.number, first)
        : recent.eventsFrom(client.number, first);
  }

  /** Of the index, which has two or three keys for each outcome. */
  public long indexBytes() {
    return 12 * (recent.weight() + lasting.weight());
  }

  public long directBytes() {
    return recent.index().reservedBytes() + lasting.index().reservedBytes();
  }

  public long added() {
    return added;
  }

  /** Call it whenever the log's clock may have moved. */
  public void followClock() {
    if (resuming) {
      resuming = false;
      clock.skipTo(context.nowMillis());
      eventBase = Math.max(eventBase, EventNumbers.baseAt(context.nowMillis()));
    } else {
      clock.follow(context.nowMillis());
    }
  }

  /** Idle time counts only if it has ticks. Without them a ledger would fill with old outcomes. */
  public long nextTimerMillis() {
    if (resuming) {
      return context.nowMillis();
    }
    return recent.isAging() || lasting.isAging() ? clock.nextStepMillis() : Agenda.NEVER;
  }

  /** Forgets what has been kept long enough, and returns the weight of what remains. */
  public long trim() {
    return recent.trim() + lasting.trim();
  }

  /**
   * The time for which a backup lay unused does not count against its references. Clients send
   * again whatever may have been lost, and one that survived would otherwise be booked twice.
   */
  public void resumeFromBackup() {
    resuming = true;
  }

  public List<Extent> extents() {
    return List.of(recent.extent(), lasting.extent());
  }

  public List<Section> sections() {
    return List.of(Section.flat("archive", this::write, this::restore));
  }

  private void write(ByteWriter out) {
    out.writeLong(added).writeInt(clients.size());
    clients.forEach((id, client) -> {
      id.write(out);
      client.events.write(out);
      out.writeLong(client.lastPage).writeLong(client.firstOnLastPage);
    });
    recent.write(out);
    lasting.write(out);
    clock.write(out.writeBoolean(resuming).writeLong(eventBase));
  }

  private void restore(ByteReader in) {
    added = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      Client client = clientCalled(ClientId.read(in));
      client.events.restore(in);
      client.lastPage = in.readLong();
      client.firstOnLastPage = in.readLong();
    }
    recent.restore(in);
    lasting.restore(in);

    resuming = in.readBoolean();
    eventBase = in.readLong();
    clock.restore(in);
  }
}
