package org.tidewater.ledger.trade;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.section.Section;

/**
 * Holds every open instruction with a counterparty whose card is revoked. The holds act at once,
 * but no entry places them all: a party takes its own before it does anything, and a sweep does the
 * rest.
 */
final class Revocations {
  /**
   * The parties from {@code nextNumber} to {@code lastNumber} lack its hold, but for those {@code
   * ahead}.
   */
  private record Revocation(int pair, long nextNumber, long lastNumber, NavigableSet<Long> ahead) {
    boolean isOwedBy(PartyRow row) {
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
    int holdsOwedBy(PartyRow row) {
      return open.isEmpty() ? 0 : (int) open.stream().filter(one -> one.isOwedBy(row)).count();
    }
  }

  private final Context context;
  private final Parties parties;
  private final Sweep sweep;
  private final List<Revocation> open = new ArrayList<>();

  Revocations(Context context, Parties parties, Sweep sweep) {
    this.context = context;
    this.parties = parties;
    this.sweep = sweep;
  }

  void holdAllWith(int pair) {
    open.add(new Revocation(pair, 0, parties.arrivals().lastNumber(), new TreeSet<>()));
    sweep.start();
    runTimers();
  }

  /** Returns whether it placed any. No desk may release them. */
  boolean placeHolds(PartyRow row) {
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

  int holdsOwedBy(PartyRow row) {
    return new Stored(open).holdsOwedBy(row);
  }

  /** The same as things are now, for any thread to ask later. */
  ToIntFunction<PartyRow> frozenHoldsOwed() {
    return stored()::holdsOwedBy;
  }

  void runTimers() {
    if (open.isEmpty()) {
      return;
    }
    long before = sweep.nextNumber();
    sweep.run(
        context.nowMillis(),
        slot -> {
          PartyRow row = parties.table().at(slot);
          if (placeHolds(row)) {
            parties.party(row).advance();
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

  Section section() {
    return Section.ofRecord(
        "revocations", Stored.class, this::stored, stored -> open.addAll(stored.open()));
  }
}
