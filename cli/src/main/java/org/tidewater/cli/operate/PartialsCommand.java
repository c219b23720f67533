package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.PartialSettings;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "partials",
    description = {
      "Shows or sets whether a trade by name that stays short may settle in parts.",
      "Both sides' ledgers must allow it. A part shows the counterparty and the ledgers on the way that an account was short, and its balance to within one part. Needs an operator's credential."
    })
public final class PartialsCommand extends ProcedureCommand {
  private static final String WHOLE = "the whole ledger";

  @Option(
      names = "--account",
      paramLabel = "PATH",
      description = "An account or a group. The default is the whole ledger.")
  private @Nullable String account;

  @Option(names = "--on", description = "Allows parts, for open trades too.")
  private boolean on;

  @Option(
      names = "--off",
      description = "Stops that. A trade that has offered parts goes on in them.")
  private boolean off;

  @Option(names = "--inherit", description = "Follows the group above again.")
  private boolean inherit;

  @Override
  protected void checkOptions() {
    super.checkOptions();
    require(
        Stream.of(on, off, inherit).filter(given -> given).count() <= 1,
        "give only one of --on, --off and --inherit");
  }

  @Override
  protected boolean run(LedgerClient client) {
    if (on || off || inherit) {
      client.operator().setPartials(account, inherit ? null : on).join();
    }
    PartialSettings settings = client.operator().partials(account).join();
    StringBuilder text = new StringBuilder();
    for (PartialSettings.Setting own : settings.subtrees()) {
      text.append(
          "%-4s %s%n"
              .formatted(word(requireNonNull(own.on())), requireNonNullElse(own.account(), WHOLE)));
    }
    text.append(
        "Partial settlement is %s for %s."
            .formatted(word(settings.on()), requireNonNullElse(account, WHOLE)));
    print(settings, text.toString());
    return true;
  }

  private static String word(boolean isOn) {
    return isOn ? "on" : "off";
  }
}
