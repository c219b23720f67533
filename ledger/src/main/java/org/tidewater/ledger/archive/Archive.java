package org.tidewater.ledger.archive;

import static java.util.Objects.requireNonNullElse;
import static org.tidewater.ledger.tape.Series.LASTING;
import static org.tidewater.ledger.tape.Series.OUTCOMES;
import static org.tidewater.ledger.tape.Series.REGISTER;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Clients.Client;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Foresight;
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
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.ledger.view.Loss;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Every client's finished instructions, which are its events. */
public final class Archive {
  /** Half of a usual outcome. */
  private static final int BYTES_A_KEY = 96;

  /** Longer than any holiday that a desk may be away for. */
  private static final long AFTER_LOSS_MILLIS = 7 * SettlementDate.DAY_MILLIS;

  private final Context context;
  private final ByteWriter scratch = new ByteWriter();
  private final Keys keys = new Keys();
  private final Clients clients = new Clients();
  private final EventLog events;
  private final Outcomes recent;
  private final OutcomeTrails trails;

  /** Second copies, so that one far deadline does not keep all the outcomes after it. */
  private final Outcomes lasting;

  private final Register register;
  private final Indexes indexes;

  private long added;

  /** When it last forgot any outcome. */
  private long forgotMillis;

  private long unrecordedAmendmentsMillis;

  private final RetentionClock clock;

  /** Whether these books are from a backup, and no time has passed in them since. */
  private boolean resuming;

  public Archive(Context context, Book book, Shelf shelf) {
    this.context = context;
    this.clock = new RetentionClock(context.limits().keepMillis());
    int pageBytes = context.limits().pageBytes();
    Function<Series, Tape> tape = series -> new Tape(series, shelf, pageBytes);
    indexes = new Indexes(context, shelf, keys);
    Tape outcomes = tape.apply(OUTCOMES);
    Tape copies = tape.apply(LASTING);
    trails = new OutcomeTrails(book, outcomes);
    recent = new Outcomes(outcomes, trails::append, indexes.add(OUTCOMES), clock, scratch);
    lasting = new Outcomes(copies, copies::append, indexes.add(LASTING), clock, scratch);
    register = new Register(tape.apply(REGISTER), indexes.add(REGISTER), keys, scratch);
    events = new EventLog(clients, recent, keys, pageBytes);
  }

  /** Call it before anything is recorded. Only the first call's random bits are used. */
  public void seed(long entropy) {
    keys.seed(entropy, context.nowMillis());
  }

  /** Records an outcome as the client's next event, and returns its number. */
  public long add(
      ClientId id, Ending ending, @Nullable ResolvedLeg gives, @Nullable ResolvedLeg gets) {
    trails.include(gives);
    trails.include(gets);
    return add(id, ending);
  }

  private long add(ClientId id, Ending ending) {
    Client client = clients.called(id);
    long nowMillis = context.nowMillis();
    long before = client.events.last();
    long event = client.events.next(events.base());
    long digest = keys.ofReference(id, ending.reference());
    long toDeadlineMillis = Math.max(0, ending.deadlineMillis() - nowMillis);
    long forgetAfterMillis = clock.keptUntil(clock.millis() + toDeadlineMillis);
    if (toDeadlineMillis > context.limits().keepMillis()) {
      long page = lasting.add(client.number, event, ending, nowMillis, forgetAfterMillis);
      indexTrade(lasting, digest, ending.usedHash(), page);
      forgetAfterMillis = clock.keptUntil(clock.millis());
    }
    long page = recent.add(client.number, event, ending, nowMillis, forgetAfterMillis);
    if (ending.hash() == null) {
      register.addBooking(digest, client.number, event, ending, nowMillis);
    } else {
      indexTrade(recent, digest, ending.usedHash(), page);
    }
    events.add(client, event != before + 1, ending, page, nowMillis);
    added++;
    return event;
  }

  private void indexTrade(Outcomes outcomes, long digest, @Nullable HashLock used, long page) {
    outcomes.index().add(digest, page);
    if (used != null) {
      outcomes.index().add(keys.ofHash(used), page);
    }
  }

  public void add(Subject subject, StoredRefusal refusal) {
    seed(0);
    register.add(subject, refusal);
  }

  public @Nullable StoredRefusal latestRefusal(Subject subject) {
    return register.latestRefusal(subject);
  }

  /** Keeps a subject's one note for good. */
  public void addNote(Subject subject, String text) {
    addNote(subject, out -> Compact.writeText(text, out));
  }

  public void addNote(Subject subject, Consumer<ByteWriter> note) {
    register.addNote(subject, note);
  }

  public @Nullable String noteOn(Subject subject) {
    return noteOn(subject, Compact::readText);
  }

  public <T> @Nullable T noteOn(Subject subject, Function<ByteReader, T> reader) {
    return register.noteOn(subject, reader);
  }

  /** The page of outcomes that is being filled. */
  public long newestPage() {
    return recent.extent().end();
  }

  /** The outcomes that start on one page, oldest first. Null if that page is no longer kept. */
  public @Nullable List<FinishedListing.Row> outcomesOn(long page) {
    if (page < recent.extent().first()) {
      return null;
    }
    List<Client> byNumber = clients.all();
    return recent.onPage(page, (_, _, _) -> true, Abridgement.NONE).stream()
        .map(one -> new FinishedListing.Row(byNumber.get(one.client()).id, one.instruction()))
        .toList();
  }

  /** Records a trade or a transfer that has ended before it had a party. */
  public void addUnstarted(ClientId id, Order.Settle order, Ending ending) {
    trails.include(order);
    add(id, ending);
  }

  /** Gives out a number above all that this client may have seen, even in books that were lost. */
  public long numberRefusal(ClientId id) {
    Client client = clients.called(id);
    client.lastRefusal = Math.max(client.lastRefusal, events.base()) + 1;
    return client.lastRefusal;
  }

  public long lastRefusal(ClientId id) {
    Client client = clients.known(id);
    return client == null ? 0 : client.lastRefusal;
  }

  /** Records a move, an issue or a redemption, and returns it as its client sees it. */
  public Instruction addDone(ClientId id, Reference reference, Order order) {
    trails.include(order);
    long event = add(id, Ending.local(reference, order, Status.SETTLED, scratch));
    return new Instruction(
        reference, order, null, Status.SETTLED, false, 0, event, context.nowMillis(), null, null);
  }

  /** Records one that waited for approval in books that went back. */
  public void addLost(ClientId id, Reference reference, Order order) {
    trails.include(order);
    add(id, Ending.local(reference, order, Status.LOST, scratch));
  }

  public long keyOf(ClientId id, Reference reference) {
    return keys.ofReference(id, reference);
  }

  /** Notes the keys under which an instruction is, or will be, indexed. */
  public void noteKeys(long keyOfReference, HashLock hash, Digests digests) {
    digests.add(keyOfReference);
    digests.add(keys.ofHash(hash));
  }

  /** Starts the loads that looking for these keys will need, and forgets them. */
  public long touchAll(Digests digests) {
    long sum = indexes.touchToFind(digests);
    digests.clear();
    return sum;
  }

  /** The same, for keys that its {@link Screens} lack. */
  public long touchScreened(Digests digests) {
    long sum = indexes.touchNewest(digests);
    digests.clear();
    return sum;
  }

  public Screens screens() {
    return indexes.screens();
  }

  /** It is about to be asked after this instruction's reference and hash. */
  public void expect(Foresight ahead) {
    indexes.expect(ahead);
  }

  /** The same, for adding them. */
  public long touchNewest(Digests digests) {
    long sum = recent.index().touchToAdd(digests) + recent.touch(BYTES_A_KEY * digests.size());
    digests.clear();
    return sum;
  }

  public @Nullable Instruction find(ClientId id, Reference reference, Abridgement abridgement) {
    return find(id, reference, abridgement, Reference::equals);
  }

  public Stream<Instruction> findAtEveryClient(Reference reference) {
    return clients.all().stream()
        .flatMap(client -> Stream.ofNullable(find(client.id, reference, Abridgement.BRIEF)));
  }

  public boolean holdsAnySpelling(ClientId id, Reference reference) {
    return find(id, reference, Abridgement.BRIEF, Reference::readsAs) != null;
  }

  private @Nullable Instruction find(
      ClientId id,
      Reference reference,
      Abridgement abridgement,
      BiPredicate<Reference, Reference> same) {
    Client client = clients.known(id);
    long digest = keys.ofReference(id, reference);
    if (client == null || !indexes.mayHold(digest)) {
      return null;
    }
    StoredOutcome.Filter filter =
        (its, _, rest) -> its == client.number && mayBeginWith(rest, reference);
    Predicate<StoredOutcome> confirmed =
        outcome ->
            outcome.client() == client.number
                && same.test(outcome.instruction().reference(), reference);
    StoredOutcome found = findTrade(digest, filter, abridgement, confirmed);
    if (found != null && found.instruction().status() == Status.LOST) {
      // Its legs may have turned up since, and been claimed.
      found =
          requireNonNullElse(
              findTrade(digest, filter, abridgement, confirmed.and(StoredOutcome::hasBooked)),
              found);
    }
    found = found != null ? found : register.findBooking(digest, filter, confirmed);
    return found == null ? null : found.instruction();
  }

  /**
   * Whether it may begin with any spelling of the reference. It compares only as far as both are
   * ASCII, where each character is one byte, and has no other spelling.
   */
  private static boolean mayBeginWith(ByteReader record, Reference reference) {
    String text = reference.value();
    int first = record.peekByte(0) > Byte.MAX_VALUE ? 2 : 1;
    for (int i = 0; i < Math.min(text.length(), record.remaining() - first); i++) {
      int stored = record.peekByte(first + i);
      if (stored != text.charAt(i)) {
        return Math.max(stored, text.charAt(i)) > Byte.MAX_VALUE;
      } else if (stored > Byte.MAX_VALUE) {
        break;
      }
    }
    return true;
  }

  /**
   * Rule 10: whether any client has used this hash, as the party with the secret or as the other. A
   * ticket whose instruction was cancelled or lost may be used again, so that use does not count.
   */
  public boolean hasPlayed(HashLock hash, boolean holdsSecret) {
    return hasPlayed(_ -> true, hash, holdsSecret, _ -> true);
  }

  /** Whether this client has used the hash in that way. */
  public boolean hasPlayed(ClientId id, HashLock hash, boolean holdsSecret) {
    Client client = clients.known(id);
    return client != null && hasPlayed(its -> its == client.number, hash, holdsSecret, _ -> true);
  }

  /** Whether an instruction has booked a leg under the hash in that way. */
  public boolean hasSettled(HashLock hash, boolean holdsSecret) {
    return hasPlayed(_ -> true, hash, holdsSecret, StoredOutcome::hasBooked);
  }

  private boolean hasPlayed(
      IntPredicate byClient, HashLock hash, boolean holdsSecret, Predicate<StoredOutcome> wanted) {
    long digest = keys.ofHash(hash);
    return indexes.mayHold(digest)
        && findTrade(
                digest,
                (its, _, _) -> byClient.test(its),
                Abridgement.BRIEF,
                outcome ->
                    byClient.test(outcome.client())
                        && hash.equals(outcome.usedHash())
                        && outcome.heldSecret() == holdsSecret
                        && wanted.test(outcome))
            != null;
  }

  private @Nullable StoredOutcome findTrade(
      long digest,
      StoredOutcome.Filter filter,
      Abridgement abridgement,
      Predicate<StoredOutcome> confirmed) {
    StoredOutcome found = recent.find(digest, filter, abridgement, confirmed);
    return found != null ? found : lasting.find(digest, filter, abridgement, confirmed);
  }

  public EventLog events() {
    return events;
  }

  public FinishedListing finished(FinishedListing.Query query) {
    return trails.list(query, clients.all().stream().map(client -> client.id).toList());
  }

  /** Of the indexes. It stops growing once the filters have their share. */
  public long heapBytes() {
    return indexes.heapBytes();
  }

  public long added() {
    return added;
  }

  /** Call it whenever the log's clock may have moved. */
  public void followClock() {
    if (resuming) {
      resuming = false;
      clock.skipTo(context.nowMillis());
      events.goOnAfter(EventNumbers.baseAt(context.nowMillis()));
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

  /**
   * Forgets what has been kept long enough, and returns the weight of what remains. Soon after a
   * loss, desks have yet to ask what became of their work, so it forgets only to make room.
   */
  public long trim(long mostWeight) {
    long before = recent.weight() + lasting.weight();
    Loss loss = context.loss();
    if (loss.epoch() != 0
        && context.nowMillis() - loss.untilMillis() < AFTER_LOSS_MILLIS
        && before < mostWeight) {
      return before;
    }
    long after = recent.trim() + lasting.trim();
    forgotMillis = after < before ? context.nowMillis() : forgotMillis;
    return after;
  }

  /** Whether the outcome of an instruction may be gone, if it ended or was due at this time. */
  public boolean mayHaveForgotten(long millis) {
    return millis < forgotMillis - context.limits().keepMillis();
  }

  /** As {@link org.tidewater.ledger.LedgerReader#unrecordedAmendmentsMillis}. */
  public long unrecordedAmendmentsMillis() {
    return unrecordedAmendmentsMillis;
  }

  public void noteAmendmentsRecorded() {
    unrecordedAmendmentsMillis = 0;
  }

  /** What {@link #trim} would return, if it had to make room. */
  public long keptWeight() {
    return recent.keptWeight() + lasting.keptWeight();
  }

  /**
   * The time for which a backup lay unused does not count against its references. Clients claim
   * whatever may have been lost, and one that survived must still have its answer.
   */
  public void resumeFromBackup() {
    resuming = true;
  }

  /** The indexes' come first, since a merge soon discards them, and a copy goes in this order. */
  public List<Extent> extents() {
    List<Extent> all = new ArrayList<>(indexes.extents());
    all.addAll(List.of(recent.extent(), lasting.extent(), register.extent()));
    return all;
  }

  public Map<Series, FrozenTape> tapes() {
    Map<Series, FrozenTape> tapes = new EnumMap<>(Series.class);
    tapes.put(OUTCOMES, recent.freeze());
    tapes.put(LASTING, lasting.freeze());
    tapes.put(REGISTER, register.freeze());
    return tapes;
  }

  private void writeIndexes(ByteWriter out) {
    keys.write(out.writeBoolean(true));
    register.write(out);
    indexes.write(out);
    clients.all().forEach(client -> out.writeLong(client.lastRefusal));
  }

  private void restoreIndexes(ByteReader in) {
    if (!in.readBoolean()) {
      buildIndexes(in.readLong());
      return;
    }
    keys.restore(in);
    register.restore(in);
    indexes.restore(in);
    clients.all().forEach(client -> client.lastRefusal = in.readLong());
  }

  /** For books of a release that stored no index. It reads all the outcomes that they keep. */
  private void buildIndexes(long entropy) {
    seed(entropy);
    List<Client> byNumber = clients.all();
    long[] lastEvents = new long[byNumber.size()];
    lasting.forEach((outcome, page) ->
        indexTrade(lasting, digestOf(outcome, byNumber), outcome.usedHash(), page));
    recent.forEach((outcome, page) -> {
      Instruction done = outcome.instruction();
      long digest = digestOf(outcome, byNumber);
      if (done.hash() == null) {
        Ending ending = Ending.local(done.reference(), done.order(), done.status(), scratch);
        register.addBooking(digest, outcome.client(), done.event(), ending, done.finishedMillis());
      } else {
        indexTrade(recent, digest, outcome.usedHash(), page);
      }
      boolean jumped = done.event() != lastEvents[outcome.client()] + 1;
      events.index(byNumber.get(outcome.client()), done.event(), jumped, page);
      lastEvents[outcome.client()] = done.event();
    });
  }

  private long digestOf(StoredOutcome outcome, List<Client> byNumber) {
    return keys.ofReference(byNumber.get(outcome.client()).id, outcome.instruction().reference());
  }

  public List<Section> sections() {
    return List.of(
        Section.flat("archive", this::write, this::restore),
        Section.flat("indexes", this::writeIndexes, this::restoreIndexes),
        trails.section(),
        Section.flat(
            "forgotten-outcomes",
            out -> out.writeLong(forgotMillis),
            in -> forgotMillis = in.readLong()),
        Section.flat(
            "unrecorded-amendments",
            out -> out.writeLong(unrecordedAmendmentsMillis),
            in -> unrecordedAmendmentsMillis = in.readLong()));
  }

  private void write(ByteWriter out) {
    clients.write(out.writeLong(added));
    recent.write(out);
    lasting.write(out);
    clock.write(out.writeBoolean(resuming).writeLong(events.base()));
  }

  private void restore(ByteReader in) {
    added = in.readLong();
    clients.restore(in);
    recent.restore(in);
    lasting.restore(in);
    resuming = in.readBoolean();
    events.goOnAfter(in.readLong());
    clock.restore(in);
  }
}
