package org.tidewater.cli.client;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.SetupFiles;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.server.translate.FileRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    sortOptions = false,
    description = "Opens accounts, books opening positions or makes moves from a CSV file.",
    footer = {
      "",
      "The columns are: account; or account,asset,amount; or reference,from,to,asset,amount.",
      "Running it again is safe, and does only what is not yet done."
    })
public final class LoadCommand extends LedgerCommand {
  enum Kind {
    ACCOUNTS,
    POSITIONS,
    MOVES
  }

  @Parameters(index = "0", paramLabel = "KIND", description = "accounts, positions or moves.")
  private Kind kind = Kind.ACCOUNTS;

  @Parameters(index = "1", paramLabel = "FILE", description = "A CSV file.")
  private Path file = Path.of("");

  @Option(
      names = "--from",
      paramLabel = "ACCOUNT",
      description = "For positions: the account that holds them now.")
  private @Nullable String from;

  @Option(
      names = "--issue",
      description = "For positions at a root, in place of --from: issues them.")
  private boolean issues;

  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "If FILE does not show which it uses.")
  private @Nullable DecimalMark decimalMark;

  @Option(names = "--dry-run", description = "Prints what it has read, and changes nothing.")
  private boolean dryRun;

  private int done;
  private int failed;

  @Override
  protected void checkOptions() {
    if (kind != Kind.POSITIONS) {
      refuseIdle("on " + Json.name(kind), "--from", "--issue");
    } else if (issues == (from != null)) {
      throw misuse("give --from, the account that holds the positions now, or at a root --issue");
    }
    if (kind == Kind.ACCOUNTS) {
      refuseIdle("on accounts", "--decimal-mark");
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    InstrumentList listed =
        InstrumentFile.asList(client.rulebook().allInstruments().join().instruments());
    SetupFiles files = new SetupFiles(new FileRules(listed), decimalMark);
    switch (kind) {
      case ACCOUNTS -> send(files.accounts(file), Function.identity(), client::open);
      case MOVES -> send(files.moves(file), MoveRequest::reference, client::move);
      case POSITIONS -> book(client, files.positions(file, issues ? "issued" : "opening"));
    }
    if (!dryRun) {
      note(done + " done, " + failed + " not done");
    }
    return failed == 0;
  }

  /** A position of zero only opens its account. */
  private void book(LedgerClient client, List<SupplyRequest> all) throws IOException {
    List<SupplyRequest> held =
        all.stream().filter(one -> new BigDecimal(one.amount()).signum() > 0).toList();
    String source = from;
    if (source != null) {
      held = held.stream().filter(one -> !one.account().equals(source)).toList();
      requireFunds(client, source, held);
    }
    send(all.stream().map(SupplyRequest::account).distinct().toList(), one -> one, client::open);
    if (failed > 0) {
      note("no position was booked, since not every account is open");
    } else if (source == null) {
      send(held, one -> one.account() + " " + one.asset(), client::issue);
    } else {
      send(
          held.stream()
              .map(one ->
                  new MoveRequest(
                      one.reference(), source, one.account(), one.asset(), one.amount()))
              .toList(),
          one -> one.to() + " " + one.asset(),
          client::move);
    }
  }

  /** A move that is refused uses up its reference, and then no second run could book it. */
  private static void requireFunds(LedgerClient client, String source, List<SupplyRequest> held)
      throws IOException {
    Map<String, BigDecimal> available = new HashMap<>();
    client
        .balances(BalanceRequest.TOTALS.withAccount(source))
        .join()
        .totals()
        .forEach(one -> available.put(one.asset(), new BigDecimal(one.available())));
    for (var ofAsset : held.stream().collect(groupingBy(SupplyRequest::asset)).entrySet()) {
      BigDecimal has = available.getOrDefault(ofAsset.getKey(), BigDecimal.ZERO);
      BigDecimal needs = sum(ofAsset.getValue().stream());
      if (has.compareTo(needs) < 0) {
        needs = sum(ofAsset.getValue().stream().filter(one -> !isKnown(client, one.reference())));
      }
      if (has.compareTo(needs) < 0) {
        throw new IOException(
            "nothing was loaded: %s has %s %s available, and the positions still to book need %s"
                .formatted(source, has.toPlainString(), ofAsset.getKey(), needs.toPlainString()));
      }
    }
  }

  private static BigDecimal sum(Stream<SupplyRequest> positions) {
    return positions
        .map(one -> new BigDecimal(one.amount()))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static boolean isKnown(LedgerClient client, String reference) {
    try {
      return client.lookUp(reference).join() != null;
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.code() != ErrorCode.UNKNOWN_REFERENCE) {
        throw e;
      }
      return false;
    }
  }

  /** In order. It prints only what was not done, unless all is asked for as JSON. */
  private <I, R> void send(
      List<I> items,
      Function<I, String> name,
      Function<List<I>, CompletableFuture<List<ItemResult<R>>>> call) {
    if (dryRun) {
      items.forEach(item -> print(item, Json.MAPPER.writeValueAsString(item)));
      return;
    }
    List<ItemResult<R>> results = call.apply(items).join();
    for (int place = 0; place < items.size(); place++) {
      ApiError error = results.get(place).error();
      done += error == null ? 1 : 0;
      failed += error == null ? 0 : 1;
      if (error != null || printsJson()) {
        String verdict = error == null ? "" : DocumentText.verdict(error) + ": " + error;
        print(results.get(place), name.apply(items.get(place)) + "  " + verdict);
      }
    }
  }
}
