package org.tidewater.simulator.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation;

/** Watches a run from its start, and throws a {@link Violation} when a promise is broken. */
public final class Oracle {
  /** How often two ledgers' views were compared, and how often a note on its way prevented it. */
  public record Comparisons(long made, long skipped) {
    public static final Comparisons NONE = new Comparisons(0, 0);

    public Comparisons plus(Comparisons other) {
      return new Comparisons(made + other.made, skipped + other.skipped);
    }
  }

  /** Longer than a covered ledger goes on applying entries that its keeper lacks. */
  private static final long UNKEPT_MICROS = 300_000;

  private final Cluster cluster;
  private final ClientHistory history;
  private final Topology topology;
  private final Trust trust;
  private final Transcript transcript;
  private final OutcomeJudge outcomes;
  private final MatchJudge matches;
  private final DurabilityJudge durability;
  private final PrivacyJudge privacy;
  private final JournalJudge journals;
  private final LeftoverJudge ending;
  private final Omnibuses omnibuses;

  /** Reads of the books as they stood, which wait for no keeper, from just before a disaster. */
  private final Set<BalanceReading> undone = new HashSet<>();

  private final ElectionJudge elections = new ElectionJudge();
  private final DigestJudge digests = new DigestJudge();

  public Oracle(Cluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
    topology = cluster.topology();
    trust = new Trust(topology);
    transcript = new Transcript(cluster.world(), !cluster.keepers().isEmpty());
    outcomes = new OutcomeJudge(trust);
    matches = new MatchJudge(cluster, history, trust);
    durability = new DurabilityJudge(cluster);
    privacy = new PrivacyJudge(cluster);
    journals = new JournalJudge(cluster, trust);
    ending = new LeftoverJudge(cluster, history, trust);
    omnibuses = new Omnibuses(trust);
    transcript.listen(omnibuses::hear);
    cluster.watch(transcript);
    cluster.watch(privacy);
    cluster.watch(digests);
    cluster.watch(elections);
    cluster.watch(new RecoveryJudge());
    history.listen(durability);
    history.listen(outcomes);
    history.listen(new LookUpJudge(trust));
    history.listen(new ControlJudge(trust));
    history.listen(new TermsJudge());
    history.listen(new ConservationJudge(topology, trust, omnibuses));
  }

  public Trust trust() {
    return trust;
  }

  public Transcript transcript() {
    return transcript;
  }

  /**
   * From now on an outcome after its deadline is a violation. For runs in which majorities hold.
   */
  public void demandDeadlines() {
    outcomes.demandDeadlines();
  }

  /** For a deal that is funded, wanted by both parties and in good time. */
  public void demandSettled(Deal deal) {
    outcomes.demandSettled(deal);
  }

  /**
   * The same, unless harmed replicas kept one of its requests until under {@code leftMillis} were
   * left. A request that no sound replica was given starts no promise.
   */
  public void demandSettled(Deal deal, long leftMillis) {
    long lastMillis = ((Order.Settle) deal.maker().order()).deadline().epochMillis() - leftMillis;
    if (!deal.maker().gotThroughAfter(lastMillis) && !deal.taker().gotThroughAfter(lastMillis)) {
      demandSettled(deal);
    }
  }

  /** The same for equal instructions by name, of which as many must settle as have a partner. */
  public void demandSettled(
      List<SimulatedParty> sales, List<SimulatedParty> purchases, long leftMillis) {
    long lastMillis =
        ((Order.Settle) sales.getFirst().order()).deadline().epochMillis() - leftMillis;
    List<SimulatedParty> all = Stream.concat(sales.stream(), purchases.stream()).toList();
    long settled = all.stream().filter(SimulatedParty::isSettled).count();
    if (all.stream()
            .allMatch(one -> trust.isBeyondCheaters(one) && !one.gotThroughAfter(lastMillis))
        && settled != 2L * Math.min(sales.size(), purchases.size())) {
      throw Violation.Promise.PROGRESS.broken(
          settled + " settled of " + sales + " and " + purchases);
    }
  }

  /** For a ledger that has just lost every disk. All that left it must still come back. */
  public void forgetWhatNeverLeft(LedgerName ledger) {
    transcript.forgetWhatNeverLeft(ledger);
    omnibuses.rehear(transcript.all());
    elections.forget(ledger);
    long sinceMicros = cluster.world().timeline().micros() - UNKEPT_MICROS;
    history.readings().stream()
        .filter(read -> read.ledger().equals(ledger) && !read.isFresh())
        .filter(read -> read.page().isPresent() && read.endedMicros() >= sinceMicros)
        .forEach(undone::add);
  }

  /** Demands that any two ledgers with no note on its way agree on what is matched and alleged. */
  public void compareViews() {
    var _ = matches.compareViews();
  }

  public Comparisons comparisons() {
    return matches.comparisons();
  }

  /** For a script that tampers with a replica's books. */
  public void expectDigestsToDiffer() {
    digests.excuse();
  }

  /** Runs the healed network until every deal has ended and no record is left. */
  public void awaitRest() {
    ending.awaitRest();
  }

  /**
   * Runs a network that has just been healed until it is at rest, or for so long. Only a group that
   * is late to be whole can stretch that, and to no more than six seconds.
   */
  public void awaitRecovery(long limitMillis) {
    ending.awaitRecovery(limitMillis);
  }

  /** Runs until each ledger's replicas have met at one index, and demands the same books there. */
  public void compareReplicas() {
    ending.compareReplicas();
  }

  /** The checks that need every outcome, given a last read of each protected ledger. */
  public void judge(List<BalanceReading> closing) {
    compareReplicas();
    for (SimulatedParty party : history.parties()) {
      if (trust.protects(party.ledger())) {
        durability.judge(party);
        outcomes.judge(party);
      }
    }
    matches.judge();
    BalanceJudge balances =
        new BalanceJudge(
            topology, trust, history.parties(), transcript.all(), this::saysLegsDiffer);
    closing.forEach(balances::judgeClosing);
    for (BalanceReading reading : history.readings()) {
      if (reading.page().isPresent()
          && trust.protects(reading.ledger())
          && !undone.contains(reading)) {
        balances.judge(reading);
      }
    }
    privacy.judgeDisks();
    journals.judge();
    WorkJudge.judge(cluster);
  }

  private boolean saysLegsDiffer(LedgerName ledger) {
    long nowMillis = cluster.world().timeline().wallMillis();
    return cluster.books(ledger).health(nowMillis).alarms().containsKey(Alarm.LEGS_DIFFER);
  }

  /** Every journal must pass its audit, whatever is in suspense. */
  public void audit() {
    journals.judge();
  }
}
