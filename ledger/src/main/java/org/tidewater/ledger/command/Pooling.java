package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteWriter;

/** How the parts of a pool make one block. Their order of arrival changes nothing. */
public final class Pooling {
  private static final byte OF_A_BLOCK = 'P';

  /** What all the parts of a pool must have in common. */
  private record Term(Field field, Function<Order.Settle, @Nullable Object> of) {}

  private static final List<Term> SHARED =
      List.of(
          new Term(Field.POOL, order -> order.remarks().pool()),
          new Term(Field.SIDE, Order.Settle::side),
          new Term(Field.ISIN, order -> requireNonNull(order.securities()).asset().inWholeUnits()),
          new Term(Field.CURRENCY, order -> order.cash() == null ? null : order.cash().asset()),
          new Term(Field.TICKET, Order.Settle::ticket),
          new Term(Field.SETTLEMENT_DATE, Order.Settle::date),
          new Term(Field.DEADLINE, Order.Settle::until),
          new Term(Field.INTERNAL, Order.Settle::scope),
          new Term(Field.PARTY, order -> keyOf(order.names().party())),
          new Term(Field.COUNTERPARTY, order -> keyOf(order.names().counterparty())),
          new Term(Field.COMMON_ID, order -> byName(order, ByName::commonId)),
          new Term(Field.TRADE_DATE, order -> byName(order, ByName::tradeDay)),
          new Term(Field.ALLEGEMENT, order -> byName(order, ByName::allegement)));

  private Pooling() {}

  private static @Nullable String keyOf(@Nullable PartyName name) {
    return name == null ? null : name.key();
  }

  private static @Nullable Object byName(
      Order.Settle order, Function<ByName, @Nullable Object> term) {
    return order.byName() == null ? null : term.apply(order.byName());
  }

  /** Null unless it is a part. */
  public static Remarks.@Nullable Pool poolOf(Order order) {
    return order instanceof Order.Settle settle ? settle.remarks().pool() : null;
  }

  /** Whether it is made of parts. */
  public static boolean isGathered(Order order) {
    return order instanceof Order.Settle block && !block.remarks().parts().equals(PartList.NONE);
  }

  /** Whether it stands for all that has come of a pool that lacks some parts. */
  public static boolean isIncomplete(Order order) {
    return poolOf(order) != null && isGathered(order);
  }

  /** Whether that block lists this part, with the share and the terms that it states. */
  public static boolean isPartOf(Order block, Command.Instruct part) {
    Order.Settle own = orderOf(part);
    PartList.Part sent = PartList.Part.of(part.reference(), own);
    return block instanceof Order.Settle whole
        && whole.remarks().parts().only(part.reference()).all().stream().anyMatch(sent::hasShareOf)
        && difference(whole, own.remarked(own.remarks().in(null))) == null;
  }

  /** The first term that keeps two parts from being one block, or null. */
  public static @Nullable Field difference(Order.Settle one, Order.Settle other) {
    Order.Settle first = one.withUtcTimes();
    Order.Settle second = other.withUtcTimes();
    return SHARED.stream()
        .filter(term -> !Objects.equals(term.of.apply(first), term.of.apply(second)))
        .map(Term::field)
        .findFirst()
        .orElse(null);
  }

  /**
   * The request for the block, with the random values of the last part. Throws an {@link
   * IllegalArgumentException} if an account is there twice, or a sum is too large.
   *
   * @param scale gives an ISIN the decimals that it has now
   */
  public static Command.Instruct gather(
      List<Command.Instruct> sent, UnaryOperator<Asset> scale, Hasher hasher) {
    List<Command.Instruct> parts =
        sent.stream()
            .map(part -> part.with(part.order().rescaled(scale)))
            .sorted(Comparator.comparing(part -> accountOf(orderOf(part)).value()))
            .toList();
    Order.Settle block = sum(parts);
    Command.Instruct last = sent.getLast();
    Secret shared = parts.getFirst().secret();
    return new Command.Instruct(
        last.client(),
        requireNonNull(poolOf(last.order())).id(),
        block,
        shared == null ? null : secretOf(block, shared, hasher),
        last.entropy(),
        last.tag(),
        last.afterRefusal());
  }

  /** {@code shared} is the secret that a replica gives each part. */
  public static Secret secretOf(Order.Settle block, Secret shared, Hasher hasher) {
    return hasher.mac(shared, OF_A_BLOCK, totalsOf(block));
  }

  /** It is held if any part is, and has the highest priority among them. */
  private static Order.Settle sum(List<Command.Instruct> parts) {
    List<Order.Settle> orders = parts.stream().map(Pooling::orderOf).toList();
    Order.Settle first = orders.getFirst();
    if (orders.stream().map(one -> requireNonNull(one.securities()).asset()).distinct().count()
        > 1) {
      throw new IllegalArgumentException("a quantity is too large for its ISIN's decimals");
    }
    Split securities =
        new Split(
            requireNonNull(first.securities()).asset(),
            orders.stream().map(one -> shareOf(one.securities())).toList());
    Split cash = first.cash() == null ? null : cashOf(first.cash().asset(), orders);
    PartList list =
        PartList.of(
            parts.stream().map(one -> PartList.Part.of(one.reference(), orderOf(one))).toList());
    return new Order.Settle(
        first.side(),
        securities,
        cash,
        first.until(),
        first.scope(),
        orders.stream().mapToInt(Order.Settle::priority).max().orElseThrow(),
        first.ticket(),
        first.date(),
        orders.stream().anyMatch(Order.Settle::held),
        first.names(),
        first.level(),
        Remarks.NONE
            .withAccrued(orders.stream().mapToLong(Order.Settle::accruedUnits).sum())
            .described("", list)
            .in(parts.size() < requireNonNull(poolOf(first)).size() ? poolOf(first) : null));
  }

  /** Funds may share a cash account. */
  private static Split cashOf(Asset currency, List<Order.Settle> parts) {
    Map<AccountPath, Amount> paid = new LinkedHashMap<>();
    parts.stream()
        .map(part -> shareOf(part.cash()))
        .forEach(share -> paid.merge(share.account(), share.amount(), Amount::plus));
    return new Split(
        currency,
        paid.entrySet().stream().map(one -> new Allocation(one.getKey(), one.getValue())).toList());
  }

  /** A part's secret cannot depend on them, and no two trades may have one secret. */
  private static byte[] totalsOf(Order.Settle block) {
    ByteWriter out = new ByteWriter();
    requireNonNull(block.securities()).leg().simplified().write(out);
    return out.writeNullable(block.cash(), (cash, _) -> cash.leg().write(out)).toArray();
  }

  /** Its securities account. */
  public static AccountPath accountOf(Order.Settle part) {
    return shareOf(part.securities()).account();
  }

  private static Allocation shareOf(@Nullable Split leg) {
    return requireNonNull(leg).allocations().getFirst();
  }

  public static Order.Settle orderOf(Command.Instruct part) {
    return (Order.Settle) part.order();
  }
}
