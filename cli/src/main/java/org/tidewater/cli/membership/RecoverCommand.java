package org.tidewater.cli.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.FormerKeepers;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Spares;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.MachineProcesses;
import org.tidewater.cli.local.Survey;
import org.tidewater.cli.operate.FundCounts;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater recover}. */
@Command(
    name = "recover",
    sortOptions = false,
    description = {
      "Brings back, from its keeper, a ledger that has lost every replica's machine.",
      "It shuts the old machines out for good. If it is cut short, run it again."
    })
public final class RecoverCommand extends OperatorCommand {
  private static final int LONGEST_WAIT_SECONDS = 86_400;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "A new machine for each replica (default: the same addresses as before).")
  private List<String> hosts = List.of();

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "The address that the processes listen on (default: their machines' names).")
  private @Nullable String listen;

  @Option(
      names = "--neighbour-card",
      paramLabel = "FILE",
      description =
          "The authorities/OPERATOR.card.json of a neighbour whose machines have all moved too.")
  private List<Path> neighbourCards = List.of();

  @Option(
      names = "--accept-local-loss",
      description =
          "Goes on where nothing proves that the keeper has the end, as at the cash root."
              + " Nothing is lost if the ledger was covered.")
  private boolean accepted;

  @Option(
      names = "--funds",
      split = ",",
      paramLabel = "[LEDGER=]N",
      description = FundCounts.HELP + " Name each other institution or fund of its processes.")
  private List<String> funds = List.of();

  @Option(
      names = "--rebuild",
      description =
          "With --accept-local-loss: takes from the neighbours whatever the keeper lacks.")
  private boolean rebuilds;

  @Option(
      names = "--keep-tokens",
      description =
          "Your word that this folder's copies of credentials.json have no token that was withdrawn."
              + " Otherwise only the profile's token and monitoring's are kept.")
  private boolean keepsTokens;

  @Option(
      names = "--even-if-running",
      description = "Shuts out replicas that still answer, and does without their disks.")
  private boolean evenIfRunning;

  @Option(
      names = "--former-keeper",
      paramLabel = "NAME",
      description =
          "Goes back to a keeper from before 'replace --keeper'. Needs --even-if-running.")
  private @Nullable String formerKeeper;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the ledger to serve (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 600;

  @Override
  boolean run(Keyring keyring) throws IOException {
    requireWithin("--wait", waitSeconds, 1, LONGEST_WAIT_SECONDS);
    require(accepted || !rebuilds, "--rebuild needs --accept-local-loss");
    require(accepted || funds.isEmpty(), "--funds needs --accept-local-loss");
    FundCounts counts =
        new FundCounts(
            funds,
            ledgerName(),
            processes().getFirst().ledgers().stream().map(LedgerName::value).toList());
    require(evenIfRunning || formerKeeper == null, "--former-keeper needs --even-if-running");
    FormerKeepers former = new FormerKeepers(folder(), operator());
    int replicas = processes().size();
    require(
        hosts.isEmpty() || hosts.size() == replicas,
        "--hosts: list " + replicas + ", one for each replica");
    Path underWay = folder().authorities().resolve(operator() + ".recovering");
    try (var _ = folder().lock()) {
      LedgerKeys keys = ownKeys();
      List<Card> cards = cardsOfNeighbours();
      if (formerKeeper != null) {
        former.bringBack(formerKeeper, processes());
      }
      reachKeeper();
      if (!evenIfRunning && isUnderWay(underWay)) {
        say("Going on with the recovery that was begun earlier.");
      } else if (hosts.isEmpty() && !evenIfRunning && isHalted()) {
        say("The replicas are running, and wait for an operator. They keep their places.");
      } else if (!neighbourCards.isEmpty()
          && !evenIfRunning
          && askReplicas().leader().isPresent()
          && areInPlace()) {
        say("The replicas are running, so they keep their places, and only get the cards.");
      } else {
        replaceAll(keyring, keys);
        WholeFile.save(underWay, names());
      }
      for (ProcessPlan process : processes()) {
        equip(process, keys, cards);
      }
      startOrExplain();
    }
    try (LocalNetwork network = LocalNetwork.open(folder().path())) {
      new RecoveryWatch(
              network,
              processes(),
              former,
              accepted,
              counts,
              rebuilds,
              !hosts.isEmpty() || !neighbourCards.isEmpty(),
              this::say)
          .await(Duration.ofSeconds(waitSeconds));
    }
    Files.deleteIfExists(underWay);
    return true;
  }

  private String operator() throws IOException {
    return processes().getFirst().operator();
  }

  private String names() throws IOException {
    return processes().stream().map(ProcessPlan::name).collect(joining("\n", "", "\n"));
  }

  /**
   * A second set of successors would shut out a first that may be half-way through loading. But if
   * none answers, they may have served since and been lost in their turn.
   */
  private boolean isUnderWay(Path marker) throws IOException {
    return Files.exists(marker) && Files.readString(marker).equals(names()) && areInPlace();
  }

  private boolean areInPlace() throws IOException {
    if (askReplicas().answers().isEmpty()) {
      return false;
    }
    for (ProcessPlan process : processes()) {
      Address at = process.loops().getFirst().peer();
      boolean elsewhere =
          !hosts.isEmpty() && !Placement.parse(hosts.get(process.replica())).first().equals(at);
      if (elsewhere
          || !Files.exists(folder().node(process).resolve(configOf(process).privateKey()))) {
        return false;
      }
    }
    return true;
  }

  private LedgerKeys ownKeys() throws IOException {
    Path file = folder().ledgerKeysFile(operator());
    LedgerKeys keys = LedgerKeys.read(file);
    for (LedgerName ledger : processes().getFirst().ledgers()) {
      if (!keys.has(ledger)) {
        throw new IOException(
            "%s lacks the key of %s, without which nothing that its keeper holds can be read; nothing was changed. Put a copy of any replica's %s there"
                .formatted(file, ledger, LedgerKeys.FILE));
      }
    }
    return keys;
  }

  /** The cards that the old machines had learned are lost with them. */
  private List<Card> cardsOfNeighbours() throws IOException {
    List<Path> files = new ArrayList<>(neighbourCards);
    for (String other : configOf(processes().getFirst()).operators().keySet()) {
      Path file = Keyring.cardFile(folder(), other);
      if (!other.equals(operator()) && Files.exists(file)) {
        files.add(file);
      }
    }
    List<Card> cards = new ArrayList<>();
    for (Path file : files) {
      cards.add(PublicFiles.read(file, Card.class, "a card"));
    }
    return cards;
  }

  private NodeConfig configOf(ProcessPlan process) throws IOException {
    return ConfigFiles.readNode(folder().node(process).resolve(NetworkFolder.CONFIG));
  }

  /** Starts it if it is on this machine, and has run here. */
  private void reachKeeper() throws IOException {
    KeptBy kept = folder().keeperOf(processes().getFirst());
    if (kept == null) {
      throw new IOException(
          "this ledger has no keeper, so only a backup can bring it back; see "
              + RecoveryWatch.RUNBOOK);
    }
    try (MachineProcesses here = MachineProcesses.ofKeeper(folder(), kept.keeper())) {
      if (!MachineProcesses.isListening(kept.address()) && here.count() > 0) {
        here.start(LocalNetwork.START_TIMEOUT);
        say("Started " + kept.keeper() + ", which was not running.");
      }
    }
    if (!MachineProcesses.isListening(kept.address())) {
      note(
          "Warning: %s does not answer at %s from here. The new replicas will wait for it."
              .formatted(kept.keeper(), kept.address()));
    }
  }

  private void replaceAll(Keyring keyring, LedgerKeys keys) throws IOException {
    List<ProcessPlan> silent = checkOldMachines();
    consult(keyring, silent);
    Succession succession = new Succession(folder(), keyring);
    for (ProcessPlan old : processes()) {
      var _ = keys.with(folder().node(old).resolve(LedgerKeys.FILE));
      checkToken(old);
      succession.add(
          old, hosts.isEmpty() ? null : Placement.parse(hosts.get(old.replica())), listen);
    }
    succession.check();
    succession.carryOut(this::say);
    if (!keepsTokens) {
      dropUnprovedTokens();
    }
    say("Edition " + keyring.card().number() + " of the card shuts the old machines out.");
  }

  /** Returns those that do not answer. One that does may hold what the keeper lacks. */
  private List<ProcessPlan> checkOldMachines() throws IOException {
    List<ProcessPlan> silent = new ArrayList<>(processes());
    for (LedgerStatus answer : askReplicas().answers()) {
      ProcessPlan process = process(answer.replica());
      silent.remove(process);
      require(
          evenIfRunning || answer.appliedIndex() == 0,
          "%s still answers, and has books; nothing was changed. If only some machines are lost, use 'tidewater replace'. To give up this one too, add --even-if-running"
              .formatted(process.name()));
    }
    return silent;
  }

  /** Their disks may hold more than the keeper does, so they are not given up. */
  private boolean isHalted() throws IOException {
    return askReplicas().cover().filter(cover -> cover.state() == Cover.State.HALTED).isPresent();
  }

  private GroupStatus askReplicas() throws IOException {
    List<LedgerName> first = List.of(processes().getFirst().ledgers().getFirst());
    try (Survey survey = new Survey(folder().readProfiles(first))) {
      return requireNonNull(survey.ask(first).get(first.getFirst()));
    }
  }

  /** Tokens are changed on the machines, so the copy here may hold one that was withdrawn. */
  private void checkToken(ProcessPlan old) throws IOException {
    Path file = folder().node(old).resolve(configOf(old).credentials());
    for (LedgerName ledger : old.ledgers()) {
      if (!CredentialList.read(file).admits(ledger, folder().readProfile(ledger).token())) {
        throw new IOException(
            "%s does not admit the token in %s, so one of them is out of date; nothing was changed. Make them agree, as in docs/integrate/credentials.md"
                .formatted(file, folder().profileFile(ledger)));
      }
    }
  }

  /** One may have been withdrawn on the lost machines alone. Monitoring's can read no account. */
  private void dropUnprovedTokens() throws IOException {
    Set<String> dropped = new TreeSet<>();
    for (ProcessPlan process : processes()) {
      Path file = folder().node(process).resolve(configOf(process).credentials());
      List<Credential> kept = new ArrayList<>();
      for (Credential one : CredentialList.read(file).credentials()) {
        if (one.rights() == Rights.MONITOR
            || one.tokenSha256()
                .equals(Tokens.sha256(folder().readProfile(one.ledger()).token()))) {
          kept.add(one);
        } else {
          dropped.add(one.client().value());
        }
      }
      WholeFile.save(file, ConfigFiles.toJson(new CredentialList(CredentialList.VERSION, kept)));
    }
    if (!dropped.isEmpty()) {
      say(
          "Left out of credentials.json, since they may have been withdrawn: the tokens of %s. To put one back, see docs/integrate/credentials.md"
              .formatted(String.join(", ", dropped)));
    }
  }

  /** Each time, since a key or a card may be what the last attempt lacked. */
  private void equip(ProcessPlan process, LedgerKeys keys, List<Card> cards) throws IOException {
    Path home = folder().node(process);
    if (!LedgerKeys.read(home.resolve(LedgerKeys.FILE)).equals(keys)) {
      try (MachineProcesses here = MachineProcesses.ofNodes(folder(), List.of(process))) {
        here.stop();
      }
      WholeFile.save(home.resolve(LedgerKeys.FILE), ConfigFiles.toJson(keys));
    }
    Stream<Card> given = Cards.read(home.resolve(Cards.GIVEN)).stream();
    WholeFile.save(
        home.resolve(Cards.GIVEN),
        Cards.toJson(Cards.newest(Stream.concat(given, cards.stream()))));
    new Spares(folder()).keep(process);
  }

  private void startOrExplain() throws IOException {
    List<ProcessPlan> local = new ArrayList<>();
    for (ProcessPlan process : processes()) {
      Address api = process.loops().getLast().api();
      if (MachineProcesses.isListening(api)) {
        if (!neighbourCards.isEmpty() && !api.isOfThisMachine()) {
          say(
              "Copy "
                  + folder().node(process).resolve(Cards.GIVEN)
                  + " to that folder on "
                  + process.machine()
                  + ".");
        }
      } else if (api.isOfThisMachine()) {
        local.add(process);
      } else {
        say("Copy " + folder().node(process) + " to " + process.machine() + ", and run there:");
        say("  tidewater node --config FOLDER/" + NetworkFolder.CONFIG);
      }
    }
    try (MachineProcesses here = MachineProcesses.ofNodes(folder(), local)) {
      here.start(LocalNetwork.START_TIMEOUT);
    }
    local.forEach(process -> say("Started " + process.name() + " on this machine."));
  }
}
