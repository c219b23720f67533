package org.tidewater.cli.rulebook;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.InstrumentFile;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "instruments",
    description = {
      "Shows the securities that the depository has listed. There, an operator lists more.",
      "From the first listing on, every ledger refuses an ISIN that is neither listed nor already in issue."
    })
public final class InstrumentsCommand extends ProcedureCommand {
  @Parameters(arity = "0..1", paramLabel = "ISIN", description = "Only this one.")
  private @Nullable String isin;

  @Option(
      names = "--kind",
      paramLabel = "units|face_amount",
      description = "Lists ISIN, with quantities of this kind.")
  private ListedInstrument.@Nullable Kind kind;

  @Option(
      names = "--decimals",
      paramLabel = "0-9",
      description = "Of its quantities. They can never be changed.")
  private @Nullable Integer decimals;

  @Option(
      names = "--add",
      paramLabel = "CSV",
      description = "Lists each row of isin,kind,decimals.")
  private @Nullable Path additions;

  @Option(names = "--out", paramLabel = "CSV", description = "Writes the list in that form.")
  private @Nullable Path out;

  @Override
  protected void checkOptions() {
    require(
        (kind == null) == (decimals == null) && (kind == null || isin != null),
        "to list an instrument, give its ISIN, --kind and --decimals");
    require(additions == null || isin == null, "give an ISIN or --add, and not both");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (isin != null && kind != null && decimals != null) {
      client.rulebook().list(List.of(new ListedInstrument(isin, kind, decimals))).join();
    } else if (additions != null) {
      new ListPublisher(client).publish(InstrumentFile.read(additions));
    }
    ListedInstrument.Page found =
        isin != null
            ? client.rulebook().instrument(isin).join()
            : client.rulebook().allInstruments().join();
    if (out != null) {
      refuseIdle("with --out", "--json");
      spareProfile(out);
      WholeFile.save(out, bytes -> InstrumentFile.write(found.instruments(), bytes));
      note(found.instruments().size() + " listed; see " + out);
    } else {
      print(found, text(found));
    }
    return !found.enforced() || !found.instruments().isEmpty();
  }

  private String text(ListedInstrument.Page found) {
    if (!found.enforced()) {
      return "Nothing is listed here. A bank is sent no list; elsewhere any ISIN passes, in whole units.";
    }
    return found.instruments().isEmpty()
        ? isin + " is not listed."
        : DocumentText.table(
            List.of("ISIN", "KIND", "DECIMALS"),
            found.instruments().stream().map(InstrumentFile::cells).toList(),
            2);
  }
}
