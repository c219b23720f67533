package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.files.Shares;

/** A CSV file that instructs anew what a ledger has ended as lost. */
public final class LostRows {
  /** The old reference stays used. The new one is always the same, so that no row acts twice. */
  private static final String ANEW = "-anew";

  private static final List<InstructionField> FIELDS =
      Stream.of(InstructionField.values())
          .filter(field -> field.form() != InstructionField.Form.ALLOCATIONS)
          .filter(field -> field != InstructionField.ALLEGEMENT)
          .filter(field -> field != InstructionField.AMENDMENT)
          .toList();

  private static final String UNFIT =
      "its cash accounts do not pair with its securities accounts, so instruct it by itself";

  private LostRows() {}

  public static void write(List<InstructionRequest> lost, OutputStream bytes) throws IOException {
    // Not closed, since that would close the caller's stream.
    CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes);
    out.writeRecord(
        Stream.concat(
                FIELDS.stream().map(InstructionField::title),
                Stream.of(Column.BLOCK.title(), "note"))
            .toList());
    for (InstructionRequest old : lost) {
      // Always stated, since a column for common ids makes a sale go by name unless it says not.
      InstructionRequest anew =
          old.with(InstructionField.REFERENCE, old.reference() + ANEW)
              .with(InstructionField.BY_NAME, old.goesByName());
      if (old.securitiesAllocations() == null && old.cashAllocations() == null) {
        out.writeRecord(cells(anew, "", ""));
        continue;
      }
      List<InstructionRequest> rows = rowsOfBlock(anew);
      rows.forEach(row -> out.writeRecord(cells(row, "true", "")));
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
