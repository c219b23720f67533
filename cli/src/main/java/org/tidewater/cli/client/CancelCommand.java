package org.tidewater.cli.client;

import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import picocli.CommandLine.Command;

@Command(
    name = "cancel",
    description =
        "Ends an instruction now if it holds no lock, and otherwise if its attempt fails.")
public final class CancelCommand extends ReferenceCommand {

  @Override
  boolean run(DeskClient desk) {
    InstructionState state = desk.cancel(reference).join();
    print(state, DocumentText.headline(state));
    boolean tooLate = state.status() == InstructionStatus.SETTLED;
    if (tooLate) {
      note("It had settled already, so it was not cancelled.");
    }
    return !tooLate;
  }
}
