package org.tidewater.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tidewater.server.keeper.KeeperMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater keeper}. */
@Command(
    name = "keeper",
    description = {
      "Runs a keeper, which holds ledgers' encrypted logs beyond their replicas.",
      "Stop it with SIGTERM, so that it can write out what it holds."
    })
public final class KeeperCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Its keeper.json.")
  Path config = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    KeeperMain.run(config);
    return 0;
  }
}
