package org.tidewater.cli.client;

import org.tidewater.api.client.DeskClient;
import picocli.CommandLine.Command;

@Command(name = "release", description = "Releases an instruction from hold.")
public final class ReleaseCommand extends ReferenceCommand {
  @Override
  boolean run(DeskClient desk) {
    return further(desk, () -> desk.release(reference));
  }
}
