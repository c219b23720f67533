package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;

/** Joins a rebuilt ledger's instructions to their legs in suspense, by hash. */
public final class LostWork {
  static final Result.Refused HALF_FOUND = new Result.Refused(Refusal.HALF_FOUND, Field.REFERENCE);

  private final Context context;
  private final Traces traces;
  private final Parties parties;
  private final Suspense suspense;

  LostWork(Context context, Parties parties, Suspense suspense) {
    this.context = context;
    this.parties = parties;
    this.suspense = suspense;
    this.traces = new Traces(context, parties.naming(), suspense);
    parties.whenOneStarts(this::claim);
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
    });
    for (PartyRow row : rows) {
      parties.party(row).advance();
    }
  }

  public Stream<Testimony.Awaited> awaitedLegs() {
    return parties.oldestFirst().stream()
        .filter(row -> row.scope().stepsUp() != 0)
        .flatMap(row ->
            lackingLegs(row)
                .map(direction ->
                    new Testimony.Awaited(row.hash(), row.tree(direction), direction)));
  }

  private static Stream<Direction> lackingLegs(PartyRow row) {
    return Stream.of(Direction.values())
        .filter(direction ->
            row.has(direction)
                && !row.isBooked(direction)
                && !row.isFinished()
                && !row.isShadowed());
  }

  private @Nullable SuspenseEntry entryOf(PartyRow row, Direction direction) {
    return suspense.find(row.hash(), direction, row.terms(direction).leg());
  }

  /** For legs that come after their instruction, which is on hold and so has no record. */
  public void offer(HashLock hash) {
    List<PartyRow> rows =
        Stream.of(true, false)
            .map(holdsSecret -> parties.table().firstPlayer(hash, holdsSecret, LostWork::standsBy))
            .filter(Objects::nonNull)
            .toList();
    // One by name does not know its hash yet.
    for (PartyRow row : rows.isEmpty() ? parties.oldestFirst() : rows) {
      if (standsBy(row)) {
        claim(row);
        parties.party(row).advance();
      }
    }
  }

  private static boolean standsBy(PartyRow row) {
    return row.isHeld()
        && !row.isFinished()
        && !row.hasLock()
        && row.getting() != PartyRow.Getting.EXPECTING;
  }

  /** Vets an order. One that has settled is judged as of then, and needs no room or allegement. */
  Optional<Result.Refused> check(
      Vetting vetting, Command.Instruct request, @Nullable HashLock drawn, long nowMillis) {
    Traces.Found settled = traces.of(request);
    if (settled == null) {
      return vetting.check(request.client(), request.order(), drawn, nowMillis);
    }
    long thenMillis = settled.cutoff().epochMillis() - context.ladder().furthestCutoffMillis();
    return vetting
        .check(request.client(), request.order(), drawn, settled.isWhole() ? thenMillis : nowMillis)
        .map(refused ->
            switch (refused.reason()) {
              case OVERLOADED, UNKNOWN_ALLEGEMENT, ALLEGEMENT_DIFFERS, ALLEGEMENT_DISPUTED -> null;
              case DEADLINE_TOO_NEAR -> HALF_FOUND;
              default -> refused;
            });
  }

  /** Whether it has settled, and waits for its other leg. No control may start or end it then. */
  boolean isHalfFound(PartyRow row) {
    return suspense.wasEverUsed()
        && lackingLegs(row).anyMatch(direction -> hasSettled(row, direction));
  }

  /** For an instruction that has just come. */
  private void claim(PartyRow row) {
    if (suspense.wasEverUsed()) {
      findHashOf(row);
      if (isWhole(row)) {
        restate(row);
      }
    }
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
    } else if (traces.showAnotherVersionOf(asSent)) {
      parties.retire(row, false);
    }
  }

  private boolean hasSettled(PartyRow row, Direction direction) {
    return suspense.legsUnder(row.hash()).stream()
        .anyMatch(
            one -> one.direction() == direction && one.leg().equals(row.terms(direction).leg()));
  }

  private boolean isWhole(PartyRow row) {
    return lackingLegs(row).allMatch(direction -> hasSettled(row, direction));
  }

  /** One leg alone stays in suspense, since the other may be in a parent's. */
  private void restate(PartyRow row) {
    Party party = parties.party(row);
    party.forgetRecords();
    if (!isWhole(row)) {
      return;
    }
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
