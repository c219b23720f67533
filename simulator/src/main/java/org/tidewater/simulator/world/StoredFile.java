package org.tidewater.simulator.world;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** One file: what is on the platter, and the writes that are still only in the page cache. */
final class StoredFile {
  private static final int SECTOR_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Write(int offset, byte[] bytes) {}

  private final List<Write> unsynced = new ArrayList<>();
  private byte[] durable = new byte[0];
  private int durableSize;
  private int size;

  int size() {
    return size;
  }

  byte[] read(int offset, int length) {
    Objects.checkFromIndexSize(offset, length, size);
    byte[] bytes = new byte[length];
    if (offset < durableSize) {
      System.arraycopy(durable, offset, bytes, 0, Math.min(length, durableSize - offset));
    }
    for (Write write : unsynced) {
      int from = Math.max(offset, write.offset);
      int to = Math.min(offset + length, write.offset + write.bytes.length);
      if (from < to) {
        System.arraycopy(write.bytes, from - write.offset, bytes, from - offset, to - from);
      }
    }
    return bytes;
  }

  void write(int offset, byte[] bytes) {
    unsynced.add(new Write(offset, bytes));
    size = Math.max(size, offset + bytes.length);
  }

  void sync() {
    unsynced.forEach(write -> store(write.offset, write.bytes, 0, write.bytes.length));
    unsynced.clear();
  }

  /** Keeps, loses or tears each unsynced write, and says how many did not survive whole. */
  int losePower(Dice dice) {
    int harmed = 0;
    for (Write write : unsynced) {
      if (dice.percent(20)) {
        store(write.offset, write.bytes, 0, write.bytes.length);
      } else {
        harmed++;
        tear(write, dice);
      }
    }
    unsynced.clear();
    size = durableSize;
    return harmed;
  }

  /** Flips a bit, scrambles a sector or cuts the file short. */
  void corrupt(Dice dice) {
    sync();
    // Files may be mostly preallocated zeros, where damage would be harmless.
    int used = durableSize;
    while (used > 1 && durable[used - 1] == 0) {
      used--;
    }
    int at = dice.nextInt(used);
    switch (dice.nextInt(3)) {
      case 0 -> durable[at] ^= (byte) (1 << dice.nextInt(8));
      case 1 -> storeNoise(at, Math.min(SECTOR_BYTES, durableSize - at), dice);
      default -> {
        Arrays.fill(durable, at, durableSize, (byte) 0);
        durableSize = at;
        size = at;
      }
    }
  }

  /** The synced bytes, one character each. */
  String durableText() {
    return new String(durable, 0, durableSize, StandardCharsets.ISO_8859_1);
  }

  StoredFile durableCopy() {
    StoredFile copy = new StoredFile();
    copy.store(0, durable, 0, durableSize);
    copy.size = durableSize;
    return copy;
  }

  private void tear(Write write, Dice dice) {
    int length = write.bytes.length;
    int kept = dice.nextInt(length + 1);
    switch (dice.nextInt(5)) {
      case 0 -> store(write.offset, write.bytes, 0, kept);
      case 1 -> store(write.offset + kept, write.bytes, kept, length - kept);
      case 2 -> {
        store(write.offset, write.bytes, 0, kept);
        storeNoise(write.offset + kept, length - kept, dice);
      }
      default -> {} // Lost whole.
    }
  }

  private void storeNoise(int offset, int length, Dice dice) {
    byte[] noise = new byte[length];
    dice.nextBytes(noise);
    store(offset, noise, 0, length);
  }

  private void store(int offset, byte[] bytes, int from, int length) {
    durableSize = Math.max(durableSize, offset + length);
    if (durableSize > durable.length) {
      durable = Arrays.copyOf(durable, Math.max(durableSize, durable.length * 2));
    }
    System.arraycopy(bytes, from, durable, offset, length);
  }
}
