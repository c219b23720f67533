package org.tidewater.ledger.instruction;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.attempt.Legs;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.table.Fields;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;

/** An instruction's legs as they are in force. A block's accounts are in its {@link Details}. */
public interface LegsRow extends Legs, Fields {
  /** Where its fields are. No other record can name them. */
  final class At {
    private static final RowLayout LAYOUT = DatedRow.At.rest();
    private static final LegFields GIVES = LegFields.next();
    private static final LegFields GETS = LegFields.next();

    /** A transfer's missing leg has no units. */
    private record LegFields(Field asset, Field units, Field account, Field block) {
      static LegFields next() {
        return new LegFields(LAYOUT.word(), LAYOUT.word(), LAYOUT.bits(32), LAYOUT.flag());
      }
    }

    private At() {}

    /** For the fields that follow these. */
    public static RowLayout rest() {
      return LAYOUT.rest();
    }
  }

  /** Returns the stake if it is too large for the row. */
  default @Nullable ResolvedLeg fill(Direction direction, @Nullable Split split, Book book) {
    return direction == Direction.OUT ? fill(At.GIVES, split, book) : fill(At.GETS, split, book);
  }

  private @Nullable ResolvedLeg fill(At.LegFields leg, @Nullable Split split, Book book) {
    if (split == null) {
      return null;
    }
    ResolvedLeg stake = book.resolve(split);
    set(leg.asset(), split.asset().packed());
    set(leg.units(), split.units());
    set(leg.account(), stake.account(0).id());
    set(leg.block(), stake.shares() > 1);
    return is(leg.block()) ? stake : null;
  }

  /** Each branch names a constant, which the compiler turns into an offset. */
  private long get(Direction direction, Field given, Field got) {
    return direction == Direction.OUT ? get(given) : get(got);
  }

  default long units(Direction direction) {
    return get(direction, At.GIVES.units(), At.GETS.units());
  }

  /** Not for a block. */
  default void setUnits(Direction direction, long units) {
    set(direction == Direction.OUT ? At.GIVES.units() : At.GETS.units(), units);
  }

  @Override
  default boolean has(Direction direction) {
    return units(direction) != 0;
  }

  default boolean isBlock(Direction direction) {
    return get(direction, At.GIVES.block(), At.GETS.block()) != 0;
  }

  default Kind kind() {
    return has(Direction.OUT) && has(Direction.IN) ? Kind.TRADE : Kind.TRANSFER;
  }

  default Route route() {
    return kind() == Kind.TRADE
        ? Route.TRADE
        : Route.ofTransferIn(tree(has(Direction.OUT) ? Direction.OUT : Direction.IN));
  }

  default int firstAccount(Direction direction) {
    return (int) get(direction, At.GIVES.account(), At.GETS.account());
  }

  default Asset asset(Direction direction) {
    return new Asset(get(direction, At.GIVES.asset(), At.GETS.asset()));
  }

  @Override
  default Tree tree(Direction direction) {
    return asset(direction).tree();
  }

  default Direction directionOf(Leg leg) {
    return has(Direction.OUT) && get(At.GIVES.asset()) == leg.asset().packed()
        ? Direction.OUT
        : Direction.IN;
  }

  default long cashUnits() {
    if (has(Direction.OUT) && tree(Direction.OUT) == Tree.CASH) {
      return units(Direction.OUT);
    }
    return has(Direction.IN) && tree(Direction.IN) == Tree.CASH ? units(Direction.IN) : 0;
  }

  default int cutOffSecond(BusinessCalendar calendar) {
    boolean isTrade = kind() == Kind.TRADE;
    Tree tree = tree(has(Direction.OUT) ? Direction.OUT : Direction.IN);
    return calendar
        .hours()
        .cutOff(isTrade || tree == Tree.SECURITIES, isTrade || tree == Tree.CASH);
  }
}
