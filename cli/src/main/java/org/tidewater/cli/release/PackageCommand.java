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
  private static final List<String> READING =
      List.of("README.md", "CHANGELOG.md", "docs", "journal");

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

  private static Path checkoutAround(Path jar) throws IOException {
    for (Path above = jar.getParent(); above != null; above = above.getParent()) {
      if (jar.startsWith(above.resolve("cli/target"))) {
        return above;
      }
    }
    throw new IOException("a release is made from the sources; run ./tidewater in a checkout");
  }
}
