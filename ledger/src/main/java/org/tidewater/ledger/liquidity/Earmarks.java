package org.tidewater.ledger.liquidity;

import static org.tidewater.ledger.liquidity.Seniority.plus;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.BooleanSupplier;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The woken waiters of one line, whose needs are set aside so that the same credit does not start
 * another attempt. An earmark locks nothing, and lapses: a party that was short has sent no EXPECT,
 * and so cannot know whether its counterparty is there.
 */
final class Earmarks {
  /** An earmark that lapses makes way for this many, so a run of absentees is soon crossed. */
  private static final int WIDENING = 4;

  /** An earmark that is used takes back one part in this many of that slack. */
  private static final int NARROWING = 16;

  record Earmark(long line, int slot, long serial, Waiter waiter, long lapseMillis)
      implements Members.Member {
    void write(ByteWriter out) {
      waiter.write(out);
      out.writeLong(lapseMillis);
    }
  }

  static final Comparator<Earmark> OLDEST_FIRST = Comparator.comparingLong(Earmark::serial);

  private final Members<Earmark> woken;
  private final WaitingFacts register;
  private final long line;
  private final NeedsByPriority needs = new NeedsByPriority();

  /** How far the earmarks of one priority may exceed what is left for it. */
  private long slack;

  Earmarks(WaitingFacts register, long line) {
    this.woken = new Members<>(register, OLDEST_FIRST);
    this.register = register;
    this.line = line;
  }

  boolean fits(Waiter waiter, long balance) {
    return waiter.need() <= plus(slack, 1, balance) - needs.at(waiter.priority());
  }

  void add(Waiter waiter, long untilMillis) {
    woken.put(slot -> new Earmark(line, slot, register.nextSerial(), waiter, untilMillis));
    needs.add(waiter);
  }

  /** Sets aside the need of one that is paused, and whose earmark has yet to start. */
  void reserve(Waiter waiter) {
    needs.add(waiter);
  }

  void unreserve(Waiter waiter) {
    needs.remove(waiter);
  }

  boolean remove(Waiter waiter) {
    boolean wasWoken = woken.remove(waiter);
    if (wasWoken) {
      needs.remove(waiter);
    }
    return wasWoken;
  }

  /** A woken waiter has found its counterparty. */
  void used() {
    slack -= Math.ceilDiv(slack, NARROWING);
  }

  /** With nobody woken, what the last absentees taught is out of date. */
  void forgetIfIdle() {
    slack = needs.total() == 0 ? 0 : slack;
  }

  /** Those whose time is up, oldest first, for a step each. The caller removes them. */
  List<Waiter> lapse(long nowMillis, BooleanSupplier step) {
    List<Waiter> lapsed =
        woken.inOrder().stream()
            .takeWhile(earmark -> earmark.lapseMillis() <= nowMillis && step.getAsBoolean())
            .map(Earmark::waiter)
            .toList();
    lapsed.forEach(waiter -> wasted(waiter.need()));
    return lapsed;
  }

  /** So much was set aside, or locked, for a counterparty that did not come. */
  void wasted(long units) {
    slack = plus(slack, WIDENING - 1, units);
  }

  long nextLapseMillis() {
    Earmark oldest = woken.first();
    return oldest == null ? Agenda.NEVER : oldest.lapseMillis();
  }

  NeedsByPriority needs() {
    return needs;
  }

  NavigableSet<Waiter> waiters() {
    return woken.waiters();
  }

  long slack() {
    return slack;
  }

  void restore(ByteReader in) {
    slack = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      add(Waiter.read(in), in.readLong());
    }
  }
}
