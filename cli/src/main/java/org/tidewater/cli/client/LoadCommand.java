package org.tidewater.cli.client;

import java.util.ArrayList;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Receipt;
import static java.util.stream.Collectors.toSet;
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

  @Option(
      names = "--ignore-columns",
      split = ",",
      paramLabel = "TITLE",
      description = "Columns of the file that have no bearing on what is booked.")
  private List<String> ignored = new ArrayList<>();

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
    SetupFiles files = new SetupFiles(new FileRules(listed), decimalMark, ignored, new AliasBook(client));
    switch (kind) {
      case ACCOUNTS -> send(files.accounts(file), Function.identity(), client::open);
      case MOVES -> send(files.moves(file), MoveRequest::reference, client::move);
      case POSITIONS -> book(client, files.positions(file, prefix()));
    }
    if (!dryRun) {
      note(done + " done, " + failed + " not done");
    }
    return failed == 0;
  }

  private String prefix() {
    return issues ? "issued" : "opening";
  }

  /** A position of zero only opens its account. */
  private void book(LedgerClient client, List<SupplyRequest> all) throws IOException {
    String source = from;
    List<SupplyRequest> held =
        all.stream()
            .filter(one -> new BigDecimal(one.amount()).signum() > 0)
            .filter(one -> !one.account().equals(source))
            .toList();
    if (source != null) {
      requireFunds(client, source, held);
    }
    send(all.stream().map(SupplyRequest::account).distinct().toList(), one -> one, client::open);
    if (failed > 0) {
      note("no position was booked, since not every account is open");
    } else if (source == null) {
      send(held, one -> one.account() + " " + one.asset(), client::issue);
    } else {
      send(
          held.stream().map(one -> moveOf(one, source)).toList(),
          one -> one.to() + " " + one.asset(),
          moves -> tryAgain(client, moves, client.move(moves).join()));
    }
  }

  private static MoveRequest moveOf(SupplyRequest one, String source) {
    return new MoveRequest(one.reference(), source, one.account(), one.asset(), one.amount(), true);
  }

  /**
   * An earlier run's refusal stands under a position's own reference for good. Any other is safe,
   * since the ledger books an opening position once.
   */
  private CompletableFuture<List<ItemResult<Receipt>>> tryAgain(
      LedgerClient client, List<MoveRequest> moves, List<ItemResult<Receipt>> results) {
    List<Integer> places =
        IntStream.range(0, moves.size())
            .filter(place -> mayPassAnew(client, moves.get(place), results.get(place).error()))
            .boxed()
            .toList();
    List<MoveRequest> again =
        places.stream()
            .map(moves::get)
            .map(one ->
                new MoveRequest(
                    prefix() + " " + UUID.randomUUID(), one.from(), one.to(), one.asset(), one.amount(), true))
            .toList();
    return client
        .move(again)
        .thenApply(answers -> {
          List<ItemResult<Receipt>> all = new ArrayList<>(results);
          IntStream.range(0, places.size()).forEach(at -> all.set(places.get(at), answers.get(at)));
          return all;
        });
  }

  private boolean mayPassAnew(LedgerClient client, MoveRequest move, @Nullable ApiError error) {
    return error != null
        && (error.code() == ErrorCode.INSUFFICIENT_BALANCE || error.code() == ErrorCode.REFERENCE_CONFLICT)
        && move.reference().equals(SetupFiles.referenceOf(prefix(), move.to(), move.asset()))
 && !isKnown(client, move.reference());
  }

  /** So that a file is not booked in part. */
  private static void requireFunds(LedgerClient client, String source, List<SupplyRequest> held)
      throws IOException {
    BalancePage page =
        client.balances(BalanceRequest.TOTALS.withAccount(source).withLevels(1).withLimit(2)).join();
    if (page.accounts().stream().anyMatch(one -> !one.account().equals(source))) {
      throw new IOException(
          "nothing was loaded: %s has sub-accounts; give --from the one that holds the positions"
              .formatted(source));
    }
    Map<String, BigDecimal> available = new HashMap<>();
    page.totals().forEach(one -> available.put(one.asset(), new BigDecimal(one.available())));
    for (var ofAsset : held.stream().collect(groupingBy(SupplyRequest::asset)).entrySet()) {
      BigDecimal has = available.getOrDefault(ofAsset.getKey(), BigDecimal.ZERO);
      BigDecimal needs = sum(ofAsset.getValue().stream());
      if (has.compareTo(needs) < 0) {
        Set<String> holders = holders(client, ofAsset.getKey());
        needs =
            sum(
                ofAsset.getValue().stream()
                    .filter(one -> !holders.contains(one.account()))
                    .filter(one -> !isKnown(client, one.reference())));
      }
      if (has.compareTo(needs) < 0) {
        throw new IOException(
            "nothing was loaded: %s has %s %s available, and the positions still to book need %s"
                .formatted(source, has.toPlainString(), ofAsset.getKey(), needs.toPlainString()));
      }
    }
  }

  /** None of them can be given an opening position. */
  private static Set<String> holders(LedgerClient client, String asset) throws IOException {
    return client.snapshots().balances(AliasBook.EVERY_ACCOUNT.withAsset(asset)).accounts().stream()
        .filter(one -> one.holdings().stream().anyMatch(held -> held.balanceUnits() > 0))
        .map(BalancePage.Account::account)
        .collect(toSet());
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
      ApiError answer = results.get(place).error();
      ApiError error = answer != null && answer.code() == ErrorCode.POSITION_BOOKED ? null : answer;
      done += error == null ? 1 : 0;
      failed += error == null ? 0 : 1;
      if (error != null || printsJson()) {
        String verdict = error == null ? "" : DocumentText.verdict(error) + ": " + error;
        print(results.get(place), name.apply(items.get(place)) + "  " + verdict);
      }
    }
  }
}
