package org.tidewater.cli.client;

import org.tidewater.api.client.DeskClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "prioritise", description = "Changes an open instruction's priority.")
public final class PrioritiseCommand extends ReferenceCommand {
  @Parameters(
      index = "1",
      paramLabel = "0-9",
      description = "When funds are short, higher goes first.")
  private int priority;

  @Override
  protected void checkOptions() {
    requireWithin("a priority", priority, 0, 9);
  }

  @Override
  boolean run(DeskClient desk) {
    return further(desk, () -> desk.prioritise(reference, priority));
  }
}
