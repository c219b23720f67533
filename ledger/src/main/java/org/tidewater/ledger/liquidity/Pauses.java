package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The waiters of one line that are funded, and sit out the pause that {@link PauseDraw} drew. */
final class Pauses {
  record Pause(long line, int slot, Waiter waiter, long endMillis) implements WaitingFacts.Fact {
    void write(ByteWriter out) {
      waiter.write(out.writeLong(endMillis));
    }
  }

  static final Comparator<Pause> BY_END =
      comparingLong(Pause::endMillis).thenComparing(Pause::waiter);

  private final Map<Waiter, Pause> byWaiter = new LinkedHashMap<>();
  private final NavigableSet<Pause> byEnd = new TreeSet<>(BY_END);
  private final WaitingFacts register;
  private final long line;

  Pauses(WaitingFacts register, long line) {
    this.register = register;
    this.line = line;
  }

  void add(Waiter waiter, long endMillis) {
    remove(waiter);
    Pause pause = register.add(slot -> new Pause(line, slot, waiter, endMillis));
    byWaiter.put(waiter, pause);
    byEnd.add(pause);
  }

  boolean remove(Waiter waiter) {
    Pause pause = byWaiter.remove(waiter);
    if (pause != null) {
      byEnd.remove(pause);
      register.remove(pause);
    }
    return pause != null;
  }

  /** Gives a new end to each that would last past the limit. */
  void shorten(long limitMillis, LongSupplier endWithinLimit, BooleanSupplier step) {
    while (!byEnd.isEmpty() && byEnd.getLast().endMillis() > limitMillis && step.getAsBoolean()) {
      add(byEnd.getLast().waiter(), endWithinLimit.getAsLong());
    }
  }

  /** Those whose time is up, for a step each. The caller removes them. */
  List<Waiter> ended(long nowMillis, BooleanSupplier step) {
    return byEnd.stream()
        .takeWhile(pause -> pause.endMillis() <= nowMillis && step.getAsBoolean())
        .map(Pause::waiter)
        .toList();
  }

  long nextEndMillis() {
    return byEnd.isEmpty() ? Agenda.NEVER : byEnd.getFirst().endMillis();
  }

  Set<Waiter> waiters() {
    return byWaiter.keySet();
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long endMillis = in.readLong();
      add(Waiter.read(in), endMillis);
    }
  }
}
