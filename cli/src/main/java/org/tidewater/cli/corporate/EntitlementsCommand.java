package org.tidewater.cli.corporate;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.CorporateAction.Entitlement;
import org.tidewater.api.json.CorporateAction.Entitlements;
import org.tidewater.api.json.Json;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.Freshness;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "entitlements",
    description = "Shows what each account held at the record time, and is paid for it.")
final class EntitlementsCommand extends LedgerCommand {
  private static final List<String> COLUMNS =
      List.of("account", "status", "position", "proceeds", "fraction");

  @Parameters(paramLabel = "ID", description = CorporateActionCommand.ID)
  private String id = "";

  @Option(names = "--account", paramLabel = "PATH", description = "Only this account or group.")
  private @Nullable String account;

  @Option(names = "--out", paramLabel = "CSV", description = "Writes them to this file instead.")
  private @Nullable Path out;

  @Mixin private Freshness freshness = new Freshness();

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (out != null) {
      refuseIdle("with --out", "--json");
      spareProfile(out);
      note("wrote " + out + ", " + WholeFile.save(out, bytes -> write(client, bytes)) + " bytes");
      return true;
    }
    List<Entitlement> all = new ArrayList<>();
    Entitlements last = readAll(client, all::add);
    List<String> headings = COLUMNS.stream().map(title -> title.toUpperCase(Locale.ROOT)).toList();
    print(
        new Entitlements(last.terms(), last.unconfirmed(), all, null, last.consistency()),
        ActionText.headline(last.terms())
            + "\n"
            + (all.isEmpty()
                ? "No account here has a position."
                : DocumentText.table(
                    headings, all.stream().map(EntitlementsCommand::cells).toList(), 2))
            + ActionText.caveat(last.terms(), last.unconfirmed())
            + freshness.caveat());
    return true;
  }

  /** A page at a time, since a ledger may have millions of holders. */
  private void write(LedgerClient client, OutputStream bytes) throws IOException {
    // Not closed, since that would close the caller's stream.
    CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes);
    csv.writeRecord(COLUMNS);
    Entitlements last = readAll(client, row -> csv.writeRecord(cells(row)));
    csv.flush();
    if (last.unconfirmed() != null) {
      note(ActionText.caveat(last.terms(), true).strip());
    }
  }

  /** Returns the last page. */
  private Entitlements readAll(LedgerClient client, Consumer<Entitlement> action) {
    Entitlements page;
    String cursor = null;
    do {
      page =
          client
              .corporateActions()
              .entitlements(id, account, cursor, freshness.consistency())
              .join();
      page.entitlements().forEach(action);
      cursor = page.next();
    } while (cursor != null);
    return page;
  }

  private static List<String> cells(Entitlement row) {
    return List.of(
        row.account(), Json.name(row.status()), row.position(), row.proceeds(), row.fraction());
  }
}
