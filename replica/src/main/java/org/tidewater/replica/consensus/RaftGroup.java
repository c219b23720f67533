package org.tidewater.replica.consensus;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.answer.LeaderFigures;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * One replica's Raft node. It orders entries and nothing more: the caller applies them, and
 * snapshots and copies are made elsewhere.
 *
 * <p>It has no thread or I/O. Of what it sends, only a leader's appends and requests for votes
 * leave before all that it has saved is durable.
 */
public final class RaftGroup {
  /** The time between heartbeats in a group that has nothing to do. */
  public static final int REST_MILLIS = 2_000;

  /** As long as a client's call can last. */
  private static final int CLIENT_MILLIS = 4_000;

  /** For this long after its start, a replica's code has yet to be compiled. */
  private static final int COLD_MILLIS = 15_000;

  /** One that has only taken a copy is warm, but has the entries since then to apply. */
  private static final int COPIED_MILLIS = 2_000;

  private final RaftContext context;
  private final RaftLog log;
  private final Retention retention;
  private final LeaderWatch leaderWatch;
  private final Election election;
  private final LogClock logClock;
  private final Soundings soundings;
  private final Successors successors;
  private final HeldLog held;
  private final FollowerCommit followerCommit;
  private final Currency currency = new Currency();
  private @Nullable Replication leading;

  private long leaderCommitted;
  private long clientUntilMillis;
  private boolean leaderIsOpen;

  /** Holds a log whose entries up to {@code applied} are applied. It is idle until started. */
  public RaftGroup(RaftContext context, EntryRun entries, long applied) {
    this.context = context;
    log = new RaftLog(entries);
    retention = new Retention(context, log);
    leaderWatch = new LeaderWatch(context);
    election = new Election(context, log, leaderWatch);
    logClock = new LogClock(context.clock(), context.store(), context.size());
    soundings = new Soundings(context);
    successors = new Successors(context, soundings);
    held = new HeldLog(context, log, retention, applied);
    followerCommit = new FollowerCommit(context);
  }

  /** Starts at this term or a later one, with its vote spent: a lost disk may have cast it. */
  public void start(int term) {
    election.spendVote(term);
  }

  /** A later term ends this one, and any lead in it. */
  public void hearOfTerm(int other) {
    if (other > term()) {
      leading = null;
      leaderWatch.giveUp();
      election.enter(other, now());
    }
  }

  public void handle(int from, PeerMessage.Raft message) {
    long now = now();
    if (!message.isHypothetical()) {
      hearOfTerm(message.term());
    }
    boolean current = message.term() == term();
    switch (message) {
      case PeerMessage.Append append -> follow(from, append, now);
      case PeerMessage.Appended reply -> {
        if (current && leading != null) {
          logClock.report(from, reply.wallMillis(), reply.echo().sentMillis());
          successors.report(leading.follower(from), reply, log.lastIndex(), now);
          leading.receive(from, reply, now);
          held.commitThrough(leading.committed());
        }
      }
      case PeerMessage.Mismatch reply -> {
        if (current && leading != null) {
          logClock.report(from, reply.wallMillis(), reply.echo().sentMillis());
          leading.receive(from, reply, now);
          held.commitThrough(leading.committed());
        }
      }
      case PeerMessage.Sounding sounding -> {
        if (current) {
          soundings.receive(from, sounding, leader() != Vote.NOBODY, now);
          if (soundings.hasLeft(term(), now)) {
            leaderWatch.giveUp();
          }
        }
      }
      case PeerMessage.Doubt _ -> doubted(from, now);
      case PeerMessage.VoteRequest request -> answer(from, request, now);
      case PeerMessage.VoteReply reply -> {
        election.count(from, reply, now);
        leadIfElected(now);
      }
      case PeerMessage.Invitation invitation -> {
        if (current && from == leader()) {
          leaderWatch.giveUp();
          election.stand(now);
          successors.invited(term(), invitation.byOperator());
        }
      }
    }
  }

  private void follow(int leader, PeerMessage.Append append, long nowMillis) {
    EntryRun run = append.run();
    if (append.term() < term()) {
      // The reply's term deposes it. Its echo must confirm nothing, should it lead again by then.
      refuse(leader, run, PeerMessage.Echo.NONE);
      return;
    }
    if (leading != null) {
      throw new IllegalStateException(context.ledger() + ": two leaders in term " + term());
    }
    soundings.heard(leader, append, nowMillis);
    if (!soundings.hasLeft(term(), nowMillis)) {
      leaderWatch.heard(leader, append, nowMillis);
    }
    if (leaderWatch.leader() != Vote.NOBODY) {
      election.leaderKnown();
    }
    leaderCommitted = Math.max(leaderCommitted, append.committed());
    retention.leaderDropped(append.droppedThrough());
    logClock.follow(append.briefing());
    leaderIsOpen = append.briefing().open();
    if (!held.take(run)) {
      refuse(leader, run, append.echo());
      return;
    }
    held.commitThrough(Math.min(append.committed(), run.last().index()));
    currency.heard(append, held.committed(), nowMillis);
    if (append.wantsReply()) {
      long wallMillis = context.clock().wallMillis();
      boolean quick = context.store().health().isQuick();
      int stolen = context.clock().stolenPercent();
      context
          .peers()
          .send(
              leader,
              new PeerMessage.Appended(
                  term(),
                  run.last().index(),
                  append.echo(),
                  wallMillis,
                  nowMillis,
                  quick,
                  hasClient(),
                  currency.isAssured(),
                  stolen,
                  successors.busyPercent(),
                  successors.grantedPercent()));
    }
  }

  private void refuse(int leader, EntryRun run, PeerMessage.Echo echo) {
    long previous = run.previous().index();
    long hint = previous > log.lastIndex() ? log.lastIndex() : held.committed();
    context
        .peers()
        .send(
            leader,
            new PeerMessage.Mismatch(
                term(), previous + 1, hint, echo, context.clock().wallMillis()));
  }

  private void doubted(int by, long nowMillis) {
    if (leading != null) {
      leading.follower(by).dueMillis = 0;
    } else {
      leaderWatch.doubt(nowMillis);
    }
  }

  private void answer(int candidate, PeerMessage.VoteRequest request, long nowMillis) {
    boolean granted = false;
    election.note(candidate, request);
    if (!request.trial()) {
      granted = election.votesFor(candidate, request.term(), request.last(), nowMillis);
    } else if (leader() == Vote.NOBODY) {
      granted = election.backs(candidate, request, nowMillis);
    } else {
      doubted(candidate, nowMillis);
    }
    int term = granted ? request.term() : term();
    context
        .peers()
        .send(
            candidate,
            new PeerMessage.VoteReply(request.trial(), term, granted, request.sentMillis()));
  }

  private void leadIfElected(long nowMillis) {
    if (!election.isWon()) {
      return;
    }
    leading = new Replication(context, log, term(), held.committed(), logClock, nowMillis);
    for (Progress follower : leading.followers()) {
      follower.next = election.firstLacked(follower.peer);
      follower.roundTrip.expect(election.allowanceMillis());
    }
    election.leaderKnown();
    successors.elected(term(), nowMillis);
    // Clients at any replica may have been waiting for this election.
    context.others().forEach(this::attend);
    // Until an entry of its own term commits, a leader cannot know what else has.
    propose(EntryBody.blank());
  }

  /**
   * Forgets what a follower has acknowledged, because its disk may no longer hold it.
   *
   * @param hasStarted false if its process has only taken a copy
   */
  public void forget(int peer, long itsLastIndex, boolean hasStarted) {
    followerCommit.forget(peer);
    if (leading != null) {
      Progress follower = leading.follower(peer);
      follower.forgetAnswers();
      follower.coldUntilMillis =
          Math.max(follower.coldUntilMillis, now() + (hasStarted ? COLD_MILLIS : COPIED_MILLIS));
      follower.copyTurn.skip();
      follower.probeFrom(Math.min(itsLastIndex, log.lastIndex()) + 1);
      attend(peer);
    }
  }

  /** Drops the votes and acknowledgements that it holds, because any of them may have been lost. */
  public void recount() {
    election.withdraw();
    followerCommit.forgetAll();
    if (leading != null) {
      leading.followers().forEach(Progress::forgetAnswers);
    }
  }

  /** Asks at once where a follower's log ends, if that is not known. */
  public void locate(int peer) {
    if (leading != null && leading.follower(peer).match == 0) {
      leading.follower(peer).probeFrom(leading.follower(peer).next);
    }
  }

  /** Hears that this disk holds a leader's log this far. Returns whether that committed any. */
  public boolean synced(Position position) {
    if (leading == null || position.term() != term()) {
      return false;
    }
    long before = held.committed();
    leading.synced(position.index());
    held.commitThrough(leading.committed());
    return held.committed() > before;
  }

  /** Only for a leader. */
  public void propose(byte[] body) {
    Objects.requireNonNull(leading);
    held.append(new EntryRun(log.last(), List.of(new Entry(term(), log.lastIndex() + 1, body))));
  }

  /** Hears that this leader has proposed so many neighbours' messages. */
  public void noteMessages(long count) {
    Objects.requireNonNull(leading).noteMessages(count, now());
  }

  /**
   * Hears of work that makes a handover dear. Neighbours see who leads, so none that is private.
   */
  public void noteWork(long count) {
    successors.noteWork(count, now());
  }

  /** The follower that should pass this leader's log on to the keeper, or {@link Vote#NOBODY}. */
  public int carrier(long nowMillis) {
    return leading == null ? Vote.NOBODY : leading.carriers(nowMillis).ofKeeper(nowMillis);
  }

  /** The same for a base. */
  public int baseCarrier(BitSet ruledOut, long nowMillis) {
    return leading == null ? Vote.NOBODY : leading.carriers(nowMillis).ofBase(ruledOut, nowMillis);
  }

  Successors successors() {
    return successors;
  }

  /** Asks a follower to stand for election, if it holds the whole log. Returns whether it does. */
  boolean invite(int peer, boolean byOperator) {
    attend(peer);
    // Over a slow link the invitation follows the entries, since their answer would come too late.
    boolean level =
        leading != null
            && (successors.isLate(peer)
                    ? leading.follower(peer).next - 1
                    : leading.follower(peer).match)
                == log.lastIndex();
    if (level) {
      context.peers().send(peer, new PeerMessage.Invitation(term(), byOperator));
    }
    return level;
  }

  /** Calls back, inside a later {@link #handle}, if a majority follows this leader from now on. */
  public void confirmLeadership(Runnable confirmed) {
    Objects.requireNonNull(leading).confirm(confirmed);
  }

  /** Keeps a replica up to date for a while, because a client there may be waiting. */
  public void attend(int replica) {
    if (leading != null && replica != context.self()) {
      leading.attend(replica, now());
    }
  }

  /** Hears that a client here may be waiting on the books, now and for a while. */
  public void noteClient() {
    clientUntilMillis = now() + CLIENT_MILLIS;
  }

  public boolean hasClient() {
    return now() < clientUntilMillis;
  }

  /** The quickest round trip in this term to a majority that is still there. */
  public long distanceMillis() {
    return Objects.requireNonNull(leading).distanceMillis();
  }

  /**
   * This leader's last round trip to a majority, or the largest long if none has lately answered.
   */
  public long lastTripMillis() {
    return Objects.requireNonNull(leading).lastTripMillis(now());
  }

  /** How much later than usual any answer may be, since this host is full or keeps stalling. */
  public int leewayMillis(long nowMillis) {
    return context.stalls().slackMillis() + context.stalls().learntMillis(nowMillis);
  }

  /** See {@link Stalls#lullMillis}. */
  public int lullMillis() {
    return context.stalls().lullMillis();
  }

  /** Whether its machine has no time to spare. */
  public boolean isCrowded() {
    return context.isCrowded();
  }

  /** Whether a leader has work ahead, so that its followers should soon notice its silence. */
  public void setWatchful(boolean watchful) {
    Objects.requireNonNull(leading).setWatchful(watchful, now());
  }

  /** Hears that a client or a neighbour is waiting for the leader, which may be gone. */
  public void wantLeader() {
    leaderWatch.want();
  }

  /** Hears that the leader's host has fallen silent. Returns when {@link #runTimers} is due. */
  public long suspectLeader() {
    leaderWatch.suspect(now());
    return leaderWatch.dueMillis();
  }

  /**
   * Acts as if the leader had been asked and had not answered. If it lives after all, it and the
   * followers that still hear it refuse the trial vote, and its next append puts things back.
   */
  public void giveUpOnLeader() {
    leaderWatch.giveUp();
  }

  /** Opens a turn. Unless it {@code mayStand}, it only ever follows, or stands when invited. */
  public void runTimers(long nowMillis, boolean mayStand) {
    if (leading != null && leading.isAbandoned(nowMillis)) {
      leading = null;
    }
    leaderWatch.runTimers(nowMillis);
    leadIfElected(nowMillis);
    election.allowStanding(mayStand);
    if (leader() == Vote.NOBODY) {
      election.runTimers(nowMillis);
    }
  }

  /** Ends a turn, and returns when {@link #runTimers} is next due. */
  public long flush(long nowMillis) {
    long due = held.flush(leading, nowMillis);
    if (leading != null) {
      currency.led(leading.answeredMillis());
      return Math.min(due, leading.flush(nowMillis));
    }
    return Math.min(
        due, leader() == Vote.NOBODY ? election.dueMillis(nowMillis) : leaderWatch.dueMillis());
  }

  /** Keeps what follows a copy for its taker, unless that grows larger than another copy. */
  public void holdFor(int peer, long copiedIndex, long copyBytes) {
    if (leading != null) {
      retention.holdFor(peer, copiedIndex, copyBytes);
    }
  }

  /**
   * While it leads, it keeps what follows this entry for the keeper, as for a follower that lags.
   */
  public void holdAfter(long index) {
    retention.holdAfter(index);
  }

  /** Hears that this entry is committed, and so all before it. */
  public void learnCommitted(Position entry) {
    if (leading == null && held.holds(entry)) {
      held.commitThrough(entry.index());
    }
  }

  /** Counts a peer's disk, and then this one. {@code committedMore} runs if that is a majority. */
  public void receive(int from, PeerMessage.OnDisk note, Runnable committedMore) {
    Position entry = note.entry();
    if (leading != null || entry.term() != term() || !held.holds(entry)) {
      return;
    }
    followerCommit.note(from, entry);
    boolean passesOn = from == leader() && context.majority() > 2;
    context
        .store()
        .afterSync(() -> {
          if (entry.term() != term()) {
            return;
          }
          followerCommit.note(context.self(), entry);
          if (passesOn) {
            context
                .others()
                .filter(peer -> peer != from)
                .forEach(p -> context.peers().send(p, note));
          }
          if (followerCommit.isOnAMajority(entry)) {
            learnCommitted(entry);
            committedMore.run();
          }
        });
  }

  /** The followers on which this leader's commit of that entry waits. */
  public IntStream awaited(Position entry) {
    return leading == null || entry.term() != term()
        ? IntStream.empty()
        : leading.awaited(entry.index());
  }

  /** Only for a leader: the followers whose disks hold this entry. */
  public IntStream holders(long index) {
    return Objects.requireNonNull(leading).holders(index);
  }

  /** Whether this leader may have something to send at once. */
  public boolean owesFollowers(long nowMillis) {
    return Objects.requireNonNull(leading).owesAny(nowMillis);
  }

  /** Whether this leader's commits usually wait for that follower. */
  public boolean countsOn(int peer) {
    return leading != null && !leading.follower(peer).spare;
  }

  /** Whether this leader is keeping that follower up to date for a client. */
  public boolean attends(int peer) {
    return leading != null && now() < leading.follower(peer).attendedUntilMillis;
  }

  public HeldLog log() {
    return held;
  }

  public Position last() {
    return log.last();
  }

  public int term() {
    return election.term();
  }

  /** The leader's number, or {@link Vote#NOBODY}. */
  public int leader() {
    return leading != null ? context.self() : leaderWatch.leader();
  }

  /** The same for clients, who should not wait at a leader that no majority has lately answered. */
  public int shownLeader() {
    return leading != null && leading.isUnheard(now()) ? Vote.NOBODY : leader();
  }

  /** The highest commit index that any leader has told of. */
  public long leaderCommitted() {
    return leaderCommitted;
  }

  /** None unless this replica leads. */
  public List<LeaderFigures.Follower> followerVitals() {
    if (leading == null) {
      return List.of();
    }
    return leading.followers().stream()
        .map(follower ->
            new LeaderFigures.Follower(
                follower.peer,
                log.lastIndex() - follower.match,
                logClock.offsetMillis(follower.peer)))
        .sorted(Comparator.comparingInt(LeaderFigures.Follower::replica))
        .toList();
  }

  public OptionalLong agreedMillis() {
    return logClock.agreedMillis();
  }

  public LogClock clock() {
    return logClock;
  }

  /**
   * Whether it leads a majority, or has lately held all that a leader which hears it had committed.
   */
  public boolean isCurrent() {
    return (leading != null && !leading.isStranded()) || currency.isCurrent(now());
  }

  /** Whether this leader and its followers show that the group has not gone back to old disks. */
  public boolean isMajorityAssured() {
    long followers = leading == null ? 0 : leading.assuredFollowers();
    return followers + (currency.isAssured() ? 1 : 0) >= context.majority();
  }

  public boolean isAssured() {
    return currency.isAssured();
  }

  /** It was assured under the last rules, and its process has not stopped since. */
  public void carryOn() {
    currency.assure();
  }

  /** Hears that this leader's log is current, or says itself which parents are yet to tell. */
  public void assure() {
    currency.assure();
    Objects.requireNonNull(leading).assure();
  }

  /** Hears whether this leader still waits for a parent's word on its books or its time. */
  public void setOpen(boolean open) {
    Objects.requireNonNull(leading).setOpen(open);
  }

  /** What this leader was last told of that, or this follower by its leader. */
  public boolean isOpen() {
    return leading != null ? leading.isOpen() : leaderIsOpen;
  }

  private long now() {
    return context.clock().monotonicMillis();
  }
}
