package org.tidewater.server.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.ZipFile;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.LoopConfig;

/** The release that wrote a log, whose own jar is the only thing that may replay it. */
public final class EarlierRelease implements Upgrade.Replayer {
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  private static final String FIRST_LOG_ENDS = "FirstLogEnds.java";

  private final Path jar;
  private final boolean hasLogEnds;
  private final Consumer<String> progress;

  /** {@code release} is the folder that it was unpacked to, or its jar. */
  public EarlierRelease(Path release, Consumer<String> progress) throws IOException {
    this.progress = progress;
    jar = Files.isDirectory(release) ? release.resolve("lib/tidewater.jar") : release;
    if (!Files.isRegularFile(jar)) {
      throw new IOException(release + " is not a release: there is no " + jar);
    }
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      hasLogEnds = zip.getEntry(LogEnds.class.getName().replace('.', '/') + ".class") != null;
    } catch (IOException e) {
      throw new IOException(jar + " is not a release's jar: " + e.getMessage(), e);
    }
  }

  @Override
  public Set<HostId> saveLogEnds(List<Path> configFiles, Path out)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                JAVA.toString(),
                "-XX:MaxRAMPercentage=70",
                "-cp",
                jar.toString(),
                hasLogEnds ? LogEnds.class.getName() : unpackFirstLogEnds(out).toString(),
                out.toString()));
    configFiles.forEach(file -> command.add(file.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    Thread stopper = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(stopper);
    try (BufferedReader output = process.inputReader(UTF_8)) {
      List<String> lines = new ArrayList<>();
      output.lines().forEach(progress.andThen(lines::add));
      if (process.waitFor() != 0) {
        throw new IOException(
            jar
                + " could not replay the logs, and nothing has changed; is it the release that"
                + " wrote them?");
      }
      return warnedOf(configFiles, lines);
    } finally {
      process.destroyForcibly();
      Runtime.getRuntime().removeShutdownHook(stopper);
    }
  }

  /** Every release's replayer prints each warning after its host's name. */
  private static Set<HostId> warnedOf(List<Path> configFiles, List<String> lines)
      throws IOException {
    Set<HostId> hosts = new HashSet<>();
    for (Path file : configFiles) {
      for (LoopConfig loop : ConfigFiles.readNode(file).loops()) {
        if (lines.stream().anyMatch(line -> line.startsWith(loop.host() + ": "))) {
          hosts.add(loop.host());
        }
      }
    }
    return hosts;
  }

  private static Path unpackFirstLogEnds(Path folder) throws IOException {
    Path source = folder.resolve(FIRST_LOG_ENDS);
    try (InputStream in = EarlierRelease.class.getResourceAsStream(FIRST_LOG_ENDS + ".txt")) {
      Files.copy(requireNonNull(in), source);
    }
    return source;
  }
}
