package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The trades and transfers that this ledger is party to and that are still open. */
public final class Parties {

  /**
   * So one ledger retries at most 250 lapsed attempts a second, until they fill the longest rest.
   */
  private static final long STAGGER_MILLIS = 4;

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Function<Tree, Relay> relays;
  private final PartyTable table;
  private final Dues dues;
  private final PartyViews views;
  private final Allocator allocator;
  private final Readiness readiness;
  private final StartGate gate;
  private final Naming naming;
  private final Days days;
  private final DateDoors dateDoors;
  private final DateNotes dateNotes;
  private final Rescaling rescaling;

  private final PartyTimers timers;
  private final Wakeups wakeups;

  /** Those that have had a party here since this replica started, so that all share one name. */
  private final Map<ClientId, ClientId> clients = new LinkedHashMap<>();

  private final ByteWriter scratch = new ByteWriter();
  private @Nullable LostWork lostWork;
  private @Nullable ClientId lastClient;
  private long lastNumber;
  private long weight;
  private long heapBytes;

  public Parties(
      Context context,
      Book book,
      Archive archive,
      Journal journal,
      Function<Tree, Relay> relays,
      Lag lag,
      Counterparties counterparties,
      BooleanSupplier hasDesks) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.relays = relays;
    this.table = new PartyTable(context.salt());
    this.timers = new PartyTimers(context, table);
    this.days = new Days(context, this, journal);
    this.wakeups = new Wakeups(context, table, timers, days);
    this.dateDoors = new DateDoors(context, table, counterparties.replies());
    this.dateNotes =
        new DateNotes(
            context,
            table,
            counterparties.replies(),
            dateDoors,
            () -> relay(Tree.SECURITIES).isParentCongested());
    this.rescaling = new Rescaling(context, this);
    this.dues = new Dues(table, book);
    this.allocator =
        new Allocator(context, book, new PartyClaimants(context, table, this::party), hasDesks);
    this.readiness = new Readiness(context, lag, allocator);
    this.gate =
        new StartGate(
            context, table, relays, lag, row -> party(row).resume(), row -> party(row).withdraw());
    this.views = new PartyViews(this, context);
    this.naming = new Naming(context, this, archive, lag, counterparties);
  }

  PartyRow start(Command.Instruct request, HashLock hash, boolean shadowed, HoldState hold) {
    PartyRow row = make(++lastNumber, request, hash);
    row.noteInstructed(context.nowMillis());
    row.setShadowed(shadowed);
    if (!shadowed) {
      dateNotes.begin((Order.Settle) request.order());
    }
    return start(row, request.reference(), hold);
  }

  /** {@code original} is as in {@link Match}. */
  PartyRow startByName(Command.Instruct request, HoldState hold, int original) {
    return startByName(request, hold, original, _ -> {});
  }

  PartyRow startByName(
      Command.Instruct request, HoldState hold, int original, Consumer<PartyRow> inherit) {
    PartyRow row = make(++lastNumber, request);
    row.noteInstructed(context.nowMillis());
    inherit.accept(row);
    row.setHash(naming.begin(row, request, original));
    return start(row, request.reference(), hold);
  }

  private PartyRow start(PartyRow row, Reference reference, HoldState hold) {
    add(row, reference);
    row.setArchiveKey(archive.keyOf(row.client(), reference));
    timers.paceStart(row);
    lostWork().claim(row);
    party(row).setHold(lostWork().isLookAlike(row) ? hold.asLookAlike() : hold);
    return row;
  }

  private PartyRow make(long number, Command.Instruct request, HashLock hash) {
    PartyRow row = make(number, request);
    row.setHash(hash);
    return row;
  }

  private PartyRow make(long number, Command.Instruct request) {
    PartyRow row = table.blank();
    if (lastClient == null || !lastClient.equals(request.client())) {
      lastClient = clients.computeIfAbsent(request.client(), Function.identity());
    }
    row.fill(number, lastClient, request, book, scratch);
    row.begin((Order.Settle) request.order());
    days.begin(row, (Order.Settle) request.order());
    return row;
  }

  private void add(PartyRow row, Reference reference) {
    table.index(row, reference);
    wakeups.add(row);
    rescaling.review(row);
    weight += row.weight();
    heapBytes += row.heapBytes() + row.claimBytes(row.priority());
    if (!row.isFinished()) {
      dues.opened(row);
    }
  }

  private void advance(long number) {
    PartyRow row = table.find(number);
    if (row != null) {
      party(row).advance();
    }
  }

  void finish(PartyRow row, Ending ending) {
    retire(row, ending.status() == Status.SETTLED);
    if (!row.holdsSecret() && !row.isShadowed()) {
      dateNotes.end(row, ending.status());
    }
    if (ending.status() == Status.CANCELLED && !row.isShadowed()) {
      passTicketOn(row);
    }
    archive.add(
        row.client(),
        ending,
        row.has(Direction.OUT) ? row.stake(Direction.OUT, book) : null,
        row.has(Direction.IN) ? row.stake(Direction.IN, book) : null);
  }

  /** Its reference no longer finds it, though its last record may be open still. */
  void retire(PartyRow row, boolean settled) {
    dues.finished(row);
    row.become(PartyRow.Course.FINISHED);
    table.finish(row);
    gate.ended(row, settled);
    if (row.hasListing()) {
      naming.matching().close(row.number());
    }
    if (settled && row.isGuessing()) {
      naming.guesses().settled(row);
    }
  }

  /**
   * A ticket whose instruction is cancelled may be used again, so it passes to the next in line.
   */
  private void passTicketOn(PartyRow row) {
    PartyRow next = table.firstPlayer(row.hash(), row.holdsSecret(), _ -> true);
    if (next != null) {
      next.setShadowed(false);
      dateNotes.begin(next.order(Abridgement.BRIEF));
      long number = table.enrol(next);
      context.later(() -> advance(number));
    }
  }

  void forget(PartyRow row) {
    weight -= row.weight();
    heapBytes -= row.heapBytes() + row.claimBytes(row.priority());
    wakeups.remove(row);
    table.remove(row);
  }

  /** Whether there is room for the claim that a priority would let a party make. */
  boolean hasRoomFor(PartyRow row, int priority) {
    return row.claimBytes(priority) <= row.claimBytes(row.priority())
        || context.memory().hasRoomForLock();
  }

  void setPriority(PartyRow row, int priority) {
    heapBytes += row.claimBytes(priority) - row.claimBytes(row.priority());
    row.setPriority(priority);
    timers.file(row);
  }

  /** Changes a party's legs. */
  void restate(PartyRow row, Runnable change) {
    heapBytes -= row.heapBytes() + row.claimBytes(row.priority());
    dues.recount(row, change);
    heapBytes += row.heapBytes() + row.claimBytes(row.priority());
  }

  boolean hasRoomToExpect(Order.Settle order) {
    Split gets = order.gets();
    return gets == null
        || order.scope().stepsUp() == 0
        || relay(gets.asset().tree()).hasRoomToExpect();
  }

  /**
   * When this ledger is due to have booked a party's locks with these cut-offs; 0 if it has none.
   */
  long rungMillis(PartyRow row, @Nullable Cutoff paying, @Nullable Cutoff receiving) {
    return Math.max(rungMillis(row, OUT, paying), rungMillis(row, IN, receiving));
  }

  private long rungMillis(PartyRow row, Direction direction, @Nullable Cutoff cutoff) {
    return cutoff == null || !row.has(direction)
        ? 0
        : relay(row.tree(direction)).rungMillis(cutoff);
  }

  /**
   * How long a party waits to ask again after its lock has lapsed. A stall ends with all its locks
   * refunded together, and their retries would otherwise crowd out every other trade.
   */
  long staggerMillis(Tree paidIn) {
    return STAGGER_MILLIS * relay(paidIn).lockCount() % Backoff.LONGEST_MILLIS;
  }

  void setTimer(PartyRow row, long millis) {
    timers.set(row, millis);
  }

  /** For one that may be waiting in an order that follows its hash. */
  void rehash(PartyRow row, HashLock hash) {
    table.rehash(row, hash);
    timers.file(row);
    gate.rehashed(row);
  }

  long touchTimer(int slot) {
    return timers.touch(slot);
  }

  Party party(PartyRow row) {
    return new Party(this, context, row);
  }

  /** No desk may release these holds. The oldest is first, and its errands run before the next. */
  void holdAll(Predicate<PartyRow> wanted, BiFunction<HoldState, Subtree, HoldState> hold) {
    long[] numbers =
        table
            .rows()
            .slots()
            .mapToObj(table::at)
            .filter(wanted)
            .mapToLong(table::enrol)
            .sorted()
            .toArray();
    for (long number : numbers) {
      PartyRow row = table.find(number);
      if (row != null && !row.isFinished()) {
        party(row).setHold(hold.apply(row.hold(), Subtree.WHOLE));
        context.runErrands();
      }
    }
  }

  /** It is made after this, since a rebuild needs the parties. */
  void consult(LostWork afterRebuilds) {
    lostWork = afterRebuilds;
  }

  LostWork lostWork() {
    return requireNonNull(lostWork);
  }

  List<PartyRow> oldestFirst() {
    return PartyTable.oldestFirst(table.rows(), _ -> true);
  }

  /** True if the client has an open party, and false if it never had one. */
  boolean hasSeen(ClientId client) {
    return clients.containsKey(client);
  }

  PartyTable table() {
    return table;
  }

  Days days() {
    return days;
  }

  Rescaling rescaling() {
    return rescaling;
  }

  DateDoors dateDoors() {
    return dateDoors;
  }

  Dues dues() {
    return dues;
  }

  /** Brings the book's expected and promised figures up to date, for a read. */
  public void countDues() {
    dues.countAll();
  }

  PartyViews views() {
    return views;
  }

  Relay relay(Tree tree) {
    return relays.apply(tree);
  }

  Book book() {
    return book;
  }

  public void widen(Command.Widen widen) {
    wakeups.widen(widen);
  }

  public Naming naming() {
    return naming;
  }

  Pacer pacer() {
    return gate.pacer();
  }

  StartGate gate() {
    return gate;
  }

  Readiness readiness() {
    return readiness;
  }

  public Allocator allocator() {
    return allocator;
  }

  /** Whether some wait for a turn that depends on the lag of this route. */
  public boolean hasCrowd(Route route) {
    return gate.hasCrowd(route);
  }

  public int size() {
    return table.rows().size();
  }

  public boolean hasBlock() {
    return weight > size();
  }

  /** Null unless it is open. */
  public @Nullable HashLock hashOf(ClientId client, Reference reference) {
    PartyRow row = table.find(client, reference);
    return row == null ? null : row.hash();
  }

  /** The greatest weight of those that are open with this hash, or 0. */
  public int heaviestWith(HashLock hash) {
    return table.heaviestWith(hash);
  }

  public long heapBytes() {
    return heapBytes
        + naming.matching().heapBytes()
        + dateDoors.heapBytes()
        + dateNotes.heapBytes();
  }

  long lastNumber() {
    return lastNumber;
  }

  /** The sum of their orders' weights. */
  public long weight() {
    return weight;
  }

  public Holder.Owner at(int slot) {
    return party(table.at(slot));
  }

  public Holder get(long number) {
    return party(table.get(number));
  }

  public void runTimers() {
    wakeups.runTimers();
    gate.runCrowds();
    timers.fire(row -> party(row).advance());
    readiness.runTimers();
    allocator.runTimers();
    gate.runTimers();
    naming.matching().runTimers();
    dateDoors.runTimers();
    dateNotes.runTimers();
  }

  public long nextTimerMillis() {
    return Math.min(
        Math.min(
            Math.min(timers.nextMillis(), naming.matching().nextTimerMillis()),
            Math.min(gate.nextTimerMillis(), wakeups.nextTimerMillis())),
        Math.min(
            Math.min(allocator.nextTimerMillis(), readiness.nextTimerMillis()),
            Math.min(dateDoors.nextTimerMillis(), dateNotes.nextTimerMillis())));
  }

  public List<Section> sections() {
    List<Section> sections = new ArrayList<>();
    sections.add(new Section("instructions", this::freeze, this::restore));
    sections.addAll(allocator.sections());
    sections.addAll(gate.sections());
    sections.addAll(wakeups.sections());
    sections.add(Section.flat("probes", readiness::write, readiness::restore));
    sections.add(Section.flat("retries", timers::write, timers::restore));
    sections.add(Section.flat("headroom", context.headroom()::write, context.headroom()::restore));
    sections.addAll(naming.sections());
    sections.add(naming.guesses().section());
    sections.add(dateDoors.section());
    sections.add(dateNotes.section());
    return sections;
  }

  /** The number of the instruction that is now in each slot, for any thread to ask later. */
  public IntToLongFunction frozenNumbers() {
    return numbersIn(table.rows().freeze());
  }

  private static IntToLongFunction numbersIn(Rows<PartyDetails> rows) {
    return slot -> new PartyRow(rows, slot).number();
  }

  private Frozen freeze() {
    Rows<PartyDetails> rows = table.rows().freeze();
    Ladder ladder = context.ladder();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(lastNumber).writeInt(size())),
        out -> {
          for (int slot : rows.sortedBy(numbersIn(rows))) {
            PartyCodec.write(new PartyRow(rows, slot), ladder, out);
          }
        });
  }

  private void restore(ByteReader in) {
    lastNumber = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      PartyRow row = PartyCodec.read(in, this::make, book);
      add(row, row.reference());
      table.enrol(row);
      timers.file(row);
      allocator.restored(row);
    }
  }
}
