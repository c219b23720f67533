package org.tidewater.ledger.recovery;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.instruction.Division;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/**
 * What is known of an instruction from before a loss, whether the books have it open or its desk
 * claims it.
 *
 * @param own the secret of one by name
 * @param hash the only one that it can have settled under, or null if it may have matched since
 * @param lacking its legs that these books have not booked
 * @param lastCutoff of the last attempt that these books know it to have locked for
 * @param part the number of the part that it seeks by its mark, or {@link #WHOLE}
 */
record OldRequest(
    ClientId client,
    Reference reference,
    Order.Settle order,
    @Nullable Secret own,
    @Nullable HashLock hash,
    Map<Direction, Leg> lacking,
    @Nullable Cutoff lastCutoff,
    int part) {
  /** It may yet have gone on in parts that these books know nothing of. */
  private static final int WHOLE = -1;

  /** It knows the hash and the legs of its live part. */
  private static final int KNOWN_PART = -2;

  /** The part that this row must seek by its mark, if there is one. */
  static int partOf(InstructionRow row) {
    Division.Progress progress = row.division().progress();
    if (progress == null) {
      return WHOLE;
    }
    return row.division().isAgreed() ? KNOWN_PART : progress.number();
  }

  static OldRequest of(InstructionRow row) {
    Map<Direction, Leg> lacking = new EnumMap<>(Direction.class);
    for (Direction direction : Direction.values()) {
      if (row.has(direction) && !row.isBooked(direction)) {
        lacking.put(direction, row.terms(direction).leg());
      }
    }
    return new OldRequest(
        row.client(),
        row.reference(),
        row.order(),
        row.isByName() ? row.ownSecret() : null,
        (row.isByName() && !row.isMatched()) || partOf(row) >= 0 ? null : row.hash(),
        lacking,
        row.isDecoy() ? null : row.lastCutoff(),
        partOf(row));
  }

  static OldRequest of(Command.Instruct request, Order.Settle order, Hasher hasher) {
    Map<Direction, Leg> lacking = new EnumMap<>(Direction.class);
    Optional.ofNullable(order.gives()).ifPresent(leg -> lacking.put(Direction.OUT, leg.leg()));
    Optional.ofNullable(order.gets()).ifPresent(leg -> lacking.put(Direction.IN, leg.leg()));
    Secret own = request.secret();
    HashLock hash = null;
    if (order.byName() == null) {
      hash =
          order.holdsSecret()
              ? hasher.hash(requireNonNull(own))
              : requireNonNull(order.ticket()).hash();
    }
    return new OldRequest(
        request.client(),
        request.reference(),
        order,
        hash == null ? requireNonNull(own) : null,
        hash,
        lacking,
        null,
        WHOLE);
  }

  boolean isBlock() {
    return Stream.of(order.securities(), order.cash())
        .anyMatch(leg -> leg != null && leg.allocations().size() > 1);
  }

  boolean isPart() {
    return part >= 0;
  }

  /**
   * Its first part, or null if it can have had none that these books lack. A block has one too,
   * since a parent must not be able to tell a block by what it seeks.
   */
  @Nullable OldRequest firstPart() {
    return part == WHOLE && lacking.size() == 2 && order.leastPart() != 0
        ? new OldRequest(client, reference, order, own, null, lacking, null, 0)
        : null;
  }

  /**
   * This part, of the size that one of its legs shows. Null if that is cash which fits several
   * sizes, or a buyer's, who knows the price only to within a tolerance.
   */
  @Nullable OldRequest sizedBy(Leg found) {
    if (part != 0 || lacking.size() != 2) {
      return this;
    }
    long quantity = unitsIn(Tree.SECURITIES);
    long amount = unitsIn(Tree.CASH);
    long step = found.amount().units();
    if (found.tree() == Tree.CASH) {
      step = order.mayBid() ? 0 : PartRule.onlyUnitsWorth(step, amount, quantity);
    }
    if (step == 0) {
      return null;
    }
    long cash = Math.max(1, PartRule.shareOf(amount, step, quantity));

    Amount lacked = new Amount(found.tree() == Tree.CASH ? step : cash);
    Map<Direction, Leg> legs = new EnumMap<>(lacking);
    legs.replaceAll((_, leg) -> leg.tree() == found.tree() ? found : new Leg(leg.asset(), lacked));
    return new OldRequest(client, reference, order, own, hash, legs, lastCutoff, part);
  }

  private long unitsIn(Tree tree) {
    return lacking.values().stream()
        .filter(leg -> leg.tree() == tree)
        .mapToLong(leg -> leg.amount().units())
        .sum();
  }

  /** Whether no other instruction can have had its {@link #hash}. A ticket may change hands. */
  boolean ownsItsHash() {
    return order.byName() != null
        || order.holdsSecret()
        || (order.kind() == Kind.TRADE && lacking.size() == 1);
  }

  /** A buyer by name paid the seller's amount, within a tolerance that may have changed since. */
  boolean mayPayAnotherAmount(Direction direction) {
    return hash == null && order.mayBid() && direction == Direction.OUT;
  }

  /** What each of its locks left with the neighbour that saw it. */
  int code() {
    return HolderCode.reallocated(firstCode(), order.reallocation());
  }

  /** The same, before any reallocation. */
  int firstCode() {
    return HolderCode.of(client, reference);
  }

  boolean lacks(Settlement settled) {
    Leg leg = lacking.get(settled.direction());
    if (leg != null && isPart()) {
      return settled.kind() == Kind.TRADE
          && leg.asset().equals(settled.leg().asset())
          && (leg.tree() == Tree.CASH
              || fits(settled.leg().amount().units(), leg.amount().units()));
    }
    return leg != null
        && settled.kind() == order.kind()
        && (mayPayAnotherAmount(settled.direction())
            ? leg.asset().equals(settled.leg().asset())
            : leg.equals(settled.leg()));
  }

  /** The first part is less than the whole, and shows how large each later one is. */
  private boolean fits(long found, long own) {
    return part == 0 ? found < own : found == own;
  }

  boolean books(Direction direction, AccountPath account) {
    return Stream.ofNullable(direction == Direction.OUT ? order.gives() : order.gets())
        .flatMap(leg -> leg.allocations().stream())
        .anyMatch(share -> share.account().equals(account));
  }
}
