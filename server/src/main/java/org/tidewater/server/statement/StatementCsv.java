package org.tidewater.server.statement;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Statement;
import org.tidewater.files.csv.Cells;

/** A statement as one table, whose first column says what each row is. */
public final class StatementCsv implements StatementWriter {
  private static final List<String> COLUMNS =
      List.of(
          "row",
          "time",
          "sequence",
          "account",
          "asset",
          "amount",
          "balance",
          "kind",
          "client",
          "reference",
          "hash",
          "parent_position",
          "child_position");

  /** Only where parts have ever been allowed, so that other ledgers' files keep their shape. */
  private static final List<String> OF_PARTS = List.of("settled_quantity", "remaining_quantity");

  private final List<String> columns;
  private final CsvWriter csv;

  public StatementCsv(OutputStream out, boolean mayHaveParts) {
    columns = mayHaveParts ? Stream.concat(COLUMNS.stream(), OF_PARTS.stream()).toList() : COLUMNS;
    csv = CsvWriter.builder().build(out, StandardCharsets.UTF_8);
  }

  @Override
  public void open(Statement.Heading heading, List<Statement.Balance> opening) {
    csv.writeRecord(columns);
    write("start", heading.from(), null, text(heading.account()), heading.asset());
    opening.forEach(held ->
        write(
            "opening",
            heading.from(),
            null,
            text(heading.account()),
            held.asset(),
            null,
            held.balance()));
  }

  @Override
  public void add(Statement.Movement movement) {
    write(
        "movement",
        movement.time(),
        movement.sequence(),
        text(movement.account()),
        movement.asset(),
        movement.amount(),
        movement.balance(),
        movement.kind(),
        text(movement.client()),
        text(movement.reference()),
        movement.hash(),
        movement.parentPosition(),
        movement.childPosition(),
        movement.settledQuantity(),
        movement.remainingQuantity());
  }

  @Override
  public void close(Statement.Heading heading, List<Statement.Balance> closing) throws IOException {
    String account = text(heading.account());
    closing.forEach(
        held -> write("closing", heading.to(), null, account, held.asset(), null, held.balance()));
    String standing =
        heading.consistency() != Consistency.FRESH
            ? Json.name(heading.consistency())
            : heading.provisional() ? "provisional" : "final";
    write("end", heading.to(), null, account, heading.asset(), null, null, standing);
    csv.flush();
  }

  private void write(@Nullable Object... cells) {
    CsvWriter.CsvWriterRecord row = csv.writeRecord();
    for (int column = 0; column < columns.size(); column++) {
      row.writeField(column < cells.length ? Objects.toString(cells[column], "") : "");
    }
    row.endRecord();
  }

  private static String text(@Nullable String text) {
    return text == null ? "" : Cells.text(text);
  }
}
