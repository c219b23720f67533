package org.tidewater.cli.client;

import org.tidewater.api.client.DeskClient;
import org.tidewater.api.json.InstructionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "lookup", description = "Shows an instruction's terms and where it stands.")
public final class LookupCommand extends ReferenceCommand {

  @Mixin Freshness freshness = new Freshness();

  @Override
  boolean run(DeskClient desk) {
    InstructionState state = desk.lookUp(reference, freshness.consistency()).join();
    print(state, DocumentText.of(state));
    return true;
  }
}
