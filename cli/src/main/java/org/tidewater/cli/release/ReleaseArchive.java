package org.tidewater.cli.release;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;

/** A {@code .tar.gz} of one folder. It records nothing of its maker's account or umask. */
final class ReleaseArchive implements Closeable {
  private static final int EXECUTABLE = 0755;
  private static final int PLAIN = 0644;
  private static final Pattern JOURNAL_LINK =
      Pattern.compile("\\[([^\\[\\]]*)]\\((?:\\.\\./)*(journal/[^)#]*)[^)]*\\)");

  private final TarArchiveOutputStream tar;
  private final String folder;

  ReleaseArchive(Path file, String folder) throws IOException {
    this.folder = folder;
    tar =
        new TarArchiveOutputStream(
            new GZIPOutputStream(new BufferedOutputStream(Files.newOutputStream(file))),
            StandardCharsets.UTF_8.name());
    tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
  }

  /** Adds a file, or all that is in a folder, under this name. */
  void add(Path source, String name) throws IOException {
    try (Stream<Path> tree = Files.walk(source)) {
      for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
        TarArchiveEntry entry =
            new TarArchiveEntry(Path.of(folder, name).resolve(source.relativize(file)).toString());
        entry.setMode(Files.isExecutable(file) ? EXECUTABLE : PLAIN);
        byte[] content = file.toString().endsWith(".md") ? page(file) : Files.readAllBytes(file);
        entry.setSize(content.length);
        tar.putArchiveEntry(entry);
        tar.write(content);
        tar.closeArchiveEntry();
      }
    }
  }

  /** The journal stays with the sources, so a link to it becomes the name of its page there. */
  private static byte[] page(Path file) throws IOException {
    return JOURNAL_LINK
        .matcher(Files.readString(file))
        .replaceAll("$1 (`$2` in the sources)")
        .getBytes(StandardCharsets.UTF_8);
  }

  void link(String name, String target) throws IOException {
    TarArchiveEntry entry = new TarArchiveEntry(folder + "/" + name, TarConstants.LF_SYMLINK);
    entry.setMode(EXECUTABLE);
    entry.setLinkName(target);
    tar.putArchiveEntry(entry);
    tar.closeArchiveEntry();
  }

  @Override
  public void close() throws IOException {
    tar.close();
  }
}
