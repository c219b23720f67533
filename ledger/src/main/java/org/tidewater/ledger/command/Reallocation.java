package org.tidewater.ledger.command;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Numbers the changes to an instruction's own accounts. Unlike an amendment's number, it is no part
 * of the instruction's secret, so each version has the same hash. See journal/reallocation.md.
 *
 * @param number 0 for the accounts with which it was instructed or last amended
 * @param first in the books, {@link OrderCodec#contentOf} version 0, by which a copy of that is
 *     known. Version 0 needs none, so an amendment says here {@linkplain #seen which it replaces}
 */
public record Reallocation(int number, int first) {
  public static final int LAST = 999;
  public static final Reallocation NONE = new Reallocation(0, 0);

  public Reallocation {
    if (number < 0 || number > LAST) {
      throw new IllegalArgumentException("reallocations are numbered from 1 to " + LAST);
    }
  }

  /** For an amendment whose sender saw the accounts of that number. */
  static Reallocation seen(int number) {
    return new Reallocation(0, number + 1);
  }

  /**
   * Whether an amendment would undo a change of accounts that its sender had not seen. One that
   * does not say what it saw can show that only by keeping the accounts.
   */
  public static boolean wouldBeUndone(Order current, Order.Settle amendment) {
    Reallocation said = amendment.remarks().reallocation();
    if (!said.equals(NONE)) {
      return !said.equals(seen(current.reallocation()));
    }
    return current.reallocation() > 0
        && current instanceof Order.Settle own
        && !(keeps(own.securities(), amendment.securities())
            && keeps(own.cash(), amendment.cash()));
  }

  /** A block's shares count too, since a reallocation may have changed nothing else. */
  private static boolean keeps(@Nullable Split own, @Nullable Split next) {
    if (own == null || next == null) {
      return true;
    }
    boolean arePlain = own.allocations().size() == 1 && next.allocations().size() == 1;
    return arePlain
        ? Objects.equals(own.accountAt(0), next.accountAt(0))
        : Set.copyOf(own.allocations()).equals(Set.copyOf(next.allocations()));
  }

  /** The request that gives an instruction with these terms those accounts. */
  public static Order.Settle of(
      Order.Settle terms, int number, @Nullable Split securities, @Nullable Split cash) {
    SettleCopy copy = new SettleCopy(terms);
    copy.securities = securities;
    copy.cash = cash;
    copy.remarks = terms.remarks().reallocated(new Reallocation(number, 0));
    return copy.toOrder();
  }

  /** Whether the two differ at most in their accounts, and in the numbers of those. */
  public static boolean sharesTerms(Order current, Order other) {
    return current instanceof Order.Settle own
        && other instanceof Order.Settle next
        && hasTheSums(own, next)
        && withAccountsOf(own, next).isRepeatedBy(next);
  }

  static boolean hasTheSums(Order.Settle one, Order.Settle other) {
    return Objects.equals(sumOf(one.securities()), sumOf(other.securities()))
        && Objects.equals(sumOf(one.cash()), sumOf(other.cash()));
  }

  private static @Nullable Leg sumOf(@Nullable Split split) {
    return split == null ? null : split.leg().simplified();
  }

  /** For one that {@link #sharesTerms}: whether it is a copy of version 0. */
  public static boolean isFirst(Order.Settle current, Order.Settle other) {
    return OrderCodec.contentOf(withAccountsOf(current, other)) == firstContentOf(current);
  }

  /** {@link OrderCodec#contentOf} this order, as it was before any reallocation. */
  public static int firstContentOf(Order.Settle order) {
    return order.reallocation() == 0
        ? OrderCodec.contentOf(order)
        : order.remarks().reallocation().first();
  }

  /** The order that the books keep once they have taken {@code next}. */
  public static Order.Settle applied(Order.Settle current, Order.Settle next) {
    Reallocation version = new Reallocation(next.reallocation(), firstContentOf(current));
    Remarks said = next.amending(current).remarks();
    return withAccountsOf(current, next)
        .remarked(
            current.remarks().described(said.description(), said.parts()).reallocated(version));
  }

  private static Order.Settle withAccountsOf(Order.Settle terms, Order.Settle other) {
    return of(terms, other.reallocation(), other.securities(), other.cash());
  }

  void write(ByteWriter out) {
    out.writeVarint(number).writeInt(first);
  }

  static Reallocation read(ByteReader in) {
    return new Reallocation((int) in.readVarint(), in.readInt());
  }
}
