package org.tidewater.ledger.trade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.admission.OldAskers;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.agreement.Proofs;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.attempt.Attempts;
import org.tidewater.ledger.attempt.Parents;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.calendar.HeardDates;
import org.tidewater.ledger.calendar.Wakeups;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.context.Sweeps;
import org.tidewater.ledger.corporate.CorporateActions;
import org.tidewater.ledger.corporate.OwnInstructions;
import org.tidewater.ledger.feed.Feeds;
import org.tidewater.ledger.feed.Recheck;
import org.tidewater.ledger.funding.InstructionClaimants;
import org.tidewater.ledger.funding.Readiness;
import org.tidewater.ledger.gazette.Publisher;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.instrument.Rescaling;
import org.tidewater.ledger.intake.AccessChanges;
import org.tidewater.ledger.intake.Amendments;
import org.tidewater.ledger.intake.Controls;
import org.tidewater.ledger.intake.Dispatch;
import org.tidewater.ledger.intake.Intake;
import org.tidewater.ledger.intake.OwnDesk;
import org.tidewater.ledger.intake.PastRefusals;
import org.tidewater.ledger.intake.Reallocations;
import org.tidewater.ledger.intake.Reception;
import org.tidewater.ledger.intake.References;
import org.tidewater.ledger.intake.Vetting;
import org.tidewater.ledger.lifecycle.Arrivals;
import org.tidewater.ledger.lifecycle.Changes;
import org.tidewater.ledger.lifecycle.Departures;
import org.tidewater.ledger.lifecycle.Phases;
import org.tidewater.ledger.lifecycle.Sponsorship;
import org.tidewater.ledger.link.Lag;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.listing.InstructionViews;
import org.tidewater.ledger.listing.LockLister;
import org.tidewater.ledger.listing.OpenWorkLister;
import org.tidewater.ledger.matching.Allegements;
import org.tidewater.ledger.naming.Guesses;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.ledger.operate.Restrictions;
import org.tidewater.ledger.operate.Roster;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.partial.PartialPolicies;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.ledger.posting.Journal;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.recovery.Claims;
import org.tidewater.ledger.recovery.LostWork;
import org.tidewater.ledger.recovery.Precautions;
import org.tidewater.ledger.recovery.Traces;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;

/**
 * Wires together the parts that serve this ledger's own instructions, and runs their timers. Each
 * part is given those that it needs, and none is given this.
 */
public final class Parties {
  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Journal journal;
  private final Credentials credentials;
  private final Parents parents;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Sweeps sweeps;
  private final Footprint footprint;
  private final Dues dues;
  private final Allocator allocator;
  private final Readiness readiness;
  private final StartGate gate;
  private final OldAskers oldAskers;
  private final Wakeups wakeups;
  private final HeardDates heardDates;
  private final Rescaling rescaling;
  private final Guesses guesses;
  private final Revocations revocations;
  private final Naming naming;
  private final Partials partials;
  private final InstructionViews views;
  private final OpenWorkLister openWork;
  private final Sponsorship sponsorship;
  private final Arrivals arrivals;
  private final Phases phases;
  private final Consumer<InstructionRow> advance;
  private final Dispatch dispatch;
  private final Reception reception;
  private final LostWork lostWork;
  private final Precautions precautions;
  private final Feeds feeds;
  private final Recheck recheck;
  private final CorporateActions actions;

  public Parties(
      Context context,
      Book book,
      Archive archive,
      Journal journal,
      Function<Tree, Relay> relays,
      Lag lag,
      Counterparties counterparties,
      Restrictions restrictions,
      Roster roster,
      Publisher publisher,
      Rebuild rebuild,
      Function<OwnInstructions, CorporateActions> newActions) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.journal = journal;
    credentials = new Credentials(context, this::hasInstructed);
    Oversight oversight =
        new Oversight(context, journal, credentials, this::isSoAlready, this::reception);

    feeds = new Feeds(context, book, archive, credentials, new FeedsBooks());

    // Rows.
    Driver driver = new LateDriver();
    parents = new Parents(relays);
    table = new InstructionTable(context.salt());
    timers = new InstructionTimers(context, table);
    sweeps = new Sweeps(InstructionTable.numbersIn(table.rows()));
    footprint = new Footprint(context.memory());
    dues = new Dues(table, book, footprint, sweeps);

    // What an instruction may wait for. The order of the sweeps is part of a snapshot.
    allocator =
        new Allocator(
            context, book, new InstructionClaimants(context, table, driver), credentials.desks());
    readiness = new Readiness(context, lag, allocator);
    Pacer pacer =
        new Pacer(
            context, table, lag, tree -> relays.apply(tree).isParentCongested(), this::naming);
    gate = new StartGate(context, table, relays, pacer, driver);
    Days days = new Days(context, book, journal, timers, slot -> naming().matching().isBound(slot));
    wakeups = new Wakeups(context, table, timers, days, sweeps);
    heardDates = new HeardDates(context, table);
    Sweep byScale = sweeps.newSweep();
    revocations = new Revocations(context, table, driver, sweeps.newSweep());
    oldAskers = new OldAskers(context, table, gate, sweeps.newSweep());
    guesses = new Guesses(context, lag, pacer);
    naming =
        new Naming(
            context,
            book,
            archive,
            counterparties,
            table,
            timers,
            dues,
            gate,
            pacer,
            days,
            guesses,
            revocations,
            oversight,
            driver);
    rescaling =
        new Rescaling(
            context, book, table, timers, dues, allocator, naming.matching(), driver, byScale);
    views = new InstructionViews(context, book, parents, days, naming, revocations);
    openWork = new OpenWorkLister(book, table, views, naming, revocations);

    // From its arrival to its outcome.
    sponsorship =
        new Sponsorship(
            context,
            book,
            dues,
            allocator,
            readiness,
            gate,
            pacer,
            revocations,
            naming,
            driver,
            parents,
            new Proofs(counterparties, context.levels()));
    Attempts<InstructionRow> attempts = sponsorship.attempts();
    partials =
        new Partials(
            context,
            book,
            table,
            timers,
            dues,
            attempts,
            allocator,
            readiness,
            gate,
            naming,
            sweeps.newSweep());
    Traces traces =
        new Traces(context, archive, table, naming, rebuild.suspense(), rebuild.searches());
    lostWork =
        new LostWork(
            context,
            book,
            archive,
            rebuild,
            table,
            timers,
            attempts,
            days,
            naming,
            partials,
            oversight,
            traces,
            driver,
            sweeps.newSweep());
    recheck = new Recheck(sweeps.newSweep(), slot -> recheck(table.at(slot)));
    precautions = new Precautions(context, archive, credentials, allocator, partials, lostWork);
    arrivals =
        new Arrivals(
            context, book, archive, table, timers, sweeps, footprint, dues, allocator, days,
            rescaling, naming, lostWork, driver);
    Departures departures =
        new Departures(
            context,
            book,
            archive,
            table,
            sweeps,
            footprint,
            dues,
            gate,
            heardDates,
            naming,
            guesses,
            oversight,
            lostWork,
            driver);
    phases =
        new Phases(
            context,
            book,
            timers,
            attempts,
            allocator,
            readiness,
            gate,
            pacer,
            days,
            rescaling,
            naming,
            revocations,
            partials,
            departures);
    advance = driver::advance;
    Changes changes =
        new Changes(
            context,
            book,
            timers,
            footprint,
            dues,
            allocator,
            readiness,
            naming,
            revocations,
            driver);

    // Requests.
    PastRefusals refusals = new PastRefusals(archive);
    Amendments amendments =
        new Amendments(
            table, days, naming, revocations, arrivals, departures, driver, refusals, partials);
    Reallocations reallocations = new Reallocations(table, changes, partials.policies());
    References references =
        new References(
            context, archive, table, views, refusals, amendments, reallocations, partials);
    Vetting vetting =
        new Vetting(
            context, book, archive, credentials, table, footprint, parents, pacer, days, naming);
    Claims claims =
        new Claims(
            context,
            archive,
            table,
            arrivals,
            departures,
            driver,
            references,
            vetting,
            oversight,
            lostWork,
            traces);
    Intake intake =
        new Intake(
            context,
            book,
            footprint,
            allocator,
            views,
            arrivals,
            archive,
            references,
            vetting,
            claims,
            refusals,
            amendments,
            reallocations,
            credentials,
            oversight);
    Controls controls =
        new Controls(context, table, changes, references, refusals, oversight.proposals());
    actions = newActions.apply(new OwnDesk(context, archive, table, footprint, arrivals, intake));
    dispatch =
        new Dispatch(
            context,
            book,
            allocator,
            partials,
            journal,
            restrictions,
            roster,
            publisher,
            actions,
            rebuild,
            claims,
            counterparties,
            credentials,
            refusals,
            new AccessChanges(credentials, refusals),
            intake,
            controls,
            feeds);
    reception =
        new Reception(
            context,
            archive,
            credentials,
            table,
            views,
            pacer,
            days,
            oversight,
            refusals,
            references,
            claims,
            intake,
            controls,
            dispatch);
  }

  /** The phases are made after the parts that move instructions on. */
  private final class LateDriver implements Driver {
    @Override
    public void advance(InstructionRow row) {
      changed(row);
      phases.advance(row);
    }

    @Override
    public void resume(InstructionRow row) {
      changed(row);
      phases.resume(row);
    }

    @Override
    public void changed(InstructionRow row) {
      touch(row);
    }

    @Override
    public void withdraw(InstructionRow row) {
      sponsorship.attempts().withdraw(row);
    }
  }

  private void touch(InstructionRow row) {
    if (feeds.isOn() && feeds.isOnFor(row.client())) {
      feeds.touch(row.client(), row.reference());
    }
  }

  /** Only these two kinds of view depend on more than the instruction's own row. */
  private void recheck(InstructionRow row) {
    if (InstructionViews.isAsking(row) || (row.isByName() && !row.isMatched())) {
      touch(row);
    }
  }

  /** Some account's balance has changed. */
  public void posted() {
    if (feeds.isOn()) {
      recheck.owe();
    }
  }

  private final class FeedsBooks implements Feeds.Books {
    @Override
    public @Nullable Instruction lookUp(ClientId client, Reference reference, Abridgement how) {
      InstructionRow row = table.find(client, reference);
      // Unlike a look-up's, a brief view of a block must show whether it is short.
      return row == null
          ? null
          : views.withNearMiss(
              views.of(row, row.reference(), row.order(how), views.waitOf(row)),
              row,
              credentials.subtreeOf(client));
    }

    @Override
    public void touch(int party) {
      Parties.this.touch(table.at(party));
    }

    @Override
    public void touchAllSoon() {
      recheck.owe();
    }

    @Override
    public Allegements allegements() {
      return naming.matching().allegements();
    }
  }

  public Feeds feeds() {
    return feeds;
  }

  private boolean hasInstructed(ClientId client) {
    return archive.events().after(client, 0, 0).last() > 0 || arrivals.hasSeen(client);
  }

  private boolean isSoAlready(Command.Request request) {
    return dispatch.isSoAlready(request);
  }

  public Reception reception() {
    return reception;
  }

  public CorporateActions actions() {
    return actions;
  }

  public LostWork lostWork() {
    return lostWork;
  }

  public Precautions precautions() {
    return precautions;
  }

  public Naming naming() {
    return naming;
  }

  public Allocator allocator() {
    return allocator;
  }

  public PartialPolicies partialPolicies() {
    return partials.policies();
  }

  public OpenWorkLister openWork() {
    return openWork;
  }

  public LockLister locks(Locks.Query query, List<Tree> trees) {
    return new LockLister(book, table, parents, query, trees);
  }

  public PartyLookahead lookahead(HoldingLookahead holdings, int most) {
    return new PartyLookahead(
        table,
        timers,
        sweeps,
        naming.matching(),
        archive,
        journal,
        holdings,
        context,
        allocator,
        most);
  }

  /** Brings the book's expected and promised figures up to date, for a read. */
  public void countDues() {
    dues.countAll();
  }

  public void widen(Command.Widen widen) {
    wakeups.widen(widen);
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
    InstructionRow row = table.find(client, reference);
    return row == null ? null : row.hash();
  }

  /** The greatest weight of those that are open with this hash, or 0. */
  public int heaviestWith(HashLock hash) {
    return table.heaviestWith(hash);
  }

  public long heapBytes() {
    return footprint.heapBytes() + naming.matching().heapBytes() + feeds.heapBytes();
  }

  /** The sum of their orders' weights. */
  public long weight() {
    return footprint.weight();
  }

  public Holder.Owner at(int slot) {
    return sponsorship.holder(table.at(slot));
  }

  public Holder get(long number) {
    return sponsorship.holder(table.get(number));
  }

  public void runTimers() {
    if (sweeps.isAnyUnderWay()) {
      wakeups.runTimers();
      rescaling.runTimers();
      partials.runTimers();
    }
    revocations.runTimers();
    gate.runCrowds();
    timers.fire(advance);
    readiness.runTimers();
    allocator.runTimers();
    oldAskers.runTimers();
    gate.runTimers();
    naming.matching().runTimers();
  }

  public void endEntry() {
    timers.endEntry();
    recheck.run(context.nowMillis());
    feeds.endEntry();
  }

  public long nextTimerMillis() {
    return Math.min(
        Math.min(
            Math.min(timers.nextMillis(), naming.matching().nextTimerMillis()),
            Math.min(gate.nextTimerMillis(), sweeps.nextTimerMillis())),
        Math.min(
            Math.min(allocator.nextTimerMillis(), readiness.nextTimerMillis()),
            recheck.nextTimerMillis()));
  }

  public List<Section> sections() {
    List<Section> sections = new ArrayList<>();
    sections.add(arrivals.section());
    sections.addAll(allocator.sections());
    sections.addAll(gate.sections());
    sections.add(sweeps.section("party-sweeps"));
    sections.add(revocations.section());
    sections.add(Section.flat("probes", readiness::write, readiness::restore));
    sections.add(Section.flat("retries", timers::write, timers::restore));
    sections.add(Section.flat("headroom", context.headroom()::write, context.headroom()::restore));
    sections.addAll(naming.sections());
    sections.add(guesses.section());
    sections.add(heardDates.section());
    sections.add(recheck.section());
    sections.addAll(partials.sections());
    return sections;
  }

  /** The number of the instruction that is now in each slot, for any thread to ask later. */
  public IntToLongFunction frozenNumbers() {
    return InstructionTable.numbersIn(table.rows().freeze());
  }
}
