package org.tidewater.replica;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tidewater.replica.port.Disk;

/** A disk whose unsynced writes are lost, or torn, when the power is cut. */
public final class MemoryDisk implements Disk {
  private final Map<String, Content> files = new TreeMap<>();
  boolean failing;

  /** As on Linux: after a failed sync, reads see what no later sync will save. */
  boolean forgetful;

  int syncs;

  /** The file whose second page cannot be read until it is written again, or null. */
  String badSectorIn;

  /** Whether a power cut zeroes all of each page that has an unsynced change. */
  boolean tearsPages;

  private static final class Content {
    byte[] bytes = new byte[0];
    byte[] durable = new byte[0];
    boolean refusedSync;
  }

  /** Keeps the first half of whatever was changed and not synced. */
  void cutPower() {
    for (Content file : files.values()) {
      byte[] torn = Arrays.copyOf(file.durable, file.bytes.length);
      int[] changed =
          IntStream.range(0, torn.length).filter(i -> torn[i] != file.bytes[i]).toArray();
      Arrays.stream(changed).limit(changed.length / 2).forEach(i -> torn[i] = file.bytes[i]);
      if (tearsPages) {
        for (int at : changed) {
          int start = at - at % PAGE_BYTES;
          Arrays.fill(torn, start, Math.min(torn.length, start + PAGE_BYTES), (byte) 0);
        }
      }
      file.durable = torn;
      file.bytes = torn.clone();
    }
  }

  MemoryDisk backup() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach((name, file) -> copy.put(name, file.durable));
    return copy;
  }

  byte[] get(String name) {
    return files.get(name).bytes.clone();
  }

  void put(String name, byte[] bytes) {
    Content content = new Content();
    content.bytes = bytes.clone();
    content.durable = bytes.clone();
    files.put(name, content);
  }

  void flipBit(String name, int offset) {
    Content content = files.get(name);
    content.bytes[offset] ^= 1;
    content.durable = content.bytes.clone();
  }

  /** Writes a whole file, and does not sync it. */
  void putInCache(String name, byte[] bytes) {
    files.get(name).bytes = bytes.clone();
  }

  List<String> named(String prefix) {
    return list().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    Content content = files.computeIfAbsent(name, _ -> new Content());
    return new File() {
      @Override
      public long size() {
        return content.bytes.length;
      }

      @Override
      public byte[] read(long offset, int length) throws IOException {
        if (name.equals(badSectorIn) && offset == PAGE_BYTES) {
          throw new IOException("Input/output error");
        }
        return Arrays.copyOfRange(content.bytes, (int) offset, (int) offset + length);
      }

      @Override
      public void write(long offset, ByteBuffer bytes) throws IOException {
        if (failing && content.refusedSync && !forgetful) {
          throw new IOException("no space left");
        }
        badSectorIn = name.equals(badSectorIn) && offset == PAGE_BYTES ? null : badSectorIn;
        int end = (int) offset + bytes.remaining();
        if (end > content.bytes.length) {
          content.bytes = Arrays.copyOf(content.bytes, end);
        }
        bytes.get(content.bytes, (int) offset, bytes.remaining());
      }

      @Override
      public void sync() throws IOException {
        if (failing) {
          content.refusedSync = true;
          throw new IOException("no space left");
        }
        syncs++;
        if (!forgetful || !content.refusedSync) {
          content.durable = content.bytes.clone();
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void rename(String from, String to) {
    files.put(to, files.remove(from));
  }

  @Override
  public void syncNames() {}

  @Override
  public void delete(String name) {
    files.remove(name);
  }
}
