package org.tidewater.replica.member;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.kept.Comeback;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.log.Loss;
import org.tidewater.replica.log.Losses;
import org.tidewater.replica.member.FitnessMachine.Event;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.rejoin.Pact;
import org.tidewater.replica.rejoin.Rejoin;
import org.tidewater.replica.rejoin.Sessions;
import org.tidewater.replica.rejoin.TermSkip;
import org.tidewater.replica.start.Evidence;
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
  private final Departure departure;
  private final Observer observer;
  private final int preferredLeader;
  private final int headStartMillis;
  private final Sessions sessions;
  private final Rejoin rejoin;
  private final Pact pact;
  private final @Nullable Comeback comeback;
  private final FitnessMachine fitness;
  private final Start start;

  private long standsFromMillis;
  private long nextProbeMillis;
  private boolean stuck;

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
    this.departure = departure;
    this.observer = parts.observer();
    this.preferredLeader = preferredLeader;

    KeeperLine keeper = parts.keeper();
    ReplicaStore store = context.store();
    sessions =
        new Sessions(context.self(), route, context.clock(), context.random(), new Greetings());
    var skip = new TermSkip(context.clock(), context.random());
    rejoin = new Rejoin(context.size(), skip);
    pact = new Pact(context.self(), context.size(), sessions);
    boolean unbroken = host.arrival().unbroken().contains(context.ledger()) && !store.isDoubted();
    headStartMillis = unbroken ? SHORT_HEAD_START_MILLIS : HEAD_START_MILLIS;
    if (unbroken) {
      rejoin.carryOn();
      log.raft().carryOn();
    }
    var loader =
        new FromKeeper(
            context, log, rejoin, host.firstStart(), parts.diverge(), neighbours, parts.wake());
    comeback =
        keeper == null
            ? null
            : new Comeback(context.ledger(), keeper, loader, store.shelf(), parts.observer());
    start = new Start(parts, sessions, rejoin, comeback, () -> own(host.firstStart()));
    fitness = new FitnessMachine(log, start, crossCheck, comeback);
  }

  Sessions sessions() {
    return sessions;
  }

  Rejoin rejoin() {
    return rejoin;
  }

  Pact pact() {
    return pact;
  }

  FitnessMachine fitness() {
    return fitness;
  }

  /** Returns when more is due. */
  long endTurn(long nowMillis) {
    long due = comeback != null && mayLoad() ? comeback.step(nowMillis) : Long.MAX_VALUE;
    if (pact.wasEverNeeded()) {
      reviewPact();
      due = Math.min(due, pact.step(nowMillis));
      warnIfStuck(nowMillis);
    }
    if (!rejoin.isVoting()) {
      if (nowMillis >= nextProbeMillis) {
        nextProbeMillis = nowMillis + PROBE_MILLIS;
        sessions.greetAll();
      }
      due = Math.min(due, nextProbeMillis);
    }
    return nowMillis < standsFromMillis ? Math.min(due, standsFromMillis) : due;
  }

  private void reviewPact() {
    pact.review(rejoin.isVoting(), raft().last(), raft().term());
  }

  private void warnIfStuck(long nowMillis) {
    boolean wasStuck = stuck;
    stuck = pact.isStuck(nowMillis);
    if (stuck && !wasStuck) {
      observer.warn(
          ("%s: went on with one replica while the third was down, and that one is now silent. Start it. If it is gone,"
                  + " run 'tidewater vouch --ledger %s --replica %d --disk-is-current'")
              .formatted(context.ledger(), context.ledger(), context.self()));
    }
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

  void review() {
    if (!rejoin.isVoting() && !fitness.isInstalling()) {
      start.advance();
    }
    if (start.isLoading()) {
      return;
    }
    rejoin.review(raft().last());
    if (rejoin.isVoting()) {
      context.store().endDoubt();
    }
    if (fitness.isProbing() && rejoin.heardEnough()) {
      fitness.on(Event.HEARD_ENOUGH);
      standsFromMillis = context.self() == preferredLeader ? 0 : now() + headStartMillis;
      raft().start(rejoin.highestTerm());
    } else if (fitness.isRunning() && !rejoin.heardEnough() && comeback != null) {
      fitness.on(Event.MUST_ASK_AGAIN);
    }
  }

  public void replaced(int peer) {
    rejoin.discard(peer);
    pact.replaced(peer);
  }

  private void goOnByOperatorsWord() {
    review(); // No peer may hear that it votes before it is in its new term.
    if (fitness.isRunning()) {
      raft().start(rejoin.highestTerm());
    }
  }

  /** For a new leader: the losses that no earlier one has answered for in its log. */
  public Set<Loss> unansweredLosses() {
    Set<Loss> losses = EnumSet.noneOf(Loss.class);
    losses.addAll(savedAndUnanswered().terms().keySet());
    if (start.evidence(false).latestMark().isAfter(log.lastFilled())) {
      losses.add(Loss.GIVEN_UP); // Peers that were vouched for went on without this mark.
    }
    return losses;
  }

  /** One that is answered travels with the log, and must not pass to a disk of another history. */
  private Losses savedAndUnanswered() {
    return context.store().losses().since(log.ledger().recovery().protection().startedTerm());
  }

  /** Returns false if the disk is known to be damaged, old or empty. */
  boolean vouch() {
    if (pact.breakOff(now())) {
      observer.warn(context.ledger() + ": an operator has vouched for this disk");
    }
    if (rejoin.isVoting()) {
      return true;
    } else if (!start.vouch()) {
      return false;
    }
    goOnByOperatorsWord();
    return true;
  }

  /** Returns false unless the group stands still for work that neither disk nor keeper has. */
  public boolean giveUpMarkedWork() {
    if (!start.isHalted() || !start.giveUpMarkedWork()) {
      return false;
    }
    rejoin.skipTerms(start.evidence(false));
    goOnByOperatorsWord();
    return true;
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
    return start.reachedRun();
  }

  /** The run that covered the group's best log, if this start found it broken or gone. */
  public CoverTag cutRun() {
    return start.cutRun();
  }

  /** Null unless this start is waiting for the keeper. */
  public @Nullable KeeperStatus comebackStatus() {
    if (start.isHalted()) {
      return new KeeperStatus(KeeperStatus.State.HALTED, 0, KeeperStatus.Obstacle.DISKS_OLD);
    }
    return comeback == null ? null : comeback.status();
  }

  private Evidence.Own own(boolean firstStart) {
    boolean hasReferee = log.ledger().recovery().protection().referee() != null;
    return new Evidence.Own(
        context.self(),
        standing(),
        context.store().isDoubted(),
        firstStart,
        hasReferee,
        log.ledger().nowMillis());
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
        log.runAtEnd(),
        savedAndUnanswered(),
        log.halt(),
        pact.heldPeer(),
        rejoin.hasStoodIn());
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
      reviewPact();
      return Admission.this.standing();
    }

    @Override
    public void restarted(int peer, ReplicaStanding standing) {
      raft().forget(peer, standing.last().index(), !standing.voting());
      crossCheck.restarted(peer, standing.last().index());
      pact.restarted(peer);
    }

    @Override
    public void recount() {
      raft().recount();
    }

    @Override
    public void answered(int peer, int round, ReplicaStanding standing) {
      context.store().save(context.store().losses().withThoseOf(standing.losses()));
      rejoin.report(peer, round, standing, now());
      if (!rejoin.heardEnough()) {
        pact.inherit(peer, standing, rejoin::hasHeard);
      }
      pact.giveWay(peer, standing, raft().term());
      raft().clock().reportSaved(peer, standing.savedMillis());
      raft().locate(peer);
      crossCheck.reportSoon();
    }
  }
}
