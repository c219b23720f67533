package org.tidewater.cli.local;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognises nodes that have no pid file, as when someone started one with {@code tidewater node}.
 */
final class HandStarted {
  private static final Pattern NODE_COMMAND =
      Pattern.compile(
          ".*(?:(?:tidewater\\.jar|\\.Tidewater) (?:node|keeper) --config[ =]|\\.(?:Node|Keeper)Main )(.+)");

  private HandStarted() {}

  /** By the real path of the configuration that each runs. */
  static Map<Path, ProcessHandle> all() {
    Map<Path, ProcessHandle> nodes = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(process -> configOf(process).ifPresent(config -> nodes.put(config, process)));
    return nodes;
  }

  /** A relative path can be followed only on Linux, which tells a process's working directory. */
  static Optional<Path> configOf(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    Matcher line = NODE_COMMAND.matcher(info.commandLine().orElse(""));
    // A shell that started the node may have the same words among its arguments.
    if (!info.command().orElse("").endsWith("/java") || !line.matches()) {
      return Optional.empty();
    }
    Path workingDirectory = Path.of("/proc", Long.toString(process.pid()), "cwd");
    try {
      return Optional.of(workingDirectory.resolve(line.group(1)).toRealPath());
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }
}
