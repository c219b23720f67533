package org.tidewater.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import org.tidewater.cli.command.FolderLock;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.MachineProcesses;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidewater host}. */
@Command(
    name = "host",
    description = "Starts or stops all the processes that provision placed on this machine.")
public final class HostCommand {

  static final class Which {
    @Parameters(paramLabel = "HOST", description = "This machine, as provision was told of it.")
    String machine = "";

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Holds the files that provision listed for it.")
    Path directory = Path.of("");

    FolderLock lock() throws IOException {
      return FolderLock.take(directory.toRealPath());
    }

    MachineProcesses open() throws IOException {
      return new MachineProcesses(directory, machine);
    }
  }

  @Command(description = "Starts those that are not running, and waits until all are listening.")
  void start(@Mixin Which which) throws IOException {
    try (var _ = which.lock();
        MachineProcesses processes = which.open()) {
      int started = processes.start(LocalNetwork.START_TIMEOUT);
      System.out.printf(
          "Started %d of %d processes; all are running.%n", started, processes.count());
    }
  }

  @Command(description = "Kills them, and keeps their data.")
  void stop(@Mixin Which which) throws IOException {
    try (var _ = which.lock();
        MachineProcesses processes = which.open()) {
      System.out.printf("Stopped %d of %d processes.%n", processes.stop(), processes.count());
    }
  }
}
