package org.tidewater.ledger.trade;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/** Finds what an instruction that is sent again had done in the books that were lost. */
record Traces(Context context, Naming naming, Suspense suspense, Rivals rivals) {
  /**
   * @param isWhole false if a leg is missing, which may be in a parent's suspense
   */
  record Found(HashLock hash, Cutoff cutoff, long cashUnits, boolean isWhole) {}

  /** Null unless it has settled, under a hash that no instruction here has. */
  @Nullable Found of(Command.Instruct request) {
    if (!suspense.wasEverUsed() || !(request.order() instanceof Order.Settle order)) {
      return null;
    }
    return hashesOf(request, order)
        .map(hash -> under(hash, order))
        .filter(found -> found != null && !rivals.isTaken(found.hash(), order.holdsSecret()))
        .findFirst()
        .orElse(null);
  }

  private Stream<HashLock> hashesOf(Command.Instruct request, Order.Settle order) {
    Secret own = request.secret();
    if (order.ticket() != null) {
      return Stream.of(order.ticket().hash());
    } else if (own == null || order.byName() == null) {
      return Stream.ofNullable(own).map(context.hasher()::hash);
    }
    Mark mark = naming.markOf(request.client(), request.reference(), own);
    return Stream.concat(
        suspense.marks().withVersionOf(mark),
        showAnotherVersionOf(request) ? Stream.empty() : naming.guessOf(order));
  }

  @Nullable Found under(HashLock hash, Order.Settle order) {
    List<Settlement> legs =
        suspense.legsUnder(hash).stream().filter(one -> isLegOf(order, one)).distinct().toList();
    if (legs.isEmpty()) {
      return null;
    }
    long cashUnits =
        legs.stream()
            .map(Settlement::leg)
            .filter(leg -> leg.tree() == Tree.CASH)
            .mapToLong(leg -> leg.amount().units())
            .findFirst()
            .orElse(order.cash() == null ? 0 : order.cash().units());
    boolean isWhole =
        order.kind() == Kind.TRANSFER
            || legs.stream().map(Settlement::direction).distinct().count() == 2;
    return new Found(hash, legs.getFirst().attempt().cutoff(), cashUnits, isWhole);
  }

  /** A buyer by name paid the seller's amount, within a tolerance that may have changed since. */
  private boolean isLegOf(Order.Settle order, Settlement one) {
    Split own = one.isDebit() ? order.gives() : order.gets();
    if (own == null || !own.asset().equals(one.leg().asset()) || one.kind() != order.kind()) {
      return false;
    }
    long units = one.leg().amount().units();
    return units == own.units() || (order.byName() != null && order.mayBid() && one.isDebit());
  }

  /**
   * A hash changes with the deadline. So an order whose secret bears no mark may be the copy of a
   * settlement that nothing has claimed, if only their legs are alike.
   */
  boolean isLikeAnUnclaimedSettlement(Order.Settle order, Predicate<HashLock> among) {
    return withALegOf(order).findAny().isPresent()
        && lacksAMark(order)
        && withALegOf(order)
            .filter(among)
            .anyMatch(
                hash -> under(hash, order) != null && !naming.hasPlayed(hash, order.holdsSecret()));
  }

  /** A trade's cash counts only alone, while its shares may be in a parent's suspense. */
  private Stream<HashLock> withALegOf(Order.Settle order) {
    Split shares = order.securities();
    Split cash = order.cash();
    return Stream.concat(
        shares == null ? Stream.empty() : suspense.withLeg(shares.leg()),
        cash == null ? Stream.empty() : suspense.withLeg(cash.leg()).filter(this::hasOnlyCash));
  }

  private boolean hasOnlyCash(HashLock hash) {
    return suspense.legsUnder(hash).stream().allMatch(one -> one.leg().tree() == Tree.CASH);
  }

  private boolean lacksAMark(Order.Settle order) {
    return order.byName() != null
        ? naming.guessOf(order).findAny().isPresent()
        : order.holdsSecret() && !context.seals().marksTickets();
  }

  /** Whether it may be the copy of a taker whose legs an operator has booked. */
  boolean looksLikeAllocated(Order.Settle order, Predicate<HashLock> among) {
    return Stream.of(order.gives(), order.gets())
        .filter(Objects::nonNull)
        .flatMap(own -> suspense.allocatedLike(order.kind(), own.leg()))
        .anyMatch(hash -> among.test(hash) && looksLike(hash, order));
  }

  private boolean looksLike(HashLock hash, Order.Settle order) {
    List<Settlement> legs = suspense.legsUnder(hash).stream().filter(Settlement::isTakers).toList();
    return !legs.isEmpty()
        && legs.stream().allMatch(one -> isLegOf(order, one))
        && !naming.hasPlayed(hash, false);
  }

  /** Whether it has settled with other terms, and its reference is not yet free again. */
  boolean showAnotherVersionOf(Command.Instruct request) {
    Secret own = request.secret();
    if (!suspense.wasEverUsed() || own == null) {
      return false;
    }
    return suspense
        .marks()
        .withReferenceOf(naming.markOf(request.client(), request.reference(), own))
        .flatMap(hash -> suspense.legsUnder(hash).stream())
        .map(Settlement::attempt)
        .anyMatch(attempt ->
            suspense.holds(attempt.hash())
                || context.nowMillis() - attempt.cutoff().epochMillis()
                    < context.limits().keepMillis());
  }
}
