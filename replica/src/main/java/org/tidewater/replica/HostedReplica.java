package org.tidewater.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.LeaderFigures;
import org.tidewater.replica.config.KeeperConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.link.LinkCarrier;
import org.tidewater.replica.link.Path;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.read.FreshReads;
import org.tidewater.replica.ship.AmendmentSearch;
import org.tidewater.replica.ship.Shipper;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.replica.wire.PeerSender;
import org.tidewater.replica.wire.Route;
import org.tidewater.replica.write.Submissions;

/** Joins one replica's parts: routes its frames to them, and steps them in order. */
final class HostedReplica {
  /** Reads and a copy's parts come one after another, so after one a leader stays awake. */
  private static final int AWAKE_MILLIS = 250;

  /** How long a follower waits for a commit before it looks at its timers anyway. */
  private static final int COMMIT_MILLIS = 100;

  private final HostContext loop;
  private final int number;
  private final ReplicaConfig config;
  private final List<HostId> members;
  private final GroupMember member;
  private final Submissions submissions;
  private final FreshReads reads;
  private final PeerSender peers = this::send;
  private final Uplink uplink;
  private final ClientCalls clients;
  private final Shipper shipper;
  private final AmendmentSearch amendmentSearch;
  private final RandomGenerator tags;
  private @Nullable Leadership leadership;
  private Position awaitedOnDisk = Position.START;
  private long awakeUntilMillis;
  private long reportedIndex;
  private long countedInputs;

  /** {@code number} is its place among the host's replicas. */
  HostedReplica(HostContext loop, int number) {
    this.loop = loop;
    this.number = number;
    this.config = loop.config().replicas().get(number);
    this.members = loop.outgoing().shared(config.members());
    LedgerName name = config.name();
    RandomGenerator ids = loop.ports().randomness().stream("calls/" + name);
    submissions = new Submissions(ids.nextLong(), loop.config().tuning().backlogRequests());
    reads = new FreshReads(ids.nextLong());
    int self = config.members().indexOf(loop.config().id());
    Route own = loop.outgoing().route(name, self, name, config.members());
    uplink = new Uplink(config, self, loop.ports(), loop.outgoing(), peers);
    member =
        new GroupMember(
            loop.config(),
            config,
            loop.ports(),
            loop.clock(),
            loop.stalls(),
            loop.store().of(name),
            own,
            keeperLine(self),
            (neighbour, frame) ->
                uplink.withCourier(neighbour, carrier -> carrier.broadcast(frame)),
            submissions,
            this::wake);
    member.confirmation().onKept(this::advanceCommit);
    tags = loop.ports().randomness().stream("tags/" + name);
    clients = new ClientCalls(loop, member, submissions, reads, this::wake, () -> wakeForWork(0));
    shipper =
        new Shipper(
            new ServedReplica(loop, this), config, loop.store().of(name), loop.ports(), this::wake);
    amendmentSearch =
        new AmendmentSearch(
            new ServedReplica(loop, this), loop.ports().background(), loop.ports().clock());
    uplink.meet(member.ledger().joined(), this::met);
  }

  private @Nullable KeeperLine keeperLine(int self) {
    KeeperConfig keeper = config.keeper();
    return keeper == null
        ? null
        : new KeeperLine(
            self,
            sender -> loop.outgoing().route(name(), sender, name(), List.of(keeper.host())),
            keeper.sealer(),
            config.ledger().rules(),
            loop.ports().randomness().stream("keeper/" + name()),
            loop.bases());
  }

  private void met(LedgerName child, LinkCarrier carrier) {
    if (leadership != null && !leadership.isOver()) {
      leadership.addLink(child, carrier);
    }
  }

  boolean hasPeerAt(HostId host) {
    return config.members().contains(host);
  }

  void replaced(HostId host) {
    int peer = config.members().indexOf(host);
    if (peer >= 0) {
      wake();
      member.admission().replaced(peer);
    }
  }

  /**
   * Whether the envelope's sender is a peer or a neighbour, lives on that host and may say this.
   */
  boolean admits(HostId host, Envelope envelope) {
    boolean own = envelope.from().equals(envelope.to());
    if (envelope.frame() instanceof KeeperFrame.Reply) {
      KeeperConfig keeper = config.keeper();
      return own && keeper != null && keeper.host().equals(host);
    }
    List<HostId> hosts = own ? members : uplink.hostsOf(envelope.from());
    return hosts != null
        && envelope.replica() < hosts.size()
        && hosts.get(envelope.replica()).equals(host)
        && switch (envelope.frame()) {
          case Frame.Hello _, Frame.Peer _ -> own && envelope.replica() != member.self();
          case Frame.Detoured detoured -> !own && detoured.speaker() < hosts.size();
          case LinkFrame _ -> !own;
          case KeeperFrame _ -> false;
        };
  }

  void receive(Envelope envelope) {
    boolean isOfCommit = leadership != null && advancesCommit(envelope.frame());
    if (!isOfCommit) {
      wakeFor(envelope);
    }
    route(envelope);
    if (isOfCommit) {
      advanceCommit();
    }
  }

  private static boolean advancesCommit(Frame frame) {
    return switch (frame) {
      case Frame.Peer(_, PeerMessage.Appended _), Frame.Peer(_, PeerMessage.Check _) -> true;
      case KeeperFrame.Kept kept -> kept.verdict() == KeeperFrame.Verdict.HELD;
      default -> false;
    };
  }

  private void advanceCommit() {
    noteIfAdvanced();
    if (leadership != null) {
      loop.agenda().wakeBy(number, leadership.advanceCommit(loop.nowMillis()));
    } else if (member.confirmation().isAwaited() || member.raft().leader() == member.self()) {
      wake();
    }
  }

  /** A visit to a replica that has gone cold costs more than most of its frames do. */
  private void wakeFor(Envelope envelope) {
    switch (envelope.frame()) {
      case Frame.Peer(_, PeerMessage.Bookmarked _), Frame.Peer(_, PeerMessage.Holds _) -> {}
      case Frame.Peer(_, PeerMessage.ForPeer _), Frame.Peer(_, PeerMessage.ForKeeper _) -> {}
      case LinkFrame.Messages work -> wakeForWork(work.messages().size());
      case Frame.Peer(_, PeerMessage.Digest report)
          when member.crossCheck().agreesWith(report) -> {}
      case Frame.Peer(_, PeerMessage message) when leadsUpToCommit(envelope.replica(), message) ->
          loop.agenda().wakeBy(number, loop.nowMillis() + COMMIT_MILLIS);
      default -> wake();
    }
  }

  /** A follower is woken by the commit itself. */
  private boolean leadsUpToCommit(int sender, PeerMessage message) {
    return sender == member.readyLeader()
        && switch (message) {
          case PeerMessage.OnDisk note -> note.entry().index() > member.appliedIndex();
          case PeerMessage.Append append ->
              append.committed() == member.appliedIndex() && !append.run().entries().isEmpty();
          default -> false;
        };
  }

  private void route(Envelope envelope) {
    int sender = envelope.replica();
    switch (envelope.frame()) {
      case Frame.Hello hello -> member.receive(sender, hello);
      case Frame.Peer frame -> {
        if (member.admits(sender, frame)) {
          receive(sender, frame.message());
        }
      }
      case Frame.Detoured detoured -> {
        int leader = member.readyLeader();
        if (leader != Vote.NOBODY) {
          uplink.withCourier(envelope.from(), carrier -> carrier.carryIn(leader, sender, detoured));
        }
      }
      case KeeperFrame.Reply reply -> {
        member.receive(reply);
        Leadership leading = leadership();
        if (leading != null) {
          leading.receive(reply, loop.nowMillis());
        }
      }
      case KeeperFrame.Request _ -> {}
      case LinkFrame frame ->
          receive(envelope.from(), new Path(member.self(), sender), sender, frame);
    }
  }

  private void receive(LedgerName neighbour, Path path, int speaker, LinkFrame frame) {
    Leadership leading = leadership();
    if (leading != null && uplink.hostsOf(neighbour) != null) {
      leading.receive(neighbour, path, speaker, frame, loop.nowMillis());
    } else if (frame instanceof LinkFrame.Swapped answer) {
      member.admission().receive(neighbour, answer);
    } else if (leading == null) {
      // A neighbour turns to followers only when it has no leader here that answers.
      member.raft().wantLeader();
    }
  }

  void lost(HostId host) {
    int peer = config.members().indexOf(host);
    if (peer >= 0) {
      wake();
      member.lost(peer);
    }
  }

  void refused(HostId host) {
    int peer = config.members().indexOf(host);
    if (peer >= 0) {
      wake();
      member.refused(peer);
    }
  }

  void suspect(HostId silent) {
    int leader = member.raft().leader();
    if (leader != Vote.NOBODY && config.members().get(leader).equals(silent)) {
      loop.agenda().wakeBy(number, member.raft().suspectLeader());
    }
  }

  private void stayAwake() {
    awakeUntilMillis = loop.nowMillis() + AWAKE_MILLIS;
  }

  void heed(Consumer<HostId> urgent) {
    members.forEach(urgent);
    if (config.keeper() != null) {
      urgent.accept(config.keeper().host());
    }
    if (leadership != null) {
      leadership.heed(parent -> requireNonNull(uplink.hostsOf(parent)).forEach(urgent));
    }
  }

  long napUntilMillis(boolean heeds) {
    return leadership == null || loop.nowMillis() < awakeUntilMillis
        ? 0
        : leadership.napUntilMillis(heeds);
  }

  private void receive(int peer, PeerMessage message) {
    if (message instanceof PeerMessage.BarrierRequest
        || message instanceof PeerMessage.CopyRequest
        || message instanceof PeerMessage.Pages) {
      stayAwake();
    }
    switch (message) {
      case PeerMessage.Raft _,
          PeerMessage.Check _,
          PeerMessage.OnDisk _,
          PeerMessage.ForPeer _,
          PeerMessage.Passed _,
          PeerMessage.Errand _,
          PeerMessage.Cleared _,
          PeerMessage.Bookmarked _,
          PeerMessage.Recall _,
          PeerMessage.Reminded _,
          PeerMessage.Terms _,
          PeerMessage.Digest _,
          PeerMessage.CopyRequest _,
          PeerMessage.CopyPart _,
          PeerMessage.Pages _ ->
          member.receive(peer, message);
      case PeerMessage.Overloaded refusal -> submissions.receive(refusal);
      case PeerMessage.StopWanted(long next) -> stop(next);
      case PeerMessage.Gap gap -> submissions.receive(gap);
      case PeerMessage.Barrier barrier -> reads.receive(barrier);
      case PeerMessage.Outward outward ->
          uplink.withCourier(outward.neighbour(), carrier -> carrier.carryOut(peer, outward));
      case PeerMessage.Inward(LedgerName neighbour, int far, Frame.Detoured detoured) ->
          receive(neighbour, new Path(peer, far), detoured.speaker(), detoured.frame());
      case PeerMessage.Forward batch -> {
        Leadership leading = leadership();
        if (leading != null) {
          leading.work().receive(peer, batch, loop.nowMillis());
        }
      }
      case PeerMessage.Report report -> {
        Leadership leading = leadership();
        if (leading != null) {
          leading.receive(report, loop.nowMillis());
        }
      }
      case PeerMessage.Holding answer -> {
        Leadership leading = leadership();
        if (leading != null) {
          leading.receive(peer, answer);
        }
      }
      case PeerMessage.BarrierRequest request -> {
        Leadership leading = leadership();
        if (leading != null) {
          leading.receive(peer, request);
        }
      }
    }
  }

  /** A leader's own clients take the same path as a follower's, without the network. */
  private void send(int peer, PeerMessage message) {
    if (peer == member.self()) {
      receive(peer, message);
    } else {
      member.send(peer, message);
    }
  }

  @Nullable Leadership leadership() {
    if (leadership != null && leadership.isOver()) {
      leadership.end();
      leadership = null;
      loop.ports().observer().notice(name() + ": no longer leads");
    }
    if (leadership == null && member.readyLeader() == member.self()) {
      leadership = new Leadership(member, loop, peers, uplink, tags, this::wake);
      loop.ports().observer().notice(name() + ": leads in term " + member.raft().term());
    }
    return leadership;
  }

  /** This replica's part of a turn. Returns when the next is due. */
  long step(long nowMillis) {
    member.beginTurn(nowMillis);
    shipper.step(nowMillis);
    amendmentSearch.step(nowMillis);
    uplink.meet(member.ledger().joined(), this::met);
    long due = submissions.step(member, peers, nowMillis);
    due = Math.min(due, reads.step(member, peers, nowMillis));
    Leadership leading = leadership();
    if (leading != null && !member.crossCheck().isDisputed()) {
      due = Math.min(due, leading.step(nowMillis));
    }
    countInputs(leading == null);
    clients.tell();
    if (leading == null || !leading.work().isHolding(nowMillis)) {
      due = Math.min(due, clients.dueMillis(nowMillis));
    }
    countOwnDiskAfterSync();
    due = Math.min(due, member.endTurn(nowMillis));
    if (leading == null) {
      return due;
    }
    due = Math.min(due, leading.shareBookmarks(nowMillis));
    return due > nowMillis ? leading.onBeat(due, nowMillis) : due;
  }

  private void countInputs(boolean follows) {
    long inputs = member.ledger().inputsApplied();
    if (follows && loop.config().replicas().size() == 1) {
      loop.budget().followed(Math.max(0, inputs - countedInputs)); // A copy counts from 0 again.
    }
    countedInputs = inputs;
  }

  private void countOwnDiskAfterSync() {
    RaftGroup raft = member.raft();
    Position last = raft.last();
    if (raft.leader() == member.self() && !last.equals(awaitedOnDisk)) {
      awaitedOnDisk = last;
      loop.store()
          .afterSync(() -> {
            if (member.synced(last)) {
              advanceCommit();
            }
          });
    }
  }

  GroupMember member() {
    return member;
  }

  void askToStop(long next) {
    int leader = member.readyLeader();
    if (leader != Vote.NOBODY && !member.departure().isUnderWay()) {
      send(leader, new PeerMessage.StopWanted(next));
    }
  }

  /** Returns false unless it leads. */
  boolean stop(long next) {
    Leadership leading = leadership();
    if (leading != null) {
      wake();
      leading.entries().stop(next);
    }
    return leading != null;
  }

  int leader() {
    return member.readyLeader();
  }

  void gatherAt(int host) {
    if (host != member.self()
        && leadership != null
        && !leadership.isOver()
        && leadership.mayYieldTo(host, loop.nowMillis())) {
      var _ = handOver(host);
    }
  }

  int number() {
    return number;
  }

  void noteIfAdvanced() {
    if (reportedIndex != member.appliedIndex()) {
      reportedIndex = member.appliedIndex();
      loop.advanced().set(number);
    }
  }

  boolean hasUnapplied() {
    return member.hasUnapplied();
  }

  /** A follower's last part of a turn, once its acknowledgements have left. */
  long applyCommitted(long enoughBytes) {
    long bytes = member.applyCommitted(enoughBytes);
    uplink.meet(member.ledger().joined(), this::met);
    clients.tell();
    return bytes;
  }

  private void wakeForWork(int messages) {
    long beatMillis = leadership == null ? 0 : leadership.work().queue(messages, loop.nowMillis());
    if (beatMillis == 0) {
      wake();
    } else {
      loop.agenda().wakeBy(number, beatMillis);
    }
  }

  void wake() {
    loop.agenda().wake(number);
  }

  LeaderFigures vitals() {
    long delay = leadership == null ? 0 : leadership.work().queueDelayMillis(loop.nowMillis());
    return new LeaderFigures(config.members().size(), delay, member.raft().followerVitals());
  }

  LedgerName name() {
    return config.name();
  }

  ClientCalls clients() {
    return clients;
  }

  /** It may be over, and none is begun for the asking. */
  @Nullable Leadership lastLeadership() {
    return leadership;
  }

  boolean handOver(int successor) {
    if (successor < 0 || successor >= config.members().size()) {
      return false;
    }
    wake();
    Leadership leading = leadership();
    if (leading != null && successor != member.self()) {
      leading.handOver(successor, loop.nowMillis());
    }
    return true;
  }

  Shipper shipper() {
    return shipper;
  }
}
