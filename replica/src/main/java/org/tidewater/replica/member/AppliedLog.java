package org.tidewater.replica.member;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Snapshot;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.LedgerImage;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.LogReplay;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.rejoin.Copy;
import org.tidewater.replica.rejoin.Fork;
import org.tidewater.replica.wire.ReplicaStanding;

/** A replica's log, and the ledger that its committed entries make. A copy replaces both. */
final class AppliedLog {
  /** A follower further behind than this catches up before it acknowledges any more. */
  private static final int MOST_UNAPPLIED = 128;

  /** A small entry that names blocks counts as the bytes of plain work that take as long. */
  private static final int LOOKS_A_BYTE = 4;

  private final RaftContext context;
  private final GroupMember.Listener listener;
  private final CrossCheck crossCheck;
  private final Background background;
  private final Deferral deferral = new Deferral();
  private RaftGroup raft;
  private StateMachine ledger;
  private Fixtures fixtures;
  private ReadAhead ahead;
  private Position applied;
  private Lineage lineage;
  private long digest;
  private int commitTerm;
  private long lastBatchIndex;
  private long timerMillis;
  private boolean timerKnown;
  private Position mark;

  /** The last work that these books have applied, which the mark may be yet to reach. */
  private Position lastWork = Position.START;

  private Position lastFilled;
  private LodgedWork lodged;

  /** How many more bytes of entries it may apply before its next turn. */
  private long sliceBytes;

  /** Whether the last slice ended before the committed entries did. */
  private boolean isCutShort;

  AppliedLog(
      RaftContext context,
      GroupMember.Listener listener,
      CrossCheck crossCheck,
      Background background,
      LogReplay recovered,
      Position mark) {
    this.mark = mark;
    this.background = background;
    this.context = context;
    this.listener = listener;
    this.crossCheck = crossCheck;
    adopt(recovered);
  }

  void adopt(LogReplay replay) {
    ledger = replay.ledger();
    lastWork = Position.START;
    fixtures = new Fixtures();
    ahead = new ReadAhead(background);
    applied = replay.applied();
    lastFilled = applied;
    lodged = new LodgedWork(ledger.recovery().protection(), applied.index());
    timerKnown = false;
    lineage = replay.lineage();
    digest = ledger.digest();
    lastBatchIndex = applied.index();
    crossCheck.startAt(applied, digest);
    raft = new RaftGroup(context, replay.log(), applied.index());
    commitTerm = raft.term();
  }

  /** Goes on from a copy's entries, after the books in {@code replay}. Its node is not started. */
  void continueWith(LogReplay replay, Copy copy) {
    EntryRun tail = copy.image().tail();
    context.store().save(tail, copy.committed());
    replay.add(tail, copy.committed());
    adopt(replay);
    listener.skipped();
  }

  /** Whether committed entries should wait no longer. With blocks, their size is no guide. */
  boolean isDue() {
    return deferral.isDue(raft, context.clock().monotonicMillis())
        || (raft.log().hasCommitted() && ledger.scales().hasOpenBlock());
  }

  long dueMillis(long nowMillis) {
    return awaitsSlice() ? nowMillis : deferral.dueMillis(raft, nowMillis);
  }

  /** Call it once the log has grown. */
  void readAhead() {
    ahead.follow(raft.log(), applied.index(), ledger);
  }

  void applyCommitted() {
    var _ = applyCommitted(Long.MAX_VALUE);
  }

  /**
   * The same, but under a settled leader it stops at the end of its slice. If it applied all that
   * had committed, it would neither propose nor acknowledge meanwhile, and would then stand idle
   * until the next entries had reached the disks. See journal/roots-at-their-limit.md.
   */
  void applySlice() {
    if (raft.leader() != Vote.NOBODY && applied.term() == raft.term()) {
      sliceBytes -= applyCommitted(sliceBytes);
      isCutShort = raft.log().hasCommitted();
    } else {
      applyCommitted();
    }
  }

  void beginSlice(long bytes) {
    sliceBytes = bytes;
  }

  /** Whether it has left committed entries for its next turn. */
  boolean awaitsSlice() {
    return isCutShort && raft.log().hasCommitted();
  }

  long applyCommitted(long enoughBytes) {
    long bytes = 0;
    while (raft.log().unpolled() > (bytes < enoughBytes ? 0 : MOST_UNAPPLIED)) {
      Entry entry = requireNonNull(raft.log().pollCommitted());
      if (bytes == 0) {
        fixtures.load(ledger);
      }
      long workBefore = ledger.work();
      apply(entry);
      readAhead();
      bytes += entry.body().length + (ledger.work() - workBefore) / LOOKS_A_BYTE;
    }
    if (bytes > 0 && !raft.log().hasCommitted()) {
      deferral.drained(context.clock().monotonicMillis());
      isCutShort = false;
    }
    return bytes;
  }

  private void apply(Entry entry) {
    long outcomes = ledger.newsCount();
    ahead.apply(
        entry,
        ledger,
        (submission, results) -> {
          lastBatchIndex = entry.index();
          if (!results.isEmpty()) {
            worked(entry.position());
          }
          listener.applied(submission, results);
        });
    if (ledger.newsCount() != outcomes) {
      worked(entry.position());
    }
    if (lastWork.isAfter(mark) && !mayBeADeadEnd()) {
      mark = lastWork;
    }
    lineage = lineage.advance(applied, entry.position());
    applied = entry.position();
    timerKnown = false;
    lastFilled = entry.body().length > 0 ? applied : lastFilled;
    lodged.applied(applied.index());
    commitTerm = raft.term();
    digest = ledger.digest();
    crossCheck.applied(applied, digest);
  }

  private void worked(Position work) {
    lastWork = work;
    lodged.worked(work.index());
  }

  /** Such books tell nobody of their work, and a mark from them would condemn the right disks. */
  private boolean mayBeADeadEnd() {
    Recovery recovery = ledger.recovery();
    return recovery.stage() == Recovery.Stage.HALTED
        || context.store().losses().nextTerm() > recovery.protection().startedTerm();
  }

  LodgedWork lodged() {
    return lodged;
  }

  /** Whether the running digest is still what the last entry left, which is what peers confirm. */
  boolean isUntouched() {
    return ledger.digest() == digest;
  }

  /** All that it has applied was committed by this term, so every later leader had it. */
  int commitTerm() {
    return commitTerm;
  }

  /** No later entry that it has applied held a client's batch. */
  long lastBatchIndex() {
    return lastBatchIndex;
  }

  /** A copy may lack pages of history, and the last way to make them may be from this log. */
  void applyIncludedIn(LedgerImage image) {
    applyCommitted();
    requireNonNull(raft.log().after(applied)).entries().stream()
        .takeWhile(entry -> image.includes(entry.position()))
        .forEach(this::apply);
  }

  LedgerImage freeze() {
    return new LedgerImage(ledger.freeze(), lineage, requireNonNull(raft.log().after(applied)));
  }

  Copy copyAfter(int peer, Position itsApplied) {
    applyCommitted();
    raft.holdFor(peer, applied.index(), context.store().snapshotBytes());
    EntryRun rest = entriesAfter(itsApplied);
    return new Copy(
        raft.term(),
        applied.index(),
        rest == null ? freeze() : new LedgerImage(Snapshot.NONE, Lineage.NONE, rest));
  }

  /** Whether entries alone would bring up a peer that has applied this much. */
  boolean reaches(Position itsApplied) {
    return entriesAfter(itsApplied) != null;
  }

  private @Nullable EntryRun entriesAfter(Position itsApplied) {
    boolean forked =
        Fork.isShownBy(applied, lineage, itsApplied)
            || Fork.isShownBy(requireNonNull(raft.log().after(applied)), itsApplied);
    return forked ? null : raft.log().after(itsApplied);
  }

  /** The run that covers the ledger at the end of this log, or none. */
  CoverTag runAtEnd() {
    for (Entry entry : requireNonNull(raft.log().after(applied)).entries().reversed()) {
      if (EntryBody.protectingIn(entry.body(), ledger) instanceof Protecting.Turn turn) {
        return turn.covers() ? turn.tag() : CoverTag.NONE;
      }
    }
    return ledger.recovery().protection().run();
  }

  /** Whether a referee that holds this tag knows of no turn beyond this log. */
  boolean knows(CoverTag held) {
    for (Entry entry : requireNonNull(raft.log().after(applied)).entries()) {
      Protecting change = EntryBody.protectingIn(entry.body(), ledger);
      if ((change instanceof Protecting.Turn turn && turn.tag().equals(held))
          || new Protecting.Renewal(held).equals(change)) {
        return true;
      }
    }
    return ledger.recovery().protection().judge(held) != Protection.Finding.UNKNOWN;
  }

  ReplicaStanding.@Nullable Halt halt() {
    return ledger.recovery().stage() == Recovery.Stage.HALTED
            && requireNonNull(raft.log().after(applied)).entries().stream()
                .allMatch(entry -> entry.body().length == 0)
        ? new ReplicaStanding.Halt(applied, ledger.nowMillis())
        : null;
  }

  /** Only the blank entries of elections have been applied after this one. */
  Position lastFilled() {
    return lastFilled;
  }

  /** The books as they are, with no entries after them. */
  LogReplay books() {
    return new LogReplay(ledger, applied, lineage);
  }

  /** Finding it reads a dozen tables, and it changes only with an entry. */
  long nextTimerMillis() {
    timerMillis = timerKnown ? timerMillis : ledger.nextTimerMillis();
    timerKnown = true;
    return timerMillis;
  }

  boolean hasApplied(Position entry) {
    return lineage.includes(applied, entry);
  }

  boolean mayHaveApplied(Position entry) {
    Position oldest = lineage.termEnds().isEmpty() ? applied : lineage.termEnds().getFirst();
    return entry.term() < oldest.term() || hasApplied(entry);
  }

  RaftGroup raft() {
    return raft;
  }

  StateMachine ledger() {
    return ledger;
  }

  /** From this life or an earlier one. */
  Position mark() {
    return mark;
  }

  Position applied() {
    return applied;
  }
}
