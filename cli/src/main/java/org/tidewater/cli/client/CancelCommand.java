package org.tidewater.cli.client;

import java.util.Set;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.InstructionStatus;
import picocli.CommandLine.Command;

@Command(
    name = "cancel",
    description = {
      "Ends an instruction. If an attempt holds a lock, waits to see whether that settles.",
      "A matched trade ends only when both sides have cancelled."
    })
public final class CancelCommand extends ReferenceCommand {

  @Override
  boolean run(DeskClient desk) {
    return stop(
        desk,
        desk.cancel(reference).join(),
        Set.of(
            InstructionStatus.CANCELLED,
            InstructionStatus.EXPIRED,
            InstructionStatus.PARTLY_SETTLED),
        "it was not cancelled");
  }
}
