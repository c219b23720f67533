package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.Waiting;
import tools.jackson.databind.JsonNode;

/** The API's documents as a person reads them. */
public final class DocumentText {
  private static final Set<String> IN_HEADLINE =
      Set.of("reference", "status", "cancel_requested", "waiting", "consistency", "near_miss");

  /** The terms keep these as they were sent, whatever a control has made of them since. */
  private static final Set<String> CHANGEABLE_TERMS = Set.of("hold", "priority");

  private DocumentText() {}

  /** A ticket comes last, so that a shell can cut it out. */
  static String of(Receipt receipt) {
    return receipt.reference()
        + "  "
        + Json.name(receipt.status())
        + matching(receipt.status(), receipt.matching())
        + (receipt.created() ? "" : "  (sent before)")
        + (receipt.ticket() == null ? "" : "  ticket " + receipt.ticket());
  }

  static String of(FileReport.Line line) {
    if (line.status() != null) {
      return of(
          new Receipt(
              line.reference(),
              line.status(),
              line.created(),
              line.ticket(),
              null,
              line.matching()));
    }
    ApiError error = line.error();
    return line.reference()
        + (error == null
            ? "  would be accepted"
            : "  " + verdict(error) + ": row " + line.row() + ", " + error);
  }

  static String verdict(ApiError error) {
    if (error.code() == ErrorCode.AWAITING_APPROVAL) {
      return "waits";
    }
    return error.isInDoubt() ? "in doubt" : error.retry() ? "not taken, send again" : "refused";
  }

  static String of(Outcome outcome) {
    return outcome.event()
        + "  "
        + outcome.finishedAt()
        + "  "
        + outcome.reference()
        + "  "
        + Json.name(outcome.status())
        + matching(outcome.status(), outcome.matching())
        + (outcome.parts() == null ? "" : "  " + outcome.parts().text(outcome.status()));
  }

  static String status(InstructionState state) {
    return (state.pauseEnd() != null ? "paused" : Json.name(state.status()))
        + matching(state.status(), state.matching());
  }

  /** What has settled has matched. */
  private static String matching(InstructionStatus status, @Nullable Matching matching) {
    return matching == null
            || status == InstructionStatus.SETTLED
            || status == InstructionStatus.PARTLY_SETTLED
        ? ""
        : " " + Json.name(matching);
  }

  static String legs(InstructionRequest terms) {
    return Stream.of(leg(terms.quantity(), terms.isin()), leg(terms.amount(), terms.currency()))
        .flatMap(Optional::stream)
        .collect(joining(" for ", Json.name(terms.side()) + " ", ""));
  }

  private static Optional<String> leg(@Nullable String amount, @Nullable String asset) {
    return Optional.ofNullable(asset).map(code -> amount + " " + code);
  }

  static String headline(InstructionState state) {
    Waiting waiting = state.waiting();
    return state.reference()
        + "  "
        + status(state)
        + (waiting == null ? meaning(state) : "  " + waiting.text());
  }

  /** The headline, and under it every other field. */
  static String of(InstructionState state) {
    StringBuilder text = new StringBuilder(headline(state));
    addFields(text, Json.MAPPER.valueToTree(state), Set.of());
    if (state.consistency() == Consistency.AS_IT_STANDS) {
      addField(text, "consistency", Json.name(state.consistency()));
    }
    return text.toString();
  }

  public static String table(List<String> headings, List<List<String>> rows, int textColumns) {
    return table(Stream.concat(Stream.of(headings), rows.stream()).toList(), textColumns);
  }

  /** Aligns columns: the first {@code textColumns} to the left, and the rest to the right. */
  public static String table(List<List<String>> rows, int textColumns) {
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(column ->
                rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        String padding = " ".repeat(widths[column] - cell.length());
        line.append(column < textColumns ? cell + padding : padding + cell).append("  ");
      }
      lines.add(line.toString().stripTrailing());
    }
    return String.join("\n", lines);
  }

  private static void addFields(StringBuilder text, JsonNode object, Set<String> firstTerms) {
    object.forEachEntry((name, value) -> {
      if (IN_HEADLINE.contains(name) || (value.isBoolean() && !value.asBoolean())) {
        return;
      }
      if (value.isObject()) {
        if (!name.equals("timeline") && !name.equals("parts")) {
          addField(text, "kind", name);
        }
        addFields(text, value, CHANGEABLE_TERMS);
      } else if (name.equals("settled")) {
        value.forEach(part ->
            addField(
                text,
                "settled_part",
                "%s for %s at %s"
                    .formatted(
                        part.path("quantity").asString(),
                        part.path("amount").asString(),
                        part.path("settled_at").asString())));
      } else if (name.equals("claim_due")) {
        value.forEach(claim ->
            addField(
                text,
                name,
                "%s %s %s %s of %s%s"
                    .formatted(
                        claim.path("account").asString(),
                        claim.path("owes").asBoolean() ? "owes" : "is owed",
                        claim.path("amount").asString(),
                        claim.path("currency").asString(),
                        claim.path("corporate_action").asString(),
                        claim.path("in_doubt").asBoolean(false) ? ", in doubt" : "")));
      } else if (value.isArray()) {
        value.forEach(share ->
            addField(
                text,
                name,
                share.path("account").asString() + " " + share.path("amount").asString()));
      } else {
        addField(
            text, firstTerms.contains(name) ? name + "_as_instructed" : name, value.asString());
      }
    });
  }

  private static void addField(StringBuilder text, String name, String value) {
    text.append(String.format("\n  %-23s %s", name, value));
  }

  private static String meaning(InstructionState state) {
    return switch (state.status()) {
      case PARTLY_SETTLED -> ": " + requireNonNull(state.parts()).text(state.status());
      case HELD, SCHEDULED, SHORT, PENDING, LOCKED, OVERDUE, SETTLED -> "";
      case LOST -> ": it was open when the ledger lost work, and has moved nothing in these books";
      case IRREGULAR -> ": only one leg was booked, because another party broke the protocol";
      case EXPIRED, CANCELLED -> ": this side has paid nothing";
    };
  }
}
