package org.tidewater.ledger.recovery;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.attempt.Attempts;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.calendar.Days;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.corporate.OwnInstructions;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.instruction.Phase;
import org.tidewater.ledger.lifecycle.OldWork;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.partial.Partials;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.OldInstructions;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/**
 * Ends the instructions that were open in books that went back. Any of them may have been
 * cancelled, held or amended since, so none starts another attempt. Each ends as settled if that is
 * proved, and otherwise as lost. See journal/epochs.md.
 */
public final class LostWork implements OldWork {
  /**
   * What the next command is to end first, since the books' clock stands still until then.
   *
   * @param parties the numbers of some, if not all are to end. Only an upgrade from a quarantine
   *     leaves instructions to end
   * @param askedUntilMillis whatever was asked by then and waits for approval is to end
   */
  private record Owed(
      boolean endsAll, List<Long> parties, long askedUntilMillis, boolean isMarked) {
    static final Owed NOTHING = new Owed(false, List.of(), 0, false);
  }

  private final Context context;
  private final Book book;
  private final Archive archive;
  private final Rebuild rebuild;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Attempts<InstructionRow> attempts;
  private final Days days;
  private final Naming naming;
  private final Partials partials;
  private final Oversight oversight;
  private final Traces traces;
  private final Driver driver;
  private final Sweep marking;

  /** The numbers of those that have no outcome yet. It follows from their rows. */
  private final NavigableSet<Long> open = new TreeSet<>();

  /** The same, by the mark of the part that each may seek. Its row goes by another hash. */
  private final Map<Long, Long> byNextPart = new TreeMap<>();

  private Owed owed = Owed.NOTHING;

  public LostWork(
      Context context,
      Book book,
      Archive archive,
      Rebuild rebuild,
      InstructionTable table,
      InstructionTimers timers,
      Attempts<InstructionRow> attempts,
      Days days,
      Naming naming,
      Partials partials,
      Oversight oversight,
      Traces traces,
      Driver driver,
      Sweep marking) {
    this.context = context;
    this.book = book;
    this.archive = archive;
    this.rebuild = rebuild;
    this.table = table;
    this.timers = timers;
    this.attempts = attempts;
    this.days = days;
    this.naming = naming;
    this.partials = partials;
    this.oversight = oversight;
    this.traces = traces;
    this.driver = driver;
    this.marking = marking;
  }

  void noteLoss() {
    owed = new Owed(false, List.of(), Long.MAX_VALUE, true);
    marking.start();
  }

  /** Gives up some more of a restored ledger's instructions. True once none is left. */
  public boolean markMore(int rows) {
    marking.step(
        rows,
        slot -> {
          if (isToEnd(table.at(slot))) {
            endSoon(table.at(slot));
          }
        });
    return !marking.isUnderWay();
  }

  private void endSoon(InstructionRow row) {
    giveUp(row, /* tellsCounterparty= */ true);
    timers.set(row, context.nowMillis());
  }

  /** Whether {@link #endWhatIsOwed} has anything to do. */
  public boolean owesWork() {
    return owed.askedUntilMillis() != 0;
  }

  /** Call it before anything else can wake a party. An attempt under way runs to its end. */
  public void endWhatIsOwed() {
    if (!owesWork()) {
      return;
    }
    Set<Long> named = Set.copyOf(owed.parties());
    for (InstructionRow row : owed.isMarked() ? List.<InstructionRow>of() : table.oldestFirst()) {
      if (isToEnd(row) && (owed.endsAll() || named.contains(row.number()) || hasLegsHere(row))) {
        endSoon(row);
      }
    }
    for (Command.Instruct move : oversight.proposals().dropAll(owed.askedUntilMillis())) {
      archive.seed(move.entropy());
      archive.addLost(move.client(), move.reference(), move.order());
    }
    owed = Owed.NOTHING;
  }

  private static boolean isToEnd(InstructionRow row) {
    return !row.isFinished() && !row.predatesLoss();
  }

  private boolean hasLegsHere(InstructionRow row) {
    return traces.findHere(OldRequest.of(row)) instanceof Traces.Legs found
        && found.legs().stream().anyMatch(traces::isInSuspense);
  }

  private void giveUp(InstructionRow row, boolean tellsCounterparty) {
    if (row.hasListing()) {
      naming.matching().abandon(row.slot(), tellsCounterparty);
    }
    row.markPredatesLoss();
    add(row);
  }

  @Override
  public void add(InstructionRow row) {
    open.add(table.enrol(row));
    traces.versionOfNextPart(row).ifPresent(version -> byNextPart.put(version, row.number()));
  }

  @Override
  public void remove(InstructionRow row) {
    open.remove(row.number());
    traces.versionOfNextPart(row).ifPresent(byNextPart::remove);
  }

  /** A rebuild has dropped every record, and will begin anew with each counterparty. */
  public void forgetRecords() {
    marking.stop();
    List<InstructionRow> rows = table.oldestFirst();
    rows.stream()
        .filter(LostWork::isToEnd)
        .forEach(row -> giveUp(row, /* tellsCounterparty= */ false));
    rows.forEach(attempts::forgetRecords);
  }

  public Stream<Testimony.Awaited> awaitedLegs() {
    return table.oldestFirst().stream()
        .filter(row -> !row.isFinished() && row.scope().stepsUp() != 0)
        .flatMap(row ->
            Stream.of(Direction.values())
                .filter(direction -> row.has(direction) && !row.isBooked(direction))
                .map(direction ->
                    new Testimony.Awaited(row.hash(), row.tree(direction), direction)));
  }

  /** The rebuild has put every settlement that it knows of in suspense. */
  public void restateAll() {
    forgetRecords(); // Books that were upgraded halfway through a rebuild have not done so.
    table.oldestFirst().forEach(driver::advance);
  }

  /** There is news of this hash. */
  public void offer(HashLock hash) {
    Stream.of(true, false)
        .flatMap(holdsSecret -> table.players(hash, holdsSecret).stream())
        .filter(InstructionRow::predatesLoss)
        .toList()
        .forEach(driver::advance);
    for (long version : traces.versionsOf(hash)) {
      Optional.ofNullable(byNextPart.get(version)).map(table::get).ifPresent(driver::advance);
    }
  }

  /** For legs that nobody sought. An instruction by name may not know its hash yet. */
  public void offerToAll() {
    rows().toList().forEach(driver::advance);
  }

  private Stream<InstructionRow> rows() {
    return open.stream().map(table::get);
  }

  /** Whether some version of this reference has settled in books that were lost. */
  public boolean hasSettled(ClientId client, Reference reference) {
    return traces.settledUnder(client, reference).findAny().isPresent();
  }

  public OldInstructions count() {
    int unclaimed = (int) rows().filter(InstructionRow::awaitsClaim).count();
    return new OldInstructions(open.size() - unclaimed, unclaimed);
  }

  /** The parents have shown that these books are not old. */
  public void endWhatWaited() {
    table.oldestFirst().stream()
        .filter(row -> row.phase() == Phase.ENDING && !row.isFinished())
        .forEach(row -> timers.set(row, context.nowMillis()));
  }

  @Override
  public boolean mayEnd(InstructionRow row) {
    if (!row.lacksALeg()) {
      return true;
    } else if (rebuild.mayLackWork()) {
      return false;
    }
    // Only a restore leaves it an EXPECT, and then no neighbour has seen more than these books.
    return !row.predatesLoss() || row.hasRecord() || resolve(row);
  }

  private boolean resolve(InstructionRow row) {
    OldRequest old = OldRequest.of(row);
    Traces.Trace trace = traces.seek(old);
    if (trace instanceof Traces.Legs found
        && found.isItsOwn()
        && found.isWhole()
        && knowsItsAccounts(row, old, found)) {
      book(row, found);
      return !row.lacksALeg() || resolve(row);
    }
    row.setAwaitsClaim(
        switch (trace) {
          case Traces.Legs found ->
              (!found.isItsOwn() || found.isWhole())
                  && found.legs().stream().anyMatch(traces::isInSuspense);
          case Traces.OtherVersion other ->
              row.isByName() && rebuild.suspense().holds(other.hash());
          case Traces.OtherAccounts _ -> true;
          case null, default -> false;
        });
    boolean waits =
        row.awaitsClaim()
            || trace instanceof Traces.Sought
            || (trace instanceof Traces.Legs half && half.isItsOwn());
    if (old.hash() == null) {
      // It goes by the hash of which news will come, and leaves its guess to others if it ends.
      naming.rehash(row, waits && trace != null ? trace.hash() : traces.offerOf(old));
    }
    if (!waits) {
      traces.forgetSeeks(old);
    }
    return !waits;
  }

  /** False if it may have been reallocated in the lost span, and nothing here would show that. */
  private boolean knowsItsAccounts(InstructionRow row, OldRequest old, Traces.Legs found) {
    return found.hasCode()
        || row.hasBookedALeg()
        || row.isInParts()
        || row.client().equals(OwnInstructions.CLIENT)
        || found.legs().getFirst().attempt().cutoff().equals(old.lastCutoff())
        || found.legs().stream().noneMatch(traces::isInSuspense);
  }

  /** Gives it all the legs of the whole, or of its next part. It must have no record. */
  void book(InstructionRow row, Traces.Legs found) {
    traces.forgetSeeks(OldRequest.of(row));
    remove(row);
    if (found.isPart()) {
      partials.found(row, found.legs());
    }
    if (row.isByName()) {
      naming.found(row, found.hash(), found.legs());
    }
    if (!row.isInParts() || row.remaining(row.securities()) == row.units(row.securities())) {
      long cutoffMillis = found.legs().getFirst().attempt().cutoff().epochMillis();
      days.withdrawFailsAfter(row, cutoffMillis - context.ladder().furthestCutoffMillis());
    }
    row.noteFound(found.legs().getFirst().attempt().cutoff());
    for (Settlement leg : found.legs()) {
      if (!row.isBooked(leg.direction())) {
        SuspenseEntry entry = rebuild.suspense().find(found.hash(), leg.direction(), leg.leg());
        // A leg that an operator has booked stays where that one put it.
        if (entry != null) {
          Split accounts = accountsOf(row.stake(leg.direction(), book));
          rebuild.suspense().give(entry, new SuspenseEntry.Owner(accounts, row.origin()));
        }
        attempts.markBooked(row, leg.direction());
      }
    }
    if (row.awaitsNextPart()) {
      partials.goOn(row);
    }
    add(row);
    context.later(() -> offer(found.hash()));
  }

  private static Split accountsOf(ResolvedLeg stake) {
    return new Split(
        stake.asset(),
        IntStream.range(0, stake.shares())
            .mapToObj(share ->
                new Allocation(stake.account(share).path(), new Amount(stake.units(share))))
            .toList());
  }

  public Section section() {
    return Section.ofRecord("lost-work", Owed.class, () -> owed, stored -> owed = stored);
  }
}
