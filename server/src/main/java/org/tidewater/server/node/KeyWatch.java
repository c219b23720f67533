package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.operator.Cards;
import org.tidewater.server.config.NodeConfig;

/** Looks at a process's certificate, key and cards each second, and reloads them if they change. */
final class KeyWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeyWatch.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final List<Path> files;
  private final Thread thread = Thread.ofPlatform().name("key-watch").daemon().unstarted(this::run);
  private final List<Connections> hosts = new ArrayList<>();
  private List<String> loaded;
  private String complaint = "";

  /** Make it before the files are first read, so that no change is missed. */
  KeyWatch(NodeConfig config, Path folder) {
    files =
        Stream.of(config.certificate(), config.privateKey(), Cards.GIVEN)
            .map(folder::resolve)
            .toList();
    loaded = stamps();
  }

  void start(List<Connections> watching) {
    hosts.addAll(watching);
    thread.start();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        look();
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** A failure is tried again each time: the other file, or the card, may be on its way. */
  private void look() {
    List<String> now = stamps();
    if (now.equals(loaded)) {
      return;
    }
    try {
      for (Connections host : hosts) {
        host.reload();
      }
      loaded = now;
      complaint = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(complaint)) {
        complaint = e.toString();
        LOG.warn("keeping the present certificate: {}", e.getMessage());
      }
    }
  }

  private List<String> stamps() {
    return files.stream().map(KeyWatch::stamp).toList();
  }

  private static String stamp(Path file) {
    try {
      BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
      return seen.fileKey() + " " + seen.lastModifiedTime() + " " + seen.size();
    } catch (IOException e) {
      return "absent";
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
