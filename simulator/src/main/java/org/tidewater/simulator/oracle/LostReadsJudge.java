package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge.Pocket;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Reads accounts and omnibuses afresh all through a disaster. An answer must have each settlement
 * that was known to be safe when the read began, and have it once.
 */
public final class LostReadsJudge {
  private record Posting(HashLock hash, boolean isDebit) {}

  private final Cluster cluster;
  private final Dice dice;
  private final Map<Pocket, Map<Posting, Long>> safe = new LinkedHashMap<>();

  public LostReadsJudge(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
  }

  void expect(Pocket pocket, HashLock hash, long units) {
    safe.computeIfAbsent(pocket, _ -> new LinkedHashMap<>())
        .put(new Posting(hash, units < 0), units);
  }

  /** Every ledger that knew of it may lose it. */
  void forget(HashLock hash) {
    safe.values().forEach(postings -> postings.keySet().removeIf(one -> one.hash().equals(hash)));
  }

  /** Begins a read of so many in a hundred, each at any replica. */
  public void read(int percent) {
    safe.forEach((pocket, postings) -> {
      if (dice.percent(percent)) {
        read(pocket, new LinkedHashMap<>(postings));
      }
    });
  }

  private void read(Pocket pocket, Map<Posting, Long> postings) {
    SimulatedMachine machine = dice.pick(cluster.group(pocket.ledger()));
    machine.call(
        pocket.ledger(),
        replica ->
            replica.readFresh(
                Set.of(pocket.asset().tree()),
                books -> wrongIn(books, pocket, postings),
                answer -> {
                  if (answer instanceof Answer.Ok<List<Posting>>(var wrong) && !wrong.isEmpty()) {
                    machine.reply(() -> {
                      throw Promise.FRESH_READS.broken(
                          "a fresh read of %s lacks or doubles %s".formatted(pocket, wrong));
                    });
                  }
                }));
  }

  private static List<Posting> wrongIn(
      LedgerReader books, Pocket pocket, Map<Posting, Long> expected) {
    if (!(books.balances(new BalanceQuery(pocket.account(), null, pocket.asset(), 0, null, 1))
        instanceof Balances.Page)) {
      return List.of();
    }
    Map<Posting, Long> booked = new HashMap<>();
    Postings journal = books.postings();
    new JournalLines(journal.tape(), journal.checkpoints().getFirst())
        .forEachRemaining(line -> {
          if (line instanceof JournalLine.Posting one
              && one.cause().proof() != null
              && one.asset().equals(pocket.asset())
              && one.account().equals(pocket.account())) {
            booked.merge(
                new Posting(one.cause().proof().hash(), one.amount() < 0), one.amount(), Long::sum);
          }
        });
    return expected.entrySet().stream()
        .filter(one -> !one.getValue().equals(booked.get(one.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }
}
