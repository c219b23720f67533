package org.tidewater.cli.membership;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.Peers;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Spares;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Option;

/**
 * What the commands that use an operator's authority share: its folder, and reaching its processes.
 */
abstract class OperatorCommand extends Subcommand {
  private static final ClientOptions BRIEFLY =
      ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(10)).withoutRetries();

  @Option(
      names = "--ledger",
      required = true,
      paramLabel = "NAME",
      description = "A ledger of the operator.")
  private String ledger = "";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The folder with the operator's authority (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of(NetworkFolder.DEFAULT);

  /** Whether all that was asked for was done. */
  abstract boolean run(Keyring keyring) throws IOException;

  @Override
  public final Integer call() throws IOException {
    String operator = processes().getFirst().operator();
    // Two commands at once could sign two editions with one number.
    try (var _ = FolderLock.take(folder().authorities(), operator)) {
      for (ProcessPlan process : processes()) {
        new Spares(folder()).putBack(process);
      }
      return run(new Keyring(folder(), operator)) ? 0 : 1;
    }
  }

  final String ledgerName() {
    return ledger;
  }

  final NetworkFolder folder() {
    return new NetworkFolder(dir);
  }

  /** In the order of the replicas. */
  final List<ProcessPlan> processes() throws IOException {
    LedgerName name = new LedgerName(ledger);
    List<ProcessPlan> own =
        folder().readPlan().processes().stream()
            .filter(each -> each.ledgers().contains(name))
            .toList();
    if (own.isEmpty()) {
      throw new IOException(folder().path() + " has no ledger " + name);
    }
    return own;
  }

  final ProcessPlan process(int replica) throws IOException {
    List<ProcessPlan> own = processes();
    if (replica < 0 || replica >= own.size()) {
      throw misuse("--replica is from 0 to " + (own.size() - 1));
    }
    return own.get(replica);
  }

  /**
   * Compares the card with each running process's, before anything is signed or issued. A folder
   * that had missed a change has the wrong keys or addresses. A silent process stops nothing, or
   * nobody could revoke during an outage.
   *
   * @param shunned are not called, for whoever answers there would be sent the operator's token
   */
  final void consult(Keyring keyring, List<ProcessPlan> shunned) throws IOException {
    for (ProcessPlan process : processes()) {
      if (shunned.contains(process) || keyring.isShutOut(process)) {
        continue;
      }
      Optional<Card> held =
          ask(process, process.ledgers().getFirst(), client -> client.membership().introduction())
              .map(Introduction::card);
      if (held.isPresent() && keyring.catchUp(held.get(), process)) {
        say("This folder had missed revocations, and has taken them from " + process.name() + ".");
      }
    }
  }

  /**
   * Puts the card in each process's folder, and gives it to those that answer. They pass it on.
   *
   * @param shunned is not called, for whoever answers there would be sent the operator's token
   * @return whether any has it
   */
  final boolean publish(Keyring keyring, @Nullable ProcessPlan shunned) throws IOException {
    Card card = keyring.card();
    boolean taken = false;
    for (ProcessPlan process : processes()) {
      keyring.hand(process);
    }
    for (ProcessPlan process : processes()) {
      if (!process.equals(shunned) && !keyring.isShutOut(process)) {
        taken |= give(card, process);
      }
    }
    if (!taken) {
      say("No process has edition " + card.number() + " yet. Run 'tidewater certificate publish'.");
    }
    return taken;
  }

  private boolean give(Card card, ProcessPlan process) throws IOException {
    for (LoopPlan loop : process.loops()) {
      Optional<Card> held =
          ask(process, loop.ledgers().getFirst(), client -> client.membership().publish(card));
      if (held.isEmpty()) {
        return false;
      }
      if (!held.get().latest().equals(card.latest())) {
        throw new IOException(
            "%s holds an edition %d that this folder does not; use the operator's latest folder"
                .formatted(process.name(), held.get().number()));
      }
    }
    say(process.name() + " has edition " + card.number());
    return true;
  }

  /** The serial number of the certificate that a running process presents. */
  final Optional<String> presented(ProcessPlan process) throws IOException {
    return peers(process, process.ledgers().getFirst()).map(Peers::certificate);
  }

  final Optional<Peers> peers(ProcessPlan process, LedgerName at) throws IOException {
    return ask(process, at, client -> client.membership().peers());
  }

  final boolean isCaughtUp(ProcessPlan process) throws IOException {
    for (LedgerName ledger : process.ledgers()) {
      if (ask(process, ledger, client -> client.status(false))
          .filter(now -> now.isCaughtUp() && !now.alarms().containsKey(Remedies.HISTORY_INCOMPLETE))
          .isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Empty, with a line that says why, if the process did not do it. */
  private <T> Optional<T> ask(
      ProcessPlan process, LedgerName at, Function<LedgerClient, CompletableFuture<T>> call)
      throws IOException {
    ClientProfile profile = folder().readProfile(at);
    try (Connector connector = new Connector(1)) {
      LedgerClient client = connector.client(profile, BRIEFLY.pinnedTo(process.replica()));
      return Optional.of(call.apply(client).join());
    } catch (CompletionException e) {
      say(process.name() + ": " + requireNonNullElse(e.getCause(), e).getMessage());
      return Optional.empty();
    }
  }

  final void say(String line) {
    PrintWriter out = out();
    out.println(line);
    out.flush();
  }
}
