package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/** Joins a rebuilt ledger's instructions to their legs in suspense, by hash. */
public final class LostWork {
  private final Ladder ladder;
  private final Parties parties;
  private final Suspense suspense;

  LostWork(Ladder ladder, Parties parties, Suspense suspense) {
    this.ladder = ladder;
    this.parties = parties;
    this.suspense = suspense;
    parties.whenOneStarts(this::claim);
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
    for (boolean holdsSecret : List.of(true, false)) {
      PartyRow row =
          parties
              .table()
              .firstPlayer(
                  hash,
                  holdsSecret,
                  one -> one.phase() == Phase.HELD && one.getting() != PartyRow.Getting.EXPECTING);
      if (row != null && isWhole(row)) {
        restate(row);
        parties.party(row).advance();
      }
    }
  }

  /** Vets an order. One that has settled is judged as of then, and needs no room. */
  Optional<Result.Refused> check(
      Vetting vetting, Command.Instruct request, @Nullable HashLock drawn, long nowMillis) {
    if (suspense.wasEverUsed() && request.order() instanceof Order.Settle order) {
      HashLock hash =
          order.byName() != null
              ? usedHashOf(order, request.secret())
              : order.ticket() != null ? order.ticket().hash() : drawn;
      Cutoff settled = hash == null ? null : settledBy(order, hash);
      if (settled != null) {
        return vetting
            .check(
                request.client(),
                order,
                drawn,
                settled.epochMillis() - ladder.furthestCutoffMillis())
            .filter(refused -> refused.reason() != Refusal.OVERLOADED);
      } else if (hash != null && suspense.wasAllocated(hash)) {
        return Optional.of(new Result.Refused(Refusal.ALREADY_ALLOCATED, Field.REFERENCE));
      }
    }
    return vetting.check(request.client(), request.order(), drawn, nowMillis);
  }

  /** One by name may have taken its hash from a note that is lost, so only its legs can tell. */
  boolean mayHaveSettled(PartyRow row) {
    return suspense.size() > 0
        && row.isByName()
        && !row.holdsSecret()
        && row.isHeld()
        && suspense
            .after(null)
            .anyMatch(entry -> settledBy(row.order(), entry.settlement().attempt().hash()) != null);
  }

  /**
   * Whether a payer by name may repeat one that settled under a lost hash, and whose deadline could
   * still be open. One like leg is enough, since the other may be in a parent's suspense.
   */
  boolean mayBeACopy(Order.Settle order, long nowMillis) {
    if (!suspense.wasEverUsed() || order.byName() == null || order.holdsSecret()) {
      return false;
    }
    long sinceMillis = nowMillis - Ladder.HORIZON_MILLIS - ladder.skewMillis();
    return Stream.of(Direction.values())
        .anyMatch(direction -> {
          Split split = splitOf(order, direction);
          return split != null && suspense.hasSeen(direction, split.leg(), sinceMillis);
        });
  }

  /** For an instruction that has just come. */
  private void claim(PartyRow row) {
    if (suspense.size() > 0) {
      findHashOf(row);
      if (isWhole(row)) {
        restate(row);
      }
    }
  }

  private @Nullable HashLock usedHashOf(Order.Settle byName, @Nullable Secret own) {
    return own == null
        ? null
        : parties
            .naming()
            .hashesOf(byName, own)
            .filter(hash -> suspense.holds(hash) || suspense.wasAllocated(hash))
            .findFirst()
            .orElse(null);
  }

  /** One that is held makes no guess, though it may have settled by one. */
  private void findHashOf(PartyRow row) {
    HashLock used =
        row.isByName() && !row.isFinished() ? usedHashOf(row.order(), row.ownSecret()) : null;
    if (used != null && !used.equals(row.hash())) {
      parties.table().rehash(row, used);
    }
  }

  /** When the attempt that settled this order was cut off, if all its legs are in suspense. */
  private @Nullable Cutoff settledBy(Order.Settle order, HashLock hash) {
    Cutoff cutoff = null;
    for (Direction direction : Direction.values()) {
      Split split = splitOf(order, direction);
      if (split != null) {
        SuspenseEntry entry = suspense.find(hash, direction, split.leg());
        if (entry == null) {
          return null;
        }
        cutoff = entry.settlement().attempt().cutoff();
      }
    }
    return cutoff;
  }

  private static @Nullable Split splitOf(Order.Settle order, Direction direction) {
    return direction == Direction.OUT ? order.gives() : order.gets();
  }

  private boolean isWhole(PartyRow row) {
    return lackingLegs(row).allMatch(direction -> entryOf(row, direction) != null);
  }

  /** One leg alone stays in suspense, since the other may be in a parent's. */
  private void restate(PartyRow row) {
    Party party = parties.party(row);
    party.forgetRecords();
    for (Direction direction : lackingLegs(row).toList()) {
      SuspenseEntry entry = entryOf(row, direction);
      if (entry != null && isWhole(row)) {
        suspense.give(
            entry,
            new SuspenseEntry.Owner(
                accountsOf(row.stake(direction, parties.book())), row.origin()));
        party.wasSettled(direction);
      }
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
