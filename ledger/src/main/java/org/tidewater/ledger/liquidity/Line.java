package org.tidewater.ledger.liquidity;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The instructions that wait on one spot. Waking one earmarks its need, so that the same credit
 * does not wake the next. An earmark locks nothing, and lapses.
 */
final class Line {
  private static final int MAX_LAPSES = 20;

  final Spot spot;
  final Account account;
  final NavigableSet<Waiter> waiting = new TreeSet<>();
  final NavigableSet<Waiter> woken = new TreeSet<>();
  long lapseMillis = Agenda.NEVER;

  /** Rounds in a row whose earmarks all went unused. Each doubles how much the next one wakes. */
  private int lapses;

  private long earmarked;

  Line(Spot spot, Account account) {
    this.spot = spot;
    this.account = account;
  }

  /** Moves those that the available balance can fund from waiting to woken, and returns them. */
  List<Waiter> wake() {
    long available = account.available(spot.asset());
    long budget = available > Long.MAX_VALUE >> lapses ? Long.MAX_VALUE : available << lapses;
    List<Waiter> chosen = new ArrayList<>();
    Waiter next = waiting.isEmpty() ? null : waiting.first();
    while (next != null) {
      if (next.need() <= available && next.need() <= budget - earmarked) {
        waiting.remove(next);
        earmark(next);
        chosen.add(next);
        next = waiting.higher(next);
      } else {
        next = waiting.higher(next.endOfPriority());
      }
    }
    return chosen;
  }

  private void earmark(Waiter waiter) {
    woken.add(waiter);
    earmarked += waiter.need();
  }

  void remove(Waiter waiter) {
    if (woken.remove(waiter)) {
      earmarked -= waiter.need();
      lapses = 0;
    } else {
      waiting.remove(waiter);
    }
  }

  /** Those woken have found no counterparty yet, and must not keep the others waiting. */
  void lapse() {
    woken.clear();
    earmarked = 0;
    lapses = Math.min(MAX_LAPSES, lapses + 1);
  }

  boolean isEmpty() {
    return waiting.isEmpty() && woken.isEmpty();
  }

  void write(ByteWriter out) {
    spot.account().write(out);
    spot.asset().write(out);
    out.writeLong(lapseMillis)
        .writeByte(lapses)
        .writeList(waiting, Waiter::write)
        .writeList(woken, Waiter::write);
  }

  static Line read(ByteReader in, Book book) {
    Spot spot = new Spot(AccountPath.read(in), Asset.read(in));
    Line line = new Line(spot, book.get(spot.account()));
    line.lapseMillis = in.readLong();
    line.lapses = in.readByte();
    line.waiting.addAll(in.readList(Waiter::read));
    in.readList(Waiter::read).forEach(line::earmark);
    return line;
  }
}
