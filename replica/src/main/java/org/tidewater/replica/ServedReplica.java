package org.tidewater.replica;

import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.cover.CoverStatus;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.ship.Shipper;

/** A hosted replica, as its clients and its operator call it. */
final class ServedReplica implements Replica, Shipper.Owner {
  private final HostContext loop;
  private final HostedReplica hosted;
  private final GroupMember member;
  private final ClientCalls clients;

  ServedReplica(HostContext loop, HostedReplica hosted) {
    this.loop = loop;
    this.hosted = hosted;
    this.member = hosted.member();
    this.clients = hosted.clients();
  }

  @Override
  public LedgerName name() {
    return hosted.name();
  }

  @Override
  public void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    clients.submit(requests, awaited, done);
  }

  @Override
  public <T> void readFresh(
      Set<Tree> trees, Scope scope, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    clients.readFresh(trees, scope, query, done);
  }

  @Override
  public void awaitFresh(Set<Tree> trees, Consumer<Answer<Boolean>> done) {
    clients.readUnconfirmed(trees, Scope.NETWORK, false, _ -> true, done);
  }

  @Override
  public void awaitNotices(Consumer<Answer<Boolean>> done) {
    clients.readUnconfirmed(Set.of(Tree.SECURITIES), Scope.NETWORK, true, _ -> true, done);
  }

  @Override
  public <T> Answer<T> readAsItStands(Function<LedgerReader, T> query) {
    return clients.readAsItStands(query);
  }

  @Override
  public void whenConfirmed(Consumer<Boolean> done) {
    clients.whenConfirmed(loop.nowMillis() + TIMEOUT_MILLIS, done);
  }

  @Override
  public long agreedMillis() {
    return clients.agreedMillis();
  }

  @Override
  public Set<ClockAlarm> clockAlarms() {
    Set<ClockAlarm> alarms = clients.clockAlarms();
    Leadership leadership = hosted.lastLeadership();
    if (leadership != null && leadership.differsFromNeighbours()) {
      alarms.add(ClockAlarm.NEIGHBOUR_TIME_DIFFERS);
    }
    return alarms;
  }

  @Override
  public void tick(Consumer<Answer<List<Result>>> done) {
    clients.tick(done);
  }

  @Override
  public void keepUp() {
    clients.keepUp();
  }

  @Override
  public void onEvents(Runnable listener) {
    clients.onEvents(listener);
  }

  @Override
  public void onLeader(Runnable listener) {
    clients.onLeader(listener);
  }

  @Override
  public ReplicaStatus status() {
    RaftGroup raft = member.raft();
    return new ReplicaStatus(
        name(),
        member.self(),
        phase(),
        raft.shownLeader() == Vote.NOBODY ? OptionalInt.empty() : OptionalInt.of(raft.leader()),
        raft.term(),
        raft.last().index(),
        member.appliedIndex(),
        clients.backlog());
  }

  @Override
  public boolean isOpen() {
    return member.raft().isOpen();
  }

  @Override
  public StoreStatus objectStore() {
    return hosted.shipper().status();
  }

  @Override
  public boolean lacksHistory() {
    return member.lacksHistory();
  }

  @Override
  public boolean isCopying() {
    return member.isCopying();
  }

  @Override
  public Fitness fitness() {
    return member.fitness();
  }

  private ReplicaStatus.Phase phase() {
    Fitness fitness = member.fitness();
    if (fitness == Fitness.DIVERGED) {
      return ReplicaStatus.Phase.DIVERGED;
    } else if (fitness == Fitness.PROBING || fitness == Fitness.WITH_KEEPER) {
      return ReplicaStatus.Phase.PROBING;
    } else if (!fitness.isCaughtUp() || !member.raft().isCurrent()) {
      return ReplicaStatus.Phase.CATCHING_UP;
    }
    return member.readyLeader() == member.self() && member.raft().shownLeader() == member.self()
        ? ReplicaStatus.Phase.LEADER
        : ReplicaStatus.Phase.FOLLOWER;
  }

  @Override
  public Position mark() {
    return member.mark();
  }

  @Override
  public LedgerReader inspect() {
    return member.ledger();
  }

  @Override
  public boolean vouchForDisk() {
    hosted.wake();
    if (isHalted() || !member.vouch()) {
      return false;
    }
    Leadership leading = hosted.leadership();
    if (leading != null && leading.awaitsParent()) {
      loop.ports().observer().warn(name() + ": an operator has vouched for these books");
      leading.vouch();
    }
    return true;
  }

  private boolean isHalted() {
    return member.fitness() == Fitness.HALTED;
  }

  @Override
  public boolean acceptLoss() {
    hosted.wake();
    Leadership leading = hosted.leadership();
    if (leading == null) {
      return member.admission().giveUpMarkedWork();
    } else if (!isHalted()) {
      return leading.giveUpMissingFunds();
    } else if (!leading.mayAcceptLoss()) {
      return false;
    }
    loop.ports().observer().warn(name() + ": an operator has given up whatever these books lack");
    leading.acceptLoss();
    return true;
  }

  @Override
  public boolean countFunds(int funds) {
    hosted.wake();
    Leadership leading = hosted.leadership();
    return leading != null && leading.countFunds(funds);
  }

  @Override
  public boolean rebuild() {
    hosted.wake();
    Leadership leading = hosted.leadership();
    if (leading == null || !leading.mayRebuild()) {
      return false;
    }
    loop.ports().observer().warn(name() + ": an operator has asked for these books to be rebuilt");
    leading.rebuild();
    return true;
  }

  @Override
  public List<LedgerName> tooLateFor() {
    Leadership leadership = hosted.lastLeadership();
    return leadership == null ? List.of() : leadership.hearing().tooLateFor();
  }

  @Override
  public boolean isSilent(LedgerName neighbour) {
    Leadership leadership = hosted.lastLeadership();
    return leadership != null && leadership.isSilent(neighbour);
  }

  @Override
  public KeeperStatus keeper() {
    KeeperStatus starting = member.admission().comebackStatus();
    if (starting != null) {
      return starting;
    }
    Leadership leadership = hosted.lastLeadership();
    return leadership == null || leadership.isOver()
        ? CoverStatus.of(member)
        : leadership.keeper(loop.nowMillis());
  }

  @Override
  public boolean vouchForClocks() {
    hosted.wake();
    Leadership leading = hosted.leadership();
    return leading != null && leading.vouchForClocks();
  }

  @Override
  public boolean excuse(LedgerName child) {
    hosted.wake();
    Leadership leading = hosted.leadership();
    if (leading != null) {
      loop.ports()
          .observer()
          .warn(name() + ": an operator has excused " + child + " from confirming its link");
      leading.excuse(child);
    }
    return leading != null;
  }

  @Override
  public boolean handOver(int successor) {
    return hosted.handOver(successor);
  }

  @Override
  public void backUp(Consumer<Answer<Backup>> done) {
    readFresh(Set.of(), ledger -> Backup.of(ledger, member.applied()), done);
  }
}
