package org.tidewater.cli.network;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tidewater down}. */
@Command(name = "down", description = "Stops the local network, and keeps its data.")
public final class DownCommand implements Callable<Integer> {
  @Mixin FolderOption folder = new FolderOption();

  @Override
  public Integer call() throws IOException {
    try (var _ = new NetworkFolder(folder.path).lock();
        LocalNetwork network = LocalNetwork.open(folder.path)) {
      long running = network.all().stream().filter(node -> node.pid().isPresent()).count();
      network.stop();
      System.out.printf(
          "Stopped %d processes. 'tidewater up%s' starts them again from their disks.%n",
          running, folder.asArgument());
    }
    return 0;
  }
}
