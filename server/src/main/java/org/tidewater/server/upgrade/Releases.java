package org.tidewater.server.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.disk.PrivateFiles;

/**
 * The folder {@code releases/} of a process or of a network: jars that are named by their rules,
 * and small files that each name one of them.
 */
public record Releases(Path folder) {
  public static final String FOLDER = "releases";

  /** What is staged. */
  public static final String NEXT = "next";

  /** What a process starts under while it has no data. */
  public static final String FIRST = "first";

  /** In a folder that was made after an upgrade: the {@link #FIRST} of its older peers. */
  public static final String BEFORE = "before";

  private static final String JAR = ".jar";

  public static Releases in(Path home) {
    return new Releases(home.resolve(FOLDER));
  }

  public static Releases beside(Path configFile) {
    return new Releases(configFile.toAbsolutePath().resolveSibling(FOLDER));
  }

  public Path jarOf(String rules) {
    return folder.resolve(rules + JAR);
  }

  public boolean has(String rules) {
    return Files.isRegularFile(jarOf(rules));
  }

  /** Copies a jar in, and returns its rules. */
  public String add(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IOException(jar + " is no jar; only a packaged release can be staged");
    }
    String rules = RunningRules.ofJar(jar).toString();
    if (!has(rules) || Files.mismatch(jar, jarOf(rules)) >= 0) {
      PrivateFiles.createDirectories(folder);
      var _ = WholeFile.save(jarOf(rules), out -> Files.copy(jar, out));
    }
    return rules;
  }

  public void addAll(Releases other) throws IOException {
    if (Files.isDirectory(other.folder)) {
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(other.folder, "*" + JAR)) {
        for (Path jar : jars) {
          if (Files.exists(jar)) {
            var _ = add(jar);
          }
        }
      }
    }
  }

  /** So that the processes of one machine share one copy. */
  public void link(Releases shared, String rules) throws IOException {
    if (!has(rules)) {
      Files.deleteIfExists(jarOf(rules));
      PrivateFiles.createDirectories(folder);
      Files.createSymbolicLink(jarOf(rules), folder.relativize(shared.jarOf(rules)));
      Sync.one(folder);
    }
  }

  public void name(String marker, String rules) throws IOException {
    WholeFile.save(PrivateFiles.createDirectories(folder).resolve(marker), rules + "\n");
  }

  /** The rules that such a file names, if it is there. */
  public Optional<String> named(String marker) throws IOException {
    try {
      return Optional.of(Files.readString(folder.resolve(marker), ISO_8859_1).strip())
          .filter(text -> text.matches("[0-9a-f]{16}"));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Changes whenever a release is staged, even the same one, and is 0 while none is. */
  public long stagedMillis() {
    return folder.resolve(NEXT).toFile().lastModified();
  }

  /**
   * The jar stays, in case the switch to it has just been logged. If it is the one that is running,
   * the upgrade has ended, and an emptied disk starts under it.
   */
  public void unstage(String running) throws IOException {
    if (named(NEXT).equals(Optional.of(running))) {
      Optional<String> earlier = named(FIRST).filter(rules -> !rules.equals(running));
      if (earlier.isPresent()) {
        name(BEFORE, earlier.get());
      }
      name(FIRST, running);
    }
    Files.deleteIfExists(folder.resolve(NEXT));
  }
}
