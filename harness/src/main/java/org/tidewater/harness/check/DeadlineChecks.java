package org.tidewater.harness.check;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.history.HistoryEntry.Fault;
import org.tidewater.protocol.value.Tree;

/** Instructions end in time, and settle when nothing stands in their way. */
final class DeadlineChecks {
  /** A funded trade instructed this long before its deadline is promised to settle. */
  private static final long NOTICE = 10 * IndexedHistory.SECOND;

  /** The same, while leaders are failing over. */
  private static final long NOTICE_UNDER_FAULTS = 15 * IndexedHistory.SECOND;

  /** For this long a party's path may be out, and the ladder still keeps its deadline. */
  private static final long MARGINS = 3 * IndexedHistory.SECOND;

  /** How long the ladder gives an outcome to come down to its party. */
  private static final long DESCENT = 5_750 * IndexedHistory.SECOND / 1_000;

  private record Purse(String ledger, String account, String asset) {}

  private final IndexedHistory facts;
  private final Verdict verdict;
  private final List<Fault> faults;
  private final List<Fault> outages;
  private final Map<Purse, Long> amplyFundedFrom = new HashMap<>();

  DeadlineChecks(IndexedHistory facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    faults = facts.history().all(Fault.class);
    outages =
        faults.stream()
            .filter(fault -> 2 * fault.replicas().size() > facts.replicas())
            .sorted(Comparator.comparingLong(Fault::began))
            .toList();
    findAmpleFunds();
  }

  /** Whether a ledger may say that a deadline is too near, or that it has passed unmet. */
  static boolean isNear(long moment, long deadline) {
    return deadline - moment < NOTICE;
  }

  void run() {
    for (Operation party : facts.operations()) {
      if (party.instruction() != null && party.acknowledged() != IndexedHistory.NEVER) {
        toldInTime(party);
        endedForCause(party);
        Operation other = party.counterparty();
        if (other != null && party.presentedTicket() != null) {
          settledIfFunded(party, other);
        }
      }
    }
  }

  /** Only outages that it relies on give it longer, and only if they outlast the margins. */
  private void toldInTime(Operation party) {
    long deadline = party.deadline();
    long told = party.streamed();
    Set<String> relied = reliedOn(party);
    List<Fault> near = touching(outages, relied, deadline - NOTICE, Math.min(told, deadline));
    long due = timeOut(near) <= MARGINS ? deadline : backForADescent(relied, deadline);
    verdict.check(
        Rule.TOLD_BY_DEADLINE,
        told <= due,
        "%s, relying on %s, was due at %s and reached its client at %s; counted from its deadline, %s",
        party,
        relied,
        since(deadline, due),
        since(deadline, told),
        touching(faults, facts.shape().ledgers(), deadline - NOTICE, deadline).stream()
            .map(fault -> describe(fault, deadline))
            .toList());
  }

  /** The first moment, from this one on, at which these ledgers have had no outage for so long. */
  private long backForADescent(Set<String> ledgers, long from) {
    long moment = from;
    for (Fault outage : outages) {
      if (ledgers.contains(outage.ledger()) && outage.began() <= moment) {
        Long back = outage.recovered();
        moment = Math.max(moment, back == null ? IndexedHistory.NEVER : back + DESCENT);
      }
    }
    return moment;
  }

  private static String describe(Fault fault, long origin) {
    return "%s of %s%s from %s to %s"
        .formatted(
            fault.kind(),
            fault.ledger(),
            fault.replicas(),
            since(origin, fault.began()),
            since(origin, recovered(fault)));
  }

  private static String since(long origin, long moment) {
    return moment == IndexedHistory.NEVER
        ? "never"
        : String.format(Locale.ROOT, "%+.1f s", (double) (moment - origin) / IndexedHistory.SECOND);
  }

  /**
   * Overlaps count once. A pause or a cut counts only while it was applied, so that a slow recovery
   * earns no excuse. A restart counts until its ledger is back.
   */
  private static long timeOut(List<Fault> outages) {
    long total = 0;
    long countedTo = 0;
    for (Fault outage : outages) {
      long lifted = outage.restarted() ? recovered(outage) : outage.undone();
      total += Math.max(0, lifted - Math.max(outage.began(), countedTo));
      countedTo = Math.max(countedTo, lifted);
    }
    return total;
  }

  private void endedForCause(Operation party) {
    Operation.Sighting outcome = party.outcome();
    if (outcome != null && !party.isSettled()) {
      verdict.check(
          Rule.ENDS_FOR_CAUSE,
          outcome.status() == InstructionStatus.CANCELLED
              ? party.wasAskedToCancel()
              : isNear(outcome.at(), party.deadline()),
          "%s with no cause; its deadline is %d",
          party,
          party.deadline());
    }
  }

  private void settledIfFunded(Operation party, Operation other) {
    long from = Math.max(party.freeFrom(), other.freeFrom());
    long deadline = party.deadline();
    long until = Math.min(deadline, Math.max(party.told(), other.told()));
    Set<String> paths = path(party);
    paths.addAll(path(other));
    Set<String> relied = reliedOn(party);
    relied.addAll(reliedOn(other));
    boolean due =
        Stream.of(party, other).allMatch(each -> !each.wasAskedToCancel() && isFunded(each, from))
            && deadline - from
                >= (touching(faults, paths, from, until).isEmpty() ? NOTICE : NOTICE_UNDER_FAULTS)
            && touching(outages, relied, from, until).isEmpty();
    if (due) {
      verdict.check(
          Rule.FUNDED_SETTLES,
          party.isSettled(),
          "%s and %s were both funded and free to settle by %d, for %d",
          party,
          other,
          from,
          deadline);
    }
  }

  private boolean isFunded(Operation party, long moment) {
    return party.postings().stream()
        .filter(posting -> posting.change().signum() < 0)
        .allMatch(debit ->
            amplyFundedFrom.getOrDefault(purse(party, debit), IndexedHistory.NEVER) <= moment);
  }

  /** Finds when each account had been credited more than the whole run ever asks of it. */
  private void findAmpleFunds() {
    Map<Purse, BigDecimal> wanting = new HashMap<>();
    for (Operation operation : facts.operations()) {
      for (Posting posting : operation.postings()) {
        wanting.merge(
            purse(operation, posting), posting.change().min(BigDecimal.ZERO), BigDecimal::add);
      }
    }
    List<Operation> settled =
        facts.operations().stream()
            .filter(Operation::isSettled)
            .sorted(Comparator.comparingLong(Operation::told))
            .toList();
    for (Operation operation : settled) {
      for (Posting posting : operation.postings()) {
        Purse purse = purse(operation, posting);
        BigDecimal credit = posting.change().max(BigDecimal.ZERO);
        if (wanting.merge(purse, credit, BigDecimal::add).signum() >= 0) {
          amplyFundedFrom.putIfAbsent(purse, operation.told());
        }
      }
    }
  }

  /** The ledgers from a party to the one whose clock decides. */
  private Set<String> path(Operation party) {
    Parentage shape = facts.shape();
    Set<String> path = new TreeSet<>();
    for (Posting posting : party.postings()) {
      path.addAll(shape.route(party.ledger(), posting.tree(), party.internal()));
      if (posting.tree() == Tree.SECURITIES && party.internal() == null) {
        shape.ledgers().stream().filter(shape::isRoot).forEach(path::add);
      }
    }
    return path;
  }

  /**
   * Its path, and the other root if it hears from a root, which tells a child only with a witness.
   */
  private Set<String> reliedOn(Operation party) {
    Parentage shape = facts.shape();
    Set<String> relied = path(party);
    if (party.internal() == null && !shape.isRoot(party.ledger())) {
      shape.ledgers().stream().filter(shape::isRoot).forEach(relied::add);
    }
    return relied;
  }

  private static List<Fault> touching(
      List<Fault> faults, Set<String> ledgers, long from, long until) {
    return faults.stream()
        .filter(fault ->
            ledgers.contains(fault.ledger()) && fault.began() <= until && recovered(fault) >= from)
        .toList();
  }

  private static long recovered(Fault fault) {
    return Objects.requireNonNullElse(fault.recovered(), IndexedHistory.NEVER);
  }

  private static Purse purse(Operation operation, Posting posting) {
    return new Purse(operation.ledger(), posting.account(), posting.asset());
  }
}
