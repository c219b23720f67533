package org.tidewater.ledger.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.ledger.table.Rows;

/** Queues of records, chained through their slots. A record is in one of them at most. */
final class Queues {
  /** Where a record waits. */
  final class Queue {
    private final int number = queues.size() + 1;
    private int first = Rows.NONE;
    private int last = Rows.NONE;
    private int size;

    int size() {
      return size;
    }

    int first() {
      return first;
    }

    int last() {
      return last;
    }

    boolean has(int slot) {
      return slot < sinceMillis.length && cells[WIDTH * slot + QUEUE] == number;
    }

    void add(int slot, int lane, long nowMillis) {
      if (slot >= sinceMillis.length) {
        sinceMillis = Arrays.copyOf(sinceMillis, 2 * slot + 1);
        cells = Arrays.copyOf(cells, WIDTH * sinceMillis.length);
      }
      sinceMillis[slot] = nowMillis;
      cells[WIDTH * slot + QUEUE] = number;
      cells[WIDTH * slot + LANE] = lane;
      join(last, slot);
      join(slot, Rows.NONE);
      size++;
    }

    void remove(int slot) {
      cells[WIDTH * slot + QUEUE] = 0;
      join(cells[WIDTH * slot + PREVIOUS], cells[WIDTH * slot + NEXT]);
      size--;
    }

    private void join(int before, int after) {
      if (before == Rows.NONE) {
        first = after;
      } else {
        cells[WIDTH * before + NEXT] = after;
      }
      if (after == Rows.NONE) {
        last = before;
      } else {
        cells[WIDTH * after + PREVIOUS] = before;
      }
    }

    /** Oldest first. */
    IntStream slots() {
      return IntStream.iterate(
          first, slot -> slot != Rows.NONE, slot -> cells[WIDTH * slot + NEXT]);
    }
  }

  private static final int PREVIOUS = 0;
  private static final int NEXT = 1;
  private static final int QUEUE = 2;
  private static final int LANE = 3;
  private static final int WIDTH = 4;

  private final List<Queue> queues = new ArrayList<>();
  private int[] cells = {};
  private long[] sinceMillis = {};

  Queue newQueue() {
    queues.add(new Queue());
    return queues.getLast();
  }

  boolean has(int slot) {
    return slot < sinceMillis.length && cells[WIDTH * slot + QUEUE] != 0;
  }

  int laneOf(int slot) {
    return cells[WIDTH * slot + LANE];
  }

  long sinceMillis(int slot) {
    return sinceMillis[slot];
  }
}
