package org.tidewater.cli.corporate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Terms;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.client.RelativeDeadline;
import org.tidewater.files.instruct.CorporateActionFile;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.server.translate.CorporateViews;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "announce",
    sortOptions = false,
    description = "At the depository: announces a dividend or a coupon, or each row of a CSV file.",
    footer = {
      "",
      "A file has the columns id,type,isin,currency,rate,record_date, and may have",
      "payment_date,ex_date,paying_ledger. Running the command again is safe."
    })
final class AnnounceCommand extends LedgerCommand {
  private static final String[] TERMS = {
    "--type", "--isin", "--currency", "--rate", "--record-date", "--payment-date", "--ex-date"
  };

  @Parameters(
      arity = "0..1",
      paramLabel = "ID",
      description = "Your name for it, of up to 16 characters.")
  private @Nullable String id;

  @Option(names = "--type", paramLabel = "dividend|coupon", description = "Default: dividend.")
  private CorporateAction.Type type = CorporateAction.Type.DIVIDEND;

  @Option(names = "--isin", paramLabel = "ISIN", description = "The security.")
  private String isin = "";

  @Option(names = "--currency", paramLabel = "CODE", description = "Such as USD.")
  private String currency = "";

  @Option(
      names = "--rate",
      paramLabel = "DECIMAL",
      description = "The cash for each share, or for each unit of a face amount.")
  private String rate = "";

  @Option(
      names = "--record-date",
      paramLabel = "WHEN",
      description =
          "A business day, for its last cut-off; a time such as 2030-01-31T17:00:00Z; or from now: 30s, 10m, 2h.")
  private String recordDate = "";

  @Option(
      names = "--payment-date",
      paramLabel = "WHEN",
      description = "A business day, for its opening, or a time (default: the record time).")
  private @Nullable String paymentDate;

  @Option(
      names = "--ex-date",
      paramLabel = "DATE",
      description = "The first trade date that carries no entitlement, for market claims.")
  private @Nullable String exDate;

  @Option(
      names = "--paying-ledger",
      paramLabel = "NAME",
      description = "The depository's child whose account paying-agent has the issuer's cash.")
  private @Nullable String payingLedger;

  @Option(names = "--file", paramLabel = "CSV", description = "In place of ID and its terms.")
  private @Nullable Path file;

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "If the file does not show which it uses.")
  private @Nullable DecimalMark decimalMark;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "If the file does not show which it uses.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Of the file's times that state none, such as Europe/London (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Option(
      names = "--ignore-columns",
      split = ",",
      paramLabel = "TITLE",
      description = "Columns of the file that have no bearing on what is announced.")
  private List<String> ignored = new ArrayList<>();

  @Option(names = "--dry-run", description = "Prints what it has read, and changes nothing.")
  private boolean dryRun;

  @Override
  protected void checkOptions() {
    require((id == null) != (file == null), "give either an ID and its terms, or --file");
    if (file != null) {
      refuseIdle("with --file", TERMS);
      return;
    }
    refuseIdle("without --file", "--decimal-mark", "--date-order", "--zone", "--ignore-columns");
    for (String option :
        List.of("--isin", "--currency", "--rate", "--record-date", "--paying-ledger")) {
      require(isGiven(option), "give " + option);
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Consumer<Terms> check = CorporateViews::check;
    List<Terms> all =
        file == null
            ? List.of(typed(client))
            : new CorporateActionFile(decimalMark, dateOrder, zone, ignored, payingLedger)
                .read(file, check);
    all.forEach(check);
    if (dryRun) {
      all.forEach(terms -> print(terms, ActionText.headline(terms)));
      return true;
    }
    List<CorporateAction> announced = new ArrayList<>();
    for (Terms terms : all) {
      if (announce(client, terms)) {
        announced.add(CorporateActionCommand.find(client, terms.id()));
      }
    }
    if (!announced.isEmpty()) {
      print(
          new CorporateAction.Page(announced, null, Consistency.AS_IT_STANDS),
          ActionText.of(announced));
    }
    if (file != null) {
      note(announced.size() + " announced, " + (all.size() - announced.size()) + " not");
    }
    return announced.size() == all.size();
  }

  /** One row's refusal, or its wait for a second person, does not stop the others. */
  private boolean announce(LedgerClient client, Terms terms) {
    try {
      client.corporateActions().announce(terms).join();
      return true;
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (file == null || error == null || error.retry()) {
        throw e;
      }
      note(terms.id() + ": " + error);
      return false;
    }
  }

  private Terms typed(LedgerClient client) {
    String name = requireNonNull(id);
    RelativeDeadline term = RelativeDeadline.parse(recordDate);
    String record = recordDate;
    if (term != null) {
      // A second run keeps the first one's time, or it would conflict with itself.
      record =
          client
              .corporateActions()
              .find(name, Consistency.FRESH)
              .thenApply(earlier -> earlier.terms().recordDate())
              .exceptionally(_ -> term.from(Instant.now()).toString())
              .join();
    }
    return new Terms(name, type, isin, currency, rate, record, paymentDate, exDate, payingLedger);
  }
}
