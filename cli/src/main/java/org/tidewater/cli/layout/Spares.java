package org.tidewater.cli.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.server.config.ConfigFiles;

/**
 * The operator's copy of each process's settings. Where processes run in {@code nodes/} itself, as
 * on a local network, losing a machine takes its whole folder.
 */
public record Spares(NetworkFolder folder) {
  /** Notes the process's files as they are now. */
  public void keep(ProcessPlan process) throws IOException {
    copy(folder.node(process), of(process));
  }

  /** Writes a lost folder again, without the private key that it would need to start. */
  public void putBack(ProcessPlan process) throws IOException {
    Path config = folder.node(process).resolve(NetworkFolder.CONFIG);
    if (!Files.exists(config) && Files.exists(of(process).resolve(NetworkFolder.CONFIG))) {
      copy(of(process), folder.node(process));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    new NodeFolder(from)
        .copySettingsTo(to, ConfigFiles.readNode(from.resolve(NetworkFolder.CONFIG)));
  }

  private Path of(ProcessPlan process) {
    return folder.authorities().resolve(process.operator() + ".spares").resolve(process.name());
  }
}
