package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Matching;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "instructions",
    description = "Lists the open instructions that you may see, exceptions first.")
public final class InstructionsCommand extends LedgerCommand {
  private static final List<String> HEADINGS =
      List.of("STATUS", "CLIENT", "REFERENCE", "TERMS", "");

  @Parameters(
      arity = "0..1",
      paramLabel = "ACCOUNT",
      description = "Only those on this account or group.")
  private @Nullable String account;

  @Option(
      names = "--status",
      split = ",",
      paramLabel = "STATUS",
      description = "Any of overdue, short, held, pending, locked and scheduled.")
  private Set<InstructionStatus> statuses = new HashSet<>();

  @Option(names = "--asset", paramLabel = "CODE", description = "Only this ISIN or currency.")
  private @Nullable String asset;

  @Option(names = "--side", paramLabel = "deliver|receive", description = "Only this side.")
  private InstructionRequest.@Nullable Side side;

  @Option(names = "--client", paramLabel = "NAME", description = "Only this client's.")
  private @Nullable String owner;

  @Option(
      names = "--matching",
      paramLabel = "unmatched|matched",
      description = "Only trades by name that stand so.")
  private @Nullable Matching matching;

  @Mixin Freshness freshness = new Freshness();

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    InstructionFilter filter =
        new InstructionFilter(statuses, account, asset, side, owner, matching);
    InstructionPage all = client.snapshots().instructions(filter, freshness.consistency());
    print(
        all,
        DocumentText.table(
                HEADINGS,
                all.instructions().stream().map(InstructionsCommand::row).toList(),
                HEADINGS.size())
            + freshness.caveat());
    return true;
  }

  private static List<String> row(InstructionState state) {
    return List.of(
        DocumentText.status(state),
        state.client(),
        state.reference(),
        DocumentText.legs(requireNonNull(state.instruction())),
        requireNonNull(state.waiting()).text());
  }
}
