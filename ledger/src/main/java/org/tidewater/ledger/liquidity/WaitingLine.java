package org.tidewater.ledger.liquidity;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The instructions that wait on one spot. Each is asleep, earmarked, or has the {@link Turn}. The
 * only way from asleep to an attempt is through a pause, which keeps its earmark or its turn. Each
 * priority has the use only of what the earmarks and {@link Liens} of higher ones leave.
 */
final class WaitingLine implements Comparable<WaitingLine> {
  /** How many of those next in line are looked at for a deadline that a pause would cost them. */
  private static final int RIVALS = 64;

  /** What a snapshot says of the line as a whole. */
  record Head(
      long line,
      int slot,
      Spot spot,
      @Nullable Turn turn,
      long slack,
      long flow,
      long nextTurnFlow,
      Backlog backlog)
      implements WaitingFacts.Fact {}

  final Spot spot;
  final Account account;
  final Liens liens;
  final Agenda.Timer<WaitingLine> timer = new Agenda.Timer<>(this);

  private final Context context;
  private final SettlingTime settlingTime;
  private final PauseDraw pauseDraw;
  private final TidyingPace pace;
  private final WaitingFacts register;
  private final long serial;
  private final NavigableSet<Waiter> asleep = new TreeSet<>();
  private final Pauses pauses;
  private final Earmarks earmarks;
  private final Seniority seniority;
  private Backlog backlog = Backlog.NONE;
  private @Nullable Turn turn;
  private @Nullable Head head;

  WaitingLine(
      Account account,
      Asset asset,
      Context context,
      SettlingTime settlingTime,
      PauseDraw pauseDraw,
      TidyingPace pace,
      WaitingFacts register) {
    this.spot = new Spot(account.path(), asset);
    this.account = account;
    this.context = context;
    this.settlingTime = settlingTime;
    this.pauseDraw = pauseDraw;
    this.pace = pace;
    this.register = register;
    this.serial = register.nextSerial();
    this.liens = new Liens(register, serial);
    this.pauses = new Pauses(register, serial);
    this.earmarks = new Earmarks(register, serial);
    this.seniority = new Seniority(register, serial);
  }

  void join(Waiter waiter) {
    asleep.add(waiter);
    seniority.add(waiter, context.nowMillis());
  }

  void leave(Waiter waiter) {
    boolean paused = pauses.remove(waiter);
    if (hasTurn(waiter)) {
      turn = null;
    } else if (paused) {
      earmarks.unreserve(waiter);
    } else if (!earmarks.remove(waiter)) {
      asleep.remove(waiter);
      seniority.remove(waiter);
    }
  }

  /** Whether one that has no earmark, a newcomer included, may ask for an attempt. */
  boolean letsStart(Waiter waiter) {
    return waiter.priority() > backlog.priority()
        && letsLock(waiter)
        && earmarks.fits(waiter, usableBy(waiter, false));
  }

  /** An attempt that has both parties goes ahead of an equal's earmark, which may have only one. */
  boolean letsLock(Waiter waiter) {
    boolean isFunded = isWoken(waiter) || isPaused(waiter);
    return (isFunded || waiter.priority() >= backlog.priority())
        && waiter.need() <= usableBy(waiter, isFunded);
  }

  /** It has locked its need, ahead of all who still wait. */
  void passedBy(Waiter waiter) {
    seniority.passedBy(waiter.need());
    if (isWoken(waiter)) {
      earmarks.used();
    }
  }

  void offerTurn() {
    Turn due =
        turn != null ? null : seniority.nextTurn(free(), context.nowMillis(), context.ladder());
    if (due != null) {
      leave(due.waiter());
      turn = due;
    }
  }

  /** Starts the pauses of those whom the balance can fund, and returns them. */
  List<Waiter> fund() {
    List<Waiter> chosen = new ArrayList<>();
    backlog = backlog.stoppedAt(Backlog.NONE.priority());
    Waiter next = asleep.isEmpty() ? null : asleep.first();
    while (next != null) {
      if (!letsStart(next)) {
        next = asleep.higher(next.endOfPriority());
      } else if (step()) {
        leave(next);
        earmarks.reserve(next);
        chosen.add(next);
        next = asleep.higher(next);
      } else {
        backlog = backlog.stoppedAt(next.priority());
        break;
      }
    }
    if (turn != null
        && !turn.isWoken()
        && turn.waiter().priority() > backlog.priority()
        && turn.waiter().need() <= freeFor(turn.waiter())) {
      turn = turn.until(Agenda.NEVER, 0);
      chosen.add(turn.waiter());
    }
    earmarks.forgetIfIdle();
    chosen.forEach(
        waiter -> pauses.add(waiter, context.nowMillis() + pauseDraw.pauseMillis(waiter)));
    if (hasPauses()) {
      hurryForRivals();
    }
    return chosen;
  }

  /** Whether the pace allows work on one more waiter. Otherwise the line goes on by its timer. */
  private boolean step() {
    if (pace.step(context.nowMillis())) {
      return true;
    }
    backlog = backlog.resumingBy(context.nowMillis() + 1);
    return false;
  }

  /**
   * One that is paused may turn out to have no counterparty, and must then leave time for those
   * that its earmark holds back. One that is about to expire would leave no pause worth the name.
   */
  private void hurryForRivals() {
    long nowMillis = context.nowMillis();
    asleep.stream()
        .limit(RIVALS)
        .filter(rival -> rival.need() <= available())
        .mapToLong(pauseDraw::patienceMillis)
        .filter(millis -> millis >= context.ladder().hopMillis())
        .min()
        .ifPresent(millis ->
            pauses.shorten(
                nowMillis + millis, () -> nowMillis + pauseDraw.draw(millis), this::step));
  }

  /** Wakes those whose pause is over, and returns them. */
  List<Waiter> endPauses() {
    long nowMillis = context.nowMillis();
    List<Waiter> woken = pauses.ended(nowMillis, this::step);
    for (Waiter waiter : woken) {
      pauses.remove(waiter);
      if (turn != null && hasTurn(waiter)) {
        turn = turn.until(nowMillis + 2 * settlingTime.earmarkMillis(), 0);
      } else {
        earmarks.unreserve(waiter);
        earmarks.add(waiter, nowMillis + settlingTime.earmarkMillis());
      }
    }
    return woken;
  }

  /**
   * Ends the earmarks, or the turn, whose time is up. Returns those who must now leave: they were
   * woken and found no counterparty, so they keep their EXPECTs but hold nobody up.
   */
  List<Waiter> runTimers() {
    long nowMillis = context.nowMillis();
    backlog = Backlog.NONE;
    List<Waiter> lapsed = new ArrayList<>(earmarks.lapse(nowMillis, this::step));
    if (turn != null && turn.checkMillis() <= nowMillis) {
      Waiter waiter = turn.waiter();
      long gap = waiter.need() - freeFor(waiter);
      if (turn.isWoken()) {
        lapsed.add(waiter);
      } else if (turn.isWorking(gap)) {
        turn = turn.until(nowMillis + turn.periodMillis(), gap);
      } else {
        seniority.abandoned(turn);
        turn = null;
        join(waiter);
      }
    }
    return lapsed;
  }

  /** The caller drops them. */
  List<Waiter> lapsedLiens() {
    return liens.lapsed(context.nowMillis(), this::step);
  }

  long nextTimerMillis() {
    if (!backlog.isEmpty() && !isEmpty()) {
      return backlog.resumeMillis();
    }
    return Math.min(
        Math.min(pauses.nextEndMillis(), earmarks.nextLapseMillis()),
        Math.min(liens.nextLapseMillis(), turn == null ? Agenda.NEVER : turn.checkMillis()));
  }

  private long available() {
    return account.available(spot.asset());
  }

  private long free() {
    return Math.max(0, available() - earmarks.needs().total());
  }

  private long freeFor(Waiter waiter) {
    return Math.max(0, leftFor(waiter) - earmarks.needs().at(waiter.priority()));
  }

  /** What higher priorities leave. One that is woken has an earmark a moment before its lien. */
  private long leftFor(Waiter waiter) {
    long kept = Math.max(liens.above(waiter.priority()), earmarks.needs().above(waiter.priority()));
    return Math.max(0, available() - kept);
  }

  /** What is left beside a turn, which holds back no higher priority, and no funded equal. */
  private long usableBy(Waiter waiter, boolean isFunded) {
    if (turn == null || waiter.priority() > turn.waiter().priority()) {
      return leftFor(waiter);
    }
    boolean isClear =
        waiter.priority() == turn.waiter().priority()
            ? isFunded
            : liens.waiters().contains(turn.waiter());
    return Math.max(0, leftFor(waiter) - (isClear ? 0 : turn.waiter().need()));
  }

  private boolean hasTurn(Waiter waiter) {
    return turn != null && turn.waiter().equals(waiter);
  }

  boolean isWoken(Waiter waiter) {
    return earmarks.waiters().contains(waiter)
        || (turn != null && turn.isWoken() && hasTurn(waiter) && !isPaused(waiter));
  }

  boolean isPaused(Waiter waiter) {
    return pauses.waiters().contains(waiter);
  }

  boolean hasPauses() {
    return !pauses.waiters().isEmpty();
  }

  boolean isEmpty() {
    return asleep.isEmpty()
        && earmarks.waiters().isEmpty()
        && turn == null
        && !hasPauses()
        && liens.waiters().isEmpty();
  }

  Stream<Waiter> members() {
    return Stream.of(
            asleep.stream(),
            pauses.waiters().stream(),
            earmarks.waiters().stream(),
            Stream.ofNullable(turn).map(Turn::waiter))
        .flatMap(part -> part)
        .distinct();
  }

  /** Brings the register's head of this line up to date. An empty line has none. */
  void record() {
    if (head != null) {
      register.remove(head);
    }
    head =
        isEmpty()
            ? null
            : register.add(slot ->
                new Head(
                    serial,
                    slot,
                    spot,
                    turn,
                    earmarks.slack(),
                    seniority.flow(),
                    seniority.nextTurnFlow(),
                    backlog));
  }

  /** Reads what the {@link WaitingFacts} wrote after the line's spot. */
  void restore(ByteReader in) {
    asleep.addAll(in.readList(Waiter::read));
    turn = in.readNullable(Turn::read);
    earmarks.restore(in);
    seniority.restore(in);
    if (!in.isBefore(2)) {
      pauses.restore(in);
      pauses.waiters().stream().filter(waiter -> !hasTurn(waiter)).forEach(earmarks::reserve);
      liens.restore(in);
      backlog = Backlog.read(in);
    }
    record();
  }

  /** Timers that are due together fire in this order. */
  @Override
  public int compareTo(WaitingLine other) {
    return spot.compareTo(other.spot);
  }
}
