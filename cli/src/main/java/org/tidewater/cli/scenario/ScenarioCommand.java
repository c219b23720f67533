package org.tidewater.cli.scenario;

import picocli.CommandLine.Command;

/** Names the scenarios. Each is a subcommand with its own options. */
@Command(
    name = "scenario",
    description = "Stages one failure on real processes, and checks that the network rides it out.",
    synopsisSubcommandLabel = "NAME",
    subcommands = {StalledCustodian.class})
public final class ScenarioCommand {}
