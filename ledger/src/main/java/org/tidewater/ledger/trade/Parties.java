package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;

/**
 * Wires together the parts that serve this ledger's open trades and transfers, and runs their
 * timers.
 */
public final class Parties {
  private final Context context;
  private final Book book;
  private final Parents parents;
  private final PartyTable table;
  private final Dues dues;
  private final PartyViews views;
  private final Allocator allocator;
  private final Readiness readiness;
  private final StartGate gate;
  private final OldAskers oldAskers;
  private final Naming naming;
  private final Proofs proofs;
  private final Days days;
  private final HeardDates heardDates;
  private final Rescaling rescaling;
  private final Revocations revocations;

  private final PartyTimers timers;
  private final Wakeups wakeups;

  private final Footprint footprint;
  private final Arrivals arrivals;
  private final Departures departures;
  private @Nullable LostWork lostWork;
  private @Nullable Oversight oversight;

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
    this.parents = new Parents(relays);
    this.footprint = new Footprint(context.memory());
    this.table = new PartyTable(context.salt());
    this.timers = new PartyTimers(context, table);
    this.days = new Days(context, this, journal);
    this.wakeups = new Wakeups(context, table, timers, days);
    this.heardDates = new HeardDates(context, table);
    this.rescaling = new Rescaling(context, this, wakeups.newSweep());
    this.revocations = new Revocations(context, this, wakeups.newSweep());
    this.dues = new Dues(table, book);
    this.allocator =
        new Allocator(context, book, new PartyClaimants(context, table, this::party), hasDesks);
    this.readiness = new Readiness(context, lag, allocator);
    this.gate =
        new StartGate(
            context, table, relays, lag, row -> party(row).resume(), row -> party(row).withdraw());
    this.oldAskers = new OldAskers(context, table, gate, wakeups.newSweep());
    this.views = new PartyViews(this, context);
    this.naming = new Naming(context, this, archive, lag, counterparties);
    this.proofs = new Proofs(counterparties, context.levels());
    this.arrivals = new Arrivals(context, this, timers, wakeups, archive);
    this.departures = new Departures(context, this, table, wakeups, archive);
  }

  void setPriority(PartyRow row, int priority) {
    footprint.recount(row, () -> row.setPriority(priority));
    timers.file(row);
  }

  /** Changes a party's legs. */
  void restate(PartyRow row, Runnable change) {
    footprint.recount(row, () -> dues.recount(row, change));
  }

  void setTimer(PartyRow row, long millis) {
    timers.set(row, millis);
  }

  /** For one that may be waiting in an order that follows its hash. */
  void rehash(PartyRow row, HashLock hash) {
    if (row.asksLate()) {
      gate.answered(row);
    }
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

  /** It is made after this, since a rebuild needs the parties. */
  void consult(LostWork afterRebuilds) {
    lostWork = afterRebuilds;
  }

  void consult(Oversight ofRequests) {
    oversight = ofRequests;
  }

  Oversight oversight() {
    return requireNonNull(oversight);
  }

  LostWork lostWork() {
    return requireNonNull(lostWork);
  }

  List<PartyRow> oldestFirst() {
    return PartyTable.oldestFirst(table.rows(), _ -> true);
  }

  Sweep newSweep() {
    return wakeups.newSweep();
  }

  PartyTable table() {
    return table;
  }

  Arrivals arrivals() {
    return arrivals;
  }

  Departures departures() {
    return departures;
  }

  Parents parents() {
    return parents;
  }

  Footprint footprint() {
    return footprint;
  }

  Revocations revocations() {
    return revocations;
  }

  Days days() {
    return days;
  }

  Rescaling rescaling() {
    return rescaling;
  }

  HeardDates heardDates() {
    return heardDates;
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

  Book book() {
    return book;
  }

  public void widen(Command.Widen widen) {
    wakeups.widen(widen);
  }

  public Naming naming() {
    return naming;
  }

  Proofs proofs() {
    return proofs;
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
    return weight() > size();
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
    return footprint.heapBytes() + naming.matching().heapBytes();
  }

  /** The sum of their orders' weights. */
  public long weight() {
    return footprint.weight();
  }

  public Holder.Owner at(int slot) {
    return party(table.at(slot));
  }

  public Holder get(long number) {
    return party(table.get(number));
  }

  public void runTimers() {
    wakeups.runTimers();
    rescaling.runTimers();
    revocations.runTimers();

    gate.runCrowds();
    timers.fire(row -> party(row).advance());
    readiness.runTimers();
    allocator.runTimers();
    oldAskers.runTimers();
    gate.runTimers();
    naming.matching().runTimers();
  }

  public void endEntry() {
    timers.endEntry();
  }

  public long nextTimerMillis() {
    return Math.min(
        Math.min(
            Math.min(timers.nextMillis(), naming.matching().nextTimerMillis()),
            Math.min(gate.nextTimerMillis(), wakeups.nextTimerMillis())),
        Math.min(allocator.nextTimerMillis(), readiness.nextTimerMillis()));
  }

  public List<Section> sections() {
    List<Section> sections = new ArrayList<>();
    sections.add(arrivals.section());
    sections.addAll(allocator.sections());
    sections.addAll(gate.sections());
    sections.add(wakeups.section());
    sections.add(revocations.section());
    sections.add(Section.flat("probes", readiness::write, readiness::restore));
    sections.add(Section.flat("retries", timers::write, timers::restore));
    sections.add(Section.flat("headroom", context.headroom()::write, context.headroom()::restore));
    sections.addAll(naming.sections());
    sections.add(naming.guesses().section());
    sections.add(heardDates.section());
    return sections;
  }

  /** The number of the instruction that is now in each slot, for any thread to ask later. */
  public IntToLongFunction frozenNumbers() {
    return PartyTable.numbersIn(table.rows().freeze());
  }
}
