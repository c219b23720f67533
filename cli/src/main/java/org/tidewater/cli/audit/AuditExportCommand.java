package org.tidewater.cli.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.cli.client.Freshness;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Saves a ledger's hash-chained postings and its balances, for an operator.")
public final class AuditExportCommand extends LedgerCommand {
  @Parameters(paramLabel = "FILE", description = "Written only if the export arrives whole.")
  private Path file = Path.of("");

  @Mixin private Freshness freshness = new Freshness();

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    spareProfile(file);
    try (InputStream export = client.history().auditExport(freshness.consistency()).join()) {
      long bytes = WholeFile.save(file, export::transferTo);
      print(
          Map.of("file", file.toString(), "bytes", bytes, "consistency", freshness.consistency()),
          "wrote " + file + ", " + bytes + " bytes" + freshness.caveat());
    }
    return true;
  }
}
