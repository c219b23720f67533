package org.tidewater.replica;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.store.Store;

/**
 * A host's change to other rules. A process has one set of rules for all its ledgers, so once any
 * has stopped, its driver has the others {@linkplain #follow follow}. When all are {@linkplain
 * #isReady ready}, it closes the host, and opens the same disk under the next rules.
 */
public final class Switchover {
  private final HostContext loop;
  private final Store store;
  private final Map<LedgerName, HostedReplica> replicas = new LinkedHashMap<>();
  private final Set<LedgerName> unprepared = new TreeSet<>();

  Switchover(HostContext loop, List<HostedReplica> hosted) {
    this.loop = loop;
    this.store = loop.store();
    hosted.forEach(replica -> replicas.put(replica.name(), replica));
  }

  private Stream<GroupMember> members() {
    return replicas.values().stream().map(HostedReplica::member);
  }

  /** Writes snapshots to rehearse on. Little history or log is then left for the switch itself. */
  public void prepare() {
    replicas.forEach((name, replica) -> {
      replica.member().departure().stage();
      if (replica.member().admission().isEstablished()) {
        unprepared.add(name);
      }
    });
    beginSnapshots();
  }

  /** One that was under way already may be of books that had promised less. */
  private void beginSnapshots() {
    for (LedgerName name : List.copyOf(unprepared)) {
      if (!store.of(name).isWritingSnapshot()) {
        unprepared.remove(name);
        store.of(name).snapshot(() -> {});
      }
    }
  }

  /** The staged release was withdrawn or refused. */
  public void abandon() {
    members().forEach(member -> member.departure().unstage());
  }

  public boolean mustRehearseAgain() {
    return members().anyMatch(member -> member.departure().isRehearsalStale());
  }

  /** Call it until they are written. */
  public boolean isPrepared() {
    beginSnapshots();
    return replicas.keySet().stream().noneMatch(name -> store.of(name).isWritingSnapshot());
  }

  /**
   * Proposes the Stop once. Returns false unless that ledger is led from here, and as rehearsed.
   */
  public boolean begin(LedgerName ledger, long next) {
    return !mustRehearseAgain() && requireNonNull(replicas.get(ledger)).stop(next);
  }

  /** Asks each ledger's leader for the same. Call it until the host is ready. */
  public void follow(long next) {
    replicas.values().forEach(replica -> replica.askToStop(next));
  }

  /** The rules that some ledger here is committed to. */
  public Optional<Long> target() {
    return members()
        .map(member -> member.departure().stop())
        .filter(Objects::nonNull)
        .map(Command.Stop::to)
        .findFirst();
  }

  /** What that host must be told, in case it is still under the rules before these. */
  public Map<LedgerName, Command.Stop> newsFor(HostId peer) {
    Map<LedgerName, Command.Stop> news = new TreeMap<>();
    replicas.forEach((name, replica) -> {
      LedgerReader books = replica.member().ledger();
      Command.Stop last = books.lastStop();
      if (replica.hasPeerAt(peer) && last != null && last.to() == books.config().rules().stamp()) {
        news.put(name, last);
      }
    });
    return news;
  }

  public void hear(HostId peer, Map<LedgerName, Command.Stop> news) {
    news.forEach((name, stop) -> {
      HostedReplica replica = replicas.get(name);
      if (replica != null && replica.hasPeerAt(peer)) {
        replica.member().departure().hear(stop);
      }
    });
  }

  /** Whether its leader here has yet to replace a base of earlier rules at the keeper. */
  public boolean owesBase(LedgerName ledger) {
    GroupMember member = requireNonNull(replicas.get(ledger)).member();
    KeeperLine keeper = member.keeper();
    return keeper != null && member.readyLeader() == member.self() && keeper.isBaseEarlier();
  }

  public boolean isReady() {
    long nowMillis = loop.nowMillis();
    return members()
        .allMatch(member ->
            member.isDiverged()
                ? member.departure().isUnderWay()
                : member.departure().isReady(nowMillis));
  }

  /** For the next rules, once the host is ready and will have no more turns. */
  public Arrival arrival() {
    Map<LedgerName, Command.Stop> stops = new TreeMap<>();
    Set<LedgerName> unbroken = new TreeSet<>();
    replicas.forEach((name, replica) -> {
      stops.put(name, requireNonNull(replica.member().departure().stop()));
      if (replica.member().admission().isEstablished()) {
        unbroken.add(name);
      }
    });
    return new Arrival(
        stops, unbroken, members().allMatch(member -> member.fitness().isCaughtUp()));
  }
}
