package org.tidewater.server.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and folders that only their owner can read, from the moment that they exist. */
public final class PrivateFiles {
  static final FileAttribute<?> FILE = permissions("rw-------");
  private static final FileAttribute<?> FOLDER = permissions("rwx------");

  private PrivateFiles() {}

  /** Fails if the file exists, so that a key is never overwritten. */
  public static void write(Path file, String text) throws IOException {
    Files.writeString(Files.createFile(file, FILE), text);
  }

  public static void write(Path file, InputStream contents) throws IOException {
    try (OutputStream out = Files.newOutputStream(Files.createFile(file, FILE))) {
      contents.transferTo(out);
    }
  }

  /** Creates the file if need be. */
  public static FileChannel forWriting(Path file) throws IOException {
    return FileChannel.open(
        file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), FILE);
  }

  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(directory, FOLDER);
  }

  private static FileAttribute<?> permissions(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}
