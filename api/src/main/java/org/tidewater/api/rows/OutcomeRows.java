package org.tidewater.api.rows;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Parts;
import org.tidewater.api.text.Times;

/** A run of outcomes as one server-sent event, with a row in each line of its data. */
public final class OutcomeRows {
  private static final String DATA = "data: ";
  private static final int USUAL_ROW_LENGTH = 96;

  private OutcomeRows() {}

  /** There must be at least one. */
  public static String write(List<Outcome> outcomes) {
    Repeats<Instant, String> times = new Repeats<>(Times::format);
    StringBuilder text = new StringBuilder(USUAL_ROW_LENGTH * outcomes.size());
    for (Outcome outcome : outcomes) {
      text.append(DATA).append(outcome.event());
      text.append('\t').append(outcome.reference());
      text.append('\t').append(Words.STATUSES.of(outcome.status()));
      text.append('\t').append(times.convert(outcome.finishedAt()));
      text.append('\t').append(Words.MATCHINGS.of(outcome.matching()));
      if (outcome.parts() != null) {
        text.append('\t').append(Json.MAPPER.writeValueAsString(outcome.parts()));
      }
      text.append('\n');
    }
    return text.append("id: ").append(outcomes.getLast().event()).append("\n\n").toString();
  }

  /** From whole lines of a stream. It skips columns that a later server may add. */
  public static List<Outcome> read(String lines) {
    Repeats<String, Instant> times = new Repeats<>(Times::instant);
    List<Outcome> outcomes = new ArrayList<>();
    for (Cells cells = new Cells(lines); cells.nextRow(); ) {
      String first = cells.next();
      if (first != null && first.startsWith(DATA)) {
        outcomes.add(
            new Outcome(
                Long.parseLong(first, DATA.length(), first.length(), 10),
                requireNonNull(cells.next()),
                requireNonNull(Words.STATUSES.find(cells.next())),
                times.convert(requireNonNull(cells.next())),
                Words.MATCHINGS.find(cells.next()),
                partsIn(cells)));
      }
    }
    return outcomes;
  }

  /** Only a trade that went in parts has that cell. */
  private static @Nullable Parts partsIn(Cells cells) {
    String json = cells.hasCell() ? cells.next() : null;
    return json == null || !json.startsWith("{") ? null : Json.MAPPER.readValue(json, Parts.class);
  }
}
