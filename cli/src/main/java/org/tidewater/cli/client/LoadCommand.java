package org.tidewater.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.SetupFiles;
import org.tidewater.ledger.command.Refusal;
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
  private static final int MOST_TRIES = 99;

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
    SetupFiles files =
        new SetupFiles(new FileRules(listed), decimalMark, ignored, new AliasBook(client));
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
      String lack = lacks(client, source, held);
      if (lack != null) {
        throw new IOException("nothing was loaded: " + lack);
      }
    }
    send(all.stream().map(SupplyRequest::account).distinct().toList(), one -> one, client::open);
    if (failed > 0) {
      note("no position was booked, since not every account is open");
    } else {
      send(held, one -> one.account() + " " + one.asset(), _ -> bookEach(client, held));
    }
  }

  /**
   * A position that has ended unbooked has used up its reference, so it goes on to the next. That
   * is safe, since the ledger books an opening position once.
   */
  private CompletableFuture<List<ItemResult<Receipt>>> bookEach(
      LedgerClient client, List<SupplyRequest> held) {
    Map<SupplyRequest, ItemResult<Receipt>> results = new LinkedHashMap<>();
    List<SupplyRequest> left = held;
    for (int round = 1; !left.isEmpty() && round <= MOST_TRIES; round++) {
      String suffix = round == 1 ? "" : " " + round;
      List<SupplyRequest> sent =
          left.stream()
              .map(one ->
                  new SupplyRequest(
                      one.reference() + suffix, one.account(), one.asset(), one.amount(), true))
              .toList();
      List<ItemResult<Receipt>> answers = submit(client, sent).join();
      List<SupplyRequest> spent = new ArrayList<>();
      for (int at = 0; at < left.size(); at++) {
        SupplyRequest one = left.get(at);
        results.put(one, answers.get(at));
        if (one.reference().equals(SetupFiles.referenceOf(prefix(), one.account(), one.asset()))
            && isSpent(client, sent.get(at).reference(), answers.get(at).error())) {
          spent.add(one);
        }
      }
      left =
          from == null || spent.isEmpty() || lacks(client, from, spent) == null ? spent : List.of();
    }
    return CompletableFuture.completedFuture(List.copyOf(results.values()));
  }

  private CompletableFuture<List<ItemResult<Receipt>>> submit(
      LedgerClient client, List<SupplyRequest> positions) {
    String source = from;
    return source == null
        ? client.issue(positions)
        : client.move(
            positions.stream()
                .map(one ->
                    new MoveRequest(
                        one.reference(), source, one.account(), one.asset(), one.amount(), true))
                .toList());
  }

  /** Not while another amount waits for approval under it, since then both would wait. */
  private static boolean isSpent(LedgerClient client, String reference, @Nullable ApiError error) {
    if (error == null) {
      return false;
    }
    return switch (error.code()) {
      case NOT_APPROVED, INSUFFICIENT_BALANCE -> true;
      case REFERENCE_CONFLICT ->
          error.message().contains(Refusal.REFERENCE_REFUSED.explanation())
              || statusOf(client, reference) == InstructionStatus.LOST;
      default -> false;
    };
  }

  /** Why the source cannot cover what is still to book, or null. */
  private static @Nullable String lacks(
      LedgerClient client, String source, List<SupplyRequest> held) {
    BalancePage page =
        client
            .balances(BalanceRequest.TOTALS.withAccount(source).withLevels(1).withLimit(2))
            .join();
    if (page.accounts().stream().anyMatch(one -> !one.account().equals(source))) {
      return source + " has sub-accounts; give --from the one that holds the positions";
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
                    .filter(one -> statusOf(client, one.reference()) != InstructionStatus.SETTLED));
      }
      if (has.compareTo(needs) < 0) {
        return "%s has %s %s available, and the positions still to book need %s"
            .formatted(source, has.toPlainString(), ofAsset.getKey(), needs.toPlainString());
      }
    }
    return null;
  }

  /** None of them can be given an opening position. */
  private static Set<String> holders(LedgerClient client, String asset) {
    return AliasBook.accountsOf(client, asset).stream()
        .filter(one -> one.holdings().stream().anyMatch(held -> held.balanceUnits() > 0))
        .map(BalancePage.Account::account)
        .collect(toSet());
  }

  private static BigDecimal sum(Stream<SupplyRequest> positions) {
    return positions
        .map(one -> new BigDecimal(one.amount()))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static @Nullable InstructionStatus statusOf(LedgerClient client, String reference) {
    try {
      return client.lookUp(reference).join().status();
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.code() != ErrorCode.UNKNOWN_REFERENCE) {
        throw e;
      }
      return null;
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
