package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.tidewater.cli.local.NodeProcess;

/** Copies of disks, kept to be put back later and to be searched. */
public final class DiskCopies {
  private final Path folder;
  private final Map<String, List<Path>> copies = new ConcurrentHashMap<>();

  DiskCopies(Path folder) {
    this.folder = folder;
  }

  /** Oldest first. */
  List<Path> copies(NodeProcess process) {
    return copies.computeIfAbsent(process.name(), _ -> new CopyOnWriteArrayList<>());
  }

  /** The process must be stopped or paused. */
  void copy(NodeProcess process) throws IOException {
    List<Path> earlier = copies(process);
    Path copy = Files.createDirectories(folder).resolve(process.name() + "." + earlier.size());
    copyTree(process.dataDirectory(), copy);
    earlier.add(copy);
  }

  static void restore(Path copy, NodeProcess process) throws IOException {
    copyTree(copy, process.dataDirectory());
  }

  /** Nothing may write to {@code from} meanwhile, and {@code to} must not exist. */
  public static void copyTree(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path file : tree.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
