package org.tidewater.cli.command;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;

/**
 * Makes the commands that change one folder take turns. The lock ends with its process, however
 * that ends.
 */
public final class FolderLock implements Closeable {
  private final Path file;
  private final FileChannel channel;

  private FolderLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Makes the folder if need be. If another command has it, says so and waits. */
  public static FolderLock take(Path folder) throws IOException {
    return take(folder, "");
  }

  /** For a part of the folder that has a lock of its own. */
  public static FolderLock take(Path folder, String part) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new NotDirectoryException(folder.toString());
    }
    Path file = Files.createDirectories(folder).resolve(".tidewater-" + part + ".lock");
    while (true) {
      FileChannel channel = FileChannel.open(file, CREATE, WRITE);
      if (channel.tryLock() == null) {
        System.err.println("Waiting for another command that is using " + folder.resolve(part));
        var _ = channel.lock();
      }
      if (channel.size() == 0) {
        return new FolderLock(file, channel);
      }
      channel.close();
    }
  }

  /** The byte tells those that waited on the deleted file to open it afresh. */
  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(file);
      channel.write(ByteBuffer.allocate(1));
    }
  }
}
