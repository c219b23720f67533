package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge;
import org.tidewater.simulator.world.Violation.Promise;

/** Every ledger's operator after a disaster, who does what the runbook says. */
final class NightShift {
  private static final int POLL_MILLIS = 250;
  private static final int PATIENCE_MILLIS = 4_000;
  private static final int LIMIT_MILLIS = 120_000;
  private static final Set<Alarm> EXPECTED =
      EnumSet.of(
          Alarm.RESTORED,
          Alarm.REBUILT,
          Alarm.SUSPENSE,
          Alarm.UNCOVERED,
          Alarm.PARENT_UNHEARD,
          Alarm.UNPROVED_START);

  private final Simulation simulation;
  private final Cluster cluster;
  private final PaperTrail clients;

  /** Otherwise each instruction must find its own. */
  private final boolean handsLegsDown;

  private final Map<LedgerName, Integer> waitedMillis = new HashMap<>();
  private final Map<LedgerName, Integer> silentMillis = new HashMap<>();
  private final Set<Alarm> expected = EnumSet.copyOf(EXPECTED);
  private Runnable chore = () -> {};

  NightShift(Simulation simulation, PaperTrail clients, boolean handsLegsDown) {
    this.handsLegsDown = handsLegsDown;
    this.simulation = simulation;
    this.cluster = simulation.cluster();
    this.clients = clients;
  }

  /** For a stage that sees to this alarm itself. */
  void expect(Alarm alarm) {
    expected.add(alarm);
  }

  /** Something more to do on every round. */
  void alsoDoes(Runnable work) {
    chore = work;
  }

  void workFor(long millis) {
    for (long left = millis; left > 0; left -= POLL_MILLIS) {
      chore.run();

      cluster
          .topology()
          .names()
          .forEach(ledger ->
              cluster.leader(ledger).ifPresent(leader -> leader.call(ledger, this::attend)));
      simulation.runFor(POLL_MILLIS);
    }
  }

  private void attend(Replica leader) {
    LedgerReader books = leader.inspect();
    Recovery recovery = books.recovery();
    resumeAfterLoss(leader);
    if (books.config().role() == Role.INSTITUTION && recovery.mayBeRebuilt()) {
      LedgerConfig config = cluster.layout().config(leader.name());
      leader.countFunds((int) config.neighbours().stream().filter(not(config::trusts)).count());
    }
    if (recovery.stage() == Recovery.Stage.BEHIND
        && books.health(books.nowMillis()).alarms().containsKey(Alarm.OMNIBUS_MISMATCH)) {
      throw Promise.CONSERVATION.broken(leader.name() + " is rebuilt, and differs from a parent");
    }
    int waited = waitedMillis.merge(leader.name(), POLL_MILLIS, Integer::sum);
    boolean rebuilds =
        switch (recovery.stage()) {
          case SERVING -> {
            waitedMillis.remove(leader.name());
            yield recovery.standingAlarms().containsKey(Alarm.CHILD_AHEAD)
                || hasLongKeptSilent(books);
          }
          case HALTED -> {
            leader.acceptLoss();
            yield false;
          }
          case CONFIRMING -> waited > PATIENCE_MILLIS;
          case BEHIND -> true;
          case FROM_BACKUP, REBUILDING -> false;
        };
    if (rebuilds && leader.rebuild()) {
      simulation.faults().count(FaultKind.REBUILD);
      waitedMillis.remove(leader.name());
    } else if (recovery.stage() == Recovery.Stage.REBUILDING && waited > PATIENCE_MILLIS) {
      books.rebuild().absent().stream()
          .filter(child -> recovery.whyNotExcusable(child) == null && !recovery.isExcused(child))
          .forEach(leader::excuse);
    }
  }

  /** Whether it has restarted, and so gives no records to a parent that has been rebuilt since. */
  private boolean hasLongKeptSilent(LedgerReader books) {
    LedgerName name = books.config().name();
    boolean isSilent =
        books.config().neighbours().stream()
            .filter(books.recovery()::isUnheard)
            .flatMap(parent -> cluster.leader(parent).flatMap(one -> one.replica(parent)).stream())
            .anyMatch(parent -> parent.inspect().rebuild().isAbsent(name));
    silentMillis.compute(
        name, (_, so) -> isSilent ? requireNonNullElse(so, 0) + POLL_MILLIS : null);
    return silentMillis.getOrDefault(name, 0) > LIMIT_MILLIS / 2;
  }

  /** Books that have given work up must be closed until their operator opens them. */
  private void resumeAfterLoss(Replica leader) {
    LedgerReader books = leader.inspect();
    Closures closures = books.closures();
    Recovery.Stage stage = books.recovery().stage();
    if (stage == Recovery.Stage.CONFIRMING || stage == Recovery.Stage.REBUILDING) {
      if (!closures.isDraining() || !closures.keepsAllPostings()) {
        throw Promise.CONSERVATION.broken(leader.name() + " has lost work, and is not closed");
      }
    } else if (stage == Recovery.Stage.SERVING && closures.isDraining()) {
      if (!closures.keepsAllPostings()) {
        throw Promise.PROGRESS.broken(leader.name() + " is drained, though it has lost nothing");
      }
      Command.Request resume =
          new Command.Restrict(null, false, closures.of(null).revision(), true);
      leader.submit(List.of(Command.InEpoch.of(books.loss().epoch(), resume)), _ -> {});
    }
  }

  /** Of a network whose faults are all healed. It must then stay in order for a while. */
  void finish() {
    for (int waited = 0, calm = 0; calm < PATIENCE_MILLIS / 2; waited += POLL_MILLIS) {
      List<String> troubles = troubles();
      if (waited > LIMIT_MILLIS) {
        throw Promise.PROGRESS.broken("long after a disaster: " + troubles);
      }
      calm = troubles.isEmpty() ? calm + POLL_MILLIS : 0;
      if (cluster.isWhole() && cluster.topology().names().stream().noneMatch(this::lacksAChild)) {
        cluster.topology().names().forEach(this::decideWhatIsHeld);
      }
      workFor(POLL_MILLIS);
    }
    for (int hops = 0; hops < Ladder.MAX_ROUTE && handsLegsDown && handDown(); hops++) {
      simulation.runUntil("every leg is handed down", clients::isAnswered);
      simulation.runFor(PATIENCE_MILLIS);
    }
  }

  /** While desks claim. */
  void attendTo(BooleanSupplier isDone) {
    for (int waited = 0; !isDone.getAsBoolean(); waited += POLL_MILLIS) {
      if (waited > LIMIT_MILLIS) {
        throw Promise.PROGRESS.broken("some claims never get a final answer: " + troubles());
      }
      workFor(POLL_MILLIS);
    }
  }

  /** It also lifts every suspension. */
  void clearAlarms() {
    simulation.runUntil("every group is whole", cluster::isWhole);
    cluster.topology().names().forEach(this::reopen);
    simulation.runUntil("every request is answered", clients::isAnswered);
  }

  private boolean lacksAChild(LedgerName ledger) {
    LedgerReader books = cluster.books(ledger);
    return !books.rebuild().absent().stream().allMatch(books.config()::trusts);
  }

  private List<String> troubles() {
    if (!cluster.isWhole()) {
      return List.of("not every group is whole");
    }
    List<String> troubles = new ArrayList<>();
    for (LedgerName ledger : cluster.topology().names()) {
      LedgerReader books = cluster.books(ledger);
      List<LedgerName> stopped =
          books.links().all().stream()
              .filter(link -> link.state() != Link.State.OPEN || link.isStalled())
              .map(Link::neighbour)
              .toList();
      if (books.isFrozen()
          || books.recovery().mayBeRebuilt()
          || !stopped.isEmpty()
          || !books.rebuild().held().stream().allMatch(held -> awaitsItsSeller(held, books))) {
        troubles.add(
            "%s is %s, asks %s, has no link to %s, holds %s, and raised %s"
                .formatted(
                    ledger,
                    books.recovery().stage(),
                    books.rebuild().absent(),
                    stopped,
                    books.rebuild().held(),
                    books.health(books.nowMillis()).alarms()));
      }
    }
    return troubles;
  }

  /** Only a buyer has claimed its lost amount, so the ledger refuses a ruling until desks claim. */
  private static boolean awaitsItsSeller(Rebuild.Held held, LedgerReader books) {
    return books.config().role() == Role.CENTRAL_BANK
        && books.rebuild().held().stream()
            .filter(one -> one.hash().equals(held.hash()))
            .allMatch(
                one -> one.isSought() && one.saidSettled() && one.direction() == Direction.OUT);
  }

  private void decideWhatIsHeld(LedgerName ledger) {
    Map<HashLock, Boolean> words = new TreeMap<>();
    cluster.books(ledger).rebuild().held().stream()
        .filter(held -> held.saidSettled() || !held.isSought())
        .forEach(held -> words.merge(held.hash(), held.saidSettled(), Boolean::logicalOr));
    words.forEach((hash, settled) -> {
      simulation.faults().count(FaultKind.HELD_ATTEMPT);
      clients.operate(ledger, new Clearing.Decide(hash, settled));
    });
  }

  /**
   * A ledger and its child may both have forgotten whose a leg is. The client's ticket shows it.
   */
  private boolean handDown() {
    boolean any = false;
    for (RebuildJudge.Paper paper : clients.papers()) {
      if (paper.request().order() instanceof Order.Settle order) {
        any |= handDown(paper, order.gives(), Direction.OUT);
        any |= handDown(paper, order.gets(), Direction.IN);
      }
    }
    return any;
  }

  private boolean handDown(RebuildJudge.Paper paper, @Nullable Split leg, Direction direction) {
    HashLock hash = requireNonNull(paper.hash(cluster.books(paper.ledger())));
    List<LedgerName> route =
        leg == null ? List.of() : cluster.topology().route(paper.ledger(), leg.asset().tree());
    for (int up = 1; leg != null && up < route.size(); up++) {
      if (cluster.books(route.get(up)).rebuild().suspense().find(hash, direction, leg.leg())
          != null) {
        if (cluster.books(route.get(up - 1)).rebuild().lostUntilMillis() == 0) {
          throw Promise.CONSERVATION.broken(
              route.get(up) + " could not place " + hash + ", though its child lost nothing");
        }
        simulation.faults().count(FaultKind.LEG_HANDED_DOWN);
        clients.operate(
            route.get(up),
            new Clearing.Allocate(
                hash, leg.asset(), direction, AccountPath.omnibusOf(route.get(up - 1))));
        return true;
      }
    }
    return false;
  }

  /** Once desks have made their claims, only what is {@code excused} may be left. */
  void demandEmptySuspense(Predicate<SuspenseEntry> excused) {
    Supplier<List<String>> left =
        () ->
            cluster.topology().names().stream()
                .flatMap(ledger ->
                    cluster
                        .books(ledger)
                        .rebuild()
                        .suspense()
                        .after(null)
                        .filter(excused.negate())
                        .map(entry ->
                            ledger + " has " + entry.settlement() + " for " + entry.owner()))
                .toList();
    BooleanSupplier isEmpty = () -> cluster.isWhole() && left.get().isEmpty();
    if (!cluster.pollUntil(isEmpty, PATIENCE_MILLIS)) {
      throw Promise.NEVER_ONE_LEG.broken("nobody claims what is in suspense: " + left.get());
    }
  }

  /** Once desks have made their claims, no leg awaits its seller any more. */
  void demandNothingHeld() {
    Supplier<List<Rebuild.Held>> left =
        () ->
            cluster.topology().names().stream()
                .flatMap(ledger -> cluster.books(ledger).rebuild().held().stream())
                .toList();
    if (!cluster.pollUntil(() -> cluster.isWhole() && left.get().isEmpty(), PATIENCE_MILLIS)) {
      throw Promise.PROGRESS.broken("desks have claimed, and these are held still: " + left.get());
    }
  }

  private void reopen(LedgerName ledger) {
    LedgerReader books = cluster.books(ledger);
    Set<Alarm> alarms = books.health(books.nowMillis()).alarms().keySet();
    if (!expected.containsAll(alarms)) {
      throw Promise.CONSERVATION.broken("after a disaster, " + ledger + " raised " + alarms);
    }
    clients.operate(ledger, new Command.ClearAlarms(books.alarmRevision()));
    for (Link link : books.links().all()) {
      if (books.closures().isSuspended(link.neighbour())) {
        clients.operate(ledger, new Command.Restrict(link.neighbour(), false, Revision.ANY));
      }
    }
  }
}
