package org.tidewater.ledger.context;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;

/**
 * The paced walks over one table, and the order of age that they share. Slots differ between
 * replicas, so they cannot go by those. A snapshot stores the walks in the order of their making.
 */
public final class Sweeps {
  private final IntToLongFunction numbers;
  private final List<Sweep> sweeps = new ArrayList<>();

  /** For each slot, the next older and then the next younger. */
  private int[] links = {};

  private int oldest = Rows.NONE;
  private int youngest = Rows.NONE;
  private int underWay;

  /** {@code numbers} gives each slot's row a number above 0, which is greater for a younger one. */
  public Sweeps(IntToLongFunction numbers) {
    this.numbers = numbers;
  }

  /** Its caller starts it and runs it, and this stores it. */
  public Sweep newSweep() {
    sweeps.add(new Sweep(this));
    return sweeps.getLast();
  }

  /** For a row that is younger than all others. */
  public void add(int slot) {
    if (2 * slot >= links.length) {
      links = Arrays.copyOf(links, 4 * slot + 2);
    }
    link(youngest, slot);
    link(slot, Rows.NONE);
  }

  public void remove(int slot) {
    if (isAnyUnderWay()) {
      sweeps.forEach(sweep -> sweep.passOver(slot));
    }
    link(links[2 * slot], after(slot));
  }

  private void link(int first, int second) {
    if (first == Rows.NONE) {
      oldest = second;
    } else {
      links[2 * first + 1] = second;
    }
    if (second == Rows.NONE) {
      youngest = first;
    } else {
      links[2 * second] = first;
    }
  }

  /** Only starts the load of a row's links. */
  public long touch(int slot) {
    return links[2 * slot];
  }

  int oldest() {
    return oldest;
  }

  /** The next younger, or {@link Rows#NONE}. */
  public int after(int slot) {
    return links[2 * slot + 1];
  }

  long numberOf(int slot) {
    return numbers.applyAsLong(slot);
  }

  void countUnderWay(int change) {
    underWay += change;
  }

  public boolean isAnyUnderWay() {
    return underWay > 0;
  }

  public long nextTimerMillis() {
    return isAnyUnderWay()
        ? sweeps.stream().mapToLong(Sweep::nextMillis).min().orElseThrow()
        : Timers.NEVER;
  }

  /** It must follow the section of their table. Earlier releases stored fewer. */
  public Section section(String tag) {
    return Section.flat(
        tag,
        out -> sweeps.forEach(sweep -> sweep.write(out)),
        in ->
            sweeps.stream().takeWhile(_ -> in.remaining() > 0).forEach(sweep -> sweep.restore(in)));
  }
}
