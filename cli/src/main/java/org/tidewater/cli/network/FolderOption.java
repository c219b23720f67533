package org.tidewater.cli.network;

import java.nio.file.Path;
import org.tidewater.cli.layout.NetworkFolder;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that run a local network. */
final class FolderOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The network's folder (default: ${DEFAULT-VALUE}).")
  Path path = Path.of(NetworkFolder.DEFAULT);

  /** What a suggested command needs in order to find this folder, quoted for a shell. */
  String asArgument() {
    String text = path.toString();
    if (text.equals(NetworkFolder.DEFAULT)) {
      return "";
    }
    return " --dir " + (text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'");
  }
}
