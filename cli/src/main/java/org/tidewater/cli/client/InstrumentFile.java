package org.tidewater.cli.client;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Asset;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.RulebookViews;

/** A list of instruments as CSV. */
public final class InstrumentFile {
  private static final CsvTable TABLE = CsvTable.of("isin", "kind", "decimals");

  private InstrumentFile() {}

  /** The whole file is checked first, so that a bad row lists nothing. */
  public static List<ListedInstrument> read(Path file) throws IOException {
    Map<String, ListedInstrument> all = new LinkedHashMap<>();
    TABLE.read(
        file,
        row -> {
          ListedInstrument one = read(row);
          if (all.put(one.isin(), one) != null) {
            throw row.problem("isin", "is in an earlier row too");
          }
        });
    return List.copyOf(all.values());
  }

  private static ListedInstrument read(CsvRow row) {
    Asset isin = row.parse("isin", AssetCodes::isin);
    ListedInstrument.Kind kind =
        row.parse(
            "kind",
            text ->
                Request.constant(
                    text.toLowerCase(Locale.ROOT).replace(' ', '_'),
                    ListedInstrument.Kind.values()));
    int decimals = Math.clamp(row.wholeNumber("decimals"), 0, Integer.MAX_VALUE);
    var _ =
        row.parse(
            "decimals",
            _ ->
                new Instrument(
                    isin.withDecimals(decimals), kind == ListedInstrument.Kind.FACE_AMOUNT));
    return new ListedInstrument(isin.code(), kind, decimals);
  }

  static InstrumentList asList(List<ListedInstrument> all) {
    return InstrumentList.NONE.with(
        all.stream()
            .gather(Gatherers.windowFixed(Bulletin.MOST_ITEMS))
            .map(RulebookViews::listed)
            .toList());
  }

  static InstrumentList readAsList(Path file) {
    try {
      return asList(read(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void write(List<ListedInstrument> instruments, OutputStream bytes)
      throws IOException {
    CsvWriter out = CsvWriter.builder().build(bytes);
    out.writeRecord(TABLE.columns());
    instruments.forEach(one -> out.writeRecord(cells(one)));
    out.flush();
  }

  public static List<String> cells(ListedInstrument one) {
    return List.of(one.isin(), Json.name(one.kind()), one.decimals().toString());
  }
}
