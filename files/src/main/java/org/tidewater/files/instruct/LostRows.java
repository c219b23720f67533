package org.tidewater.files.instruct;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Loss;
import org.tidewater.api.json.Parts;
import org.tidewater.files.Shares;

/** A CSV file that instructs anew what a ledger has ended as lost. */
public final class LostRows {
  /** The old reference stays used. The new one is always the same, so that no row acts twice. */
  private static final String ANEW = "-anew";

  private static final int LONGEST_REFERENCE = 128;

  private static final List<InstructionField> FIELDS =
      Stream.of(InstructionField.values())
          .filter(field -> field.form() != InstructionField.Form.ALLOCATIONS)
          .filter(field ->
              field != InstructionField.ALLEGEMENT && field != InstructionField.REALLOCATION)
          .toList();

  private static final String UNFIT =
      "its cash accounts do not pair with its securities accounts, so instruct it by itself";

  private static final String PRICED_BY_PARTS =
      ", at the price of those parts, since the matched amount was lost";

  /** An instruction as it had stood, and what its desk must know before it sends it anew. */
  public record Lost(InstructionRequest terms, String note) {
    /** It is held unless the books know that its desk still wanted it to settle. */
    public static Lost of(InstructionState state, Loss latest) {
      String note;
      if (state.settledOtherwise() != null) {
        note = "held: an amendment of it has settled, so delete this row";
      } else if (isFromEarlierLoss(state, latest)) {
        note = "held: it ended in an earlier loss, so you may have replaced or dropped it";
      } else if (state.cancelRequested()) {
        note = "held: you had asked to cancel it";
      } else {
        note = state.held() ? "held, as it was" : "";
      }
      InstructionRequest terms =
          requireNonNull(state.instruction())
              .with(InstructionField.PRIORITY, state.priority())
              .with(InstructionField.HOLD, note.isEmpty() ? null : Boolean.TRUE);
      Parts parts = state.parts();
      return parts == null
          ? new Lost(terms, note)
          : new Lost(
              parts.anew(terms),
              "the rest, after "
                  + parts.settledQuantity()
                  + " settled"
                  + (parts.remainingAmount() == null ? PRICED_BY_PARTS : "")
                  + (note.isEmpty() ? "" : "; " + note));
    }
  }

  private LostRows() {}

  public static boolean isFromEarlierLoss(InstructionState state, Loss latest) {
    Instant ended = requireNonNull(state.finishedAt());
    return !ended.isAfter(latest.from()) && ended.isBefore(latest.until());
  }

  /** The reference under which this one is instructed anew. */
  public static String anew(String reference) {
    if (reference.length() + ANEW.length() <= LONGEST_REFERENCE) {
      return reference + ANEW;
    }
    String end = "-" + UUID.nameUUIDFromBytes(reference.getBytes(UTF_8)) + ANEW;
    return reference.substring(0, LONGEST_REFERENCE - end.length()) + end;
  }

  public static void write(List<Lost> lost, OutputStream bytes) throws IOException {
    // Not closed, since that would close the caller's stream.
    CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes);
    out.writeRecord(
        Stream.concat(
                FIELDS.stream().map(InstructionField::title),
                Stream.of(Column.BLOCK.title(), "note"))
            .toList());
    for (Lost one : lost) {
      InstructionRequest old = one.terms();
      // Always stated, since a column for common ids makes a sale go by name unless it says not.
      InstructionRequest anew =
          old.with(InstructionField.REFERENCE, anew(old.reference()))
              // As in a worksheet, this tells the reader that the cells are guarded.
              .with(InstructionField.AMENDMENT, 0)
              .with(InstructionField.BY_NAME, old.goesByName());
      if (old.securitiesAllocations() == null && old.cashAllocations() == null) {
        out.writeRecord(cells(anew, "", one.note()));
        continue;
      }
      List<InstructionRequest> rows = rowsOfBlock(anew);
      rows.forEach(row -> out.writeRecord(cells(row, "true", one.note())));
      if (rows.isEmpty()) {
        // With no account the file is refused, which is better than a row that is missing.
        InstructionRequest bare =
            anew.with(InstructionField.SECURITIES_ACCOUNT, null)
                .with(InstructionField.CASH_ACCOUNT, null);
        out.writeRecord(cells(bare, "", UNFIT));
      }
    }
    out.flush();
  }

  /** Empty if rows cannot say it, since each needs a securities account of its own. */
  private static List<InstructionRequest> rowsOfBlock(InstructionRequest block) {
    List<Share> securities =
        shares(block.securitiesAllocations(), block.securitiesAccount(), block.quantity());
    List<Share> paid = shares(block.cashAllocations(), block.cashAccount(), block.amount());
    List<Share> cash =
        paid.size() == 1 && securities.size() > 1
            ? Shares.spread(paid.getFirst(), securities)
            : paid;
    if (!paid.isEmpty() && !securities.isEmpty() && cash.size() != securities.size()) {
      return List.of();
    }
    return IntStream.range(0, Math.max(securities.size(), cash.size()))
        .mapToObj(place -> {
          InstructionRequest row =
              place == 0 ? block : block.with(InstructionField.ACCRUED_INTEREST, null);
          if (!securities.isEmpty()) {
            row =
                row.with(InstructionField.SECURITIES_ACCOUNT, securities.get(place).account())
                    .with(InstructionField.QUANTITY, securities.get(place).amount());
          }
          return cash.isEmpty()
              ? row
              : row.with(InstructionField.CASH_ACCOUNT, cash.get(place).account())
                  .with(InstructionField.AMOUNT, cash.get(place).amount());
        })
        .toList();
  }

  private static List<Share> shares(
      @Nullable List<Share> allocations, @Nullable String account, @Nullable String total) {
    if (allocations != null) {
      return allocations;
    }
    return total == null ? List.of() : List.of(new Share(requireNonNull(account), total));
  }

  private static List<String> cells(InstructionRequest row, String block, String note) {
    return Stream.concat(
            FIELDS.stream().map(field -> Worksheets.cell(field, row)), Stream.of(block, note))
        .toList();
  }
}
