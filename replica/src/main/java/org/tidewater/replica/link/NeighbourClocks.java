package org.tidewater.replica.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.LogClock;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.kept.KeeperLine;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's comparison of its agreed time with its parents', or the other root's. A group cannot
 * tell by itself that most of its clocks are wrong, or that they have just been put right. So its
 * log leaps ahead, as after an outage, only if no parent that answers contradicts that. While all
 * are silent it needs a child's word, unless it has clients to serve or its disks have seen such a
 * time. Its keeper's clock can hold back any leap that no parent has taken already.
 */
public final class NeighbourClocks {
  private static final int CALM_MILLIS = 10_000;
  private static final int WORRIED_MILLIS = 1_000;
  private static final int HURRIED_MILLIS = 250;

  /** Clocks that agreed are not compared again sooner, unless a neighbour speaks of its own. */
  private static final int LOOK_MILLIS = 100;

  /** Claims and timers must go on while a parent is away, so a leap waits only this long. */
  private static final int SILENCE_MILLIS = 1_000;

  /** A later answer may have lain unread, and says too little. */
  private static final int PROMPT_MILLIS = 500;

  /** A smaller move of this ledger's own time leaves its comparisons as they are. */
  private static final int STEADY_MILLIS = 100;

  /** The nonce of an answer that nobody asked for, which says only that the last is outdated. */
  private static final long UNASKED = 0;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Parent {
    final LinkEnd end;
    final RandomGenerator nonces;
    long nonce;
    long askedMillis;
    boolean answered;
    boolean outdated;
    boolean differs;

    /** Its time less this machine's monotonic clock, if it has answered since a leap was seen. */
    long offsetMillis = NEVER;

    Parent(LinkEnd end, RandomGenerator nonces) {
      this.nonces = nonces;
      this.end = end;
    }

    /** On an idle link, only silence shows that the parent has a new leader. */
    void ask(long nowMillis) {
      if (answered) {
        end.sendToLeader(query(nowMillis));
      } else {
        end.broadcast(query(nowMillis));
      }
    }

    LinkFrame query(long nowMillis) {
      askedMillis = nowMillis;
      nonce = nonces.nextLong();
      answered = false;
      outdated = false;
      return new LinkFrame.TimeQuery(nonce);
    }
  }

  private final LedgerReader ledger;
  private final RaftGroup raft;
  private final LogClock clock;
  private final DescentGauge gauge;
  private final Observer observer;
  private final List<Parent> parents;
  private final ChildClocks children;
  private final @Nullable KeeperLine keeper;
  private long askedMillis;

  /** The {@link LogClock#settingMillis setting} with which the parents have been compared. */
  private long settingMillis;

  /** The replica of each neighbour that has been told the descent since it last changed. */
  private final Map<LinkEnd, Integer> told = new LinkedHashMap<>();

  /** Since when the group's own clocks have not sufficed to tell the time. */
  private long unsureSinceMillis = NEVER;

  private long servingSinceMillis = NEVER;
  private long calmUntilMillis = Long.MIN_VALUE;
  private long dueMillis;
  private boolean warned;
  private boolean vetoedByKeeper;

  public NeighbourClocks(
      LedgerReader ledger,
      RaftGroup raft,
      LinkEnds links,
      Uplink uplink,
      @Nullable KeeperLine keeper,
      DescentGauge gauge,
      Observer observer,
      long nowMillis) {
    this.ledger = ledger;
    this.raft = raft;
    this.gauge = gauge;
    this.keeper = keeper;
    this.observer = observer;
    this.clock = raft.clock();
    this.parents =
        ledger.config().neighbours().stream()
            .filter(ledger.config()::trusts)
            .map(name -> new Parent(links.to(name), uplink.noncesFor(name)))
            .toList();
    this.children = new ChildClocks(ledger, links, uplink);
    this.askedMillis = nowMillis;
  }

  /**
   * Returns when more is due. Asking in any turn would tell a parent when there is work here.
   *
   * @param serving whether the ledger's books wait for no parent, so that it takes clients' work
   * @param keeperTripMillis what an answer from the keeper takes, if every commit waits for one
   */
  public long step(boolean serving, long keeperTripMillis, long nowMillis) {
    servingSinceMillis = serving ? Math.min(servingSinceMillis, nowMillis) : NEVER;
    if (nowMillis < calmUntilMillis) {
      return dueMillis;
    }
    OptionalLong leap = clock.leapMillis();
    if (leap.isPresent() && isBorneOut(leap.getAsLong(), nowMillis)) {
      clock.accept(leap.getAsLong());
    } else if (leap.isPresent() || clock.isSplit()) {
      vetoedByKeeper = leap.isPresent() && keeperLeadMillis(leap.getAsLong(), nowMillis) > 0;
      boolean isUndecided = clock.isSplit() && unsureSinceMillis <= nowMillis - SILENCE_MILLIS;
      if ((vetoedByKeeper || isUndecided) && keeper != null) {
        // It chooses between clocks, and those that are put right are believed at once.
        keeper.timeMillis(nowMillis).ifPresent(clock::hearNeighbour);
      }
      leap.ifPresent(leapMillis -> warnOfVeto(leapMillis, nowMillis));
      return enquire(nowMillis);
    }
    unsureSinceMillis = NEVER;
    warned = false;
    vetoedByKeeper = false;
    children.forget();
    parents.forEach(parent -> parent.offsetMillis = NEVER);
    gauge.noteGroup(Math.max(raft.lastTripMillis(), keeperTripMillis), nowMillis);
    passNewsOn(nowMillis);
    int pauseMillis = pauseMillis();
    if (nowMillis - askedMillis >= pauseMillis) {
      askedMillis = nowMillis;
      parents.forEach(parent -> parent.ask(nowMillis));
    }
    dueMillis = askedMillis + pauseMillis;
    calmUntilMillis = Math.min(dueMillis, nowMillis + LOOK_MILLIS);
    return dueMillis;
  }

  /** Otherwise news would wait for a question at each ledger on its way down. */
  private void passNewsOn(long nowMillis) {
    noticeOwnMove();
    if (gauge.takeNews()) {
      LinkFrame news = new LinkFrame.Time(UNASKED, clock.estimateMillis(), null);
      told.forEach((end, replica) -> end.reply(replica, news));
      told.clear();
    }
    for (Parent parent : parents) {
      if (parent.outdated && parent.answered) {
        parent.ask(nowMillis);
      }
    }
  }

  /** A child would add that move to the comparisons from before it, and find a skew of both. */
  private void noticeOwnMove() {
    long nowSetMillis = clock.settingMillis();
    if (Math.abs(nowSetMillis - settingMillis) > STEADY_MILLIS) {
      settingMillis = nowSetMillis;
      gauge.forgetParents();
      parents.forEach(parent -> parent.outdated = true);
    }
  }

  /** A new question makes the last one's answer useless, so it never hurries past that. */
  private int pauseMillis() {
    if (gauge.isSkewed()) {
      return haveAllAnswered() ? HURRIED_MILLIS : PROMPT_MILLIS;
    } else if (gauge.descent() == null && !haveAllAnswered()) {
      return PROMPT_MILLIS;
    }
    return differ() || clock.isOwnClockWrong() || gauge.isUnsettled()
        ? WORRIED_MILLIS
        : CALM_MILLIS;
  }

  private boolean haveAllAnswered() {
    return parents.stream().allMatch(parent -> parent.answered);
  }

  private boolean isBorneOut(long leapMillis, long nowMillis) {
    long leastMillis = leapMillis - LogClock.LEAP_MILLIS;
    if (ledger.nowMillis() >= leastMillis) {
      return true;
    }
    boolean contradicted = keeperLeadMillis(leapMillis, nowMillis) > 0;
    // The other root is no authority, since it may share the error and be waiting to leap too.
    if (ledger.config().otherRoot() != null && (contradicted || awaitsKeeper(nowMillis))) {
      return false;
    }
    for (Parent parent : parents) {
      if (parent.offsetMillis != NEVER) {
        long itsMillis = nowMillis + parent.offsetMillis;
        if (itsMillis >= leastMillis) {
          return true;
        }
        // One that is far behind this log is no guide to what follows it.
        contradicted |= itsMillis >= ledger.nowMillis() - LogClock.LEAP_MILLIS;
      }
    }
    boolean needsNoWord =
        servingSinceMillis <= nowMillis - SILENCE_MILLIS || clock.savedMillis() >= leastMillis;
    boolean unaided = needsNoWord && unsureSinceMillis <= nowMillis - SILENCE_MILLIS;
    return !contradicted && (unaided || children.bearOut(leapMillis, nowMillis));
  }

  private boolean awaitsKeeper(long nowMillis) {
    return keeper != null
        && keeper.timeMillis(nowMillis).isEmpty()
        && unsureSinceMillis > nowMillis - SILENCE_MILLIS;
  }

  /** How far a leap is ahead of a keeper's clock that contradicts it, or 0. */
  private long keeperLeadMillis(long leapMillis, long nowMillis) {
    long itsMillis = keeper == null ? NEVER : keeper.timeMillis(nowMillis).orElse(NEVER);
    boolean contradicts =
        itsMillis < leapMillis - LogClock.LEAP_MILLIS
            && itsMillis >= ledger.nowMillis() - LogClock.LEAP_MILLIS;
    return contradicts ? leapMillis - itsMillis : 0;
  }

  /** Not before each parent has had its time to bear the leap out. */
  private void warnOfVeto(long leapMillis, long nowMillis) {
    if (warned || unsureSinceMillis > nowMillis - SILENCE_MILLIS) {
      return;
    }
    warned = true;
    long keeperLeadMillis = keeperLeadMillis(leapMillis, nowMillis);
    if (keeperLeadMillis > 0) {
      warnOfLead(keeperLeadMillis, "its keeper");
    }
    for (Parent parent : parents) {
      if (parent.offsetMillis != NEVER && (keeperLeadMillis == 0 || parent.differs)) {
        warnOfLead(leapMillis - nowMillis - parent.offsetMillis, parent.end.link().neighbour());
      }
    }
  }

  private void warnOfLead(long leadMillis, Object other) {
    observer.warn(
        "%s: %s, since its clocks are %d s ahead of those of %s; see docs/operate/disaster.md"
            .formatted(
                ledger.config().name(),
                clock.hasTime() ? "goes on from its earlier time" : "logs nothing",
                leadMillis / 1_000,
                other));
  }

  /**
   * Follows the group's clocks on an operator's word, if they go by what this machine shows its
   * operator. Returns whether the log now does.
   */
  public boolean overrule() {
    OptionalLong leap = clock.leapMillis();
    if (leap.isEmpty()) {
      OptionalLong agreed = raft.agreedMillis();
      return agreed.isPresent() && clock.isShown(agreed.getAsLong());
    } else if (!clock.isShown(leap.getAsLong())) {
      return false;
    }
    observer.warn(ledger.config().name() + ": an operator has vouched for its clocks");
    clock.accept(leap.getAsLong());
    return true;
  }

  private long enquire(long nowMillis) {
    if (unsureSinceMillis == NEVER || nowMillis - askedMillis >= HURRIED_MILLIS) {
      for (Parent parent : parents) {
        // A question stays the same until it is answered, or a distant parent would seem silent.
        boolean open = unsureSinceMillis != NEVER && !parent.answered;
        parent.end.broadcast(
            open ? new LinkFrame.TimeQuery(parent.nonce) : parent.query(nowMillis));
        if (open) {
          parent.end.seekLeader(nowMillis);
        }
      }
      if (keeper != null) {
        keeper.askTime();
      }
      if (unsureSinceMillis <= nowMillis - SILENCE_MILLIS && servingSinceMillis == NEVER) {
        children.ask(nowMillis);
      }
      unsureSinceMillis = Math.min(unsureSinceMillis, nowMillis);
      askedMillis = nowMillis;
    }
    // The links themselves may not be running yet.
    return parents.stream()
        .mapToLong(parent -> parent.end.stepPaths(nowMillis))
        .reduce(askedMillis + HURRIED_MILLIS, Math::min);
  }

  /** One that waits to leap says where to, since two roots may be waiting for each other. */
  public void receive(LinkEnd from, int replica, LinkFrame.TimeQuery query) {
    calmUntilMillis = Long.MIN_VALUE;
    LedgerName asker = from.link().neighbour();
    // A parent asks only for the time, and the descent would tell it of the other tree.
    boolean fromAbove = ledger.config().trusts(asker) && !asker.equals(ledger.config().otherRoot());
    if (!fromAbove) {
      told.put(from, replica);
    }
    OptionalLong agreed = raft.agreedMillis();
    noticeOwnMove();
    (agreed.isPresent() ? agreed : clock.leapMillis())
        .ifPresent(millis ->
            from.reply(
                replica,
                new LinkFrame.Time(query.nonce(), millis, fromAbove ? null : gauge.descent())));
  }

  public void receive(LinkEnd from, LinkFrame.Time answer, long nowMillis) {
    calmUntilMillis = Long.MIN_VALUE;
    children.receive(from.link().neighbour(), answer, nowMillis);
    for (Parent parent : parents) {
      if (!parent.end.equals(from)) {
        continue;
      }
      if (answer.nonce() == UNASKED) {
        parent.outdated = true;
      } else if (parent.nonce == answer.nonce() && !parent.answered) {
        hear(parent, answer, nowMillis);
      }
    }
  }

  /** A late answer may only hold a leap back, until the next question is answered. */
  private void hear(Parent parent, LinkFrame.Time answer, long nowMillis) {
    parent.answered = true;
    parent.offsetMillis = answer.agreedMillis() - nowMillis;
    long tripMillis = nowMillis - parent.askedMillis;
    if (tripMillis <= PROMPT_MILLIS) {
      clock.hearNeighbour(answer.agreedMillis());
    }
    // It read its clock at some moment of the trip, so this is the least that they differ by.
    long leastMillis = answer.agreedMillis() - clock.leapMillis().orElseGet(clock::estimateMillis);
    long aheadMillis = leastMillis > 0 ? leastMillis : Math.min(0, leastMillis + tripMillis);
    parent.differs = Math.abs(aheadMillis) > LogClock.ALARMING_MILLIS;
    // Otherwise the estimate may be this machine's clock alone, which must expire nothing.
    boolean hasMajority = raft.agreedMillis().isPresent() || clock.leapMillis().isPresent();
    if (hasMajority && tripMillis <= PROMPT_MILLIS && answer.descent() != null) {
      gauge.noteParent(parent.end.link().neighbour(), answer.descent(), aheadMillis, tripMillis);
    }
  }

  /**
   * Whether a parent's time or the keeper's was far from this ledger's when they were last
   * compared.
   */
  public boolean differ() {
    return vetoedByKeeper || parents.stream().anyMatch(parent -> parent.differs);
  }
}
