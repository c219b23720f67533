package org.tidewater.replica.member;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.member.FitnessMachine.Event;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.rejoin.TermSkip;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.ReplicaStanding;
import org.tidewater.replica.wire.Route;

/** How a replica that starts gets its vote: by its peers' word, its keeper's or an operator's. */
public final class Admission {
  static final int PROBE_MILLIS = 200;

  /** After a start, the others give the preferred leader this long to stand alone. */
  private static final int HEAD_START_MILLIS = 750;

  /** Clients are waiting after a switch, and the replicas start nearly together. */
  private static final int SHORT_HEAD_START_MILLIS = 150;

  private final RaftContext context;
  private final AppliedLog log;
  private final CrossCheck crossCheck;
  private final Observer observer;
  private final Departure departure;
  private final int preferredLeader;
  private final int headStartMillis;
  private final Sessions sessions;
  private final Rejoin rejoin;
  private final @Nullable Comeback comeback;
  private final FitnessMachine fitness;
  private final Vouching vouching;

  /** The fingerprint in each peer's latest mark. */
  private final Map<Integer, Long> peersControls = new HashMap<>();

  private boolean warnedOfOldDisks;
  private long standsFromMillis;
  private long nextProbeMillis;
  private long comebackDueMillis = Long.MAX_VALUE;

  Admission(
      MemberParts parts,
      HostConfig host,
      int preferredLeader,
      Route route,
      Departure departure,
      BiConsumer<LedgerName, LinkFrame> neighbours) {
    this.context = parts.context();
    this.log = parts.log();
    this.crossCheck = parts.crossCheck();
    this.observer = parts.observer();
    this.departure = departure;
    this.preferredLeader = preferredLeader;

    KeeperLine keeper = parts.keeper();
    ReplicaStore store = context.store();
    sessions =
        new Sessions(context.self(), route, context.clock(), context.random(), new Greetings());
    var skip = new TermSkip(context.clock(), context.random());
    rejoin = new Rejoin(context.size(), this::standing, skip, keeper != null);
    boolean unbroken = host.arrival().unbroken().contains(context.ledger()) && !store.isDoubted();
    headStartMillis = unbroken ? SHORT_HEAD_START_MILLIS : HEAD_START_MILLIS;
    if (unbroken) {
      rejoin.carryOn();
      log.raft().carryOn();
    }
    var loader =
        new FromKeeper(
            context,
            log,
            rejoin,
            sessions,
            host.firstStart(),
            parts.diverge(),
            neighbours,
            parts.wake());
    comeback =
        keeper == null
            ? null
            : new Comeback(context.ledger(), keeper, loader, store.shelf(), observer);
    fitness = new FitnessMachine(log, rejoin, crossCheck, comeback);
    vouching =
        new Vouching(
            context,
            log,
            rejoin,
            comeback,
            observer,
            fitness::isProbing,
            this::goOnByOperatorsWord);
  }

  Sessions sessions() {
    return sessions;
  }

  Rejoin rejoin() {
    return rejoin;
  }

  FitnessMachine fitness() {
    return fitness;
  }

  void beginTurn(long nowMillis) {
    comebackDueMillis = comeback != null && mayLoad() ? comeback.step(nowMillis) : Long.MAX_VALUE;
    review();
  }

  /** Returns when more is due. */
  long endTurn(long nowMillis) {
    long due = comebackDueMillis;
    if (!rejoin.isVoting()) {
      if (nowMillis >= nextProbeMillis) {
        nextProbeMillis = nowMillis + PROBE_MILLIS;
        sessions.greetAll();
      }
      due = Math.min(due, nextProbeMillis);
    }
    return nowMillis < standsFromMillis ? Math.min(due, standsFromMillis) : due;
  }

  boolean mayStand(long nowMillis) {
    return rejoin.isVoting() && nowMillis >= standsFromMillis;
  }

  void endHeadStart() {
    standsFromMillis = 0;
  }

  void receive(KeeperFrame.Reply reply) {
    if (comeback != null && mayLoad()) {
      comeback.receive(reply, now());
    }
  }

  public void receive(LedgerName neighbour, LinkFrame.Swapped answer) {
    if (comeback != null && neighbour.equals(log.ledger().recovery().protection().holder())) {
      comeback.receive(answer);
    }
  }

  /** A peer's answer can show this, and so can the end of the keeper's run. */
  private void warnIfGroupIsOld() {
    Position lacked = rejoin.lacked();
    if (lacked != null && !warnedOfOldDisks) {
      observer.warn(
          "%s: stands still, since its group's disks are old: all lack entry %d, which was once applied; see docs/operate/disaster.md"
              .formatted(context.ledger(), lacked.index()));
    }
    warnedOfOldDisks = lacked != null;
  }

  void review() {
    warnIfGroupIsOld();
    if (comeback != null && comeback.isLoading()) {
      return;
    }
    rejoin.review(raft().last());
    if (rejoin.isVoting()) {
      context.store().endDoubt();
    }
    if (fitness.isProbing() && rejoin.heardEnough()) {
      fitness.on(Event.HEARD_ENOUGH);
      if (comeback != null) {
        comeback.end();
      }
      standsFromMillis = context.self() == preferredLeader ? 0 : now() + headStartMillis;

      raft().start(rejoin.highestTerm());
    }
  }

  public void replaced(int peer) {
    rejoin.discard(peer);
  }

  private void goOnByOperatorsWord() {
    review(); // No peer may hear that it votes before it is in its new term.
    if (fitness.isRunning()) {
      raft().start(rejoin.highestTerm());
    }
  }

  /** For a new leader: whether work has been given up, and the log does not say so yet. */
  public boolean lacksMarkedWork() {
    return rejoin.latestMark().isAfter(log.lastFilled());
  }

  /** Whether every process of the group remembers just the controls that these books have. */
  public boolean remembersControls() {
    long controls = log.ledger().controls();
    return log.mark().controls() == controls
        && Collections.frequency(peersControls.values(), controls) == context.size() - 1;
  }

  public Vouching vouching() {
    return vouching;
  }

  private boolean mayLoad() {
    return fitness.isProbing() && !departure.isUnderWay();
  }

  /** Whether it votes, and knows that its group has not gone back to old disks. */
  public boolean isEstablished() {
    return fitness.isRunning() && rejoin.isVoting() && raft().isAssured();
  }

  /** The keeper's run that this start closed, and whose end the group's best log reached. */
  public @Nullable KeptRun reachedRun() {
    return comeback == null ? null : comeback.reached();
  }

  /** Null unless this start is waiting for the keeper. */
  public @Nullable KeeperStatus comebackStatus() {
    if (isGroupOld()) {
      return new KeeperStatus(KeeperStatus.State.HALTED, 0, KeeperStatus.Obstacle.DISKS_OLD);
    }
    return comeback == null ? null : comeback.status();
  }

  /** Whether every disk of the group is known to lack a request that was once applied. */
  private boolean isGroupOld() {
    return rejoin.lacked() != null;
  }

  ReplicaStanding standing() {
    // Halted books go on only if an operator gives up what came later, as with a backup.
    Recovery.Stage recovery = log.ledger().recovery().stage();
    boolean restored = recovery == Recovery.Stage.FROM_BACKUP || recovery == Recovery.Stage.HALTED;
    return new ReplicaStanding(
        raft().term(),
        raft().last(),
        raft().leader(),
        rejoin.isVoting(),
        log.mark(),
        restored,
        context.store().timeMillis(),
        log.runAtEnd());
  }

  private RaftGroup raft() {
    return log.raft();
  }

  private long now() {
    return context.clock().monotonicMillis();
  }

  private final class Greetings implements Sessions.Listener {
    @Override
    public ReplicaStanding standing() {
      return Admission.this.standing();
    }

    @Override
    public void restarted(int peer, ReplicaStanding standing) {
      raft().forget(peer, standing.last().index());
      crossCheck.restarted(peer, standing.last().index());
    }

    @Override
    public void recount() {
      raft().recount();
    }

    @Override
    public void answered(int peer, int round, ReplicaStanding standing) {
      rejoin.report(peer, round, standing, now());
      raft().clock().reportSaved(peer, standing.savedMillis());
      peersControls.put(peer, standing.mark().controls());
      raft().locate(peer);
      crossCheck.reportSoon();
    }
  }
}
