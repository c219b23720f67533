package org.tidewater.rigs.scenario;

import org.tidewater.rigs.scenario.large.LargeLedger;
import org.tidewater.rigs.scenario.large.LongDay;
import org.tidewater.rigs.scenario.secrets.LostSecrets;
import org.tidewater.rigs.scenario.timing.PartsLeak;
import org.tidewater.rigs.scenario.timing.TimingLeak;
import picocli.CommandLine.Command;

/** Names the scenarios. Each is a subcommand with its own options. */
@Command(
    name = "scenario",
    description = "Stages one failure or attack, and checks that the network rides it out.",
    synopsisSubcommandLabel = "NAME",
    subcommands = {
      Squeeze.class,
      BriefStall.class,
      DueAtOnce.class,
      Margins.class,
      LostSecrets.class,
      StalledCustodian.class,
      FailoversInTurn.class,
      SilentMachine.class,
      LostSite.class,
      NoisyReaders.class,
      TimingLeak.class,
      PartsLeak.class,
      LargeLedger.class,
      LongDay.class,
      Unmatched.class
    })
public final class ScenarioCommand {}
