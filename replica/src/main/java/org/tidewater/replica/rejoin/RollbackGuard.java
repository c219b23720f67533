package org.tidewater.replica.rejoin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Word;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's comparison of each link with the neighbour's end of it. A neighbour can hold only
 * messages that were committed here, and can have dropped only those that were applied here. If it
 * has more, every replica has lost part of the log.
 *
 * <p>What it finds takes effect through the log. A deposed leader sees the same signs for an
 * innocent reason, but can commit nothing.
 */
public final class RollbackGuard {
  /** How long the first leader after an outage of the whole ledger waits for its parents. */
  private static final int OUTAGE_WAIT_MILLIS = 1_000;

  private static final int HURRIED_RETRY_MILLIS = 100;
  private static final int UNHEARD_RETRY_MILLIS = 300;
  private static final int RETRY_MILLIS = 1_000;
  private static final int SLOWEST_RETRY_MILLIS = 8_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final class Watch {
    final LinkEnd end;
    final LedgerName neighbour;
    final boolean trusted;
    final RandomGenerator nonces;

    /** Until the neighbour is heard, nothing is sent, and new messages must not hide a gap. */
    final long sentAtElection;

    final boolean unheardAtElection;

    long nonce;
    long restarts;

    /** A neighbour that now holds fewer messages than this has gone back in time itself. */
    long acknowledgedAtEnquiry;

    long askAtMillis;
    long retryMillis;
    boolean heard;
    boolean answered;

    /** A frame claimed too much. Only the answer to a fresh enquiry can prove it. */
    boolean suspect;

    /** Whether an answer has shown no gap, even one that proves nothing. */
    boolean agrees;

    /** A child that is ahead, until its link is opened again. */
    boolean disputed;

    /** After an outage the ledger stays shut until this parent answers, or is logged as unheard. */
    boolean awaited;

    /** Whether the log says that it is unheard, or soon will. */
    boolean unheard;

    /** A parent that has not confirmed these books since they began empty, or it showed a gap. */
    boolean unproved;

    /** A parent that is no witness, and whose latest answer showed a gap. */
    boolean contradicts;

    Watch(LinkEnd end, RandomGenerator nonces) {
      this.end = end;
      this.neighbour = end.link().neighbour();
      this.trusted = ledger.config().trusts(neighbour);
      this.nonces = nonces;
      this.restarts = end.link().restarts();
      this.sentAtElection = recovery.mostHeldBy(end.link());
      this.unheard = recovery.isUnheard(neighbour);
      this.unheardAtElection = unheard;
      this.awaited = trusted && mayBeOld;
      this.unproved = trusted && (founding || recovery.isUnproved(neighbour));
      enquire();
    }

    void enquire() {
      nonce = nonces.nextLong();
      acknowledgedAtEnquiry = end.link().acknowledged();
      answered = false;
      retryMillis = RETRY_MILLIS;
      askAtMillis = 0;
      dueMillis = 0;
    }

    /** A rebuild has given both ends new positions, so all that was found of the old is void. */
    void followRestart() {
      if (restarts != end.link().restarts()) {
        restarts = end.link().restarts();
        end.followRestart();
        findings.remove(neighbour);
        stopping &= !trusted || findings.values().stream().anyMatch(Command.Compared::isGap);
        heard = true;
        suspect = false;
        disputed = false;
        contradicts = false;
        unheard = false;
        unproved = trusted && recovery.isUnproved(neighbour);
        enquire();
      }
    }

    void askBy(long millis) {
      askAtMillis = Math.min(askAtMillis, millis);
      dueMillis = Math.min(dueMillis, askAtMillis);
    }

    long excess(long held) {
      return Math.max(
          0,
          held
              - (heard || end.link().state() == Link.State.CUT
                  ? end.link().sent()
                  : sentAtElection));
    }
  }

  private final LedgerReader ledger;
  private final Recovery recovery;
  private final Enquiries enquiries;
  private final Map<LedgerName, Watch> watches = new LinkedHashMap<>();
  private final List<Watch> trusted = new ArrayList<>();
  private final Map<LedgerName, Command.Compared> findings = new LinkedHashMap<>();
  private final List<Command.Unheard> silences = new ArrayList<>();
  private final Set<Command.Unwitnessed> undecided = new LinkedHashSet<>();
  private final Set<Command.Excused> excuses = new LinkedHashSet<>();
  private final RaftGroup raft;
  private final long waitUntilMillis;

  /** Empty books serve as new ones if their leader has never run before. */
  private final boolean founding;

  /** Until a majority is known to have stayed up, every replica may be on an old disk. */
  private boolean mayBeOld;

  /** Only a child may know that a root's disks are old, so its first leader waits for those too. */
  private boolean awaitsChildren;

  /** Whether a child that says it is ahead has failed to show it. */
  private final Predicate<LedgerName> provesNothing;

  private long dueMillis;

  /** Whether this leader has seen enough to stop the ledger, though the log may not say so yet. */
  private boolean stopping;

  private boolean lossAccepted;
  private long restartsSeen;

  public RollbackGuard(
      LedgerReader ledger,
      RaftGroup raft,
      boolean firstStart,
      Predicate<LedgerName> provesNothing,
      long nowMillis) {
    this.provesNothing = provesNothing;
    this.ledger = ledger;
    this.recovery = ledger.recovery();
    this.enquiries = new Enquiries(ledger, raft, this::isOpen, this::isUnprovedTo);
    this.raft = raft;
    this.founding = firstStart && ledger.nowMillis() == 0;
    this.mayBeOld = !founding && !raft.isMajorityAssured();
    this.waitUntilMillis = mayBeOld ? nowMillis + OUTAGE_WAIT_MILLIS : nowMillis;
    // Books with no key can check no seal.
    this.awaitsChildren = mayBeOld && ledger.config().role().isRoot() && recovery.hasSealKey();
  }

  public void watch(LinkEnd end, RandomGenerator nonces) {
    Watch watch = new Watch(end, nonces);
    watches.put(watch.neighbour, watch);
    if (watch.trusted) {
      trusted.add(watch);
      if (founding) {
        undecided.add(new Command.Unwitnessed(watch.neighbour));
      }
    }
  }

  /** An old ledger that is started on new machines looks just like a new one. */
  private boolean isUnprovedTo(LedgerName asker) {
    boolean isParent = ledger.config().trusts(asker);
    return trusted.stream()
        .anyMatch(watch ->
            watch.neighbour.equals(asker)
                ? watch.unproved || watch.contradicts
                : watch.unproved && !isParent);
  }

  /** Whether it is yet to be shown that a majority have stayed up. */
  public boolean mayBeOld() {
    return mayBeOld;
  }

  /** Whether these books wait for that parent to confirm them, and the log does not say so yet. */
  public boolean awaitsUnlogged(LedgerName neighbour) {
    Watch watch = watches.get(neighbour);
    return watch != null && recovery.isServing() && watch.awaited && !recovery.isUnheard(neighbour);
  }

  /** Whether the leader may speak on its links and let time pass. */
  public boolean isOpen() {
    for (Watch watch : trusted) {
      if (watch.suspect || (watch.awaited && !recovery.isUnheard(watch.neighbour))) {
        return false;
      }
    }
    return recovery.isServing() && !stopping && !awaitsChildren;
  }

  /** Sees each frame first, and returns whether the link may go on to act on it. */
  public boolean admits(LedgerName neighbour, int replica, LinkFrame frame, long nowMillis) {
    Watch watch = requireNonNull(watches.get(neighbour));
    watch.followRestart();
    if (watch.end.link().state() == Link.State.SHUT) {
      return false;
    }
    if (watch.disputed && isInUse(watch)) {
      // Only an answer shows what this ledger has forgotten that it received.
      watch.disputed = false;
      watch.enquire();
    }
    switch (frame) {
      case LinkFrame.Enquiry enquiry -> enquiries.add(watch.end, replica, enquiry);
      case LinkFrame.Positions positions -> {
        compare(watch, positions);
        if (watch.unproved && !watch.answered) {
          // A new parent is soon confirmed itself.
          watch.askBy(nowMillis + UNHEARD_RETRY_MILLIS);
        }
      }
      case LinkFrame.Messages messages -> check(watch, messages.acknowledged(), nowMillis);
      case LinkFrame.Resume resume -> check(watch, resume.held(), nowMillis);
      case LinkFrame.Sync _,
          LinkFrame.Synced _,
          LinkFrame.Probe _,
          LinkFrame.Swap _,
          LinkFrame.Swapped _,
          LinkFrame.Place _,
          LinkFrame.Placed _,
          LinkFrame.Testify _,
          LinkFrame.Testified _,
          LinkFrame.TimeQuery _,
          LinkFrame.Time _ -> {}
    }
    return isInUse(watch);
  }

  private boolean isInUse(Watch watch) {
    return recovery.isServing()
        && !stopping
        && !watch.suspect
        && recovery.comparison(watch.neighbour) == null
        && !hasFoundGap(watch);
  }

  private boolean hasFoundGap(Watch watch) {
    Command.Compared finding = findings.get(watch.neighbour);
    return finding != null && finding.isGap();
  }

  private void check(Watch watch, long held, long nowMillis) {
    if (!isInUse(watch)) {
      return;
    }
    if (watch.excess(held) > 0) {
      watch.suspect = true;
      watch.enquire();
    } else if (!watch.heard) {
      watch.heard = true;
      watch.askBy(nowMillis + HURRIED_RETRY_MILLIS);
    }
  }

  private void compare(Watch watch, LinkFrame.Positions positions) {
    if (watch.answered
        || positions.nonce() != watch.nonce
        || recovery.stage() == Recovery.Stage.FROM_BACKUP
        || recovery.stage() == Recovery.Stage.HALTED
        || recovery.stage() == Recovery.Stage.REBUILDING) {
      return;
    }
    long unapplied = Math.max(0, positions.acknowledged() - watch.end.link().received());
    var comparison =
        new Command.Compared(watch.neighbour, watch.excess(positions.held()), unapplied);
    watch.agrees = !comparison.isGap();
    boolean wentBack = positions.held() < watch.acknowledgedAtEnquiry;
    Word.Weight weight =
        StartRule.weigh(
            new Word.Link(
                comparison.isGap(),
                positions.witness(),
                wentBack,
                watch.trusted,
                recovery.isServing()));
    watch.contradicts = weight == Word.Weight.DOUBTS;
    if (watch.contradicts) {
      // One that is still awaited will be unheard, unless a majority turns out to have stayed up.
      if (watch.unheard || watch.unproved) {
        doubt(watch);
      }
      return;
    }
    if (weight == Word.Weight.PROVES_NOTHING) {
      // It is asked again, since it may yet become a witness.
      if (recovery.stage() == Recovery.Stage.CONFIRMING
          && recovery.awaits(watch.neighbour)
          && !recovery.isUnwitnessed(watch.neighbour)) {
        undecided.add(new Command.Unwitnessed(watch.neighbour));
      }
      return;
    }
    watch.answered = true;
    watch.suspect = false;
    watch.awaited = false;
    watch.disputed = weight == Word.Weight.DISPUTES;
    stopping |= weight == Word.Weight.DISPROVES;
    if (comparison.isGap()
        || !recovery.isServing()
        || stopping
        || watch.unheard
        || watch.unproved) {
      findings.merge(watch.neighbour, comparison, Command.Compared::widest);
    }
    watch.unheard = false;
    watch.unproved = false;
  }

  /**
   * A parent that is no witness may have been given the wrong backup. Its gap holds a ledger that
   * may have gone back, as its silence after an outage would, and only a witness's freezes it.
   */
  private void doubt(Watch watch) {
    if (!watch.unproved) {
      watch.unproved = true;
      undecided.add(new Command.Unwitnessed(watch.neighbour));
    }
    if (!watch.unheard) {
      watch.unheard = true;
      watch.awaited = true;
      silences.add(new Command.Unheard(watch.neighbour));
    }
  }

  /**
   * The keeper and the referee have shown that this start lost nothing, so no parent need say so.
   */
  public void prove() {
    if (mayBeOld) {
      mayBeOld = false;
      for (Watch watch : trusted) {
        watch.awaited &= watch.unheard;
        if (watch.unheard && !watch.unheardAtElection) {
          standIn(watch);
        }
      }
    }
  }

  /**
   * Stops clients and new work until the referee answers, as after a start. Claims can then go on.
   */
  public void awaitReferee() {
    Watch watch = watches.get(recovery.protection().referee());
    if (watch != null && !watch.unheard) {
      watch.unheard = true;
      watch.enquire();
      silences.add(new Command.Unheard(watch.neighbour));
    }
  }

  /** An operator's word stands in for each parent that is unheard. One may still answer later. */
  public void vouch() {
    for (Watch watch : trusted) {
      if (watch.unheard && recovery.isServing()) {
        standIn(watch);
      }
    }
  }

  private void standIn(Watch watch) {
    watch.unheard = false;
    watch.awaited = false;
    watch.unproved = false;
    findings.putIfAbsent(watch.neighbour, new Command.Compared(watch.neighbour, 0, 0));
  }

  /** An operator gives up whatever halted books lack. They then go on as restored ones do. */
  public void acceptLoss() {
    lossAccepted = true;
  }

  /** An operator's word that a restored ledger need not wait for this child. */
  public void excuse(LedgerName child) {
    excuses.add(new Command.Excused(child));
  }

  /** Asks and answers what is due, and returns when more will be. */
  public long step(long nowMillis) {
    if (restartsSeen != ledger.rebuild().restarts()) {
      restartsSeen = ledger.rebuild().restarts();
      watches.values().forEach(Watch::followRestart);
    }
    enquiries.step();
    if (mayBeOld && raft.isMajorityAssured()) {
      mayBeOld = false;
      trusted.forEach(watch -> watch.awaited = false);
    }
    boolean waiting = mayBeOld && nowMillis < waitUntilMillis;
    awaitsChildren =
        awaitsChildren
            && waiting
            && watches.values().stream()
                .anyMatch(one -> !one.trusted && !one.agrees && !provesNothing.test(one.neighbour));
    if (mayBeOld && !waiting && recovery.isServing()) {
      noteSilences(nowMillis);
    }
    if (nowMillis >= dueMillis) {
      dueMillis = NEVER;
      for (Watch watch : watches.values()) {
        if (!watch.answered) {
          dueMillis = Math.min(dueMillis, ask(watch, waiting, nowMillis));
        }
      }
    }
    return waiting ? Math.min(dueMillis, waitUntilMillis) : dueMillis;
  }

  private void noteSilences(long nowMillis) {
    for (Watch watch : trusted) {
      if (watch.awaited && !watch.unheard) {
        watch.unheard = true;
        watch.askBy(nowMillis);
        silences.add(new Command.Unheard(watch.neighbour));
      }
    }
  }

  private long ask(Watch watch, boolean waiting, long nowMillis) {
    if (nowMillis >= watch.askAtMillis) {
      watch.end.broadcast(new LinkFrame.Enquiry(watch.nonce, needsProof(watch)));
      watch.askAtMillis =
          nowMillis
              + (waiting && (watch.trusted || awaitsChildren)
                  ? HURRIED_RETRY_MILLIS
                  : watch.retryMillis);
      if (watch.unheard) {
        // Clients wait for this answer, so it is worth a detour.
        watch.askAtMillis = nowMillis + UNHEARD_RETRY_MILLIS;
        watch.end.seekLeader(nowMillis);
      } else if (!watch.suspect && recovery.isServing()) {
        watch.retryMillis = Math.min(2 * watch.retryMillis, SLOWEST_RETRY_MILLIS);
      }
    }
    return watch.askAtMillis;
  }

  /**
   * Whether it asks as a restored ledger does, so that a parent which may be empty too proves
   * nothing. Two new roots have nobody else to ask.
   */
  private boolean needsProof(Watch watch) {
    return !recovery.isServing()
        || (!watch.neighbour.equals(ledger.config().otherRoot())
            && (watch.unproved
                || ((watch.awaited || watch.unheard) && enquiries.mayBeEmpty(watch.end.link()))));
  }

  public boolean needsEntry() {
    return recovery.stage() == Recovery.Stage.FROM_BACKUP
        || lossAccepted
        || !findings.isEmpty()
        || !silences.isEmpty()
        || !undecided.isEmpty()
        || !excuses.isEmpty();
  }

  public void contribute(EntryBody body, Supplier<List<Newcomer>> admitted, long wallMillis) {
    if (lossAccepted) {
      // What the neighbours said before was not said to a restored ledger.
      findings.clear();
      stopping = false;
      watches.values().forEach(Watch::enquire);
    }
    if (recovery.stage() == Recovery.Stage.FROM_BACKUP || lossAccepted) {
      lossAccepted = false;
      Set<Newcomer> forgotten = new LinkedHashSet<>(recovery.forgotten());
      forgotten.addAll(admitted.get());
      forgotten.removeIf(child -> ledger.links().find(child.name()) != null);
      body.add(new Command.Restored(List.copyOf(forgotten), wallMillis));
      body.add(new Protecting.Closed());
      Integer funds = recovery.countedFunds();
      if (funds != null && recovery.stage() == Recovery.Stage.FROM_BACKUP) {
        body.add(new Protecting.FundsCounted(funds));
      }
    }
    silences.forEach(body::add);
    silences.clear();
    undecided.forEach(body::add);
    undecided.clear();
    findings.values().forEach(body::add);
    findings.clear();
    excuses.forEach(body::add);
    excuses.clear();
  }
}
