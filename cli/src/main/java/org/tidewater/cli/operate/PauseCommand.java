package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.PauseSettings;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pause-policy",
    description = {
      "Shows or sets how long a short instruction may pause once it is funded.",
      "The pause hides from outsiders which credit funded it, so a shorter one tells them more. Needs an operator's credential."
    })
public final class PauseCommand extends ProcedureCommand {
  private static final String WHOLE = "the whole ledger";

  private enum Choice {
    FULL,
    OUTSIDERS,
    MINUTE,
    OFF,
    INHERIT
  }

  @Option(
      names = "--account",
      paramLabel = "PATH",
      description = "An account or a group. The default is the whole ledger.")
  private @Nullable String account;

  @Option(
      names = "--set",
      paramLabel = "POLICY",
      description =
          "One of full (up to an hour), outsiders (the same, but none for the sake of desks), minute, off, and inherit to follow the group above again.")
  private @Nullable Choice choice;

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    if (choice != null) {
      PauseSettings.Policy policy =
          choice == Choice.INHERIT ? null : PauseSettings.Policy.valueOf(choice.name());
      client.operator().setPause(account, policy).join();
    }
    PauseSettings settings = client.operator().pause(account).join();
    StringBuilder text = new StringBuilder();
    for (PauseSettings.Setting own : settings.subtrees()) {
      text.append(
          "%-7s %s%n"
              .formatted(
                  Json.name(requireNonNull(own.policy())),
                  requireNonNullElse(own.account(), WHOLE)));
    }
    text.append(
        "The policy of %s is %s."
            .formatted(requireNonNullElse(account, WHOLE), Json.name(settings.policy())));
    print(settings, text.toString());
    return true;
  }
}
