package org.tidewater.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.tidewater.server.disk.DiskFailedException.around;
import static org.tidewater.server.disk.DiskFailedException.during;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.replica.port.Disk;
import org.tidewater.server.disk.DiskFailedException.Action;

/**
 * One host's folder. A name is durable only once its folder is synced, so each change syncs it. A
 * file is held from when its contents are first used, so one that is not the host's never is.
 */
final class FileDisk implements Disk {
  /** The JDK copies each call's bytes to direct memory, and each thread keeps that buffer. */
  private static final int CALL_BYTES = 128 << 10;

  /** Only a snapshot grows past this. */
  private static final long LARGE_BYTES = 32 << 20;

  private static final long FREED_AT_ONCE_BYTES = 8 << 20;

  private final Path folder;
  private final HeldFiles held;

  FileDisk(Path folder, HeldFiles held) {
    this.folder = folder;
    this.held = held;
  }

  @Override
  public List<String> list() throws IOException {
    return around(() -> {
      try (Stream<Path> files = Files.list(folder)) {
        return files
            .filter(Files::isRegularFile)
            .map(file -> file.getFileName().toString())
            .toList();
      }
    });
  }

  @Override
  public File open(String name) throws IOException {
    Path path = folder.resolve(name);
    return new OpenFile(around(() -> openOrCreate(path)), path, held);
  }

  /** One that has been lost must not be made anew, empty. */
  private FileChannel openOrCreate(Path path) throws IOException {
    try {
      return FileChannel.open(path, READ, WRITE);
    } catch (NoSuchFileException _) {
      held.check(path);
      return FileChannel.open(path, Set.of(CREATE, READ, WRITE), PrivateFiles.FILE);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Path source = folder.resolve(from);
    Path target = folder.resolve(to);
    Action move = () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    during(() -> {
      try (FileChannel replaced = openIfLargeAndUnshared(target)) {
        if (to.startsWith(SET_ASIDE)) {
          held.release(source, move);
        } else {
          held.follow(source, target, move);
        }
        Sync.one(folder);
        if (replaced != null) {
          freeGradually(replaced);
        }
      }
    });
  }

  /** A file that has another name, such as in an operator's copy, must keep its contents. */
  private static @Nullable FileChannel openIfLargeAndUnshared(Path file) throws IOException {
    return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
            && Files.size(file) > LARGE_BYTES
            && Files.getAttribute(file, "unix:nlink").equals(1)
        ? FileChannel.open(file, WRITE)
        : null;
  }

  /** The disk may discard freed blocks at once, and every log's sync waits behind that. */
  private static void freeGradually(FileChannel nameless) throws IOException {
    for (long size = nameless.size(); size > 0; ) {
      size = Math.max(0, size - FREED_AT_ONCE_BYTES);
      nameless.truncate(size).force(true);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Path path = folder.resolve(name);
    during(() -> held.release(path, () -> Files.deleteIfExists(path)));
    syncNames();
  }

  @Override
  public void syncNames() throws IOException {
    during(() -> Sync.one(folder));
  }

  private record OpenFile(FileChannel channel, Path path, HeldFiles held) implements File {
    @Override
    public long size() throws IOException {
      hold();
      return around(channel::size);
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
      hold();
      byte[] bytes = new byte[length];
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      while (buffer.position() < length) {
        buffer.limit(Math.min(length, buffer.position() + CALL_BYTES));
        if (around(() -> channel.read(buffer, offset + buffer.position())) < 0) {
          throw new EOFException("a read went past the end of a file");
        }
      }
      return bytes;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) throws IOException {
      hold();
      long origin = offset - bytes.position();
      for (int end = bytes.limit(); bytes.position() < end; ) {
        bytes.limit(Math.min(end, bytes.position() + CALL_BYTES));
        during(() -> channel.write(bytes, origin + bytes.position()));
      }
    }

    @Override
    public void sync() throws IOException {
      during(() -> {
        channel.force(false);
        held.checkAfterSync(path);
      });
    }

    private void hold() throws IOException {
      during(() -> held.hold(path));
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
