package org.tidewater.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.tidewater.server.disk.DiskFailedException.during;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.store.DiskSurvey;

/** A process's data: one folder for each host, under a lock that ends with the process. */
public final class DataDirectory implements Closeable {
  private static final String LOCK = ".lock";

  private final Path path;
  private final FileChannel lockFile;
  private final HeldFiles held = new HeldFiles();

  private DataDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  /** Creates the folder if need be. Fails if another process is using it. */
  public static DataDirectory lock(Path path) throws IOException {
    createDurably(path.toAbsolutePath());
    FileChannel lockFile = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException(
          "dataDirectory: "
              + path
              + " is in use by another process; stop it, or name another folder");
    }
    try {
      WholeFile.sweep(path);
      during(() -> syncFound(path));
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
    return new DataDirectory(path, lockFile);
  }

  /** The host syncs what it finds there. */
  public Disk disk(HostId host) throws IOException {
    return disk(host, new HeldFiles());
  }

  /** The same for a host that is to run, whose files {@link #checkSomeFiles} looks at. */
  public Disk watchedDisk(HostId host) throws IOException {
    return disk(host, held);
  }

  /** Fails if a running host has lost one of the next few files. */
  public void checkSomeFiles() throws IOException {
    during(held::checkSome);
  }

  private Disk disk(HostId host, HeldFiles files) throws IOException {
    Path folder = path.resolve(host.value()).toAbsolutePath();
    createDurably(folder);
    return new FileDisk(folder, files);
  }

  /** Fails if it holds another host's data and none of these hosts', which would start empty. */
  public void checkIsOf(List<HostId> hosts) throws IOException {
    List<String> found = new ArrayList<>();
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(path, Files::isDirectory)) {
      for (Path folder : folders) {
        // A volume's lost+found is not readable.
        if (Files.isReadable(folder) && DiskSurvey.holdsData(diskAt(folder))) {
          found.add(folder.getFileName().toString());
        }
      }
    }
    List<String> own = hosts.stream().map(HostId::value).toList();
    // A folder that was set aside has its host's name, a dot and more.
    List<String> others =
        found.stream()
            .filter(name -> own.stream().noneMatch(host -> (name + ".").startsWith(host + ".")))
            .sorted()
            .toList();
    if (!others.isEmpty() && Collections.disjoint(found, own)) {
      throw new IOException(
          "dataDirectory: %s holds the data of %s, and none of %s; give this process its own disk, or an empty one"
              .formatted(path, String.join(", ", others), String.join(", ", own)));
    }
  }

  /** A folder of a host's files, under any name. It takes no lock, and creates no folder. */
  public static Disk diskAt(Path folder) {
    return new FileDisk(folder.toAbsolutePath(), new HeldFiles());
  }

  public Path path() {
    return path;
  }

  /** A file beside the hosts' folders. */
  public Path file(String name) {
    return path.resolve(name);
  }

  /** Durably writes such a file, unless it is there already. */
  public Path writeOnce(String name, String text) throws IOException {
    if (!Files.exists(file(name))) {
      write(name, text);
    }
    return file(name);
  }

  public void write(String name, String text) throws IOException {
    during(() -> WholeFile.save(file(name), text));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /** Files that were copied in may be only in the cache, and a power cut would then empty them. */
  private static void syncFound(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, Files::isRegularFile)) {
      for (Path file : files) {
        // Closing any descriptor of the lock's file would give up the lock.
        if (!file.endsWith(LOCK)) {
          Sync.one(file);
        }
      }
    }
    Sync.one(folder);
    Sync.one(folder.resolve(".."));
  }

  private static void createDurably(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.getParent());
      createDurably(parent);
      PrivateFiles.createDirectories(folder);
      during(() -> Sync.one(parent));
    }
  }
}
