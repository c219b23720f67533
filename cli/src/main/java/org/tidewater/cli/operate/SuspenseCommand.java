package org.tidewater.cli.operate;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.client.DocumentText;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "suspense",
    description = {
      "Lists and clears what a rebuild could not place.",
      "Needs an operator's credential."
    },
    subcommands = {
      SuspenseCommand.Listing.class,
      SuspenseCommand.Allocate.class,
      SuspenseCommand.Decide.class
    })
public final class SuspenseCommand {
  private static final List<String> HEADINGS = List.of("HASH", "STATE", "ASSET", "AMOUNT");

  private enum Ending {
    SETTLED,
    REFUNDED
  }

  static String describe(Suspense left) {
    if (left.lostFrom() == null && left.legCount() == 0) {
      return "It has never been rebuilt, and has nothing in suspense.";
    }
    return "Changes from %s to %s that no neighbour saw are lost. Legs in suspense: %d. Records held: %d.%s"
        .formatted(
            left.lostFrom(),
            left.lostUntil(),
            left.legCount(),
            left.held().size(),
            left.unheard().isEmpty()
                ? ""
                : " Not heard yet: " + String.join(", ", left.unheard()) + ".");
  }

  @Command(
      name = "list",
      description = "Shows the legs that have no account, and the records that have no outcome.")
  static final class Listing extends LedgerCommand {
    @Override
    protected boolean run(LedgerClient client) {
      Suspense first = client.operator().suspense(null).join();
      Suspense page = first;
      for (; page.next() != null; page = client.operator().suspense(page.next()).join()) {
        print(page, table(page));
      }
      print(
          page,
          (page.legs().isEmpty() && page.held().isEmpty() ? "" : table(page) + "\n")
              + describe(first));
      return true;
    }

    private static String table(Suspense page) {
      return DocumentText.table(
          HEADINGS,
          Stream.concat(
                  page.held().stream().map(Listing::row), page.legs().stream().map(Listing::row))
              .toList(),
          HEADINGS.size() - 1);
    }

    private static List<String> row(Suspense.SuspendedLeg leg) {
      String state =
          leg.waitsFor() == null
              ? leg.kind() + " before " + leg.cutOff()
              : "waits for funds in " + String.join(", ", leg.waitsFor());
      return List.of(leg.hash(), state, leg.asset(), leg.amount());
    }

    private static List<String> row(Suspense.HeldRecord held) {
      if (held.sought() && held.child() == null) {
        return List.of(held.hash(), "settled, amount unknown", "", "");
      }
      String state =
          (held.saidSettled()
                  ? held.sought() ? "settled, amount claimed by " : "held, though booked below "
                  : held.sought() ? "sought by " : "held for ")
              + Objects.toString(held.child(), "the depository");
      return List.of(
          held.hash(),
          state,
          Objects.toString(held.asset(), ""),
          Objects.toString(held.amount(), ""));
    }
  }

  @Command(name = "allocate", description = "Books legs that no desk claims.")
  static final class Allocate extends ProcedureCommand {
    @Parameters(paramLabel = "HASH", arity = "1..*", description = "As 'suspense list' shows it.")
    private List<String> hashes = List.of();

    @Option(
        names = "--to",
        required = true,
        paramLabel = "ACCOUNT",
        description = "An account, or @CHILD to pass the legs to that ledger's suspense.")
    private String account = "";

    @Option(names = "--asset", paramLabel = "ASSET", description = "Only the leg in this asset.")
    private @Nullable String asset;

    @Option(
        names = "--side",
        paramLabel = "SIDE",
        description = "Only the debit, or only the credit.")
    private @Nullable String side;

    @Override
    protected boolean run(LedgerClient client) {
      hashes.forEach(hash ->
          print(
              client
                  .operator()
                  .allocate(new Suspense.Assignment(hash, asset, side, account))
                  .join(),
              hash + " is allocated to " + account));
      return true;
    }
  }

  @Command(
      name = "decide",
      description = "Ends attempts that are held because nobody can show their outcome.")
  static final class Decide extends ProcedureCommand {
    @Parameters(paramLabel = "HASH", arity = "1..*", description = "As 'suspense list' shows it.")
    private List<String> hashes = List.of();

    @Option(
        names = "--as",
        required = true,
        paramLabel = "OUTCOME",
        description = "settled or refunded. It cannot be taken back.")
    private Ending ending = Ending.REFUNDED;

    @Option(names = "--asset", paramLabel = "ASSET", description = "That of --amount.")
    private @Nullable String asset;

    @Option(
        names = "--amount",
        paramLabel = "N",
        description = "For a settled trade whose amount is lost: this root's leg of it.")
    private @Nullable String amount;

    @Override
    protected void checkOptions() {
      require((asset == null) == (amount == null), "give --asset and --amount together");
      require(
          amount == null || (ending == Ending.SETTLED && hashes.size() == 1),
          "--amount goes with one hash, and --as settled");
    }

    @Override
    protected boolean run(LedgerClient client) {
      hashes.forEach(hash ->
          print(
              client
                  .operator()
                  .decide(new Suspense.Ruling(hash, ending == Ending.SETTLED, asset, amount))
                  .join(),
              hash + " is " + Json.name(ending)));
      return true;
    }
  }
}
