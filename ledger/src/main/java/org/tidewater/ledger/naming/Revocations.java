package org.tidewater.ledger.naming;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.section.Section;

/**
 * Holds every open instruction with a counterparty whose card is revoked. The holds act at once,
 * but no entry places them all: a party takes its own before it does anything, and a sweep does the
 * rest.
 */
public final class Revocations {
  /**
   * The parties from {@code nextNumber} to {@code lastNumber} lack its hold, but for those {@code
   * ahead}.
   */
  private record Revocation(int pair, long nextNumber, long lastNumber, NavigableSet<Long> ahead) {
    boolean isOwedBy(InstructionRow row) {
      return row.pair() == pair
          && row.number() >= nextNumber
          && row.number() <= lastNumber
          && !ahead.contains(row.number());
    }

    Revocation from(long number) {
      return new Revocation(
          pair, Math.max(nextNumber, number), lastNumber, new TreeSet<>(ahead.tailSet(number)));
    }
  }

  private record Stored(List<Revocation> open) {
    int holdsOwedBy(InstructionRow row) {
      return open.isEmpty() ? 0 : (int) open.stream().filter(one -> one.isOwedBy(row)).count();
    }
  }

  private final Context context;
  private final InstructionTable table;
  private final Driver driver;
  private final Sweep sweep;
  private final List<Revocation> open = new ArrayList<>();

  public Revocations(Context context, InstructionTable table, Driver driver, Sweep sweep) {
    this.context = context;
    this.table = table;
    this.driver = driver;
    this.sweep = sweep;
  }

  void holdAllWith(int pair) {
    open.add(new Revocation(pair, 0, table.lastNumber(), new TreeSet<>()));
    sweep.start();
    runTimers();
  }

  /** Returns whether it placed any. No desk may release them. */
  public boolean placeHolds(InstructionRow row) {
    if (open.isEmpty()) {
      return false;
    }
    boolean hasPlaced = false;
    for (Revocation revocation : open) {
      if (revocation.isOwedBy(row) && !row.isFinished()) {
        revocation.ahead.add(row.number());
        row.setHold(row.hold().heldBy(Subtree.WHOLE));
        hasPlaced = true;
      }
    }
    return hasPlaced;
  }

  public int holdsOwedBy(InstructionRow row) {
    return new Stored(open).holdsOwedBy(row);
  }

  /** The same as things are now, for any thread to ask later. */
  public ToIntFunction<InstructionRow> frozenHoldsOwed() {
    return stored()::holdsOwedBy;
  }

  public void runTimers() {
    if (open.isEmpty()) {
      return;
    }
    long before = sweep.nextNumber();
    sweep.run(
        context.nowMillis(),
        slot -> {
          InstructionRow row = table.at(slot);
          if (placeHolds(row)) {
            driver.advance(row);
          }
        });
    if (!sweep.isUnderWay()) {
      open.clear();
    } else if (sweep.nextNumber() != before) {
      open.replaceAll(one -> one.from(sweep.nextNumber()));
    }
  }

  private Stored stored() {
    return new Stored(open.stream().map(one -> one.from(0)).toList());
  }

  public Section section() {
    return Section.ofRecord(
        "revocations", Stored.class, this::stored, stored -> open.addAll(stored.open()));
  }
}
