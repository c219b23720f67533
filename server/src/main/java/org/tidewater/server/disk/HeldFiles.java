package org.tidewater.server.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.disk.DiskFailedException.Action;

/**
 * The files that a process counts on finding at its next start. Linux goes on writing and syncing
 * an open file that has been deleted, moved or mounted over, so only a look at its path shows that.
 * A held file may grow, but never shrink. Any thread may call it.
 */
public final class HeldFiles {
  private static final int CHECKS_A_ROUND = 256;

  /** Compared by identity, so that a check can tell whether the process itself changed the path. */
  private static final class Seen {
    final Object key;
    final AtomicLong leastBytes;
    volatile @Nullable Folder folder;

    Seen(Object key, long bytes) {
      this.key = key;
      leastBytes = new AtomicLong(bytes);
    }
  }

  /** It changes whenever a name in it does. */
  private record Folder(Object key, FileTime modified) {}

  private final Map<Path, Seen> held = new ConcurrentHashMap<>();

  /** What the process is deleting or renaming, which a reader must not begin to hold meanwhile. */
  private final Set<Path> changing = new HashSet<>();

  private Iterator<Path> round = Collections.emptyIterator();

  /** Counts on the file that is there now, unless there is none or one is held already. */
  public void hold(Path file) throws IOException {
    if (!held.containsKey(file)) {
      synchronized (changing) {
        BasicFileAttributes found = changing.contains(file) ? null : lookAt(file);
        if (found != null) {
          held.putIfAbsent(file, new Seen(requireNonNull(found.fileKey()), found.size()));
        }
      }
    }
  }

  /** Fails if that file is held, and is gone. It takes one system call, and no lock. */
  public void check(Path file) throws IOException {
    Seen seen = held.get(file);
    if (seen == null) {
      return;
    }
    long leastBytes = seen.leastBytes.get();
    BasicFileAttributes found = lookAt(file);
    if (found != null && seen.key.equals(found.fileKey()) && found.size() >= leastBytes) {
      seen.leastBytes.accumulateAndGet(found.size(), Math::max);
    } else if (held.get(file) == seen) {
      throw new IOException(
          file + " has been deleted, moved, replaced or cut short while this process was using it");
    }
  }

  /**
   * The same, but it looks at the file only if its folder has changed. Once a file's times have
   * been read, Linux stamps its next write afresh, and that write's sync takes half as long again.
   */
  public void checkAfterSync(Path file) throws IOException {
    Seen seen = held.get(file);
    if (seen != null) {
      BasicFileAttributes found = lookAt(requireNonNull(file.getParent()));
      Folder folder = found == null ? null : new Folder(found.fileKey(), found.lastModifiedTime());
      if (folder == null || !folder.equals(seen.folder)) {
        check(file);
        seen.folder = folder;
      }
    }
  }

  /** Checks a bounded number of files, and the next ones at the next call. One thread calls it. */
  public void checkSome() throws IOException {
    if (!round.hasNext()) {
      round = held.keySet().iterator();
    }
    for (int left = CHECKS_A_ROUND; left > 0 && round.hasNext(); left--) {
      check(round.next());
    }
  }

  /** Lets go of a file, while the action deletes it or puts it aside. */
  public void release(Path file, Action removal) throws IOException {
    synchronized (changing) {
      changing.add(file);
      held.remove(file);
    }
    try {
      removal.run();
    } finally {
      synchronized (changing) {
        changing.remove(file);
      }
    }
  }

  /** Follows a file, while the action gives it another's name. */
  void follow(Path from, Path to, Action renaming) throws IOException {
    Seen seen = held.get(from);
    release(from, () -> release(to, renaming));
    if (seen != null) {
      held.put(to, new Seen(seen.key, seen.leastBytes.get()));
    }
  }

  private static @Nullable BasicFileAttributes lookAt(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      return null;
    }
  }
}
