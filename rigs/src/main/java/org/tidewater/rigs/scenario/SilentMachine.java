package org.tidewater.rigs.scenario;

import java.io.IOException;
import java.util.List;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.Settings;
import org.tidewater.harness.audit.WaitTimes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Every trade passes through the cash root, so its leader is the worst process to lose. */
@Command(
    name = "silent-machine",
    description = "Pauses the cash root's leader under load, and measures the next ten seconds.")
@SuppressWarnings("NullAway.Init")
final class SilentMachine extends Subcommand {

  @Mixin ScenarioRun scenario;
  @Mixin Outage outage;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Outage.Result result = outage.play(scenario, Settings.DEFAULT, (_, leader) -> List.of(leader));
    scenario.check(
        result.during().percentileMillis(99) <= WaitTimes.BOUND_MILLIS,
        "p99 was within 1 s during the outage");
    return scenario.verdict();
  }
}
