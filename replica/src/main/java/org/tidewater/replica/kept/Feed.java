package org.tidewater.replica.kept;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.consensus.Passage;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.PeerMessage;

/**
 * One leader's stream of entries and bases to one run. Once it has failed it is over, and a new one
 * begins by asking the keeper afresh.
 */
public final class Feed {
  /** How long anybody waits for a keeper that says nothing. */
  public static final int PATIENCE_MILLIS = 200;

  /** An idle leader keeps nobody waiting. */
  private static final int LONG_PATIENCE_MILLIS = 1_000;

  /** A new leader's first question waits for no disk, and its clients have waited already. */
  private static final int FIRST_PATIENCE_MILLIS = 150;

  /** Nobody waits for a run that covers nothing yet, and each new one costs the keeper syncs. */
  private static final int OPENING_PATIENCE_MILLIS = 10_000;

  private static final int MOST_LEEWAY_MILLIS = 500;

  /** Every turn of a starved host is late, so only so many may excuse one silence. */
  private static final int MOST_REPRIEVES = 2;

  /** A keeper that is silent for so long, behind a carrier that answers, is sent to directly. */
  private static final int PASSAGE_MILLIS = 50;

  private static final int RETRY_MILLIS = 60;
  private static final int SLOWEST_RETRY_MILLIS = 500;
  private static final int COMMIT_NEWS_MILLIS = 100;
  private static final int REST_MILLIS = 1_000;
  private static final int APPEND_BYTES = 256 << 10;
  private static final int WINDOW_BYTES = 4 << 20;

  /** A level keeper lacks only the entries that are in flight. */
  private static final int LEVEL_ENTRIES = 16;

  private static final long NEVER = Long.MAX_VALUE;

  /** A feed goes through the first three in order, and may end in any of the others. */
  public enum Stage {
    SURVEYING,
    OPENING,
    FEEDING,
    /** The keeper answers, but the run takes no more, or needs entries that have left memory. */
    SHUT,
    /** Other machines are loading the run. */
    TAKEN,
    /** The keeper holds a later history of this ledger. */
    OUTDATED,
    /** See {@link #obstacle}. */
    FAILED
  }

  private final KeeperLine line;
  private final Books books;
  private final RaftGroup raft;
  private final int term;
  private final CoverTag run;
  private final boolean opens;
  private final boolean mayBeOutdated;
  private final long nonce;
  private final Arrears arrears = new Arrears();
  private final Passage passage = new Passage();
  private final Bases bases;
  private Stage stage = Stage.SURVEYING;
  private @Nullable Obstacle obstacle;
  private KeeperFrame.@Nullable Holdings holdings;
  private KeeperFrame.@Nullable Open open;

  private long sent;
  private long held;
  private long committed;
  private long toldCommitted;
  private boolean names;
  private boolean named;

  /** Every append has a round of its own, so an answer shows how recent it is. */
  private long round;

  private long answeredRound;
  private long wantedRound;
  private long rewoundRound;
  private long sentMillis = Long.MIN_VALUE;
  private long tripMillis;

  /** One round at a time is dated, since an answer may have lain unread through a pause. */
  private long datedRound;

  private long datedMillis = Long.MIN_VALUE;
  private long openMillis = Long.MIN_VALUE;

  /** Since when an answer has been owed, and since when somebody has been waiting for it. */
  private long owedMillis = NEVER;

  private long neededMillis = NEVER;
  private long dueMillis = NEVER;
  private int reprieves;

  /** Where this host is slow too, giving the keeper up would only add to the work. */
  private int leewayMillis;

  private Feed(KeeperLine line, Books books, CoverTag run, boolean opens, boolean mayBeOutdated) {
    this.line = line;
    this.books = books;
    this.raft = books.raft();
    this.term = raft.term();
    this.run = run;
    this.opens = opens;
    this.mayBeOutdated = mayBeOutdated;
    this.nonce = line.nonce();
    this.bases = new Bases(line, books, run, term);
  }

  /** Goes on with the run that covers the ledger. */
  public static Feed resuming(KeeperLine line, Books books, CoverTag run) {
    return new Feed(line, books, run, false, true);
  }

  /** {@code adrift} says that an operator has given up any later history. */
  public static Feed opening(KeeperLine line, Books books, CoverTag run, boolean adrift) {
    return new Feed(line, books, run, true, !adrift);
  }

  public void receive(KeeperFrame.Reply reply, long nowMillis) {
    switch (reply) {
      case KeeperFrame.Holdings found -> {
        if (stage == Stage.SURVEYING && found.nonce() == nonce) {
          heard(nowMillis);
          holdings = found;
          begin(found);
        }
      }
      case KeeperFrame.Kept kept -> {
        if (kept.run().equals(run) && kept.term() == term && isWriting()) {
          receive(kept, nowMillis);
        }
      }
      case KeeperFrame.Stored stored -> bases.receive(stored, nowMillis);
      case KeeperFrame.Found _ -> {}
    }
  }

  public void receive(PeerMessage.Report report, long nowMillis) {
    switch (report) {
      case PeerMessage.FromKeeper(KeeperFrame.Kept kept) ->
          receive((KeeperFrame.Reply) kept, nowMillis);
      case PeerMessage.BaseNews news -> bases.receive(news, nowMillis);
    }
  }

  private boolean isWriting() {
    return stage == Stage.OPENING || stage == Stage.FEEDING;
  }

  private void begin(KeeperFrame.Holdings found) {
    KeptRun last = found.named();
    KeptRun from = opens ? found.newest() : found.find(run);
    if (last != null && line.obstacleTo(last) == Obstacle.WRONG_KEY) {
      fail(Obstacle.WRONG_KEY); // A run under this key would take the place of the true one.
    } else if (last != null && mayBeOutdated && last.committed().isAfter(raft.last())) {
      stage = Stage.OUTDATED;
    } else if (opens) {
      open(from == null ? CoverTag.NONE : from.tag(), from != null && adopt(from));
    } else {
      stage = from != null && adopt(from) ? Stage.FEEDING : Stage.SHUT;
    }
    sentMillis = Long.MIN_VALUE;
  }

  private void open(CoverTag after, boolean continues) {
    if (!continues) {
      bases.startFrom(null);
      startFrom(books.applied());
    }
    Position start = raft.log().entriesAfter(sent, 0).previous();
    open = new KeeperFrame.Open(run, term, after, line.label(run), start, continues);
    stage = Stage.OPENING;
    sentMillis = Long.MIN_VALUE;
  }

  /** Takes that run's base and entries for its own, if this log follows on from them. */
  private boolean adopt(KeptRun from) {
    KeptRun.Base itsBase = from.base();
    // After a switch the log begins at a Stop, which the keeper may hold and not know is committed.
    Position known =
        opens || raft.log().continuesFrom(from.committed()) || from.last().isAfter(books.applied())
            ? from.committed()
            : from.last();
    if (itsBase == null
        || from.status() == KeptRun.Status.BROKEN
        || line.obstacleTo(from) != null
        || !raft.log().continuesFrom(known)) {
      return false;
    }
    try {
      bases.startFrom(line.open(itsBase));
    } catch (MalformedException e) {
      return false;
    }
    line.adopted(from);
    startFrom(known);
    return true;
  }

  private void startFrom(Position position) {
    sent = position.index();
    committed = sent;
    toldCommitted = sent;
    raft.holdAfter(committed);
  }

  private void receive(KeeperFrame.Kept kept, long nowMillis) {
    switch (kept.verdict()) {
      case SHUT -> stage = Stage.SHUT;
      case NEEDS_BASE -> {
        if (stage == Stage.OPENING && open != null && open.continues()) {
          open(open.after(), false);
        }
      }
      case TAKEN -> stage = Stage.TAKEN;
      case FULL -> fail(Obstacle.KEEPER_FULL);
      case GAP -> {
        if (kept.round() > rewoundRound) {
          rewoundRound = round;
          sent = Math.max(held, committed);
        }
      }
      case HELD -> {
        if (stage == Stage.OPENING || kept.held() > held || kept.round() > answeredRound) {
          heard(nowMillis);
        }
        stage = Stage.FEEDING;
        if (answeredRound < datedRound && kept.round() >= datedRound) {
          openMillis = datedMillis;
          arrears.noteTrip(nowMillis - datedMillis);
        }
        answeredRound = Math.max(answeredRound, kept.round());
        held = Math.max(held, kept.held());
        tripMillis =
            Math.max(tripMillis, arrears.answered(held, answeredRound, leewayMillis, nowMillis));
        committed = Math.max(committed, kept.committed());
        named |= kept.named();
        bases.noteSinceBase(kept.sinceBaseBytes());
        raft.holdAfter(committed);
      }
    }
  }

  private void heard(long nowMillis) {
    tripMillis = owedMillis == NEVER ? tripMillis : nowMillis - owedMillis;
    owedMillis = NEVER;
    neededMillis = NEVER;
    reprieves = 0;
  }

  private void fail(Obstacle why) {
    stage = Stage.FAILED;
    obstacle = why;
  }

  /** Sends what is due, and returns when more will be. */
  public long step(long nowMillis) {
    if (nowMillis - RETRY_MILLIS > dueMillis
        && owedMillis != NEVER
        && reprieves++ < MOST_REPRIEVES) {
      // This host was the one that stalled, and the answer may be waiting to be read.
      owedMillis = nowMillis;
      neededMillis = neededMillis == NEVER ? NEVER : nowMillis;
    }
    if (stage == Stage.SURVEYING) {
      repeat(new KeeperFrame.Survey(nonce), nowMillis);
    } else if (stage == Stage.OPENING) {
      repeat(Objects.requireNonNull(open), nowMillis);
    } else if (stage == Stage.FEEDING) {
      append(nowMillis);
    }
    if (!isOver()) {
      judge(nowMillis);
    }
    if (isOver()) {
      return NEVER;
    }
    dueMillis =
        Math.min(obstacle == Obstacle.KEEPER_SILENT ? NEVER : silentMillis(), nextSendMillis());
    long due =
        obstacle == Obstacle.KEEPER_SILENT
            ? dueMillis
            : Math.min(dueMillis, arrears.dueMillis(nowMillis));
    long soundIndex = Math.min(committed, books.confirmedIndex());
    return stage == Stage.FEEDING ? Math.min(due, bases.step(named, soundIndex, nowMillis)) : due;
  }

  private void judge(long nowMillis) {
    leewayMillis = Math.min(raft.leewayMillis(nowMillis), MOST_LEEWAY_MILLIS);
    arrears.look(books.applied().index(), isReliedOn(), nowMillis);
    if (nowMillis >= silentMillis()) {
      obstacle = Obstacle.KEEPER_SILENT;
    } else {
      boolean slow = isReliedOn() ? arrears.isTooLong(leewayMillis) : !arrears.isLevel();
      obstacle = slow ? Obstacle.KEEPER_SLOW : null;
    }
    if (obstacle != null && (isReliedOn() || owedMillis <= nowMillis - OPENING_PATIENCE_MILLIS)) {
      stage = Stage.FAILED;
    }
  }

  /** Whether the gate waits for this run. */
  private boolean isReliedOn() {
    return !opens || names;
  }

  private long silentMillis() {
    if (owedMillis == NEVER) {
      return NEVER;
    } else if (stage != Stage.FEEDING) {
      return owedMillis + FIRST_PATIENCE_MILLIS + leewayMillis;
    }
    long idle = owedMillis + LONG_PATIENCE_MILLIS + leewayMillis;
    return neededMillis == NEVER
        ? idle
        : Math.min(idle, neededMillis + PATIENCE_MILLIS + leewayMillis);
  }

  private long nextSendMillis() {
    if (owedMillis != NEVER) {
      return sentMillis + retryMillis();
    }
    boolean hasNews = toldCommitted < books.applied().index();
    return sentMillis + (hasNews ? COMMIT_NEWS_MILLIS + raft.lullMillis() : REST_MILLIS);
  }

  /** Hundreds of ledgers that repeated themselves would keep a keeper that is behind so. */
  private long retryMillis() {
    return isReliedOn() || sentMillis < owedMillis
        ? RETRY_MILLIS
        : Math.clamp(sentMillis - owedMillis, RETRY_MILLIS, SLOWEST_RETRY_MILLIS);
  }

  private void repeat(KeeperFrame.Request request, long nowMillis) {
    if (nowMillis >= sentMillis + retryMillis()) {
      send(request, nowMillis);
    }
  }

  private void send(KeeperFrame.Request request, long nowMillis) {
    line.send(request);
    noteSent(nowMillis);
  }

  private void noteSent(long nowMillis) {
    sentMillis = nowMillis;
    owedMillis = Math.min(owedMillis, nowMillis);
  }

  private void append(long nowMillis) {
    reviewPassage(nowMillis);
    if (!raft.log().reachesBackTo(sent)) {
      stage = Stage.SHUT;
      return;
    }
    long last = raft.last().index();
    while (sent < last && raft.log().bytesBetween(Math.max(held, committed), sent) < WINDOW_BYTES) {
      append(raft.log().entriesAfter(sent, APPEND_BYTES), nowMillis);
    }
    boolean baseWaits =
        bases.awaitsCommit() && toldCommitted < books.applied().index() && sent == last;
    if (round < wantedRound || nowMillis >= nextSendMillis() || baseWaits) {
      append(raft.log().entriesAfter(sent, 0), nowMillis);
    }
    if (answeredRound < round) {
      owedMillis = Math.min(owedMillis, nowMillis);
    }
    if (held < sent || answeredRound < wantedRound) {
      arrears.await(last, wantedRound, nowMillis);
    }
    if (held < books.applied().index() || answeredRound < wantedRound) {
      neededMillis = Math.min(neededMillis, nowMillis);
    }
  }

  private void append(EntryRun entries, long nowMillis) {
    toldCommitted = books.applied().index();
    sent = entries.last().index();
    if (answeredRound >= datedRound) {
      datedRound = round + 1;
      datedMillis = nowMillis;
    }
    EntryRun none = EntryRun.emptyAfter(entries.previous());
    var head = new KeeperFrame.Append(run, term, none, toldCommitted, names, ++round);
    if (passage.carrier() != Vote.NOBODY
        && (!entries.entries().isEmpty() || passage.isPending(Math.max(held, committed)))) {
      passage.passed(sent);
      books.peers().send(passage.carrier(), new PeerMessage.ForKeeper(entries.last(), head));
      noteSent(nowMillis);
    } else {
      send(head.with(line.seal(entries)), nowMillis);
    }
  }

  /** What a carrier may have lost is sent again, well before the keeper would be given up. */
  private void reviewPassage(long nowMillis) {
    boolean silent = neededMillis <= nowMillis - PASSAGE_MILLIS;
    long from =
        passage.review(raft.carrier(nowMillis), sent, Math.max(held, committed), silent, nowMillis);
    if (from < sent) {
      sent = from;
      rewoundRound = round;
    }
  }

  /** Whoever drops a feed calls this, so that the pages of its base may leave the disk. */
  public void dropUpload() {
    bases.drop();
  }

  /** Returns a round that is answered only if the run is open after this call. */
  public long ask() {
    wantedRound = round + 1;
    return wantedRound;
  }

  public boolean hasAnswered(long askedRound) {
    return answeredRound >= askedRound;
  }

  /** The turn that covers the ledger with this run is in force, so a start should load this one. */
  public void name() {
    if (!names) {
      names = true;
      var _ = ask();
    }
  }

  /** The last entry that a restore is sure to find, or 0. */
  public long keptIndex() {
    return named ? held : 0;
  }

  /** Whether a ledger that began to wait for this run would not wait long. */
  public boolean isLevel() {
    return stage == Stage.FEEDING
        && bases.hasBase()
        && obstacle == null
        && raft.last().index() - held <= LEVEL_ENTRIES;
  }

  /** The latest time at which the run is known to have been open. */
  public long openMillis() {
    return openMillis;
  }

  public CoverTag run() {
    return run;
  }

  /** Whether this leader opened the run. */
  public boolean opens() {
    return opens;
  }

  public Stage stage() {
    return stage;
  }

  public boolean isOver() {
    return stage != Stage.SURVEYING && !isWriting();
  }

  /** Why it has failed, or why a run that covers nothing yet would not do. */
  public @Nullable Obstacle obstacle() {
    return obstacle;
  }

  /** The keeper's last named run when this feed began, once that is known. */
  public @Nullable KeptRun found() {
    return holdings == null ? null : holdings.named();
  }

  /** How long the keeper last took to answer. */
  public long tripMillis() {
    return tripMillis;
  }
}
