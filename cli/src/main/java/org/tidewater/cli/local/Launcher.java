package org.tidewater.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.server.node.NodeMain;
import org.tidewater.server.upgrade.Upgrade;

/** Starts nodes' JVMs from the code that this JVM runs. */
final class Launcher implements Closeable {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  private final NetworkFolder folder;
  private final Plan plan;
  private @Nullable String classPath;
  private @Nullable Reaper reaper;
  private boolean detached;
  private boolean closed;

  Launcher(NetworkFolder folder, Plan plan) {
    this.folder = folder;
    this.plan = plan;
  }

  /** Out of reach of the terminal's signals, where the system allows it. */
  static ProcessBuilder inOwnSession(String... command) {
    List<String> line = new ArrayList<>(List.of(command));
    if (Files.isExecutable(SETSID)) {
      line.addFirst(SETSID.toString());
    }
    return new ProcessBuilder(line);
  }

  synchronized Process launch(Class<?> main, Path config, Path log) throws IOException {
    if (closed) {
      throw new IOException("the network is being stopped");
    }
    if (classPath == null) {
      classPath = pinnedClassPath();
    }
    if (reaper == null && !detached) {
      reaper = new Reaper();
    }
    Path options = config.resolveSibling(NetworkFolder.JVM_OPTIONS);
    ProcessBuilder builder =
        inOwnSession(JAVA.toString(), "@" + options, main.getName(), config.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().put("CLASSPATH", classPath);
    Process process = builder.start();
    adopt(process.toHandle());
    return process;
  }

  /** Has it end with this JVM, unless that is detached. */
  synchronized void adopt(ProcessHandle process) {
    if (reaper != null && !detached) {
      reaper.watch(process);
    }
  }

  /** What it has started, or will, outlives this JVM however that ends. */
  synchronized void detach() {
    detached = true;
    if (reaper != null) {
      reaper.release();
    }
  }

  /** Starts nothing more, and lets what it started outlive this JVM. */
  @Override
  public synchronized void close() throws IOException {
    if (reaper != null && !closed) {
      reaper.close();
    }
    closed = true;
  }

  void requireThisRelease() throws IOException {
    if (hasOldData()) {
      throw new IOException(
          "another release wrote this network; stop it, and run: tidewater upgrade --dir %s --from %s"
              .formatted(folder.path(), folder.keptJar()));
    }
  }

  private boolean hasOldData() {
    return folder.configFiles(plan).stream().anyMatch(Launcher::needsUpgrade);
  }

  private static boolean needsUpgrade(Path config) {
    try {
      return Upgrade.isNeeded(config);
    } catch (IOException _) {
      // That process says what is wrong when it starts, and must not keep the others down.
      return false;
    }
  }

  /** A copy of the node's jar, so that a node that restarts after a rebuild runs the same code. */
  private String pinnedClassPath() throws IOException {
    String own = System.getProperty("java.class.path");
    if (!Files.isRegularFile(Path.of(own))) {
      return own;
    }
    // A rig runs from another jar, which only refers to the node's.
    URL source = NodeMain.class.getProtectionDomain().getCodeSource().getLocation();
    Path jar = Path.of(URI.create(source.toString()));
    if (hasOldData()) {
      // The folder's copy may be the only jar that can replay those logs.
      return jar.toString();
    }
    if (!Files.exists(folder.keptJar()) || Files.mismatch(jar, folder.keptJar()) >= 0) {
      var _ = WholeFile.save(folder.keptJar(), out -> Files.copy(jar, out));
    }
    return folder.keptJar().toString();
  }
}
