package org.tidewater.ledger.trade;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
  public static final ResentMoves NONE = new ResentMoves(List.of(), _ -> false);

  private record Holding(AccountPath account, Asset asset) {}

  private final BigInteger[] fromBehind;

  ResentMoves(List<Command> batch, Predicate<Command.Instruct> isBooked) {
    fromBehind = new BigInteger[batch.size()];
    Map<Holding, BigInteger> gained = new LinkedHashMap<>();
    // A move that the batch repeats was booked at one of its places. To be safe, it counts as
    // credited at the last and debited at the first.
    Map<Reference, Integer> lastPlaces = new LinkedHashMap<>();
    Map<Reference, Integer> firstPlaces = new LinkedHashMap<>();
    for (int place = 0; place < batch.size(); place++) {
      Command.Instruct instruct = moveIn(batch.get(place));
      if (instruct != null && isBooked.test(instruct)) {
        firstPlaces.putIfAbsent(instruct.reference(), place);
        lastPlaces.put(instruct.reference(), place);
      }
    }
    for (int place = batch.size() - 1; place >= 0; place--) {
      fromBehind[place] = BigInteger.ZERO;
      Command.Instruct instruct = moveIn(batch.get(place));
      if (instruct != null && instruct.order() instanceof Order.Move move) {
        Holding from = new Holding(move.from(), move.leg().asset());
        fromBehind[place] = gained.getOrDefault(from, BigInteger.ZERO);
        BigInteger units = BigInteger.valueOf(move.leg().amount().units());
        if (lastPlaces.getOrDefault(instruct.reference(), -1) == place) {
          gained.merge(new Holding(move.to(), move.leg().asset()), units, BigInteger::add);
        }
        if (firstPlaces.getOrDefault(instruct.reference(), -1) == place) {
          gained.merge(from, units.negate(), BigInteger::add);
        }
      }
    }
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
