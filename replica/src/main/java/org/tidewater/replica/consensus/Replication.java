package org.tidewater.replica.consensus;

import static org.tidewater.replica.consensus.Progress.NEVER;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * One term's leader: what it sends each follower, and what a majority has answered.
 *
 * <p>A commit needs only a majority, so the other followers are <em>spare</em>, and get their
 * entries in batches. Only a follower with a client is told of commits at once. Raft allows any
 * message to be late, so neither bears on safety.
 */
final class Replication {
  /** The longest that a follower that is counted on waits for news of a commit. */
  private static final int NEWS_MILLIS = 100;

  private static final int LAG_BYTES = 128 << 10;

  /** Also the longest that entries are saved up for a spare that has a client, or was idle. */
  private static final int HEARTBEAT_MILLIS = 250;

  /** A spare need not watch closely: a follower that is counted on passes its doubts on. */
  private static final int UNHURRIED_MILLIS = 1_000;

  /** Once a commit has waited this much longer than a spare would take, none is spare. */
  private static final int STAND_IN_MILLIS = 25;

  /**
   * Ledgers that share a host should agree on the spare, or both followers' hosts sync in every
   * turn. So there a follower yields to one later in the order only if it has taken this long.
   */
  private static final int SHARED_HANDICAP_MILLIS = 10;

  /** A follower that had a client this recently is likely to have one still. */
  private static final int ATTEND_MILLIS = 1_000;

  /** A heartbeat is worth a reply once the follower has been quiet for this long. */
  private static final int QUIET_MILLIS = 125;

  /** No entries are kept for a follower that has been silent for longer. */
  private static final int ABSENT_MILLIS = 20_000;

  /** When commits have lacked a majority for this long, a follower that needs a copy takes it. */
  private static final int COPY_NEEDED_MILLIS = 400;

  /** A follower that has owed an answer for this long cannot be counted on. */
  private static final int UNHEARD_MILLIS = 1_000;

  /** Followers need not wait for this. Until then, answers that were only slow keep it the lead. */
  private static final int RESIGN_MILLIS = 3_000;

  private static final int APPEND_BYTES = 1 << 20;
  private static final int IN_FLIGHT_BYTES = 4 << 20;

  private record Confirmation(long round, Runnable confirmed) {}

  private final RaftContext context;
  private final RaftLog log;
  private final int term;
  private final LogClock clock;

  /** In the order in which they are preferred. */
  private final List<Progress> followers;

  private final Carriers carriers;
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private long committed;

  /** How much of the log the leader's own disk holds. */
  private long synced;

  private long round;
  private boolean watchful = true;
  private boolean assured;
  private boolean open;

  /** Since when an entry or a confirmation has waited with no progress. */
  private long waitingSinceMillis = NEVER;

  /** Since when no majority has answered in time. */
  private long strandedSinceMillis = NEVER;

  Replication(
      RaftContext context, RaftLog log, int term, long committed, LogClock clock, long nowMillis) {
    this.context = context;
    this.clock = clock;
    this.log = log;
    this.term = term;
    this.committed = committed;
    this.followers =
        IntStream.range(1, context.size())
            .mapToObj(n ->
                new Progress((context.self() + n) % context.size(), log.lastIndex() + 1, nowMillis))
            .toList();
    followers.stream().skip(context.majority() - 1).forEach(follower -> follower.spare = true);
    carriers = new Carriers(context, log, followers);
  }

  /** They can pass on only what they have been sent, so that leaves first. */
  Carriers carriers(long nowMillis) {
    for (int i = 0; i < followers.size() && carriers.areWanted(nowMillis); i++) {
      if (!followers.get(i).spare && hasEntriesFor(followers.get(i))) {
        var _ = update(followers.get(i), nowMillis);
      }
    }
    return carriers;
  }

  void noteMessages(long count, long nowMillis) {
    carriers.noteMessages(count, nowMillis);
  }

  List<Progress> followers() {
    return followers;
  }

  Progress follower(int peer) {
    return followers.get(Math.floorMod(peer - context.self(), context.size()) - 1);
  }

  long committed() {
    return committed;
  }

  long distanceMillis() {
    long sinceMillis = answeredMillis() - UNHEARD_MILLIS;
    return -reachedByMajority(
        follower -> follower.askedMillis > sinceMillis ? -follower.quickestMillis : -NEVER);
  }

  long lastTripMillis(long nowMillis) {
    long sinceMillis = nowMillis - 2 * RaftGroup.REST_MILLIS;
    return -reachedByMajority(
        follower -> follower.heardMillis > sinceMillis ? -follower.lastTripMillis : -NEVER);
  }

  /** When a majority was last heard. */
  long answeredMillis() {
    return reachedByMajority(follower -> follower.heardMillis);
  }

  long assuredFollowers() {
    return followers.stream().filter(follower -> follower.assured).count();
  }

  /** Tells the followers at once, so that a failover need not wait for the parents again. */
  void assure() {
    if (!assured) {
      assured = true;
      followers.forEach(follower -> follower.dueMillis = 0);
    }
  }

  /** Tells the followers of a change at once, since their readiness goes by it. */
  void setOpen(boolean now) {
    if (open != now) {
      open = now;
      followers.forEach(follower -> follower.dueMillis = 0);
    }
  }

  boolean isOpen() {
    return open;
  }

  /** For a while this follower gets everything at once. */
  void attend(int peer, long nowMillis) {
    follower(peer).attendedUntilMillis = nowMillis + ATTEND_MILLIS;
  }

  /** The followers whose disks hold this entry. */
  IntStream holders(long index) {
    return followers.stream()
        .filter(follower -> follower.match >= index)
        .mapToInt(follower -> follower.peer);
  }

  /** The followers that are counted on, and have been sent this entry. */
  IntStream awaited(long index) {
    return followers.stream()
        .filter(follower -> !follower.spare && !follower.probing && follower.next > index)
        .mapToInt(follower -> follower.peer);
  }

  void setWatchful(boolean wanted, long nowMillis) {
    if (wanted && !watchful) {
      long beatMillis = nextBeat(nowMillis, NEWS_MILLIS);
      for (Progress follower : followers) {
        if (!follower.spare && follower.dueMillis > nowMillis + HEARTBEAT_MILLIS) {
          follower.dueMillis = beatMillis;
        }
      }
    }
    watchful = wanted;
  }

  /** Only answers to appends that leave after this call count towards it. */
  void confirm(Runnable confirmed) {
    confirmations.add(new Confirmation(++round, confirmed));
  }

  void receive(int peer, PeerMessage.Appended reply, long nowMillis) {
    Progress follower = follower(peer);
    follower.answered(reply.echo(), nowMillis);
    follower.clockRead(reply.monotonicMillis(), nowMillis);
    follower.hasClient = reply.hasClient();
    follower.assured = reply.assured();
    if (follower.toldOutOfTouch) {
      follower.dueMillis = 0;
    }
    follower.accepted(Math.min(reply.index(), log.lastIndex()));
    promoteIfQuicker(follower, nowMillis);
    count();
  }

  void receive(int peer, PeerMessage.Mismatch reply, long nowMillis) {
    Progress follower = follower(peer);
    if (isCutOff(follower, nowMillis)) {
      follower.copyTurn.draw(context, nowMillis);
    }
    follower.answered(reply.echo(), nowMillis);
    follower.refused(reply);
    count();
  }

  void synced(long index) {
    synced = index;
    commitWhatIsHeld();
  }

  /** A follower may answer before the leader's own sync is done. */
  private void commitWhatIsHeld() {
    long held = Math.min(synced, reachedByMajority(follower -> follower.match));
    // An earlier term's entry could still be overwritten, until one of this term commits after it.
    if (held > committed && log.position(held).term() == term) {
      committed = held;
      waitingSinceMillis = NEVER;
    }
  }

  private void count() {
    commitWhatIsHeld();
    long confirmedRound = reachedByMajority(follower -> follower.confirmedRound);
    while (!confirmations.isEmpty() && confirmations.element().round() <= confirmedRound) {
      confirmations.remove().confirmed().run();
      waitingSinceMillis = NEVER;
    }
  }

  /** The most that enough followers have reached to make a majority with the leader. */
  private long reachedByMajority(ToLongFunction<Progress> measure) {
    long best = Long.MIN_VALUE;
    for (Progress one : followers) {
      long value = measure.applyAsLong(one);
      int replicas = 1;
      for (Progress other : followers) {
        replicas += measure.applyAsLong(other) >= value ? 1 : 0;
      }
      best = replicas >= context.majority() ? Math.max(best, value) : best;
    }
    return best;
  }

  /** A spare that has overtaken a follower that is counted on takes its place. */
  private void promoteIfQuicker(Progress quick, long nowMillis) {
    boolean anyMayYield =
        !context.sharesHost() || waitingSinceMillis <= nowMillis - SHARED_HANDICAP_MILLIS;
    for (int i = followers.size() - 1; i >= 0 && quick.spare; i--) {
      Progress slow = followers.get(i);
      if (nowMillis < quick.coldUntilMillis
          && slow.coldUntilMillis <= nowMillis
          && slow.askedMillis > nowMillis - NEWS_MILLIS) {
        continue; // The one that is counted on has the longer log, and so would be the next leader.
      }
      if (!slow.spare && quick.isAheadOf(slow) && (anyMayYield || followers.indexOf(quick) < i)) {
        quick.spare = false;
        slow.spare = true;
      }
    }
  }

  boolean isStranded() {
    return strandedSinceMillis != NEVER;
  }

  /** Whether its clients had better look elsewhere. */
  boolean isUnheard(long nowMillis) {
    return strandedSinceMillis <= nowMillis - UNHEARD_MILLIS;
  }

  /** Whether no majority has answered for so long that this replica should stop leading. */
  boolean isAbandoned(long nowMillis) {
    return strandedSinceMillis <= nowMillis - RESIGN_MILLIS
        && nowMillis >= strandsAtMillis(nowMillis);
  }

  /** The first entry that a follower which is still about may need. */
  long firstNeeded(long nowMillis) {
    long first = NEVER;
    for (Progress follower : followers) {
      if (!isAbsent(follower, nowMillis)) {
        first = Math.min(first, follower.match);
      }
    }
    return first;
  }

  private static boolean isAbsent(Progress follower, long nowMillis) {
    return nowMillis - follower.heardMillis >= ABSENT_MILLIS;
  }

  /** Sends all that may wait no longer, and returns when more will be due. */
  long flush(long nowMillis) {
    if (committed < log.lastIndex() || !confirmations.isEmpty()) {
      waitingSinceMillis = Math.min(waitingSinceMillis, nowMillis);
    }
    // A leader that is heard but cannot hear must say so, or nobody would replace it.
    boolean stranded = nowMillis >= strandsAtMillis(nowMillis);
    if (stranded != isStranded()) {
      strandedSinceMillis = stranded ? nowMillis : NEVER;
      followers.forEach(follower -> follower.dueMillis = 0);
    }
    long due = NEVER;
    var _ = carriers(nowMillis);
    for (Progress follower : followers) {
      due = Math.min(due, update(follower, nowMillis));
      if (follower.passage.isPending(follower.match)) {
        due = Math.min(due, carriers.dueMillis(follower, follower(follower.passage.carrier())));
      }
    }
    return Math.min(
        due, stranded ? strandedSinceMillis + RESIGN_MILLIS : strandsAtMillis(nowMillis));
  }

  private long strandsAtMillis(long nowMillis) {
    return reachedByMajority(follower ->
        follower.askedMillis == NEVER
            ? NEVER
            : follower.askedMillis + patienceMillis(follower, nowMillis));
  }

  private int patienceMillis(Progress follower, long nowMillis) {
    return context.stalls().patienceMillis(nowMillis) + follower.roundTrip.millis();
  }

  /** Whether an answer has given cause to send a follower more, before the next entry. */
  boolean owesAny(long nowMillis) {
    for (Progress follower : followers) {
      if (nowMillis >= follower.dueMillis
          || nowMillis < follower.attendedUntilMillis
          || (!follower.spare && hasEntriesFor(follower))) {
        return true;
      }
    }
    return false;
  }

  private long update(Progress follower, long nowMillis) {
    carriers.review(follower, nowMillis);
    boolean attended = nowMillis < follower.attendedUntilMillis;
    if (hasEntriesFor(follower) || (follower.sentRound < round && !confirmations.isEmpty())) {
      long heldUntilMillis = attended ? nowMillis : heldUntilMillis(follower, nowMillis);
      if (nowMillis < heldUntilMillis) {
        return heldUntilMillis;
      }
      do {
        send(follower, nowMillis);
      } while (hasEntriesFor(follower));
    } else if (nowMillis >= follower.dueMillis
        || (follower.awaitsTime() && clock.agreedMillis().isPresent())
        || (attended && !follower.probing && follower.toldCommitted < committedAt(follower))) {
      send(follower, nowMillis);
    }
    return follower.dueMillis;
  }

  private boolean hasEntriesFor(Progress follower) {
    return !follower.probing
        && follower.next <= log.lastIndex()
        && log.bytesBetween(follower.match, follower.next - 1) < IN_FLIGHT_BYTES;
  }

  private long heldUntilMillis(Progress follower, long nowMillis) {
    long sent = follower.next - 1;
    if (!follower.spare
        || log.lastIndex() - sent >= context.lagEntries()
        || log.bytesBetween(sent, log.lastIndex()) >= LAG_BYTES) {
      return nowMillis;
    }
    follower.dueMillis = Math.min(follower.dueMillis, nextBeat(nowMillis, beatOf(follower)));
    return waitingSinceMillis == NEVER
        ? follower.dueMillis
        : Math.min(
            follower.dueMillis, waitingSinceMillis + standInMillis() + follower.roundTrip.millis());
  }

  /** A commit is about a third of the way to a neighbour's answer. */
  private int standInMillis() {
    return STAND_IN_MILLIS + context.stalls().slackMillis() / 3;
  }

  private long committedAt(Progress follower) {
    return Math.min(committed, follower.next - 1);
  }

  private void send(Progress follower, long nowMillis) {
    boolean trimmed = follower.next <= log.start().index();
    boolean bearsEntries = !trimmed && (follower.freshProbe || hasEntriesFor(follower));
    EntryRun run =
        log.after(
            trimmed ? log.start().index() : follower.next - 1, bearsEntries ? APPEND_BYTES : 0);
    follower.toldOutOfTouch = trimmed || follower.askedMillis <= nowMillis - UNHEARD_MILLIS;
    follower.probing |= trimmed;
    follower.freshProbe = false;
    if (!follower.probing) {
      follower.next = run.last().index() + 1;
    }
    boolean wantsReply =
        bearsEntries
            || follower.probing
            || (nowMillis >= follower.dueMillis && follower.match < follower.next - 1)
            || (follower.confirmedRound < round && !confirmations.isEmpty())
            || nowMillis - follower.heardMillis >= QUIET_MILLIS;
    if (wantsReply) {
      follower.asked(nowMillis);
    }
    follower.busy = bearsEntries && !follower.probing;
    follower.sentRound = round;
    follower.toldCommitted = committedAt(follower);
    follower.dueMillis = nextWordMillis(follower, nowMillis);
    OptionalLong agreed = clock.agreedMillis();
    follower.toldTime |= follower.awaitsTime() && agreed.isPresent();
    PeerMessage.Pulse pulse =
        new PeerMessage.Pulse(
            (int) (follower.dueMillis - nowMillis),
            patienceMillis(follower, nowMillis),
            isStranded(),
            context.stalls().isFlooded(nowMillis));
    boolean passes =
        follower.passage.carrier() != Vote.NOBODY
            && !follower.probing
            && (bearsEntries || follower.passage.isPending(follower.match));
    PeerMessage.Append append =
        new PeerMessage.Append(
            term,
            passes ? EntryRun.emptyAfter(run.previous()) : run,
            trimmed ? run.previous().index() : committed,
            log.start().index(),
            new PeerMessage.Echo(round, nowMillis),
            pulse,
            new PeerMessage.Briefing(
                agreed,
                follower.earliestMillis(nowMillis),
                clock.neighbourMillis(),
                assured,
                open,
                !follower.toldOutOfTouch),
            wantsReply,
            trimmed && mayCopy(follower, nowMillis));
    if (passes) {
      follower.passage.passed(run.last().index());
      context
          .peers()
          .send(
              follower.passage.carrier(),
              new PeerMessage.ForPeer(follower.peer, 0, run.last(), append));
    } else {
      context.peers().send(follower.peer, append);
    }
  }

  /**
   * Whether to tell a follower that it needs a copy. One that was cut off waits its turn, unless
   * commits have no majority without it. One that restarted does not.
   */
  private boolean mayCopy(Progress follower, long nowMillis) {
    long sinceMillis = nowMillis - COPY_NEEDED_MILLIS;
    return (!isCutOff(follower, nowMillis) && follower.copyTurn.hasCome(context, nowMillis))
        || (waitingSinceMillis <= sinceMillis
            && reachedByMajority(other -> other.probing ? Long.MIN_VALUE : other.heardMillis)
                <= sinceMillis);
  }

  private static boolean isCutOff(Progress follower, long nowMillis) {
    return isAbsent(follower, nowMillis) && nowMillis >= follower.coldUntilMillis;
  }

  /** On common beats, one wake and one sync at a host serve all the ledgers led from here. */
  private long nextWordMillis(Progress follower, long nowMillis) {
    if (follower.toldCommitted == log.lastIndex() && confirmations.isEmpty()) {
      boolean rests =
          !watchful && (follower.match == log.lastIndex() || isAbsent(follower, nowMillis));
      int periodMillis = rests ? RaftGroup.REST_MILLIS : beatOf(follower);
      return nextBeat(nowMillis + periodMillis / 5, periodMillis);
    }
    return follower.spare
        ? nextBeat(nowMillis, beatOf(follower))
        : nowMillis + NEWS_MILLIS + context.stalls().lullMillis();
  }

  private static int beatOf(Progress follower) {
    return follower.spare && follower.busy && !follower.hasClient
        ? UNHURRIED_MILLIS
        : HEARTBEAT_MILLIS;
  }

  private static long nextBeat(long afterMillis, int periodMillis) {
    return afterMillis + periodMillis - Math.floorMod(afterMillis, periodMillis);
  }
}
