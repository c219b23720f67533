package org.tidewater.ledger.listing;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Cursor;
import org.tidewater.ledger.view.OpenInstructions.Place;
import org.tidewater.ledger.view.OpenInstructions.Row;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.ledger.view.OpenInstructions.Urgency;

/**
 * Picks the page of open instructions that follows a {@link Cursor}. One that is offered for every
 * page is listed exactly once, whatever its stage is each time.
 */
final class PagePicker {

  private final Cursor cursor;
  private final int limit;
  private final int urgentRoom;
  private final Set<Long> marks;
  private final Shortlist<Urgency, Row> byUrgency;
  private final Shortlist<Place, Row> byPlace;

  PagePicker(Cursor cursor, int limit) {
    this.cursor = cursor;
    this.limit = Math.max(1, limit);
    marks = new LinkedHashSet<>(cursor.urgent());
    urgentRoom = Math.min(this.limit, Cursor.MAX_URGENT - marks.size());
    byUrgency = new Shortlist<>(null, urgentRoom);
    // One more than can fit, which shows whether there is another page.
    byPlace = new Shortlist<>(cursor.after(), this.limit + 1);
  }

  void offer(Urgency rank, Supplier<Instruction> view) {
    Place place = rank.place();
    boolean urgent = urgentRoom > 0 && byUrgency.wants(rank);
    if ((urgent || byPlace.wants(place)) && (marks.isEmpty() || !marks.contains(place.mark()))) {
      Row row = new Row(rank, view.get());
      byPlace.offer(place, () -> row);
      if (urgent) {
        byUrgency.offer(rank, () -> row);
      }
    }
  }

  /** Call it once, after the last offer. */
  OpenInstructions page(Map<Stage, Integer> counts, int carried) {
    List<Row> rows = new ArrayList<>();
    Map<Place, Row> rest = byPlace.page();
    int weight = 0;
    for (Row row : byUrgency.page().values()) {
      if (weight >= limit) {
        break;
      }
      rows.add(row);
      weight += row.instruction().order().weight();
      marks.add(row.place().mark());
      rest.remove(row.place());
    }
    Place after = cursor.after();
    Cursor next = null;
    for (Row row : rest.values()) {
      if (weight >= limit) {
        next = new Cursor(List.copyOf(marks), after);
        break;
      }
      rows.add(row);
      weight += row.instruction().order().weight();
      after = row.place();
    }
    rows.sort(Row.ORDER);
    return new OpenInstructions(rows, counts, carried, next);
  }
}
