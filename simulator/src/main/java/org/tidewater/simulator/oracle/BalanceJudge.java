package org.tidewater.simulator.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Explains every balance that was read, once all outcomes are known. A fresh balance is the sum of
 * every settlement acknowledged to either party before the read, and some of those under way.
 */
final class BalanceJudge {
  /** Past this many settlements under way in one account, only their bounds are checked. */
  private static final int MOST_FOR_EXACT_SUMS = 14;

  private final Trust trust;
  private final ExpectedPostings postings;
  private final Gifts gifts;
  private final Map<HashLock, Long> decidedMicros = new HashMap<>();

  /** Omnibus accounts above a cheater, which can move them without any client's word. */
  private final Set<AccountPath> aboveCheaters = new HashSet<>();

  BalanceJudge(
      Topology topology,
      Trust trust,
      Collection<SimulatedParty> parties,
      List<Sent> transcript,
      Predicate<LedgerName> alarmed) {
    this.trust = trust;
    this.gifts = new Gifts(trust, transcript, alarmed);
    this.postings = new ExpectedPostings(topology, parties);
    for (Sent sent : transcript) {
      if (sent.message() instanceof Message.Settled settled) {
        decidedMicros.putIfAbsent(settled.attempt().hash(), sent.micros());
      }
    }
    for (LedgerName cheater : trust.cheaters()) {
      for (Tree tree : Tree.values()) {
        topology.route(cheater, tree).forEach(up -> aboveCheaters.add(AccountPath.omnibusOf(up)));
      }
    }
  }

  /** The last read of a run must show exactly what its clients were told. */
  void judgeClosing(BalanceReading reading) {
    for (ExpectedPostings.Pocket pocket : pockets(reading)) {
      List<ExpectedPostings.Posting> all =
          postings.at(reading.ledger()).getOrDefault(pocket, List.of());
      long expected =
          all.stream()
              .filter(ExpectedPostings.Posting::isBooked)
              .mapToLong(ExpectedPostings.Posting::change)
              .sum();
      Balances.Holding found = shown(reading, pocket);
      List<Long> free =
          all.stream()
              .filter(posting -> mayBeGift(pocket, posting))
              .map(ExpectedPostings.Posting::change)
              .toList();
      boolean wrong =
          isKnowable(pocket, all) && !isSumOfSome(found.balance().units() - expected, free);
      if (wrong || found.locked().units() != 0) {
        throw Promise.NEVER_ONE_LEG.broken(
            "%s ends with %s in %s, where the outcomes that clients were told add up to %s"
                .formatted(reading.ledger(), found, pocket.account(), expected));
      }
    }
  }

  void judge(BalanceReading reading) {
    for (ExpectedPostings.Pocket pocket : pockets(reading)) {
      List<ExpectedPostings.Posting> all =
          postings.at(reading.ledger()).getOrDefault(pocket, List.of());
      if (isKnowable(pocket, all)) {
        explain(reading, pocket, all);
      }
    }
  }

  private void explain(
      BalanceReading reading, ExpectedPostings.Pocket pocket, List<ExpectedPostings.Posting> all) {
    long certain = 0;
    List<Long> possible = new ArrayList<>();
    for (ExpectedPostings.Posting posting : all) {
      SimulatedParty party = posting.party();
      boolean booked = posting.isBooked();
      if (booked && reading.isFresh() && acknowledgedMicros(party) < reading.beganMicros()) {
        certain += posting.change();
      } else if ((booked || mayBeGift(pocket, posting))
          && earliestMicros(party) <= reading.endedMicros()) {
        possible.add(posting.change());
      }
    }
    long found = shown(reading, pocket).balance().units();
    if (!isSumOfSome(found - certain, possible)) {
      throw (reading.isFresh() ? Promise.FRESH_READS : Promise.CONSERVATION)
          .broken(
              "%s shows %s %s in %s, but %s was acknowledged before it and %s were under way"
                  .formatted(reading, found, pocket.asset(), pocket.account(), certain, possible));
    }
  }

  /** A cheater's free leg may also arrive after its receiver was told that the deal expired. */
  private boolean mayBeGift(ExpectedPostings.Pocket pocket, ExpectedPostings.Posting posting) {
    return posting.change() > 0
        && !posting.isBooked()
        && gifts.mayInclude(posting.party(), pocket.asset().tree());
  }

  private static Balances.Holding shown(BalanceReading reading, ExpectedPostings.Pocket pocket) {
    return pocket.account().equals(ExpectedPostings.IN_ISSUE)
        ? reading.total(pocket.asset())
        : reading.holding(pocket.account(), pocket.asset());
  }

  /** Every pocket that the read shows or should show. */
  private Set<ExpectedPostings.Pocket> pockets(BalanceReading reading) {
    Set<ExpectedPostings.Pocket> pockets =
        new LinkedHashSet<>(postings.at(reading.ledger()).keySet());
    for (Balances.Row row : reading.page().orElseThrow().accounts()) {
      if (row.leaf()) {
        row.holdings()
            .forEach(held -> pockets.add(new ExpectedPostings.Pocket(row.account(), held.asset())));
      }
    }
    pockets.removeIf(pocket -> !reading.query().covers(pocket.asset()));
    return pockets;
  }

  private boolean isKnowable(ExpectedPostings.Pocket pocket, List<ExpectedPostings.Posting> all) {
    return !aboveCheaters.contains(pocket.account())
        && all.stream().allMatch(posting -> trust.protects(posting.party().ledger()));
  }

  /** A counterparty's word counts only if no cheater can have taken its place. */
  private long acknowledgedMicros(SimulatedParty party) {
    SimulatedParty other = party.counterparty().filter(trust::isBeyondCheaters).orElse(party);
    return Math.min(party.toldMicros(), other.toldMicros());
  }

  /** No ledger books a deal before one has sent SETTLED, unless it is decided where it was sent. */
  private long earliestMicros(SimulatedParty party) {
    return party.hash().map(decidedMicros::get).orElse(party.sentMicros());
  }

  private static boolean isSumOfSome(long target, List<Long> changes) {
    long least = changes.stream().mapToLong(change -> Math.min(change, 0)).sum();
    long most = changes.stream().mapToLong(change -> Math.max(change, 0)).sum();
    if (target < least || target > most) {
      return false;
    }
    if (changes.isEmpty() || changes.size() > MOST_FOR_EXACT_SUMS) {
      return true;
    }
    List<Long> rest = changes.subList(1, changes.size());
    return isSumOfSome(target - changes.getFirst(), rest) || isSumOfSome(target, rest);
  }
}
