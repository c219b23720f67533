package org.tidewater.replica.port;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat directory that belongs to one host. Several threads may call it at the same time, but
 * never share an open {@link File}. Any exception halts the host, unless it is from reading a page
 * of history.
 */
public interface Disk {
  /** A write that is cut short may damage all of each aligned page that it touches. */
  int PAGE_BYTES = 4096;

  /** A file whose name begins so is of no more use to the host, and an operator may delete it. */
  String SET_ASIDE = "refused-";

  /** Every file's name, in any order. */
  List<String> list() throws IOException;

  /** Opens a file, creating it empty if need be. A crash may undo a creation. */
  File open(String name) throws IOException;

  /** Replaces any file called {@code to}, atomically. Durable when it returns. */
  void rename(String from, String to) throws IOException;

  /** Does nothing if there is no such file. Durable when it returns. */
  void delete(String name) throws IOException;

  /** Makes durable the creation of every file so far. */
  void syncNames() throws IOException;

  default byte[] readWhole(String name) throws IOException {
    try (File file = open(name)) {
      return file.read(0, Math.toIntExact(file.size()));
    }
  }

  /** An open file. Until {@link #sync}, a crash may lose or tear any of its writes. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Reads exactly this many bytes, all of which lie inside the file. */
    byte[] read(long offset, int length) throws IOException;

    /** Writes all that remains in the buffer, growing the file if need be, and does not keep it. */
    void write(long offset, ByteBuffer bytes) throws IOException;

    /**
     * Makes the contents and the size durable, as {@code fdatasync} does. It fails if somebody else
     * has deleted or replaced the file, since the next start would not find them.
     */
    void sync() throws IOException;
  }
}
