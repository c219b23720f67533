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
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What funded instructions keep from lower priorities on one spot, while they pause, rest or ask
 * for an attempt. Unlike an earmark, a lien covers every account of a block, comes back with a
 * refund, and holds back no equal: a trade that keeps failing must not starve its peers.
 */
final class Liens {
  record Lien(long line, int slot, Waiter waiter, long lapseMillis) implements WaitingFacts.Fact {
    void write(ByteWriter out) {
      waiter.write(out.writeLong(lapseMillis));
    }
  }

  static final Comparator<Lien> BY_LAPSE =
      comparingLong(Lien::lapseMillis).thenComparing(Lien::waiter);

  private final Map<Waiter, Lien> byWaiter = new LinkedHashMap<>();
  private final NavigableSet<Lien> byLapse = new TreeSet<>(BY_LAPSE);
  private final NeedsByPriority needs = new NeedsByPriority();
  private final WaitingFacts register;
  private final long line;

  Liens(WaitingFacts register, long line) {
    this.register = register;
    this.line = line;
  }

  void put(Waiter waiter, long lapseMillis) {
    remove(waiter);
    Lien lien = register.add(slot -> new Lien(line, slot, waiter, lapseMillis));
    byWaiter.put(waiter, lien);
    byLapse.add(lien);
    needs.add(waiter);
  }

  void remove(Waiter waiter) {
    Lien lien = byWaiter.remove(waiter);
    if (lien != null) {
      byLapse.remove(lien);
      register.remove(lien);
      needs.remove(waiter);
    }
  }

  long above(int priority) {
    return needs.above(priority);
  }

  /** Those whose time is up, for a step each. The caller removes them. */
  List<Waiter> lapsed(long nowMillis, BooleanSupplier step) {
    return byLapse.stream()
        .takeWhile(lien -> lien.lapseMillis() <= nowMillis && step.getAsBoolean())
        .map(Lien::waiter)
        .toList();
  }

  long nextLapseMillis() {
    return byLapse.isEmpty() ? Agenda.NEVER : byLapse.getFirst().lapseMillis();
  }

  Set<Waiter> waiters() {
    return byWaiter.keySet();
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long lapseMillis = in.readLong();
      put(Waiter.read(in), lapseMillis);
    }
  }
}
