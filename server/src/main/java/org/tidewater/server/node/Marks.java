package org.tidewater.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.disk.Sync;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.trust.Known;

/**
 * Keeps each {@link Replica#mark} of one host in {@code known/}. A mark is written in the turn that
 * moves it, and its request is answered in a later one, so no kill comes between the two. It is
 * synced soon after, beside the loop: one that is old or missing only notices less.
 */
final class Marks implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);

  /** Each mark is written over in place, and lies within one sector. */
  private static final int LINE_BYTES = 128;

  private static final Pattern LINE =
      Pattern.compile("(?m)^(([A-Za-z0-9][\\w.-]{0,62}) (\\d{1,9}) (\\d{1,18})) (\\d{1,10}) *\n");

  /** A busy host's marks move in every turn, and its log needs the disk more. */
  private static final int SYNC_GAP_MILLIS = 1_000;

  private final Path path;
  private List<Replica> replicas = List.of();
  private Position[] written = {};
  private byte[] lines = {};
  private int changedFrom = Integer.MAX_VALUE;
  private int changedTo;
  private @Nullable RandomAccessFile file;
  private volatile boolean failing;
  private boolean unsynced;
  private boolean syncing;
  private long nextSyncMillis = Long.MIN_VALUE;

  Marks(Path home, HostId host) {
    path = home.resolve(Known.FOLDER).resolve(host + ".marks");
  }

  Map<LedgerName, Position> read() throws IOException {
    Map<LedgerName, Position> marks = new HashMap<>();
    if (Files.exists(path)) {
      Matcher line = LINE.matcher(Files.readString(path, ISO_8859_1));
      while (line.find()) {
        // One rotten digit at one replica would otherwise stop its whole group.
        if (checksum(line.group(1)) == Long.parseLong(line.group(5))) {
          marks.put(
              new LedgerName(line.group(2)),
              new Position(Integer.parseInt(line.group(3)), Long.parseLong(line.group(4))));
        }
      }
    }
    return marks;
  }

  /** Lays the file out for these replicas, before their first turn. */
  void begin(List<Replica> hosted) throws IOException {
    replicas = hosted;
    written = hosted.stream().map(Replica::mark).toArray(Position[]::new);
    Path folder = PrivateFiles.createDirectories(requireNonNull(path.getParent()));
    Path draft = folder.resolve(path.getFileName() + ".new");
    file = new RandomAccessFile(draft.toFile(), "rw");
    file.setLength(0);
    lines = new byte[written.length * LINE_BYTES];
    for (int number = 0; number < written.length; number++) {
      spell(number);
    }
    write(file);
    file.getFD().sync();
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    Sync.one(folder);
  }

  /** For each replica that has applied anything in this turn. */
  void note(int number) {
    Position mark = replicas.get(number).mark();
    if (!mark.equals(written[number])) {
      written[number] = mark;
      spell(number);
    }
  }

  /** Call it after each turn. One write covers all that was noted. */
  void keep() {
    if (file != null && changedTo > 0) {
      unsynced = true;
      try {
        write(file);
        failing = false;
      } catch (IOException e) {
        warnOnce(e);
      }
    }
  }

  /** Call it after {@link #keep}. Returns when it is next due. */
  long sync(Background background, long nowMillis) {
    if (file == null || !unsynced || syncing) {
      return Long.MAX_VALUE;
    } else if (nowMillis < nextSyncMillis) {
      return nextSyncMillis;
    }
    unsynced = false;
    syncing = true;
    nextSyncMillis = nowMillis + SYNC_GAP_MILLIS;
    FileChannel channel = file.getChannel();
    background.execute(() -> force(channel), () -> syncing = false);
    return Long.MAX_VALUE;
  }

  private void force(FileChannel channel) {
    try {
      channel.force(false);
    } catch (IOException e) {
      warnOnce(e);
    }
  }

  private void spell(int number) {
    Position mark = written[number];
    String text = replicas.get(number).name() + " " + mark.term() + " " + mark.index();
    byte[] line = (text + " " + checksum(text)).getBytes(ISO_8859_1);
    int start = number * LINE_BYTES;
    Arrays.fill(lines, start, start + LINE_BYTES, (byte) ' ');
    System.arraycopy(line, 0, lines, start, line.length);
    lines[start + LINE_BYTES - 1] = '\n';
    changedFrom = Math.min(changedFrom, start);
    changedTo = Math.max(changedTo, start + LINE_BYTES);
  }

  private void write(RandomAccessFile to) throws IOException {
    int from = changedFrom;
    int length = changedTo - from;
    changedFrom = Integer.MAX_VALUE;
    changedTo = 0;
    to.seek(from);
    to.write(lines, from, length);
  }

  private static long checksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return checksum.getValue();
  }

  private void warnOnce(IOException cause) {
    if (!failing) {
      failing = true;
      LOG.warn("cannot write {}, so old disks may go unnoticed: {}", path, cause.toString());
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
