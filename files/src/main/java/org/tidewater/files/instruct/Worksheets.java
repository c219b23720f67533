package org.tidewater.files.instruct;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.files.csv.Cells;

/** CSV files of what has not matched, which a desk completes or corrects and then sends back. */
public final class Worksheets {
  private Worksheets() {}

  /** Each row accepts an allegement, once it is given an account. */
  public static void writeAllegements(List<Allegement> allegements, OutputStream bytes)
      throws IOException {
    write(
        allegements.stream()
            .map(one ->
                cells(one.acceptance(Allegement.usualReference(one.id()), null), one.warning())),
        bytes);
  }

  /** Each row is the next amendment of an instruction. */
  public static void writeUnmatched(List<InstructionState> unmatched, OutputStream bytes)
      throws IOException {
    write(unmatched.stream().map(Worksheets::amendment), bytes);
  }

  /**
   * A block's row has no account, since one would stand for all its allocations. So it is refused.
   */
  private static List<String> amendment(InstructionState state) {
    InstructionRequest next = state.nextAmendment();
    String differences = state.nearMiss() == null ? "" : state.nearMiss().text();
    if (next.securitiesAllocations() == null && next.cashAllocations() == null) {
      return cells(next, differences);
    }
    return cells(
        next.with(InstructionField.SECURITIES_ACCOUNT, null)
            .with(InstructionField.CASH_ACCOUNT, null),
        (differences + " (a block: correct it with amend, which keeps its allocations)").strip());
  }

  private static void write(Stream<List<String>> rows, OutputStream bytes) throws IOException {
    // Not closed, since that would close the caller's stream.
    CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes);
    out.writeRecord(
        Stream.concat(fields().map(InstructionField::title), Stream.of("differences")).toList());
    rows.forEach(out::writeRecord);
    out.flush();
  }

  private static List<String> cells(InstructionRequest request, String differences) {
    return Stream.concat(
            fields().map(field -> cell(field, request)), Stream.of(Cells.text(differences)))
        .toList();
  }

  static String cell(InstructionField field, InstructionRequest request) {
    String text = Objects.toString(field.textOf(request), "");
    return field == InstructionField.COMMON_ID ? CommonIds.toCell(text) : Cells.text(text);
  }

  private static Stream<InstructionField> fields() {
    return Stream.of(InstructionField.values())
        .filter(field -> field.form() != InstructionField.Form.ALLOCATIONS)
        .filter(field -> field != InstructionField.REALLOCATION)
        .filter(field -> field != InstructionField.TICKET && field != InstructionField.INTERNAL);
  }
}
