package org.tidewater.api.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Saves a file durably and in one step: a reader, or a restart, finds the old contents or all of
 * the new. Only its owner can read it, from the moment that it exists.
 */
public final class WholeFile {
  /** If it throws, the file stays as it was. */
  public interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  /** If it throws, the file stays as it was. */
  public interface Check {
    void judge(Path draft) throws IOException;
  }

  private static final int MAX_LINKS = 40;
  private static final String DRAFT_PREFIX = ".tidewater-";
  private static final String DRAFT_SUFFIX = ".part";
  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

  /** A signal ends the process without running any {@code finally}. */
  private static final Set<Path> DRAFTS = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> DRAFTS.forEach(draft -> draft.toFile().delete())));
  }

  private WholeFile() {}

  /** Deletes what saves that were killed have left. Nobody else may be saving in that folder. */
  public static void sweep(Path folder) throws IOException {
    try (DirectoryStream<Path> drafts =
        Files.newDirectoryStream(folder, DRAFT_PREFIX + "*" + DRAFT_SUFFIX)) {
      for (Path draft : drafts) {
        Files.delete(draft);
      }
    }
  }

  /**
   * The same for a folder that others may be saving in, as far as it is allowed. A save that has
   * stalled for so long fails, and leaves its file as it was.
   */
  private static void sweepAbandoned(Path folder) {
    long beforeMillis = System.currentTimeMillis() - ABANDONED_AFTER.toMillis();
    File[] drafts =
        folder
            .toFile()
            .listFiles((_, name) -> name.startsWith(DRAFT_PREFIX) && name.endsWith(DRAFT_SUFFIX));
    for (File draft : drafts == null ? new File[0] : drafts) {
      if (draft.lastModified() < beforeMillis) {
        var _ = draft.delete();
      }
    }
  }

  /**
   * The file that a save would replace, or an exception that says why there is none. A rename
   * replaces whatever has the name, be it a link or a device, so links are followed here.
   */
  public static Path targetOf(Path file) throws IOException {
    Path target = file.toAbsolutePath();
    for (int links = 0; links <= MAX_LINKS; links++) {
      Path folder = target.getParent();
      if (folder == null || !Files.isDirectory(folder)) {
        break;
      }
      target = folder.toRealPath().resolve(target.getFileName());
      // It leads to whatever the shell has opened, perhaps to append to it.
      if (target.startsWith("/proc")) {
        throw new IOException(
            file + " is an open stream; name a file, which will be replaced whole");
      }
      if (Files.isSymbolicLink(target)) {
        target = target.resolveSibling(Files.readSymbolicLink(target));
      } else if (Files.isRegularFile(target) || !Files.exists(target)) {
        return target;
      } else {
        break;
      }
    }
    throw new IOException(file + " must name a file in a folder that exists");
  }

  public static void save(Path file, String text) throws IOException {
    replace(targetOf(file), out -> out.write(text.getBytes(UTF_8)), _ -> {});
  }

  /** Returns its size. */
  public static long save(Path file, Contents contents) throws IOException {
    return save(file, contents, _ -> {});
  }

  /** Returns its size. The new contents replace the old only once they have passed the check. */
  public static long save(Path file, Contents contents, Check check) throws IOException {
    Path target = targetOf(file);
    sweepAbandoned(requireNonNull(target.getParent()));
    return replace(target, contents, check);
  }

  private static long replace(Path target, Contents contents, Check check) throws IOException {
    Path folder = requireNonNull(target.getParent());
    Path draft = Files.createTempFile(folder, DRAFT_PREFIX, DRAFT_SUFFIX);
    DRAFTS.add(draft);
    try {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft))) {
        contents.writeTo(out);
      }
      Sync.one(draft);
      check.judge(draft);
      long size = Files.size(draft);
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
      Sync.one(folder);
      return size;
    } finally {
      Files.deleteIfExists(draft);
      DRAFTS.remove(draft);
    }
  }
}
