package org.tidewater.ledger.pair;

import java.util.Arrays;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A queue of addresses, in one array. */
final class Addresses {
  private long[] ring = new long[8];
  private int head;
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Address get(int place) {
    return new Address(ring[cell(place)]);
  }

  /** Or -1. */
  int placeOf(Address address) {
    for (int place = 0; place < size; place++) {
      if (ring[cell(place)] == address.bits()) {
        return place;
      }
    }
    return -1;
  }

  void add(Address address) {
    if (size == ring.length) {
      ring = Arrays.copyOf(ring, 2 * size);
      System.arraycopy(ring, 0, ring, size, head);
    }
    ring[cell(size++)] = address.bits();
  }

  Address removeFirst() {
    return remove(0);
  }

  /** The first takes its place. */
  Address remove(int place) {
    Address removed = get(place);
    ring[cell(place)] = ring[head];
    head = cell(1);
    size--;
    return removed;
  }

  void clear() {
    size = 0;
  }

  private int cell(int place) {
    return (head + place) & (ring.length - 1);
  }

  void write(ByteWriter out) {
    out.writeInt(size);
    for (int place = 0; place < size; place++) {
      get(place).write(out);
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      add(Address.read(in));
    }
  }
}
