package org.tidewater.ledger.oversight;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.suspense.Pocket;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Moves in doubt that fund each other. A rebuild books the later settlements first, so none of them
 * may fit alone. Each approval is kept until they fit together.
 */
final class MutualMoves {
  private static final int MOST = 1_000;

  private final Context context;
  private final Proposals proposals;
  private final Clerk clerk;

  /** The digests of those that are approved, and still wait. */
  private final Set<String> approved = new TreeSet<>();

  MutualMoves(Context context, Proposals proposals, Clerk clerk) {
    this.context = context;
    this.proposals = proposals;
    this.clerk = clerk;
  }

  boolean isApproved(Proposal one) {
    return approved.contains(one.digest());
  }

  /**
   * Keeps the approval of a move that is short, if its funds may depend on that approval: waiting
   * moves lead back to its account, or it bars the rest of its list while one would pay into it.
   */
  boolean keepApproval(Proposal one) {
    if (approved.size() < MOST
        && movesIn(Stream.of(one))
            .anyMatch(move -> isInARing(move) || (barsAnother(one) && awaitsACredit(move)))) {
      approved.add(one.digest());
    }
    return isApproved(one);
  }

  private boolean barsAnother(Proposal one) {
    return !one.equals(proposals.ahead(proposals.endOf(one.place().queue()), context.nowMillis()));
  }

  private boolean awaitsACredit(Order.Move move) {
    return movesIn(proposals.waiting("", context.nowMillis()))
        .anyMatch(
            one -> one.to().equals(move.from()) && one.leg().asset().equals(move.leg().asset()));
  }

  /** Forgets the approval of one that did not fit, if no further approval could bring funds. */
  boolean dropIfLast(Proposal one) {
    Map<Boolean, List<Proposal>> waiting =
        proposals
            .waiting("", context.nowMillis())
            .collect(Collectors.partitioningBy(this::isApproved));
    Set<Pocket> sources =
        movesIn(waiting.getOrDefault(true, List.of()).stream())
            .map(move -> new Pocket(move.from(), move.leg().asset()))
            .collect(Collectors.toCollection(TreeSet::new));
    return waiting.getOrDefault(true, List.of()).contains(one)
        && movesIn(waiting.getOrDefault(false, List.of()).stream())
            .noneMatch(move -> sources.contains(new Pocket(move.to(), move.leg().asset())))
        && approved.remove(one.digest());
  }

  private boolean isInARing(Order.Move move) {
    Map<AccountPath, List<Order.Move>> bySource =
        movesIn(proposals.waiting("", context.nowMillis()))
            .filter(one -> one.leg().asset().equals(move.leg().asset()))
            .collect(Collectors.groupingBy(Order.Move::from, TreeMap::new, Collectors.toList()));
    Deque<Order.Move> next = new ArrayDeque<>(List.of(move));
    while (!next.isEmpty() && !next.element().to().equals(move.from())) {
      next.addAll(Objects.requireNonNullElse(bySource.remove(next.remove().to()), List.of()));
    }
    return !next.isEmpty();
  }

  private Stream<Order.Move> movesIn(Stream<Proposal> some) {
    return some.<Order.Move>mapMulti((one, found) -> {
      if (one.request() instanceof Command.Instruct sent
          && sent.order().rescaled(context.rulebook().instruments()::resolve)
              instanceof Order.Move move) {
        found.accept(move);
      }
    });
  }

  /** Whether something that nobody has approved waits ahead of it in its list. */
  boolean isOutOfTurn(Proposal one) {
    Proposal ahead = proposals.ahead(one.place(), context.nowMillis());
    while (ahead != null && isApproved(ahead)) {
      ahead = proposals.ahead(ahead.place(), context.nowMillis());
    }
    return ahead != null;
  }

  /** Those that are approved, and together overdraw no account. */
  List<Proposal> thatFit(Predicate<Proposal> mayAct) {
    approved.removeIf(id -> {
      Proposal one = proposals.find(id, context.nowMillis());
      return one == null || one.state() != Proposal.State.WAITING || !mayAct.test(one);
    });
    List<Proposal> fitting = new ArrayList<>();
    approved.forEach(
        id -> fitting.add(Objects.requireNonNull(proposals.find(id, context.nowMillis()))));
    for (boolean hasShrunk = true; hasShrunk; ) {
      Map<Pocket, BigInteger> left = leftAfter(fitting);
      hasShrunk =
          fitting.removeIf(one ->
              movesIn(Stream.of(one))
                  .anyMatch(move ->
                      left.getOrDefault(
                                  new Pocket(move.from(), move.leg().asset()), BigInteger.ZERO)
                              .signum()
                          < 0));
    }
    return fitting;
  }

  private Map<Pocket, BigInteger> leftAfter(List<Proposal> some) {
    Map<Pocket, BigInteger> left = new TreeMap<>();
    movesIn(some.stream())
        .forEach(move -> {
          BigInteger units = BigInteger.valueOf(move.leg().amount().units());
          left.merge(new Pocket(move.to(), move.leg().asset()), units, BigInteger::add);
          left.merge(new Pocket(move.from(), move.leg().asset()), units.negate(), BigInteger::add);
        });
    left.replaceAll((pocket, change) -> change.add(BigInteger.valueOf(clerk.available(pocket))));
    return left;
  }

  Section section() {
    return Section.flat(
        "mutual-moves",
        out -> out.writeList(approved, (id, to) -> to.writeString(id)),
        in -> approved.addAll(in.readList(ByteReader::readString)));
  }
}
