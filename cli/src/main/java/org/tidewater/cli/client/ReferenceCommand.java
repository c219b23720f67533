package org.tidewater.cli.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionState;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on one instruction, which may be another client's if the caller supervises it. */
abstract class ReferenceCommand extends LedgerCommand {
  @Parameters(index = "0", paramLabel = "REFERENCE", description = "The instruction's reference.")
  String reference = "";

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Whose reference it is (default: your own).")
  private @Nullable String owner;

  abstract boolean run(DeskClient desk);

  @Override
  protected final boolean run(LedgerClient client) {
    return run(client.desk().of(owner));
  }

  /** Prints the state after a change, which is in vain once the instruction has its outcome. */
  final boolean reportChange(CompletableFuture<InstructionState> sent) {
    InstructionState state = sent.join();
    print(state, DocumentText.headline(state));
    if (state.status().isFinal()) {
      note("It had its outcome already, so nothing changed.");
    }
    return !state.status().isFinal();
  }
}
