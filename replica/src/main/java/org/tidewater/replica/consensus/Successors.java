package org.tidewater.replica.consensus;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static org.tidewater.replica.consensus.RaftContext.CROWDED_PERCENT;
import static org.tidewater.replica.consensus.RaftContext.SOUND_PERCENT;
import static org.tidewater.replica.consensus.RaftContext.SPACIOUS_PERCENT;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * Finds a follower that would lead better than this replica. A leader whose disk is slow, whose
 * loop is starved, whose machine is robbed or full, or whose site is distant still sends
 * heartbeats, so nobody would depose it, yet every commit waits for it. Nothing here bears on
 * safety. See journal/three-sites.md and journal/steady-leaders.md.
 *
 * <p>A handover stalls every route through the ledger, and its successor's code is cold. So a
 * ledger that is <em>working</em> moves only for a clear and lasting gain. One at rest goes by its
 * list.
 */
final class Successors {
  /** {@code why} is for the log. */
  record Move(int follower, String why) {}

  /** A live follower answers more often than this. */
  private static final int FRESH_MILLIS = 500;

  /** About one rented machine in ten loses this much at a time, and mostly for minutes. */
  private static final int ROBBED_PERCENT = 20;

  private static final int BADLY_ROBBED_PERCENT = 30;

  /** Stolen time is read every 5 s, and one bad reading is not enough. */
  private static final int ROBBED_MILLIS = 6_000;

  /** A successor must lose this many times less, so that replicas which all suffer stay put. */
  private static final int LESS_ROBBED = 3;

  // A full machine sheds leaders to one with room, and takes its own back unless it is crowded.
  private static final int FULL_PERCENT = 93;
  private static final int ROOMY_PERCENT = 75;

  /** A working ledger moves only to a machine with this much more room. */
  private static final int GAIN_PERCENT = 15;

  /** A machine this busy will be crowded once it has a lost site's leaders too. */
  private static final int LOADED_PERCENT = 50;

  private static final int SMALL_GAIN_PERCENT = 10;

  /**
   * A starved leader leaves once it has lost this much time, or up to twice as much. Those on one
   * machine draw their own, so the first to go may relieve the rest.
   */
  private static final int LOST_MILLIS = 600;

  /** An attempt that fails stops the log for a good part of this. */
  private static final int AILING_RETRY_MILLIS = 4_000;

  /**
   * Its successor's loop must be granted about this many points more, and 1.5 to 2.5 times as much.
   */
  private static final int GRANTED_GAIN_PERCENT = 20;

  /** A follower whose loop is granted less than this would soon be starved as a leader. */
  private static final int PINCHED_PERCENT = 30;

  /** A spare is sent its entries in batches. */
  private static final int NEAR_LEVEL_ENTRIES = 256;

  /** A ledger is working if it has noted so much work within this time. */
  private static final int LEAST_WORK = 16;

  private static final int WORKING_MILLIS = 3_000;

  /** No more than this are in flight to a follower that keeps up. */
  private static final int LEVEL_ENTRIES = 32;

  /** Longer than a spike. The leaders on a full machine leave one by one, until it has room. */
  private static final int SHED_MILLIS = 2_000;

  /** At a network's peak every near machine is crowded now and then, and a move would not pay. */
  private static final int CROWDED_MILLIS = 10_000;

  /** A follower's worst load is forgotten by a point in this time, so a lull is not room. */
  private static final int FORGETS_MILLIS = 2_000;

  /** Even a spare reports within this time. */
  private static final int LOOK_MILLIS = 1_200;

  /** For an election's winner in a distant site, whose near follower was there all along. */
  private static final int CORRECT_MILLIS = 1_000;

  /** A replica that has come back may still be applying, or fetching its history. */
  private static final int RETURN_MILLIS = 15_000;

  /** Work that waits in a distant site, or on a much fuller machine, does not wait for all that. */
  private static final int QUICK_RETURN_MILLIS = 3_000;

  /** Many routes pass a ledger with children, so the leaves on its machine go first. */
  private static final int RELAYS_PATIENCE = 3;

  /** Each leader takes up to this many times those waits, so that few hand over at once. */
  private static final int MOST_STAGGER = 4;

  /** Time enough to stop the machine from which an operator has moved the lead. */
  private static final int OPERATORS_CHOICE_MILLIS = 600_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;
  private final Soundings soundings;
  private final Trips trips;
  private final Starvation starvation;
  private final List<Candidate> candidates;
  private int invitedTerm;
  private int operatorsTerm;
  private boolean wasInvited;
  private long electedMillis;
  private long staysUntilMillis;
  private long fullSinceMillis = NEVER;
  private long crowdedSinceMillis = NEVER;
  private long robbedSinceMillis = NEVER;
  private double stagger = 1;
  private long retryMillis;
  private long tellsOfStayingMillis;

  private long workSinceMark;
  private long markMillis;
  private long workingUntilMillis;

  Successors(RaftContext context, Soundings soundings) {
    this.context = context;
    this.soundings = soundings;
    this.starvation = new Starvation(context.clock(), context.store().health());
    this.trips = new Trips(context.size());
    this.candidates = IntStream.range(0, context.size()).mapToObj(Candidate::new).toList();
  }

  /** This replica stands in that term because its leader asked it to. */
  void invited(int term, boolean byOperator) {
    invitedTerm = term;
    operatorsTerm = byOperator ? term : 0;
  }

  void elected(int term, long nowMillis) {
    wasInvited = term == invitedTerm;
    trips.startAgain();
    electedMillis = nowMillis;
    staysUntilMillis = term == operatorsTerm ? nowMillis + OPERATORS_CHOICE_MILLIS : 0;
    startWaitingAgain();
    starvation.startAgain();
    retryMillis = 0;
    workSinceMark = 0;
    markMillis = nowMillis;
    candidates.forEach(each -> each.steadyMillis = NEVER);
    if (isPlanned()) {
      stagger = context.random().nextDouble(1, MOST_STAGGER);
    }
  }

  /** Zero where no leaders are listed, since nothing would bring a leader that was shed back. */
  int busyPercent() {
    return isPlanned() ? context.clock().busyPercent() : 0;
  }

  int grantedPercent() {
    return isPlanned() ? starvation.grantedPercent() : 100;
  }

  /** Whether it can tell by itself that it holds its ledger up. */
  boolean isAiling() {
    return context.store().health().isSlow() || isStarved();
  }

  private boolean isStarved() {
    return isPlanned() && starvation.lostMillis() >= bearableMillis();
  }

  private double bearableMillis() {
    return LOST_MILLIS * (1 + (stagger - 1) / (MOST_STAGGER - 1));
  }

  boolean isLate(int follower) {
    return trips.isLate(follower);
  }

  private boolean hasSoundLine(int follower, long nowMillis) {
    return !trips.isLate(follower) && !soundings.wasLatelyLeft(follower, nowMillis);
  }

  /** Call it before the reply is counted as an answer. */
  void report(Progress follower, PeerMessage.Appended reply, long lastIndex, long nowMillis) {
    Candidate it = candidates.get(follower.peer);
    var _ = trips.note(it.replica, nowMillis - reply.echo().sentMillis(), nowMillis);
    boolean steady =
        reply.quickDisk()
            && hasSoundLine(it.replica, nowMillis)
            && reply.stolenPercent() < SOUND_PERCENT
            && lastIndex - reply.index() <= LEVEL_ENTRIES
            && nowMillis - Math.min(follower.askedMillis, reply.echo().sentMillis())
                <= FRESH_MILLIS;
    it.steadyMillis = steady ? Math.min(it.steadyMillis, nowMillis) : NEVER;
    double forgotten = ((double) nowMillis - it.heardMillis) / FORGETS_MILLIS;
    it.peakBusyPercent = Math.max(reply.busyPercent(), it.peakBusyPercent - forgotten);
    it.heardMillis = nowMillis;
    it.quickDisk = reply.quickDisk();
    it.stolenPercent = reply.stolenPercent();
    it.busyPercent = reply.busyPercent();
    it.grantedPercent = reply.grantedPercent();
    it.isReady =
        lastIndex - reply.index() <= NEAR_LEVEL_ENTRIES && nowMillis >= follower.coldUntilMillis;
  }

  void noteWork(long count, long nowMillis) {
    workSinceMark += count;
    if (workSinceMark >= LEAST_WORK) {
      workingUntilMillis =
          markMillis >= nowMillis - WORKING_MILLIS ? nowMillis + WORKING_MILLIS : 0;
      workSinceMark = 0;
      markMillis = nowMillis;
    }
  }

  /** Whether it is following, and would have no cause to hand over in its turn. */
  boolean isFit(int follower, long nowMillis) {
    return hasSoundLine(follower, nowMillis)
        && withQuickDisks(nowMillis)
            .anyMatch(each -> each.replica == follower && each.stolenPercent < ROBBED_PERCENT);
  }

  /** Null if this leader stays. */
  @Nullable Move choose(long nowMillis) {
    Move relief = isAiling() && nowMillis >= retryMillis ? relief(nowMillis) : null;
    // With a slow disk an election is dear, and no other gain is worth one.
    return relief != null || context.store().health().isSlow() ? relief : betterPlace(nowMillis);
  }

  private @Nullable Move relief(long nowMillis) {
    int better = Vote.NOBODY;
    // Unless a majority's disks are quick, any leader would wait for a slow one.
    if (context.store().health().isSlow()
        && withQuickDisks(nowMillis).count() >= context.majority()) {
      better = best(withQuickDisks(nowMillis), comparingLong(each -> -each.heardMillis));
    } else if (isStarved()) {
      better = betterFed(nowMillis);
    }
    if (better == Vote.NOBODY && nowMillis < tellsOfStayingMillis) {
      return null;
    }
    String why =
        isStarved()
            ? "it gets " + grantedPercent() + "% of the processor time that it wants"
            : "its syncs take up to " + context.store().health().longestRecentMillis() + " ms";
    if (better == Vote.NOBODY) {
      tellsOfStayingMillis = nowMillis + RETURN_MILLIS;
      context.notice("keeps the lead, though " + why + ": no follower would do better");
      return null;
    }
    return new Move(better, why);
  }

  private @Nullable Move betterPlace(long nowMillis) {
    if (isLeftAloneNear(nowMillis) && busyPercent() >= LOADED_PERCENT) {
      int roomier = roomier(false, SMALL_GAIN_PERCENT, false, nowMillis);
      if (roomier != Vote.NOBODY) {
        return new Move(roomier, "a site is lost, and its machine is " + busyPercent() + "% busy");
      }
    }
    boolean working = isPlanned() && nowMillis < workingUntilMillis;
    int busy = busyPercent();
    fullSinceMillis = busy < FULL_PERCENT ? NEVER : Math.min(fullSinceMillis, nowMillis);
    crowdedSinceMillis =
        working && busy >= CROWDED_PERCENT ? Math.min(crowdedSinceMillis, nowMillis) : NEVER;
    boolean staysNear = working && context.relays();
    if (isTimeToShed(staysNear, nowMillis)) {
      int roomier = roomier(working, GAIN_PERCENT, staysNear, nowMillis);
      if (roomier != Vote.NOBODY) {
        return new Move(roomier, "its machine is " + busy + "% busy");
      }
      if (working && isTimeToShed(staysNear, nowMillis - LOOK_MILLIS)) {
        // Or all the leaders here would leave at the same moment, when a follower has room.
        fullSinceMillis = NEVER;
        crowdedSinceMillis = NEVER;
      }
    }
    int stolen = context.clock().stolenPercent();
    boolean robbed = stolen >= (working ? BADLY_ROBBED_PERCENT : ROBBED_PERCENT);
    robbedSinceMillis = robbed ? Math.min(robbedSinceMillis, nowMillis) : NEVER;
    int lessRobbed =
        hasLasted(robbedSinceMillis, working ? ROBBED_MILLIS : 0, nowMillis)
            ? lessRobbedThan(stolen, nowMillis)
            : Vote.NOBODY;
    if (lessRobbed != Vote.NOBODY) {
      return new Move(lessRobbed, "other tenants take " + stolen + "% of its machine's time");
    }
    int earlier = nowMillis < staysUntilMillis ? Vote.NOBODY : earlierInTheList(working, nowMillis);
    return earlier == Vote.NOBODY ? null : new Move(earlier, "that one is listed before it");
  }

  /**
   * Whether this is a leaf that has just replaced the other listed replica. Its commits cross to
   * the distant site whichever leads, and a move is cheapest now, while all is stalled and cold.
   */
  private boolean isLeftAloneNear(long nowMillis) {
    return nowMillis < electedMillis + CORRECT_MILLIS
        && !wasInvited
        && !context.relays()
        && isListed(context.self())
        && !hasListedFollower(nowMillis - FRESH_MILLIS);
  }

  private boolean hasListedFollower(long heardAfterMillis) {
    return candidates.stream()
        .anyMatch(it -> isListed(it.replica) && it.heardMillis > heardAfterMillis);
  }

  /** While both near sites are there, a distant leader slows every commit, so that takes more. */
  private int betterFed(long nowMillis) {
    int own = grantedPercent();
    boolean mayGoFar =
        (starvation.lostMillis() >= 2 * bearableMillis() && own < PINCHED_PERCENT)
            || !hasListedFollower(nowMillis - LOOK_MILLIS);
    int leastPercent = own + 1 + Math.clamp(GRANTED_GAIN_PERCENT, own / 2, 3 * own / 2);
    return best(
        withQuickDisks(nowMillis)
            .filter(each -> mayGoFar || isListed(each.replica))
            .filter(each -> each.isReady && each.grantedPercent >= leastPercent),
        comparingInt(each -> -each.grantedPercent));
  }

  private boolean isPinched(Candidate candidate) {
    return candidate.grantedPercent < Math.min(PINCHED_PERCENT, grantedPercent());
  }

  private boolean isTimeToShed(boolean patient, long nowMillis) {
    int patience = patient ? RELAYS_PATIENCE : 1;
    return hasLasted(fullSinceMillis, patience * SHED_MILLIS, nowMillis)
        || hasLasted(crowdedSinceMillis, patience * CROWDED_MILLIS, nowMillis);
  }

  private int roomier(boolean working, int gainPercent, boolean listedOnly, long nowMillis) {
    return best(
        withQuickDisks(nowMillis)
            .filter(each -> !listedOnly || isListed(each.replica))
            .filter(each -> each.busyPercent(working) < ROOMY_PERCENT)
            .filter(each -> each.busyPercent(working) + gainPercent <= busyPercent())
            .filter(each -> each.stolenPercent < ROBBED_PERCENT)
            .filter(each -> each.steadyMillis != NEVER && !isPinched(each)),
        comparingInt(each -> each.busyPercent));
  }

  /** Only one that is listed, since a distant site costs more than stolen time does. */
  private int lessRobbedThan(int stolenPercent, long nowMillis) {
    return best(
        withQuickDisks(nowMillis)
            .filter(each -> isListed(each.replica) && hasSoundLine(each.replica, nowMillis))
            .filter(each -> LESS_ROBBED * each.stolenPercent <= stolenPercent)
            .filter(each -> each.busyPercent < CROWDED_PERCENT && !isPinched(each)),
        comparingInt(each -> each.stolenPercent));
  }

  private int earlierInTheList(boolean working, long nowMillis) {
    // After a site's loss the distant one should lead some leaves, so they are in no hurry.
    boolean strayed = !wasInvited && !isListed(context.self()) && context.relays();
    for (int place = 0; place < rank(context.self()); place++) {
      Candidate it = candidates.get(context.leaders().get(place));
      boolean corrects = strayed && it.steadyMillis <= electedMillis + CORRECT_MILLIS;
      int returnMillis = working && isMuchBetter(it) ? QUICK_RETURN_MILLIS : RETURN_MILLIS;
      int waitMillis = corrects ? CORRECT_MILLIS : returnMillis;
      if (hasLasted(it.steadyMillis, waitMillis, nowMillis) && isFresh(it, nowMillis)) {
        if (it.busyPercent(working) < (working ? worthMovingBelowPercent() : CROWDED_PERCENT)
            && !isPinched(it)) {
          return it.replica;
        }
        if (!corrects) {
          it.steadyMillis = NEVER; // Or its first lull would bring all its leaders back at once.
        }
      }
    }
    return Vote.NOBODY;
  }

  /** As a site is that has just returned, until it has most of its leaders back. */
  private boolean isMuchBetter(Candidate home) {
    return home.busyPercent < SPACIOUS_PERCENT
        && (!isListed(context.self()) || home.busyPercent + GAIN_PERCENT <= busyPercent());
  }

  private int worthMovingBelowPercent() {
    if (isListed(context.self())) {
      return Math.min(ROOMY_PERCENT, busyPercent() - GAIN_PERCENT + 1);
    }
    return context.relays() ? Integer.MAX_VALUE : ROOMY_PERCENT;
  }

  /** Each attempt stops the log, so a follower that does not take the lead must earn another. */
  void tried(Move move, long nowMillis) {
    context.notice("hands over to replica " + move.follower() + ": " + move.why());
    retryMillis = nowMillis + AILING_RETRY_MILLIS;
    candidates.get(move.follower()).steadyMillis = NEVER;
    startWaitingAgain();
  }

  private void startWaitingAgain() {
    fullSinceMillis = NEVER;
    crowdedSinceMillis = NEVER;
    robbedSinceMillis = NEVER;
  }

  private boolean hasLasted(long sinceMillis, int leastMillis, long nowMillis) {
    return sinceMillis <= nowMillis - (long) (stagger * leastMillis);
  }

  private int best(Stream<Candidate> able, Comparator<Candidate> amongEquals) {
    return able.min(comparingInt((Candidate each) -> rank(each.replica)).thenComparing(amongEquals))
        .map(each -> each.replica)
        .orElse(Vote.NOBODY);
  }

  private Stream<Candidate> withQuickDisks(long nowMillis) {
    return candidates.stream().filter(each -> each.quickDisk && isFresh(each, nowMillis));
  }

  private static boolean isFresh(Candidate candidate, long nowMillis) {
    return candidate.heardMillis > nowMillis - FRESH_MILLIS;
  }

  private boolean isPlanned() {
    return !context.leaders().isEmpty();
  }

  private boolean isListed(int replica) {
    return !isPlanned() || context.leaders().contains(replica);
  }

  /** Those that are not listed come last, together. */
  private int rank(int replica) {
    int place = context.leaders().indexOf(replica);
    return place < 0 ? context.leaders().size() : place;
  }
}
