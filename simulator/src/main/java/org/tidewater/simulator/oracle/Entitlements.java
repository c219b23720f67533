package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.JournalLines;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.SimulatedMachine;

/**
 * Replays who held what at a record time, from the desks' own papers. It takes from the ledgers
 * only which papers have settled, and each one's cut-off or the time of each move.
 */
public final class Entitlements implements SimulatedMachine.Watcher {
  /**
   * By one ledger's own clock: when it first knew of an action, and about when it heard the record.
   */
  private static final class Heard {
    long firstMillis;
    long announcedUntilMillis;
    long recordedMillis = Long.MAX_VALUE;
  }

  private record At(LedgerName ledger, ActionId id) {}

  private final Cluster cluster;
  private final RebuildJudge outcomes;
  private final Map<At, Heard> heard = new HashMap<>();
  private final List<ActionId> followed = new ArrayList<>();

  public Entitlements(Cluster cluster, RebuildJudge outcomes) {
    this.cluster = cluster;
    this.outcomes = outcomes;
    cluster.watch(this);
  }

  public void follow(ActionId id) {
    followed.add(id);
  }

  @Override
  public void turned(SimulatedMachine machine, Host host) {
    for (Replica replica : host.replicas()) {
      for (ActionId id : followed) {
        Heard known = heard.get(new At(replica.name(), id));
        if (known == null || known.recordedMillis == Long.MAX_VALUE) {
          look(replica, id);
        }
      }
    }
  }

  private void look(Replica replica, ActionId id) {
    LedgerReader books = replica.inspect();
    ActionView view = books.corporateActions().find(id);
    if (view != null) {
      Heard times = heard.computeIfAbsent(new At(replica.name(), id), _ -> new Heard());
      times.firstMillis = times.firstMillis != 0 ? times.firstMillis : books.nowMillis();
      if (view.status() == ActionView.Status.ANNOUNCED) {
        times.announcedUntilMillis = Math.max(times.announcedUntilMillis, books.nowMillis());
      } else {
        times.recordedMillis = books.nowMillis();
      }
    }
  }

  /**
   * Whether that ledger may have booked something from after the record time before it knew of it.
   */
  public boolean wasHeardLate(LedgerName ledger, ActionTerms terms) {
    Heard times = heard.get(new At(ledger, terms.id()));
    return times == null
        || times.firstMillis + cluster.layout().ladder().furthestCutoffMillis()
            > terms.recordMillis();
  }

  /**
   * The positions of a ledger's accounts and omnibuses. There is more than one answer only if a
   * slow clock shows a move before the record time, in the very turn in which the record was heard.
   */
  public List<Map<AccountPath, Long>> replay(
      LedgerName ledger, ActionTerms terms, List<Paper> papers) {
    Map<HashLock, Long> cutoffs = cutoffsAt(cluster, ledger);
    Heard times = heard.getOrDefault(new At(ledger, terms.id()), new Heard());
    Map<AccountPath, Long> positions = new TreeMap<>();
    List<Paper> unsure = new ArrayList<>();
    for (Paper paper :
        papers.stream().filter(one -> !outcomes.settlementsOf(one).isEmpty()).toList()) {
      Instruction outcome = requireNonNull(outcomes.lookUp(paper));
      long millis = outcome.finishedMillis();
      if (outcome.hash() != null) {
        outcomes.settlementsOf(paper).stream()
            .filter(one -> cutoffs.getOrDefault(one.hash(), Long.MAX_VALUE) <= terms.recordMillis())
            .forEach(one -> add(one, ledger, terms.security(), positions));
      } else if (paper.ledger().equals(ledger) && millis < terms.recordMillis()) {
        if (millis < times.announcedUntilMillis || millis < times.firstMillis) {
          add(outcomes.settlementsOf(paper).getFirst(), ledger, terms.security(), positions);
        } else if (millis <= times.recordedMillis) {
          unsure.add(paper);
        }
      }
    }
    unsure.sort(Comparator.comparingLong(move -> requireNonNull(outcomes.lookUp(move)).event()));
    List<Map<AccountPath, Long>> answers = new ArrayList<>(List.of(new TreeMap<>(positions)));
    for (Paper move : unsure) {
      add(outcomes.settlementsOf(move).getFirst(), ledger, terms.security(), positions);
      answers.add(new TreeMap<>(positions));
    }
    return answers.reversed();
  }

  private void add(
      RebuildJudge.Settlement settlement,
      LedgerName ledger,
      Asset security,
      Map<AccountPath, Long> positions) {
    outcomes.post(
        settlement,
        null,
        (pocket, units) -> {
          if (pocket.ledger().equals(ledger) && pocket.asset().equals(security)) {
            positions.merge(pocket.account(), units, Long::sum);
          }
        });
  }

  static Map<HashLock, Long> cutoffsAt(Cluster cluster, LedgerName ledger) {
    Map<HashLock, Long> cutoffs = new HashMap<>();
    Postings journal = cluster.books(ledger).postings();
    new JournalLines(journal.tape(), journal.checkpoints().getFirst())
        .forEachRemaining(line -> {
          if (line instanceof JournalLine.Posting one && one.cause().proof() != null) {
            cutoffs.put(
                requireNonNull(one.cause().proof()).hash(),
                requireNonNull(one.cause().receipt()).cutoff().epochMillis());
          }
        });
    return cutoffs;
  }
}
