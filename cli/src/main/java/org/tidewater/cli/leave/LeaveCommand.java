package org.tidewater.cli.leave;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Condition;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "leave",
    sortOptions = false,
    description = {
      "Moves an institution's accounts and holdings to a new ledger, under other parents.",
      "Needs an operator's credential at both."
    },
    footer = {
      "",
      "The parents see one transfer for each asset, and nothing of the accounts.",
      "Running it again is safe, and does only what is not yet done."
    })
public final class LeaveCommand extends LedgerCommand {
  /** What {@code --json} prints. */
  private record Report(boolean done, String text, List<String> left) {}

  @Option(
      names = "--to",
      paramLabel = "FILE",
      required = true,
      description = "The new ledger's profile.")
  private Path to = Path.of("");

  @Option(names = "--dry-run", description = "Says what it would move, and changes nothing.")
  private boolean dryRun;

  @Option(
      names = "--disclose-fund",
      description = "For a fund's own ledger, whose totals the parents then see.")
  private boolean disclosesFund;

  @Option(
      names = "--back",
      description = "Gives up: returns what has yet to leave, and spreads what has left.")
  private boolean goesBack;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the transfers (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 300;

  @Override
  protected void checkOptions() {
    requireWithin("--wait", waitSeconds, 0, Integer.MAX_VALUE);
    if (goesBack) {
      refuseIdle("with --back", "--dry-run", "--disclose-fund");
    } else if (dryRun) {
      refuseIdle("with --dry-run", "--wait");
    }
  }

  @Override
  protected boolean run(LedgerClient old) throws IOException {
    Polling patience = new Polling(Duration.ofSeconds(waitSeconds), Duration.ofMillis(250));
    ClientProfile profile = ClientProfile.read(to);
    require(
        !profile.ledger().equals(old.ledger())
            || Collections.disjoint(profile.addresses(), readProfile().addresses()),
        "--to is the ledger that is to be left");
    requireInstitution(requireServing(old));
    List<String> left = new ArrayList<>();
    if (goesBack) {
      // First, since the new ledger's absence may be the reason.
      left.addAll(new GoingBack(ApiAccess.of(old), patience).carryOut());
      note("returned what it could to the accounts at " + old.ledger());
    }
    try (Connector connector = new Connector(1)) {
      LedgerClient next = connector.client(profile, ClientOptions.DEFAULT.withTimeout(timeout()));
      requireInstitution(requireServing(next));
      String run = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
      Leaving leaving =
          new Leaving(
              ApiAccess.of(old),
              ApiAccess.of(next),
              run,
              InstantSource.system(),
              patience,
              this::note);
      if (goesBack) {
        left.addAll(leaving.windUp());
        return report(left, "nothing is in transit");
      }
      return dryRun
          ? report(List.of(), leaving.rehearse())
          : report(
              leaving.carryOut(),
              "%s is empty, and its accounts are at %s".formatted(old.ledger(), next.ledger()));
    }
  }

  /** Only an operator may read this, and an operator sees every account. */
  private static Condition requireServing(LedgerClient ledger) throws IOException {
    Condition now = ledger.operator().freshCondition().join();
    if (now.stage() != Condition.Stage.SERVING || now.draining()) {
      throw new IOException(now.ledger() + " takes no new work; 'tidewater condition' says why");
    }
    return now;
  }

  private void requireInstitution(Condition ledger) throws IOException {
    if (ledger.hearsActions() == null) {
      throw new IOException(ledger.ledger() + " must first be upgraded to 0.7.0");
    } else if (ledger.funds() == null) {
      throw new IOException(ledger.ledger() + " is not an institution's ledger");
    }
    boolean isFund = ledger.links().stream().filter(link -> link.suspended() == null).count() == 1;
    if (isFund && !disclosesFund && !goesBack) {
      throw new IOException(
          "%s is a fund's ledger, so its institution's parents would see that fund's totals; to allow that, add --disclose-fund"
              .formatted(ledger.ledger()));
    }
  }

  private boolean report(List<String> left, String success) {
    String text = left.isEmpty() ? success : "it is not complete yet:";
    print(
        new Report(left.isEmpty(), text, left),
        left.isEmpty() ? text : text + "\n  " + String.join("\n  ", left));
    return left.isEmpty();
  }
}
