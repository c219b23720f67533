package org.tidewater.cli.client;

import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "lookup", description = "Shows an instruction's terms and where it stands.")
public final class LookupCommand extends LedgerCommand {
  @Parameters(paramLabel = "REFERENCE", description = "The instruction's reference.")
  private String reference = "";

  @Override
  boolean run(LedgerClient client) {
    InstructionState state = client.lookUp(reference).join();
    print(state, Lines.of(state));
    return true;
  }
}
