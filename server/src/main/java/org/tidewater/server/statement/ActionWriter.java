package org.tidewater.server.statement;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.RecordedAction;
import org.tidewater.api.json.SettlementFail;
import org.tidewater.files.csv.Cells;
import org.tidewater.ledger.posting.Action;
import org.tidewater.ledger.posting.JournalLine;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationFeature;

/** Writes actions or fails, in constant memory. {@code source} gives them to its argument. */
public final class ActionWriter {
  private ActionWriter() {}

  public static RecordedAction view(JournalLine.Acted acted) {
    Action action = acted.action();
    return new RecordedAction(
        Instant.ofEpochMilli(acted.timeMillis()),
        (action.actor().fromFile() ? "file:" : "") + action.actor().name(),
        Json.name(action.verb()),
        Objects.toString(action.client(), null),
        action.subject(),
        action.detail());
  }

  public static void writeCsv(Consumer<Consumer<JournalLine.Acted>> source, OutputStream bytes)
      throws IOException {
    CsvWriter out = CsvWriter.builder().build(bytes);
    out.writeRecord("time", "actor", "action", "client", "subject", "detail");
    source.accept(acted -> {
      RecordedAction row = view(acted);
      out.writeRecord(
          row.time().toString(),
          row.actor(),
          row.action(),
          row.client(),
          Cells.text(row.subject()),
          Cells.text(row.detail()));
    });
    out.flush();
  }

  /** The last column is there only if it has something, for programs that know the first twelve. */
  public static void writeFailsCsv(Consumer<Consumer<SettlementFail>> source, OutputStream bytes)
      throws IOException {
    List<String> titles =
        List.of(
            "date,client,reference,settlement_date,own,cause,side,isin,quantity,currency,amount,counterparty,settled_quantity"
                .split(",", -1));
    boolean[] hasParts = {false};
    source.accept(row -> hasParts[0] |= row.settledQuantity() != null);
    int columns = titles.size() - (hasParts[0] ? 0 : 1);
    CsvWriter out = CsvWriter.builder().build(bytes);
    out.writeRecord(titles.subList(0, columns));
    source.accept(row ->
        out.writeRecord(
            Arrays.asList(
                    row.date(),
                    row.client(),
                    Cells.text(row.reference()),
                    row.settlementDate(),
                    String.valueOf(row.own()),
                    Json.name(row.cause()),
                    Json.name(row.side()),
                    row.isin(),
                    row.quantity(),
                    row.currency(),
                    row.amount(),
                    Cells.text(row.counterparty()),
                    row.settledQuantity())
                .subList(0, columns)));
    out.flush();
  }

  public static <T> void writeJson(
      String name, Consumer<Consumer<T>> source, Function<T, ?> view, OutputStream bytes) {
    // Not closed, since that would end the document even after a failure.
    JsonGenerator out =
        Json.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(bytes);
    out.writeStartObject().writeArrayPropertyStart(name);
    source.accept(one -> out.writePOJO(view.apply(one)));
    out.writeEndArray().writeEndObject().writeRaw('\n').flush();
  }
}
