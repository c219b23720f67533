package org.tidewater.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.upgrade.Releases;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater stage}. */
@Command(
    name = "stage",
    description = {
      "Puts this release beside one process, for 'tidewater upgrade' to switch to.",
      "Run it on that process's machine, as its user."
    })
public final class StageCommand extends Subcommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its node.json.")
  private Path config = Path.of("");

  @Override
  public Integer call() throws IOException {
    var _ = ConfigFiles.readNode(config);
    Releases releases = Releases.beside(config);
    String rules = releases.add(RunningRules.place());
    releases.name(Releases.NEXT, rules);
    out().println("staged " + releases.jarOf(rules));
    out().flush();
    return 0;
  }
}
