package org.tidewater.ledger.suspense;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Says which moves must wait for an operator after a loss. No neighbour saw a move or its answer,
 * and nothing records its place among the settlements. So one whose answer depends on that place
 * may have been booked or refused. See journal/quarantine.md.
 */
public final class DoubtfulMoves {
  /** Past so many, every move is in doubt. */
  private static final int MOST_POCKETS = 50_000;

  private final Context context;
  private final Book book;

  /** How much less each account may have had free at some moment of the lost span. */
  private final Map<Pocket, Long> stakes = new TreeMap<>();

  private long untilMillis;

  DoubtfulMoves(Context context, Book book) {
    this.context = context;
    this.book = book;
  }

  /**
   * Notes an instruction or a waiting move, which may have acted at any moment of the lost span.
   */
  public void note(Order order) {
    if (order instanceof Order.Settle settle) {
      note(settle.gives());
      note(settle.gets());
    } else {
      note(debitOf(order));
    }
  }

  /** Another desk's move may have come before this one, which has just been booked. */
  public void noteCreditOf(Order order) {
    if (order instanceof Order.Move(_, AccountPath to, Leg leg)) {
      note(Split.of(leg.asset(), leg.amount(), to));
    } else if (order instanceof Order.Issue(AccountPath to, Leg leg)) {
      note(Split.of(leg.asset(), leg.amount(), to));
    }
  }

  void note(@Nullable Split leg) {
    if (leg == null) {
      return;
    }
    for (Allocation share : leg.allocations()) {
      if (stakes.size() < MOST_POCKETS) {
        stakes.merge(
            new Pocket(share.account(), leg.asset()),
            share.amount().units(),
            (sum, more) -> sum + Math.min(more, Long.MAX_VALUE - sum));
      }
    }
  }

  /** {@code answer} is what the books would tell that order now. */
  public boolean isInDoubt(Order order, Result answer) {
    if (answer instanceof Result.Refused refused) {
      return refused.reason() == Refusal.INSUFFICIENT_BALANCE
          || refused.reason() == Refusal.UNKNOWN_ACCOUNT;
    } else if (answer instanceof Result.Done
        && !(order instanceof Order.Settle)
        && context.aftermath().newRules().mayHaveRefused(order)) {
      return true;
    }
    Split debit = debitOf(order);
    if (debit == null || !(answer instanceof Result.Done)) {
      return false;
    }
    AccountPath account = debit.allocations().getFirst().account();
    long spare =
        book.get(account).available(debit.asset())
            - debit.units()
            - context.aftermath().unbooked(debit.asset());
    return stakes.size() >= MOST_POCKETS
        || spare < stakes.getOrDefault(new Pocket(account, debit.asset()), 0L);
  }

  /** Tells the instructions that pay from an account which one of these waiting moves needs. */
  public static Predicate<Order.Settle> competingWith(Stream<Order> waiting) {
    Set<Pocket> needed = new TreeSet<>(waiting.flatMap(move -> pocketsOf(debitOf(move))).toList());
    return order -> !needed.isEmpty() && pocketsOf(order.gives()).anyMatch(needed::contains);
  }

  private static Stream<Pocket> pocketsOf(@Nullable Split leg) {
    return leg == null
        ? Stream.empty()
        : leg.allocations().stream().map(share -> new Pocket(share.account(), leg.asset()));
  }

  private static @Nullable Split debitOf(Order order) {
    return switch (order) {
      case Order.Move(AccountPath from, _, Leg leg) -> Split.of(leg.asset(), leg.amount(), from);
      case Order.Redeem(AccountPath from, Leg leg) -> Split.of(leg.asset(), leg.amount(), from);
      case Order.Issue _, Order.Settle _ -> null;
    };
  }

  /** Whether a move that has waited since then is an operator's to decide. */
  public boolean concerns(long madeMillis) {
    return context.isInQuarantine() || madeMillis <= untilMillis;
  }

  /** Every move that is waiting now stays an operator's to decide. */
  public void extendToNow() {
    untilMillis = context.nowMillis();
  }

  public void endQuarantine() {
    stakes.clear();
    extendToNow();
  }

  public Section section() {
    return Section.flat("doubtful-moves", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    out.writeLong(untilMillis).writeInt(stakes.size());
    stakes.forEach((pocket, units) -> {
      pocket.write(out);
      out.writeLong(units);
    });
  }

  private void restore(ByteReader in) {
    untilMillis = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      stakes.put(Pocket.read(in), in.readLong());
    }
  }
}
