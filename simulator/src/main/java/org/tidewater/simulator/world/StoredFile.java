package org.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.port.Disk;

/** One file: what is on the platter, and the writes that are still only in the page cache. */
final class StoredFile {
  private static final int SECTOR_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Write(int offset, byte[] bytes) {}

  private final List<Write> unsynced = new ArrayList<>();
  private byte[] durable = new byte[0];
  private int durableSize;
  private int size;
  private @Nullable Write lastSynced;

  int size() {
    return size;
  }

  byte[] read(int offset, int length) {
    Objects.checkFromToIndex(offset, offset + length, size);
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
    lastSynced = unsynced.isEmpty() ? lastSynced : unsynced.getLast();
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
    int at = usedByte(0, durableSize, dice);
    switch (dice.nextInt(3)) {
      case 0 -> flipBit(at, dice);
      case 1 -> storeNoise(at, Math.min(SECTOR_BYTES, durableSize - at), dice);
      default -> {
        Arrays.fill(durable, at, durableSize, (byte) 0);
        durableSize = at;
        size = at;
      }
    }
  }

  /** Flips a bit of the last write that was synced, unless the file has since lost it. */
  void corruptLastSynced(Dice dice) {
    if (lastSynced != null && lastSynced.offset + lastSynced.bytes.length <= durableSize) {
      flipBit(usedByte(lastSynced.offset, lastSynced.bytes.length, dice), dice);
    }
  }

  private void flipBit(int at, Dice dice) {
    durable[at] ^= (byte) (1 << dice.nextInt(8));
  }

  /** Files may be mostly padding, where damage could be harmless. */
  private int usedByte(int offset, int length, Dice dice) {
    int[] used = IntStream.range(offset, offset + length).filter(at -> durable[at] != 0).toArray();
    return used.length == 0 ? offset : used[dice.nextInt(used.length)];
  }

  byte[] durableBytes() {
    return Arrays.copyOf(durable, durableSize);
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
    switch (dice.nextInt(7)) {
      case 0 -> store(write.offset, write.bytes, 0, kept);
      case 1 -> store(write.offset + kept, write.bytes, kept, length - kept);
      case 2 -> {
        store(write.offset, write.bytes, 0, kept);
        storeNoise(write.offset + kept, length - kept, dice);
      }
      case 3, 4 -> {
        store(write.offset, write.bytes, 0, dice.nextBoolean() ? length : kept);
        spoilPage(write.offset + (dice.nextBoolean() ? 0 : Math.max(0, kept - 1)), dice);
      }
      default -> {} // Lost whole.
    }
  }

  /** A drive writes whole pages, so it can ruin bytes that were synced long before. */
  private void spoilPage(int inside, Dice dice) {
    int start = inside - inside % Disk.PAGE_BYTES;
    int length = Math.min(Disk.PAGE_BYTES, durableSize - start);
    if (dice.nextBoolean()) {
      storeNoise(start, length, dice);
    } else {
      store(start, new byte[length], 0, length);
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
