package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.CounterpartyClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Counterparty;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.api.text.PartyCodes;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.network.client.Introductions;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "counterparty",
    description = "Exchanges the cards with which ledgers trade by name, and changes their keys.",
    subcommands = {
      CounterpartyCommand.Own.class,
      CounterpartyCommand.Add.class,
      CounterpartyCommand.Exchange.class,
      CounterpartyCommand.Listing.class,
      CounterpartyCommand.Rotate.class,
      CounterpartyCommand.Retire.class,
      CounterpartyCommand.Revoke.class
    })
public final class CounterpartyCommand {
  @Command(name = "card", description = "Prints this ledger's card, which holds no secret.")
  static final class Own extends LedgerCommand {
    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "What others are to call it (default: the ledger's name).")
    private @Nullable String name;

    @Option(
        names = "--alias",
        paramLabel = "CODE",
        description = "Another name for it. Give it once for each.")
    private List<String> aliases = new ArrayList<>();

    @Option(names = "--bic", paramLabel = "CODE", description = "An alias that must be a BIC.")
    private List<String> bics = new ArrayList<>();

    @Option(names = "--lei", paramLabel = "CODE", description = "An alias that must be an LEI.")
    private List<String> leis = new ArrayList<>();

    @Override
    protected boolean run(LedgerClient client) {
      for (String bic : bics) {
        require(
            PartyCodes.BIC.matcher(PartyName.key(bic)).matches(),
            bic
                + " is not a BIC, which has 8 or 11 letters and digits, and a country as its fifth and sixth");
      }
      for (String lei : leis) {
        require(
            PartyCodes.isLei(PartyName.key(lei)),
            lei
                + " is not an LEI, which has 18 letters and digits, and two check digits that hold");
      }
      List<String> all = Stream.of(aliases, bics, leis).flatMap(List::stream).toList();
      CounterpartyCard card = client.counterparties().card(name, all).join();
      print(card, PublicFiles.toJson(card).strip());
      return true;
    }
  }

  @Command(
      name = "add",
      description = "Adds counterparties' cards, or newer ones. This ledger's own is passed over.")
  static final class Add extends ProcedureCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "CARD",
        description = "A card, or a directory of .json cards.")
    private List<Path> given = new ArrayList<>();

    @Override
    protected boolean run(LedgerClient client) throws IOException {
      List<CounterpartyCard> cards = new ArrayList<>();
      for (Path path : given) {
        for (Path file : filesAt(path)) {
          cards.add(PublicFiles.read(file, CounterpartyCard.class, "a counterparty's card"));
        }
      }
      String ownKey = client.counterparties().card().join().publicKey();
      List<ItemResult<Done>> results = client.counterparties().add(cards).join();
      for (int i = 0; i < cards.size(); i++) {
        ApiError error = results.get(i).error();
        String done = cards.get(i).publicKey().equals(ownKey) ? "is this ledger" : "added";
        print(
            results.get(i),
            cards.get(i).name()
                + "  "
                + (error == null ? done : DocumentText.verdict(error) + ": " + error));
      }
      return results.stream().allMatch(result -> result.error() == null);
    }

    private static List<Path> filesAt(Path path) throws IOException {
      if (!Files.isDirectory(path)) {
        return List.of(path);
      }
      try (Stream<Path> all = Files.list(path)) {
        // A Mac leaves a hidden ._NAME beside each file that it copies.
        List<Path> cards =
            all.filter(file -> String.valueOf(file.getFileName()).matches("(?i)[^.].*\\.json"))
                .sorted()
                .toList();
        if (cards.isEmpty()) {
          throw new IOException(path + " holds no .json file");
        }
        return cards;
      }
    }
  }

  @Command(
      name = "exchange",
      description =
          "Gives all the institutions of a running network's folder each other's cards, funds aside.")
  static final class Exchange extends Subcommand {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The network's folder (default: ${DEFAULT-VALUE}).")
    private Path dir = Path.of(NetworkFolder.DEFAULT);

    @Override
    public Integer call() throws IOException {
      NetworkFolder folder = new NetworkFolder(dir);
      Map<LedgerName, ClientProfile> profiles = new LinkedHashMap<>();
      try (Connector connector = new Connector(1)) {
        for (LedgerName name : Introductions.traders(TopologyFile.read(folder.topologyFile()))) {
          // Like 'add', it is one of the steps after a loss.
          ClientProfile profile = folder.readProfile(name);
          LedgerClient client = connector.client(profile);
          long epoch = LedgerCommand.epochOfBooks(client);
          boolean takesUp =
              epoch != profile.epoch() && client.operator().freshCondition().join().mendsLoss();
          profiles.put(name, takesUp ? profile.inEpoch(epoch) : profile);
        }
      }
      Introductions.exchange(profiles.keySet(), name -> requireNonNull(profiles.get(name)));
      out().println(profiles.size() + " institutions have each other's cards");
      return 0;
    }
  }

  @Command(name = "list", description = "Lists the counterparties whose cards this ledger has.")
  static final class Listing extends LedgerCommand {
    private static final List<String> HEADINGS =
        List.of("NAME", "ALIASES", "STATE", "GENERATION", "UNANSWERED");

    @Override
    protected boolean run(LedgerClient client) {
      Counterparty.Listing all = client.counterparties().list().join();
      print(
          all,
          DocumentText.table(
              HEADINGS, all.counterparties().stream().map(Listing::row).toList(), 3));
      return true;
    }

    /** A ledger that still runs 0.5.0 does not say so itself, and its operator must know. */
    private static boolean needsNewCard(@Nullable CounterpartyCard card) {
      return card != null && card.aliases().stream().noneMatch(Card::isInstitution);
    }

    private static List<String> row(Counterparty one) {
      CounterpartyCard card = one.card();
      return List.of(
          one.name(),
          card == null
              ? ""
              : card.aliases().stream()
                  .filter(alias -> !Card.isInstitution(alias))
                  .collect(Collectors.joining(" ")),
          Json.name(needsNewCard(card) ? Counterparty.State.NEEDS_NEW_CARD : one.state()),
          card == null ? "" : card.generation().toString(),
          String.valueOf(one.unacknowledged()));
    }
  }

  @Command(
      name = "rotate",
      description = "Gives this ledger a new key. Its old cards work until they are retired.")
  static final class Rotate extends ProcedureCommand {
    @Override
    protected boolean run(LedgerClient client) {
      int old = client.counterparties().card().join().generation();
      print(
          client.counterparties().rotate(old).join(),
          "The card is now of generation %d. Print it with 'counterparty card' and the same --name and aliases as before, and have your counterparties add it."
              .formatted(old + 1));
      return true;
    }
  }

  @Command(
      name = "retire",
      description =
          "Ends this ledger's old cards. Whoever lacks the newest can no longer trade with it by name.")
  static final class Retire extends AnyEpochCommand {
    @Override
    protected boolean run(LedgerClient client) {
      int newest = client.counterparties().card().join().generation();
      if (newest == 1) {
        note("This ledger has had only one card. Run 'counterparty rotate' first.");
        return false;
      }
      print(
          client.counterparties().retire(newest - 1).join(),
          "Only the card of generation " + newest + " counts now.");
      return true;
    }
  }

  @Command(
      name = "revoke",
      description = "Stops trusting a counterparty's cards. Its open trades are put on hold.")
  static final class Revoke extends AnyEpochCommand {
    @Parameters(paramLabel = "NAME", description = "Its name, or an alias.")
    private String name = "";

    @Option(
        names = "--generation",
        paramLabel = "N",
        description = "Only its cards up to this one (default: all that were added).")
    private @Nullable Integer generation;

    @Override
    protected boolean run(LedgerClient client) {
      CounterpartyCard card = newest(client);
      int last = generation != null ? generation : card == null ? 1 : card.generation();
      CounterpartyClient cards = client.counterparties();
      print(
          (card == null ? cards.revoke(name, last) : cards.revoke(card, last)).join(),
          "%s is revoked, up to generation %d.".formatted(name, last));
      return true;
    }

    /** The ledger itself refuses a name that it does not know. */
    private @Nullable CounterpartyCard newest(LedgerClient client) {
      return client.counterparties().list().join().counterparties().stream()
          .flatMap(one -> Stream.ofNullable(one.card()))
          .filter(card ->
              Stream.concat(Stream.of(card.name()), card.aliases().stream())
                  .anyMatch(known -> PartyName.areSame(known, name)))
          .findAny()
          .orElse(null);
    }
  }
}
