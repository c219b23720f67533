package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.rebuild.Searches;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/** Joins a rebuilt ledger's instructions to their legs in suspense, by hash. */
public final class LostWork {
  static final Result.Refused HALF_FOUND = new Result.Refused(Refusal.HALF_FOUND, Field.REFERENCE);

  private final Context context;
  private final Traces traces;
  private final Parties parties;
  private final Suspense suspense;
  private final Searches searches;
  private final Rebuild rebuild;
  private final Rivals rivals;
  private final Quarantines quarantines;

  LostWork(Context context, Parties parties, Archive archive, Rebuild rebuild) {
    this.context = context;
    this.parties = parties;
    this.suspense = rebuild.suspense();
    this.searches = rebuild.searches();
    this.rebuild = rebuild;
    this.rivals = new Rivals(parties, archive);
    this.traces = new Traces(context, parties.naming(), suspense, rivals);
    this.quarantines = new Quarantines(context, parties, this, rivals, suspense.moves());
    parties.consult(this);
  }

  public Quarantines quarantines() {
    return quarantines;
  }

  boolean isRebuilding() {
    return rebuild.isRebuilding();
  }

  boolean mayHaveLegsAbove() {
    return context.isInQuarantine() && searches.areNeeded();
  }

  /** One that is too late now may have had funds locked in the lost span. */
  void noteRefusal(Order order, Refusal reason) {
    if (context.isInQuarantine() && order instanceof Order.Settle && !reason.putsOff()) {
      suspense.moves().note(order);
    }
  }

  Traces traces() {
    return traces;
  }

  /**
   * The old books' records are gone. None goes on before all know that, since one can wake another.
   */
  public void restateAll() {
    List<PartyRow> rows = parties.oldestFirst();
    rows.forEach(row -> {
      findHashOf(row);
      restate(row);
      var _ = seekLegs(row, true);
    });
    for (PartyRow row : rows) {
      parties.party(row).advance();
    }
  }

  public void forgetRecords() {
    parties.oldestFirst().forEach(row -> parties.party(row).forgetRecords());
  }

  public Stream<Testimony.Awaited> awaitedLegs() {
    return parties.oldestFirst().stream()
        .filter(row -> row.scope().stepsUp() != 0)
        .flatMap(row ->
            lackingLegs(row)
                .map(direction ->
                    new Testimony.Awaited(row.hash(), row.tree(direction), direction)));
  }

  private Stream<Direction> lackingLegs(PartyRow row) {
    return Stream.of(Direction.values())
        .filter(direction ->
            row.has(direction)
                && !row.isBooked(direction)
                && !row.isFinished()
                && !rivals.hasLostItsTicket(row));
  }

  private @Nullable SuspenseEntry entryOf(PartyRow row, Direction direction) {
    return suspense.find(row.hash(), direction, row.terms(direction).leg());
  }

  /** There is news of this hash. An instruction whose legs have come first lets its records end. */
  public void offer(HashLock hash) {
    List<PartyRow> players =
        Stream.of(true, false)
            .flatMap(holdsSecret -> parties.table().players(hash, holdsSecret).stream())
            .filter(this::lacksALeg)
            .toList();
    for (PartyRow row : players) {
      if (row.awaitsMatch() && suspense.size() > 0 && !hasRecord(row)) {
        findHashOf(row);
        if (isHalfFound(row)) {
          var _ = seekLegs(row, true);
        }
      }
      Traces.Found more =
          row.pairing() == NamedRow.Pairing.FOUND ? traces.under(row.hash(), row.order()) : null;
      if (more != null) {
        parties.naming().found(row, row.hash(), more.cashUnits());
      }
      if (isWhole(row)) {
        parties.party(row).setHold(row.isHeld() ? row.hold() : row.hold().heldBy(Subtree.WHOLE));
      } else if (row.phase() == Phase.ENDING || row.phase() == Phase.UNMATCHED) {
        parties.party(row).advance();
      }
    }
  }

  /** For legs that nobody sought. An instruction by name may not know its hash yet. */
  public void offerToAll() {
    for (PartyRow row : parties.oldestFirst()) {
      if (lacksALeg(row) && (row.awaitsMatch() || isHalfFound(row))) {
        offer(row.hash());
      }
    }
  }

  private boolean lacksALeg(PartyRow row) {
    return lackingLegs(row).findAny().isPresent();
  }

  private static boolean hasRecord(PartyRow row) {
    return row.hasLock() || row.getting() == PartyRow.Getting.EXPECTING;
  }

  /** The parents have shown that these books are not old. */
  public void endWhatWaited() {
    parties.oldestFirst().stream()
        .filter(row -> row.phase() == Phase.ENDING && !row.isFinished())
        .forEach(row -> parties.setTimer(row, context.nowMillis()));
  }

  /** Books its legs, if all are in suspense and it has no record that could settle again. */
  void takeLegs(PartyRow row) {
    if (isHalfFound(row) && !hasRecord(row) && isWhole(row)) {
      restate(row);
    }
  }

  /** Whether the legs that it lacks are known not to have settled. If not, they are sought. */
  boolean mayEnd(PartyRow row) {
    if (rebuild.mayLackWork() && lacksALeg(row)) {
      return false;
    }
    if (suspense.size() == 0 && !searches.areNeeded()) {
      return true;
    }
    if (!seekLegs(row, false)
        || isWhole(row)
        || lackingLegs(row).anyMatch(direction -> entryOf(row, direction) != null)) {
      return false;
    }
    seeksOf(row, false).forEach(searches::forget);
    return true;
  }

  /** Its parents are about to see its hash, so to seek its legs now tells them nothing more. */
  void begins(PartyRow row) {
    var _ = seekLegs(row, false);
  }

  /** One by name that has settled could be matched with another. */
  boolean mayMatch(PartyRow row) {
    return seekLegs(row, false)
        && !row.quarantine().stops()
        && (!row.isInDoubt() || row.asksToCancel());
  }

  /** True once each has an answer. Until then it goes by a hash of which news will come. */
  private boolean seekLegs(PartyRow row, boolean isPatient) {
    HashLock unanswered = null;
    if (searches.areNeeded()) {
      for (Message.Seek seek : seeksOf(row, isPatient)) {
        unanswered = searches.seek(seek) ? unanswered : seek.hash();
      }
    }
    if (unanswered != null && row.awaitsMatch() && !hasRecord(row) && !isHalfFound(row)) {
      parties.table().rehash(row, unanswered);
    }
    return unanswered == null;
  }

  /** One by name that has no match may have settled by its guess, or through its offer. */
  private List<Message.Seek> seeksOf(PartyRow row, boolean isPatient) {
    Naming naming = parties.naming();
    HashLock offer = row.awaitsMatch() ? naming.offerOf(row) : null;
    Stream<HashLock> hashes =
        offer == null
            ? Stream.of(row.hash())
            : Stream.concat(
                naming
                    .guessOf(row.order())
                    .filter(guess ->
                        row.quarantine() != Quarantine.RULED_OUT
                            && !rivals.isTaken(guess, row.holdsSecret())),
                Stream.of(offer));
    return hashes
        .flatMap(hash ->
            lackingLegs(row)
                .map(direction ->
                    new Message.Seek(
                        hash,
                        direction,
                        row.terms(direction).leg(),
                        row.scope(),
                        isPatient,
                        hash.equals(offer)
                            ? Message.Seek.Knows.OFFER
                            : knowledgeOf(row, direction))))
        .toList();
  }

  /** A buyer that has lost its match has lost the seller's amount with it. A guess has only one. */
  private Message.Seek.Knows knowledgeOf(PartyRow row, Direction direction) {
    boolean lacksPrice =
        row.pairing() == NamedRow.Pairing.FOUND
            && direction == Direction.OUT
            && row.order().mayBid()
            && parties.naming().guessOf(row.order()).noneMatch(row.hash()::equals);
    return lacksPrice ? Message.Seek.Knows.HASH : Message.Seek.Knows.HASH_AND_AMOUNT;
  }

  /** Vets an order. One that has settled is judged as of then, and needs no room. */
  Optional<Result.Refused> check(
      Vetting vetting, Command.Instruct request, @Nullable HashLock drawn, long nowMillis) {
    Traces.Found settled = traces.of(request);
    if (settled == null) {
      // One that is too late may have settled, so it is let in to seek its legs, or else expire.
      long asOfMillis =
          request.order() instanceof Order.Settle order && searches.areNeeded()
              ? Math.clamp(
                  context
                          .headroom()
                          .expiryMillis(
                              order.scope(), parties.days().timed(order, nowMillis).deadline())
                      - 1,
                  0,
                  nowMillis)
              : nowMillis;
      return vetting.check(request, drawn, asOfMillis);
    }
    long thenMillis = settled.cutoff().epochMillis() - context.ladder().furthestCutoffMillis();
    return vetting
        .check(request, drawn, settled.isWhole() || searches.areNeeded() ? thenMillis : nowMillis)
        .map(refused ->
            switch (refused.reason()) {
              case OVERLOADED,
                  NOT_A_BUSINESS_DAY,
                  COUNTERPARTY_REVOKED,
                  ATTEMPT_UNDER_WAY,
                  UNKNOWN_ALLEGEMENT,
                  ALLEGEMENT_DIFFERS,
                  ALLEGEMENT_DISPUTED ->
                  null;
              case DEADLINE_TOO_NEAR -> HALF_FOUND;
              default -> refused;
            });
  }

  /** Whether it has settled, and waits for its other leg. No control may start or end it then. */
  boolean isHalfFound(PartyRow row) {
    return suspense.wasEverUsed()
        && !suspense.legsUnder(row.hash()).isEmpty()
        && lackingLegs(row).anyMatch(direction -> hasSettled(row, direction));
  }

  /** The cancel of one that may have settled is only recorded, until it is known which did. */
  Result cancel(PartyRow row, Subtree sender) {
    HashLock hash = row.hash();
    if (isHalfFound(row)) {
      if (!row.quarantine().stops() || !rivals.mayShareItsHash(row)) {
        return HALF_FOUND;
      } else if (rivals.isRuledOutByCancel(row, sender)) {
        rivals.ruleOut(row);
        context.later(() -> offer(hash));
      }
    } else if (mayHaveComeTooLate(row, sender)) {
      row.setDoubts(row.mayHaveBeenRefused(), true);
      return Result.DONE;
    }
    parties.party(row).cancel(sender);
    return Result.DONE;
  }

  /**
   * An internal trade may have settled with no witness left, so a cancel that is sent again does
   * not show that it had acted. Only the operator's, after the quarantine, does.
   */
  private static boolean mayHaveComeTooLate(PartyRow row, Subtree sender) {
    return row.scope().isInternal()
        && row.isOpen()
        && (row.quarantine() == Quarantine.IN_FORCE
            || (row.hasCancelInDoubt() && !sender.isWhole()));
  }

  /** Whether a release would let one that has settled try again. */
  boolean barsRelease(PartyRow row) {
    return isHalfFound(row) && !row.quarantine().stops();
  }

  /**
   * Puts its reference's mark in the secret of an issuer by ticket. A copy with another deadline
   * has another hash, and is known only by that.
   */
  Command.Instruct marked(Command.Instruct request) {
    Secret own = request.secret();
    if (own == null
        || !(request.order() instanceof Order.Settle order)
        || !order.holdsSecret()
        || order.byName() != null) {
      return request;
    }
    return request.withSecret(rebuild.marked(own, request.client(), request.reference()));
  }

  /** Whether a person must say if it is new, or has settled and lost its trace. */
  boolean isLookAlike(PartyRow row, Predicate<HashLock> among) {
    return suspense.wasEverUsed()
        && ((mayLackItsMark(row) && traces.looksLikeAllocated(row.order(), among))
            || mayBeALateCopy(row, among));
  }

  boolean mayBeAnUnmarkedCopy(PartyRow row, Predicate<HashLock> among) {
    return (row.awaitsMatch() || row.isGuessing() || !row.isByName())
        && traces.isLikeAnUnclaimedSettlement(row.order(), among);
  }

  /** One that is in quarantine is judged at the end, when the others have claimed their legs. */
  private boolean mayBeALateCopy(PartyRow row, Predicate<HashLock> among) {
    return !row.quarantine().stops()
        && lacksALeg(row)
        && !isHalfFound(row)
        && mayBeAnUnmarkedCopy(row, among);
  }

  /** Only the issuer can put a taker's mark in the secret, so the lack of one proves nothing. */
  private static boolean mayLackItsMark(PartyRow row) {
    return row.isByName()
        && !row.holdsSecret()
        && row.isOpen()
        && row.pairing() != NamedRow.Pairing.FOUND;
  }

  /** For an instruction that has just come. */
  void claim(PartyRow row) {
    if (suspense.wasEverUsed()) {
      findHashOf(row);
    }
    if (context.isInQuarantine()) {
      suspense.moves().note(row.order());
      row.setDoubts(mayHaveBeenRefused(row.order()), false);
    }
    // One that comes late may have a rival that comes later still.
    if (context.isInQuarantine()
        || (isHalfFound(row) && suspense.holds(row.hash()) && rivals.mayShareItsHash(row))) {
      row.become(Quarantine.IN_FORCE);
    }
    takeLegs(row);
    if (context.isRaised(Alarm.REBUILT) || isHalfFound(row)) {
      var _ = seekLegs(row, true);
    }
  }

  /** An amendment may have met a match that has expired since, which nobody repeats. */
  private boolean mayHaveBeenRefused(Order.Settle order) {
    boolean wasTooFar =
        context.isRaised(Alarm.REBUILT)
            && order.deadline().epochMillis() - rebuild.lostFromMillis() > Ladder.HORIZON_MILLIS;
    return order.amendment() > 0
        || wasTooFar
        || context.aftermath().newRules().mayHaveRefused(order);
  }

  /** The old books' version of one that was amended ends with no outcome, as it did then. */
  private void findHashOf(PartyRow row) {
    if (!row.isByName() || row.isFinished() || row.isMatched()) {
      return;
    }
    Command.Instruct asSent =
        new Command.Instruct(row.client(), row.reference(), row.order(), row.ownSecret());
    Traces.Found settled = traces.of(asSent);
    if (settled != null) {
      parties.naming().found(row, settled.hash(), settled.cashUnits());
      if (row.quarantine() == Quarantine.RULED_OUT && rivals.mayShareItsHash(row)) {
        rivals.ruleOut(row);
      }
    } else if (traces.showAnotherVersionOf(asSent)) {
      parties.departures().retire(row, false);
    }
  }

  private boolean hasSettled(PartyRow row, Direction direction) {
    return suspense.legsUnder(row.hash()).stream()
        .anyMatch(
            one -> one.direction() == direction && one.leg().equals(row.terms(direction).leg()));
  }

  private boolean isWhole(PartyRow row) {
    return lacksALeg(row) && lackingLegs(row).allMatch(direction -> hasSettled(row, direction));
  }

  /** One leg alone stays in suspense, since the other may be in a parent's. */
  private void restate(PartyRow row) {
    Party party = parties.party(row);
    party.forgetRecords();
    if (!isWhole(row) || !rivals.claims(row)) {
      return;
    }
    long cutoffMillis = suspense.legsUnder(row.hash()).getFirst().attempt().cutoff().epochMillis();
    parties.days().withdrawFailsAfter(row, cutoffMillis - context.ladder().furthestCutoffMillis());
    for (Direction direction : lackingLegs(row).toList()) {
      SuspenseEntry entry = entryOf(row, direction);
      // A leg that an operator has booked stays where that one put it.
      if (entry != null) {
        suspense.give(
            entry,
            new SuspenseEntry.Owner(
                accountsOf(row.stake(direction, parties.book())), row.origin()));
      }
      party.wasSettled(direction);
    }
  }

  private static Split accountsOf(ResolvedLeg stake) {
    return new Split(
        stake.asset(),
        IntStream.range(0, stake.shares())
            .mapToObj(share ->
                new Allocation(stake.account(share).path(), new Amount(stake.units(share))))
            .toList());
  }
}
