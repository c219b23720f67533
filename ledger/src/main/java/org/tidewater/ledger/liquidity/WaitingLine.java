package org.tidewater.ledger.liquidity;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The instructions that wait on one asset in one account. Each is asleep, earmarked, or has the
 * {@link Turn}. The only way from asleep to an attempt is through a pause, which keeps its earmark
 * or its turn. Each priority has the use only of what the earmarks and {@link Liens} of higher ones
 * leave.
 */
final class WaitingLine implements Comparable<WaitingLine> {
  /** What a snapshot says of the line as a whole. */
  record Head(
      long line,
      int slot,
      int account,
      Asset asset,
      @Nullable Turn turn,
      long slack,
      long flow,
      long nextTurnFlow,
      long resumeMillis,
      @Nullable Backlog backlog,
      @Nullable Doubt doubt)
      implements WaitingFacts.Fact {}

  final Account account;
  final Asset asset;
  final Agenda.Timer<WaitingLine> timer = new Agenda.Timer<>(this);

  /** {@link Lines} keeps it. */
  @Nullable Backlog backlog;

  final Passes passes;

  private final Surroundings room;
  private final long serial;
  private final Members<Pause> pauses;
  private final Earmarks earmarks;
  private final Seniority seniority;

  /** When to go on with waking, hurrying or lapsing that the pace has put off. */
  private long resumeMillis = Agenda.NEVER;

  private @Nullable Turn turn;
  private @Nullable Head head;

  WaitingLine(Account account, Asset asset, Surroundings room) {
    this.account = account;
    this.asset = asset;
    this.room = room;
    this.serial = room.register().nextSerial();
    this.pauses = new Members<>(room.register(), Pause.BY_END);
    this.earmarks = new Earmarks(room.register(), serial);
    this.seniority = new Seniority(room.register(), serial, room.instructions());
    this.passes = new Passes(this, room, seniority, earmarks);
  }

  void join(Waiter waiter) {
    seniority.add(waiter, room.nowMillis());
  }

  void leave(Waiter waiter) {
    boolean paused = pauses.remove(waiter);
    if (hasTurn(waiter)) {
      turn = null;
    } else if (paused) {
      earmarks.unreserve(waiter);
    } else if (!earmarks.remove(waiter)) {
      seniority.remove(waiter);
    }
  }

  /** Whether a newcomer may ask for an attempt. */
  boolean letsStart(Waiter waiter) {
    return (backlog == null || waiter.priority() > backlog.priority()) && canFund(waiter);
  }

  /** The slack is there to get past absentees, so one that has failed has no use of it. */
  boolean letsRetry(Waiter waiter) {
    return letsStart(waiter)
        && waiter.need() <= usableBy(waiter, false) - earmarks.needs().at(waiter.priority());
  }

  boolean canFund(Waiter waiter) {
    return fits(waiter, usableBy(waiter, false));
  }

  private boolean fits(Waiter waiter, long usable) {
    return waiter.need() <= usable && earmarks.fits(waiter, usable);
  }

  /** An attempt that has both parties goes ahead of an equal's earmark, which may have only one. */
  boolean letsLock(Waiter waiter) {
    boolean isFunded = isWoken(waiter) || isPaused(waiter);
    return (isFunded || backlog == null || waiter.priority() >= backlog.priority())
        && waiter.need() <= usableBy(waiter, isFunded);
  }

  void locked(Waiter waiter) {
    if (isWoken(waiter)) {
      earmarks.used();
    }
  }

  /** So much has gone to another, ahead of all who still wait. */
  void paid(long units) {
    passes.paid();
    passedBy(units);
  }

  private void passedBy(long units) {
    seniority.passedBy(units);
    Waiter senior = seniority.senior();
    Turn due =
        turn != null || senior == null || passes.isAllThatHelps(senior)
            ? null
            : seniority.nextTurn(units, free(), room.nowMillis(), room.context().ladder());
    if (due != null) {
      leave(due.waiter());
      turn = due;
    }
  }

  private void abandon(Turn ended) {
    seniority.abandoned(ended);
    turn = null;
    join(ended.waiter());
  }

  /** A refunded lock took nothing, so it has passed only those that the balance could have paid. */
  void refunded(long units) {
    if (seniority.coversAny(account.balance(asset))) {
      earmarks.wasted(units);
      passedBy(units);
    }
    passes.refunded(turn == null || turn.isWoken() ? null : turn.waiter(), pauses.first());
  }

  /** The first who waits and whom the balance can fund. */
  @Nullable Waiter fundable() {
    NavigableSet<Waiter> asleep = seniority.sleepers();
    Waiter next = asleep.isEmpty() ? null : asleep.first();
    while (next != null && !canFund(next)) {
      next = asleep.higher(next.endOfPriority());
    }
    return turn != null && !turn.isWoken() && turn.waiter().need() <= freeFor(turn.waiter())
        ? higher(turn.waiter(), next)
        : next;
  }

  /** The first that keeps funds here which the account no longer has, locked or not. */
  @Nullable Waiter uncovered() {
    return higher(
        Waiter.firstAbove(account.balance(asset), pauses.waiters()),
        room.liens().uncovered(account, asset));
  }

  /** The one with the higher priority, or else the first. */
  static @Nullable Waiter higher(@Nullable Waiter first, @Nullable Waiter second) {
    return first == null || (second != null && second.priority() > first.priority())
        ? second
        : first;
  }

  /** Starts a waiter's pause, and returns its end. */
  long fund(Waiter waiter) {
    if (turn != null && hasTurn(waiter)) {
      turn = turn.until(Agenda.NEVER, 0);
    } else {
      leave(waiter);
      earmarks.reserve(waiter);
    }
    long endMillis = room.nowMillis() + room.pauseDraw().pauseMillis(waiter);
    pause(waiter, endMillis);
    return endMillis;
  }

  private void pause(Waiter waiter, long endMillis) {
    pauses.put(slot -> new Pause(serial, slot, waiter, endMillis));
  }

  /** Whether the pace allows this much more work. Otherwise the line goes on by its timer. */
  private boolean step(int weight) {
    if (room.pace().step(room.nowMillis(), weight)) {
      return true;
    }
    resumeMillis = Math.min(resumeMillis, room.nowMillis() + 1);
    return false;
  }

  private boolean stepFor(Waiter waiter) {
    return step(room.instructions().weight(waiter.number()));
  }

  /**
   * One that is paused may turn out to have no counterparty, and must then leave time for those
   * that its earmark holds back. Returns one whose time is too short for any pause worth the name,
   * and which is to be funded whatever its equals have earmarked.
   */
  @Nullable Waiter hurryForRivals() {
    if (pauses.isEmpty()) {
      return null;
    }
    long leastMillis = Agenda.NEVER;
    // Only absentees give a reason to pass a long line.
    List<Waiter> mayPass = seniority.rivals(available(), hasSeenAbsentees());
    for (Waiter rival : seniority.rivals(available(), true)) {
      long millis = room.pauseDraw().patienceMillis(rival);
      if (millis >= room.context().ladder().hopMillis()) {
        leastMillis = Math.min(leastMillis, millis);
      } else if (millis > 0
          && rival.need() <= usableBy(rival, true)
          && mayPass.contains(rival)
          && stepFor(rival)) {
        return rival;
      }
    }
    while (pauses.inOrder().last().endMillis() - room.nowMillis() > leastMillis && step(1)) {
      hurry(pauses.inOrder().last().waiter(), leastMillis);
    }
    return null;
  }

  /** Draws a pause again if it would last longer than this. Returns whether it was too long. */
  boolean hurry(Waiter waiter, long mostMillis) {
    if (!isPaused(waiter) || pauses.get(waiter).endMillis() - room.nowMillis() <= mostMillis) {
      return false;
    }
    pause(waiter, room.nowMillis() + room.pauseDraw().draw(mostMillis));
    return true;
  }

  /** Whether a need fits in so much, beside what some liens and the line's own earmarks keep. */
  boolean fitsBeside(long keptByLiens, Waiter waiter, long funds) {
    long kept = Math.max(keptByLiens, earmarks.needs().above(waiter.priority()));
    return fits(waiter, besideTurn(waiter, false, Math.max(0, funds - kept)));
  }

  /** See {@link Passes#next}. */
  @Nullable Waiter nextToPass() {
    if (turn != null && !turn.isWoken() && passes.isAllThatHelps(turn.waiter())) {
      abandon(turn);
    }
    Waiter next = passes.next();
    return next != null && stepFor(next) ? next : null;
  }

  boolean hasSeenAbsentees() {
    return earmarks.slack() > 0;
  }

  /** Wakes those whose pause is over, and returns them. */
  List<Waiter> endPauses() {
    long nowMillis = room.nowMillis();
    List<Waiter> woken =
        pauses.inOrder().stream()
            .takeWhile(pause -> pause.endMillis() <= nowMillis && stepFor(pause.waiter()))
            .map(Pause::waiter)
            .toList();
    for (Waiter waiter : woken) {
      pauses.remove(waiter);
      if (turn != null && hasTurn(waiter)) {
        turn = turn.until(nowMillis + 2 * room.settlingTime().earmarkMillis(), 0);
      } else {
        earmarks.unreserve(waiter);
        earmarks.add(waiter, nowMillis + room.settlingTime().earmarkMillis());
      }
    }
    return woken;
  }

  /**
   * Ends the earmarks, or the turn, whose time is up. Returns those who must now leave: they were
   * woken and found no counterparty, so they keep their EXPECTs but hold nobody up.
   */
  List<Waiter> runTimers() {
    long nowMillis = room.nowMillis();
    resumeMillis = Agenda.NEVER;
    List<Waiter> lapsed = new ArrayList<>(earmarks.lapse(nowMillis, () -> step(1)));
    if (turn != null && turn.checkMillis() <= nowMillis) {
      Waiter waiter = turn.waiter();
      // A gap of 0 would read as woken, though the pace may not have reached it yet.
      long gap = Math.max(1, waiter.need() - freeFor(waiter));
      if (turn.isWoken()) {
        lapsed.add(waiter);
      } else if (turn.isWorking(gap)) {
        turn = turn.nextPeriod(nowMillis, gap);
      } else if (turn.mayGoOn(nowMillis) && !hasUrgentUpTo(waiter.priority())) {
        turn = turn.drawnOut(nowMillis, room.context().ladder());
      } else {
        abandon(turn);
      }
    }
    return lapsed;
  }

  /** Whether one that the balance could pay has only a few seconds left. */
  private boolean hasUrgentUpTo(int priority) {
    return seniority.rivals(available(), true).stream()
        .anyMatch(rival ->
            rival.priority() <= priority
                && room.pauseDraw().urgentMillis(rival) < room.nowMillis());
  }

  long nextTimerMillis() {
    if (resumeMillis != Agenda.NEVER && !isEmpty()) {
      return resumeMillis;
    }
    Pause first = pauses.first();
    return Math.min(
        Math.min(first == null ? Agenda.NEVER : first.endMillis(), earmarks.nextLapseMillis()),
        Math.min(turn == null ? Agenda.NEVER : turn.checkMillis(), passes.nextTimerMillis()));
  }

  private long available() {
    return account.available(asset);
  }

  long free() {
    return Math.max(0, available() - earmarks.needs().total());
  }

  private long freeFor(Waiter waiter) {
    return Math.max(0, leftFor(waiter) - earmarks.needs().at(waiter.priority()));
  }

  long above(Waiter waiter, Strength least) {
    return room.liens().above(waiter.priority(), least, account, asset);
  }

  /**
   * What higher priorities leave. Most that have an earmark have a lien for the same need. Once an
   * absentee has been seen, one that is only to ask passes their earmarks too.
   */
  private long leftFor(Waiter waiter) {
    long earmarked = earmarks.needs().above(waiter.priority());
    Strength heeded = Strength.SOFT;
    if (room.liens().areWeakOn(account, asset)) {
      heeded = room.instructions().heeds(waiter.number());
      if (heeded == Strength.FIRM && hasSeenAbsentees()) {
        earmarked = 0;
      } else if (heeded == Strength.ASKING && passes.untriedAbove(waiter) != null) {
        heeded = Strength.SOFT;
      }
    }
    return Math.max(0, available() - Math.max(above(waiter, heeded), earmarked));
  }

  private long usableBy(Waiter waiter, boolean isFunded) {
    return besideTurn(waiter, isFunded, leftFor(waiter));
  }

  /** What is left beside a turn, which holds back no higher priority, and no funded equal. */
  private long besideTurn(Waiter waiter, boolean isFunded, long left) {
    if (turn == null || waiter.priority() > turn.waiter().priority()) {
      return left;
    }
    boolean isClear =
        waiter.priority() == turn.waiter().priority()
            ? isFunded
            : room.liens().has(turn.waiter().number());
    return Math.max(0, left - (isClear ? 0 : turn.waiter().need()));
  }

  private boolean hasTurn(Waiter waiter) {
    return turn != null && turn.waiter().equals(waiter);
  }

  boolean isWoken(Waiter waiter) {
    return earmarks.waiters().contains(waiter)
        || (turn != null && turn.isWoken() && hasTurn(waiter) && !isPaused(waiter));
  }

  boolean isPaused(Waiter waiter) {
    return pauses.contains(waiter);
  }

  long pauseEndMillis(Waiter waiter) {
    return isPaused(waiter) ? pauses.get(waiter).endMillis() : 0;
  }

  boolean isEmpty() {
    return seniority.sleepers().isEmpty()
        && earmarks.waiters().isEmpty()
        && turn == null
        && pauses.isEmpty();
  }

  Stream<Waiter> members() {
    return Stream.of(
            seniority.sleepers().stream(),
            pauses.waiters().stream(),
            earmarks.waiters().stream(),
            Stream.ofNullable(turn).map(Turn::waiter))
        .flatMap(part -> part)
        .distinct();
  }

  /** Ends a review, and brings the register's head up to date. An empty line has none. */
  void record() {
    if (backlog == null) {
      earmarks.forgetIfIdle();
    }
    if (head != null) {
      room.register().remove(head);
    }
    head = isEmpty() ? null : room.register().add(this::head);
  }

  private Head head(int slot) {
    return new Head(
        serial,
        slot,
        account.id(),
        asset,
        turn,
        earmarks.slack(),
        seniority.flow(),
        seniority.nextTurnFlow(),
        resumeMillis,
        backlog,
        passes.doubt());
  }

  /** Reads what the {@link WaitingFacts} wrote after the line's account and asset. */
  void restore(ByteReader in) {
    turn = in.readNullable(Turn::read);
    earmarks.restore(in);
    seniority.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      long endMillis = in.readLong();
      pause(Waiter.read(in), endMillis);
    }
    pauses.waiters().stream().filter(waiter -> !hasTurn(waiter)).forEach(earmarks::reserve);
    resumeMillis = in.readLong();
    backlog = in.readNullable(Backlog::read);
    passes.restore(in);
  }

  /** Timers that are due together fire in this order, the oldest line first. */
  @Override
  public int compareTo(WaitingLine other) {
    return Long.compare(serial, other.serial);
  }
}
