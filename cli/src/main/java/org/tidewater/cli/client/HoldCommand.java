package org.tidewater.cli.client;

import java.util.Set;
import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.InstructionStatus;
import picocli.CommandLine.Command;

@Command(
    name = "hold",
    description =
        "Puts an instruction on hold. If an attempt holds a lock, waits to see whether that settles.")
public final class HoldCommand extends ReferenceCommand {
  @Override
  boolean run(DeskClient desk) {
    return stop(
        desk, desk.hold(reference).join(), Set.of(InstructionStatus.HELD), "nothing changed");
  }
}
