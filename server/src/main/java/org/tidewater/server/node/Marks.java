package org.tidewater.server.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.trust.Known;

/**
 * Keeps each {@link Replica#mark} of one host in {@code known/}. The file is not synced: a mark
 * that is old or missing only notices less.
 */
final class Marks {
  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);

  private static final int PERIOD_MILLIS = 200;

  /** Only whole lines, since a power cut may tear the file. */
  private static final Pattern LINE =
      Pattern.compile("(?m)^([A-Za-z0-9][\\w.-]{0,62}) (\\d{1,9}) (\\d{1,18})\n");

  private final Path file;
  private String written = "";
  private Thread writer = Thread.ofVirtual().start(() -> {});
  private long nextMillis;

  Marks(Path home, HostId host) {
    file = home.resolve(Known.FOLDER).resolve(host + ".marks");
  }

  Map<LedgerName, Position> read() throws IOException {
    Map<LedgerName, Position> marks = new HashMap<>();
    if (Files.exists(file)) {
      Matcher line = LINE.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
      while (line.find()) {
        marks.put(
            new LedgerName(line.group(1)),
            new Position(Integer.parseInt(line.group(2)), Long.parseLong(line.group(3))));
      }
    }
    return marks;
  }

  /** Call it after each turn. It writes on another thread, so that no disk holds the loop. */
  void keepIfDue(List<Replica> replicas, long nowMillis) {
    if (nowMillis < nextMillis || writer.isAlive()) {
      return;
    }
    nextMillis = nowMillis + PERIOD_MILLIS;
    StringBuilder lines = new StringBuilder();
    for (Replica replica : replicas) {
      Position mark = replica.mark();
      lines.append(replica.name() + " " + mark.term() + " " + mark.index() + "\n");
    }
    String text = lines.toString();
    if (!text.equals(written)) {
      written = text;
      writer = Thread.ofVirtual().name("marks").start(() -> write(text));
    }
  }

  private void write(String text) {
    try {
      Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), text);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("cannot write {}, so old data directories may go unnoticed: {}", file, e.toString());
    }
  }

  /** Waits for a write that is under way. */
  void finish() {
    try {
      writer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
