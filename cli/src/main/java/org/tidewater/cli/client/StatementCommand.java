package org.tidewater.cli.client;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.StatementRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Statement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "statement",
    description = "Writes an account's opening balances, movements and closing balances.")
public final class StatementCommand extends LedgerCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "An account, a group or @child (default: all that you may see).")
  private @Nullable String account;

  @Option(names = "--asset", paramLabel = "CODE", description = "Only this ISIN or currency.")
  private @Nullable String asset;

  @Mixin private PeriodOptions period = new PeriodOptions();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description =
          "Writes this file, only if the statement arrives whole. It is JSON if its name ends in .json.")
  private @Nullable Path file;

  @Option(
      names = "--day",
      paramLabel = "DATE",
      description = "In place of --from and --to: a business day, by the network's calendar.")
  private @Nullable LocalDate day;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, json, or in ISO 20022 semt017 for securities and camt054 for cash.")
  private Statement.@Nullable Format format;

  @Mixin private Freshness freshness = new Freshness();

  @Override
  protected void checkOptions() {
    period.check(this::misuse);
    if (day != null) {
      refuseIdle("with --day", "--from", "--to");
    }
    if (format != null) {
      refuseIdle("with --format", "--json");
    }
  }

  /** A start that is well spelt may only be waiting for its time to come. */
  @Override
  protected boolean isMiscall(ApiError error) {
    return super.isMiscall(error) && !"from".equals(error.field());
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    boolean asJson =
        printsJson() || String.valueOf(file).toLowerCase(Locale.ROOT).endsWith(".json");
    StatementRequest request =
        new StatementRequest(
            account,
            asset,
            period.from,
            period.to,
            requireNonNullElse(format, asJson ? Statement.Format.JSON : Statement.Format.CSV),
            freshness.consistency(),
            day == null ? null : day.toString());
    download(() -> client.history().statement(request), file);
    return true;
  }
}
