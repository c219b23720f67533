package org.tidewater.rigs;

import java.util.List;
import org.tidewater.cli.CommandGroup;
import org.tidewater.rigs.bench.BenchCommand;
import org.tidewater.rigs.bench.DriverCommand;
import org.tidewater.rigs.bench.WorkloadCommand;
import org.tidewater.rigs.chaos.ChaosCommand;
import org.tidewater.rigs.chaos.CheckCommand;
import org.tidewater.rigs.meter.RaceCommand;
import org.tidewater.rigs.meter.roots.RootLoad;
import org.tidewater.rigs.scenario.ScenarioCommand;

/** What this jar adds to {@code tidewater}. The launcher has the same list, to choose the jar. */
public final class RigCommands implements CommandGroup {
  @Override
  public String heading() {
    return "Measure and check";
  }

  @Override
  public List<Class<?>> commands() {
    return List.of(
        WorkloadCommand.class,
        BenchCommand.class,
        DriverCommand.class,
        RaceCommand.class,
        RootLoad.class,
        ScenarioCommand.class,
        SimulateCommand.class,
        ChaosCommand.class,
        CheckCommand.class);
  }
}
