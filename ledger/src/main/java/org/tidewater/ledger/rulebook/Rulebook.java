package org.tidewater.ledger.rulebook;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tolerance;

/**
 * All that a ledger has heard from the depository. It never changes, so any thread may read it.
 *
 * @param calendarEdition 0 if none has been published, and likewise {@code tolerancesEdition}
 */
public record Rulebook(
    BusinessCalendar calendar,
    long calendarEdition,
    List<Tolerance> tolerances,
    long tolerancesEdition,
    InstrumentList instruments) {
  public static final Rulebook UNPUBLISHED =
      new Rulebook(BusinessCalendar.ALWAYS_OPEN, 0, List.of(), 0, InstrumentList.NONE);

  /** The bulletins are by edition. */
  public Rulebook with(SortedMap<Long, Bulletin> bulletins) {
    Rulebook next = this;
    List<Bulletin.Listed> lists = new ArrayList<>();
    for (var one : bulletins.entrySet()) {
      switch (one.getValue()) {
        case BusinessCalendar days ->
            next =
                new Rulebook(
                    days, one.getKey(), next.tolerances, next.tolerancesEdition, instruments);
        case Bulletin.Tolerances(var all) ->
            next =
                new Rulebook(next.calendar, next.calendarEdition, all, one.getKey(), instruments);
        case Bulletin.Listed more -> lists.add(more);
      }
    }
    return new Rulebook(
        next.calendar,
        next.calendarEdition,
        next.tolerances,
        next.tolerancesEdition,
        instruments.with(lists));
  }

  public Tolerance toleranceOf(Asset currency) {
    for (Tolerance one : tolerances) {
      if (one.currency().equals(currency)) {
        return one;
      }
    }
    return Tolerance.usual(currency);
  }

  /** Whether the bulletin would change nothing. */
  public boolean has(Bulletin bulletin) {
    return switch (bulletin) {
      case BusinessCalendar next -> next.equals(calendar);
      case Bulletin.Tolerances(var next) -> next.equals(tolerances);
      case Bulletin.Listed(var more, _) ->
          instruments.isWhole()
              && more.stream().allMatch(one -> one.equals(instruments.find(one.asset())));
    };
  }
}
