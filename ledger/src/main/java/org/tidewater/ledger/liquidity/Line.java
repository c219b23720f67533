package org.tidewater.ledger.liquidity;

import static org.tidewater.ledger.liquidity.Seniority.plus;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The instructions that wait on one spot. Each is asleep, or woken, or has the {@link Turn}.
 *
 * <p>Waking one earmarks its need, so that the same credit does not start another attempt. An
 * earmark locks nothing, and lapses: a short party cannot know whether its counterparty is there.
 */
final class Line {
  /** Each round of earmarks that lapses unused wakes this many times more in the next. */
  private static final int WIDENING = 4;

  final Spot spot;
  long timerMillis = Agenda.NEVER;

  private final Account account;
  private final Context context;
  private final NavigableSet<Waiter> asleep = new TreeSet<>();
  private final NavigableSet<Waiter> woken = new TreeSet<>();
  private final Seniority seniority = new Seniority();
  private @Nullable Turn turn;
  private long earmarked;
  private long lapseMillis = Agenda.NEVER;

  /** How many times over the balance may be earmarked. It grows while earmarks go unused. */
  private long width = 1;

  Line(Spot spot, Account account, Context context) {
    this.spot = spot;
    this.account = account;
    this.context = context;
  }

  void join(Waiter waiter) {
    asleep.add(waiter);
    seniority.add(waiter, context.nowMillis());
  }

  void leave(Waiter waiter) {
    if (woken.remove(waiter)) {
      earmarked -= waiter.need();
    } else if (hasTurn(waiter)) {
      turn = null;
    } else {
      asleep.remove(waiter);
      seniority.remove(waiter);
    }
  }

  /** Whether it may ask for an attempt. Newcomers, too, stay behind earmarks. */
  boolean letsStart(Waiter waiter) {
    return letsLock(waiter) && (isWoken(waiter) || fitsBesideEarmarks(waiter));
  }

  /** An attempt that has both parties goes ahead of an earmark, which may have only one. */
  boolean letsLock(Waiter waiter) {
    return waiter.need() <= (isWoken(waiter) ? available() : usableBy(waiter));
  }

  private boolean fitsBesideEarmarks(Waiter waiter) {
    return waiter.need() <= plus(0, width, usableBy(waiter)) - earmarked;
  }

  /** It has locked its need, ahead of all who still wait. */
  void passedBy(Waiter waiter) {
    seniority.passedBy(waiter.need());
    if (woken.contains(waiter)) {
      width = 1;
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

  /** Wakes those whom the balance can fund, and returns them. */
  List<Waiter> wake() {
    List<Waiter> chosen = new ArrayList<>();
    Waiter next = asleep.isEmpty() ? null : asleep.first();
    while (next != null) {
      if (letsStart(next)) {
        leave(next);
        earmark(next);
        chosen.add(next);
        next = asleep.higher(next);
      } else {
        next = asleep.higher(next.endOfPriority());
      }
    }
    long hopMillis = context.ladder().hopMillis();
    if (turn != null && !turn.isWoken() && turn.waiter().need() <= free()) {
      turn = turn.until(context.nowMillis() + 2 * hopMillis, 0);
      chosen.add(turn.waiter());
    }
    if (woken.isEmpty()) {
      lapseMillis = Agenda.NEVER;
      width = 1;
    } else {
      lapseMillis = Math.min(lapseMillis, context.nowMillis() + hopMillis);
    }
    return chosen;
  }

  private void earmark(Waiter waiter) {
    woken.add(waiter);
    earmarked += waiter.need();
  }

  /**
   * Ends the earmarks, or the turn, whose time is up. Returns those who must now leave: they were
   * woken and found no counterparty, so they keep their EXPECTs but hold nobody up.
   */
  List<Waiter> runTimers() {
    long nowMillis = context.nowMillis();
    List<Waiter> lapsed = new ArrayList<>();
    if (lapseMillis <= nowMillis) {
      lapsed.addAll(woken);
      lapseMillis = Agenda.NEVER;
      width = plus(0, WIDENING, width);
    }
    if (turn != null && turn.checkMillis() <= nowMillis) {
      Waiter waiter = turn.waiter();
      long gap = waiter.need() - free();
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

  long nextTimerMillis() {
    return Math.min(lapseMillis, turn == null ? Agenda.NEVER : turn.checkMillis());
  }

  private long available() {
    return account.available(spot.asset());
  }

  private long free() {
    return Math.max(0, available() - earmarked);
  }

  /** What is left beside a turn, which never holds back a higher priority. */
  private long usableBy(Waiter waiter) {
    return turn == null || waiter.priority() > turn.waiter().priority()
        ? available()
        : Math.max(0, available() - turn.waiter().need());
  }

  private boolean hasTurn(Waiter waiter) {
    return turn != null && turn.waiter().equals(waiter);
  }

  boolean isWoken(Waiter waiter) {
    return woken.contains(waiter) || (turn != null && turn.isWoken() && hasTurn(waiter));
  }

  boolean isEmpty() {
    return asleep.isEmpty() && woken.isEmpty() && turn == null;
  }

  Stream<Waiter> members() {
    return Stream.of(asleep.stream(), woken.stream(), Stream.ofNullable(turn).map(Turn::waiter))
        .flatMap(part -> part);
  }

  void write(ByteWriter out) {
    spot.account().write(out);
    spot.asset().write(out);
    out.writeLong(lapseMillis)
        .writeLong(width)
        .writeList(asleep, Waiter::write)
        .writeList(woken, Waiter::write)
        .writeNullable(turn, Turn::write);
    seniority.write(out);
  }

  static Line read(ByteReader in, Book book, Context context) {
    Spot spot = new Spot(AccountPath.read(in), Asset.read(in));
    Line line = new Line(spot, book.get(spot.account()), context);
    line.lapseMillis = in.readLong();
    line.width = in.readLong();
    line.asleep.addAll(in.readList(Waiter::read));
    in.readList(Waiter::read).forEach(line::earmark);
    line.turn = in.readNullable(Turn::read);
    line.seniority.restore(in);
    return line;
  }
}
