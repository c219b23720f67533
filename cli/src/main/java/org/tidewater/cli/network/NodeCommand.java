package org.tidewater.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tidewater.server.node.NodeMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater node}. */
@Command(name = "node", description = "Runs one process of a network, until it is killed.")
public final class NodeCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its node.json.")
  Path config = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeMain.run(config);
    return 0;
  }
}
