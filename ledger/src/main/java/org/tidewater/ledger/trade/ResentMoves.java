package org.tidewater.ledger.trade;

import java.math.BigInteger;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.Asset;

/**
 * Keeps a later copy of a batch of moves in order. An earlier copy may have refused one move and
 * booked those behind it, and the refusal left no trace. What they brought is not for it to spend.
 */
public final class ResentMoves {
  public static final ResentMoves NONE = new ResentMoves(List.of(), _ -> 0);

  private record Holding(AccountPath account, Asset asset) {}

  /**
   * A move that the batch repeats was booked at one of its places. To be safe, it counts as
   * credited at the last and debited at the first.
   */
  private record Booking(long event, int firstPlace, int lastPlace) {}

  private final BigInteger[] fromBehind;

  /** {@code eventOf} gives the event of a move that is booked already, and otherwise 0. */
  ResentMoves(List<Command> batch, ToLongFunction<Command.Instruct> eventOf) {
    fromBehind = new BigInteger[batch.size()];
    Map<Reference, Booking> booked = new LinkedHashMap<>();
    for (int place = 0; place < batch.size(); place++) {
      Command.Instruct instruct = moveIn(batch.get(place));
      long event = instruct == null ? 0 : eventOf.applyAsLong(instruct);
      if (instruct != null && event > 0) {
        booked.merge(
            instruct.reference(),
            new Booking(event, place, place),
            (first, last) -> new Booking(event, first.firstPlace(), last.lastPlace()));
      }
    }
    Map<Holding, SortedMap<Long, BigInteger>> changes = new LinkedHashMap<>();
    for (int place = batch.size() - 1; place >= 0; place--) {
      fromBehind[place] = BigInteger.ZERO;
      Command.Instruct instruct = moveIn(batch.get(place));
      if (instruct != null && instruct.order() instanceof Order.Move(var from, var to, var leg)) {
        var source = changes.computeIfAbsent(new Holding(from, leg.asset()), _ -> new TreeMap<>());
        Booking booking = booked.get(instruct.reference());
        if (booking == null) {
          fromBehind[place] = mostLeft(source.values());
          continue;
        }
        BigInteger units = BigInteger.valueOf(leg.amount().units());
        if (booking.lastPlace() == place) {
          changes
              .computeIfAbsent(new Holding(to, leg.asset()), _ -> new TreeMap<>())
              .merge(booking.event(), units, BigInteger::add);
        }
        if (booking.firstPlace() == place) {
          source.merge(booking.event(), units.negate(), BigInteger::add);
        }
      }
    }
  }

  /**
   * What may be left of the credits among these changes, which are in the order of their booking. A
   * debit spends only credits before it, since it may be older than the batch that repeats it.
   */
  private static BigInteger mostLeft(Collection<BigInteger> changes) {
    BigInteger left = BigInteger.ZERO;
    for (BigInteger change : changes) {
      left = left.add(change).max(BigInteger.ZERO);
    }
    return left;
  }

  private static Command.@Nullable Instruct moveIn(Command command) {
    return command instanceof Command.Request request
            && Access.unsigned(request) instanceof Command.Instruct instruct
            && instruct.order() instanceof Order.Move
        ? instruct
        : null;
  }

  /** What the moves behind this place have already added to its source, or null for nothing. */
  public @Nullable BigInteger fromBehind(int place) {
    return place < fromBehind.length && fromBehind[place].signum() > 0 ? fromBehind[place] : null;
  }
}
