package org.tidewater.cli.release;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Callable;
import org.tidewater.api.disk.Sync;
import org.tidewater.cli.command.FolderLock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tidewater package}. */
@Command(name = "package", description = "Writes the release archive, and prints its path.")
public final class PackageCommand implements Callable<Integer> {
  private static final String LAUNCHER = "bin/tidewater";
  private static final List<String> READING = List.of("CHANGELOG.md", "docs");

  /** The Java client, and the one module that it needs. */
  private static final List<String> CLIENT_MODULES = List.of("api", "protocol");

  @Parameters(paramLabel = "DIR", description = "The folder to write it in.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path jar = Path.of(System.getProperty("java.class.path")).toAbsolutePath().normalize();
    Path checkout = checkoutAround(jar);
    String name = "tidewater-" + Version.number();
    Path file = folder.resolve(name + ".tar.gz");
    try (var _ = FolderLock.take(folder)) {
      write(checkout, jar, name, file);
    }
    System.out.println(file);
    return 0;
  }

  private static void write(Path checkout, Path jar, String name, Path file) throws IOException {
    Path draft = file.resolveSibling("." + name + ".part");
    try {
      try (ReleaseArchive archive = new ReleaseArchive(draft, name)) {
        archive.add(checkout.resolve("release"), "");
        archive.add(jar, "lib/tidewater.jar");
        archive.add(checkout.resolve("rigs/target/tidewater-rigs.jar"), "lib/tidewater-rigs.jar");
        addClient(checkout, archive);
        for (String reading : READING) {
          archive.add(checkout.resolve(reading), reading);
        }
        // So that the docs' commands work as written in an unpacked release.
        archive.link("tidewater", LAUNCHER);
      }
      Sync.one(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** As a Maven repository, since the client is published nowhere else. */
  private static void addClient(Path checkout, ReleaseArchive archive) throws IOException {
    archive.add(checkout.resolve("pom.xml"), inRepository("tidewater") + ".pom");
    for (String module : CLIENT_MODULES) {
      String artifact = "tidewater-" + module;
      Path built = checkout.resolve(module, "target", artifact + "-" + Version.number() + ".jar");
      archive.add(checkout.resolve(module, "pom.xml"), inRepository(artifact) + ".pom");
      archive.add(built, inRepository(artifact) + ".jar");
    }
  }

  private static String inRepository(String artifact) {
    return "maven/org/tidewater/%1$s/%2$s/%1$s-%2$s".formatted(artifact, Version.number());
  }

  private static Path checkoutAround(Path jar) throws IOException {
    for (Path above = jar.getParent(); above != null; above = above.getParent()) {
      if (jar.startsWith(above.resolve("cli/target"))) {
        return above;
      }
    }
    throw new IOException("a release is made from the sources; run ./tidewater in a checkout");
  }
}
