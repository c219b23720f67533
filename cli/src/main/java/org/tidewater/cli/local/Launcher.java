package org.tidewater.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.server.node.NodeMain;

/** Starts nodes' JVMs from the code that this JVM runs. */
final class Launcher implements Closeable {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  private record Session(String classPath, Reaper reaper) {}

  private final NetworkFolder folder;
  private @Nullable Session session;
  private boolean closed;

  Launcher(NetworkFolder folder) {
    this.folder = folder;
  }

  /** Out of reach of the terminal's signals, where the system allows it. */
  static ProcessBuilder inOwnSession(String... command) {
    List<String> line = new ArrayList<>(List.of(command));
    if (Files.isExecutable(SETSID)) {
      line.addFirst(SETSID.toString());
    }
    return new ProcessBuilder(line);
  }

  synchronized Process launch(Path config, Path log) throws IOException {
    if (closed) {
      throw new IOException("the network is being stopped");
    }
    if (session == null) {
      session = new Session(pinnedClassPath(), new Reaper());
    }
    String options = "@" + config.resolveSibling(NetworkFolder.JVM_OPTIONS);
    ProcessBuilder builder =
        inOwnSession(JAVA.toString(), options, NodeMain.class.getName(), config.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().put("CLASSPATH", session.classPath());
    Process process = builder.start();
    session.reaper().watch(process);
    return process;
  }

  /** Starts nothing more, and lets what it started outlive this JVM. */
  @Override
  public synchronized void close() throws IOException {
    if (session != null && !closed) {
      session.reaper().close();
    }
    closed = true;
  }

  /** A copy of the node's jar, so that a node that restarts after a rebuild runs the same code. */
  private String pinnedClassPath() throws IOException {
    String classPath = System.getProperty("java.class.path");
    if (!Files.isRegularFile(Path.of(classPath))) {
      return classPath;
    }
    // A rig runs from another jar, which only refers to the node's.
    URL source = NodeMain.class.getProtectionDomain().getCodeSource().getLocation();
    Path jar = Path.of(URI.create(source.toString()));
    Path copy = folder.path().resolve("tidewater.jar");
    Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
    return copy.toString();
  }
}
