package org.tidewater.cli.rulebook;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Statement;
import org.tidewater.cli.client.LedgerCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fails",
    description =
        "Writes, as CSV, each instruction that missed a business day's cut-off, and whether by your own doing.")
public final class FailsCommand extends LedgerCommand {
  @Option(
      names = "--from",
      paramLabel = "DATE",
      description = "The first business day (default: a week before the last).")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "DATE", description = "The last (default: today).")
  private @Nullable String to;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Writes this file, only if the list arrives whole.")
  private @Nullable Path file;

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Statement.Format format = isGiven("--json") ? Statement.Format.JSON : Statement.Format.CSV;
    download(() -> client.history().fails(from, to, format), file);
    return true;
  }
}
