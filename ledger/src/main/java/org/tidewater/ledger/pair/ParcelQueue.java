package org.tidewater.ledger.pair;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The parcels that wait for one busy trunk. Circuits take turns, so that none holds up another. */
final class ParcelQueue {
  private final SequencedMap<Long, Deque<Parcel>> byPair = new LinkedHashMap<>();
  private int size;

  int size() {
    return size;
  }

  void add(Parcel parcel) {
    byPair.computeIfAbsent(parcel.pair(), _ -> new ArrayDeque<>()).add(parcel);
    size++;
  }

  Parcel remove() {
    Map.Entry<Long, Deque<Parcel>> next = byPair.pollFirstEntry();
    Parcel parcel = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      byPair.put(next.getKey(), next.getValue());
    }
    size--;
    return parcel;
  }

  /** Adding these in order makes the same queue. */
  List<Parcel> toList() {
    return byPair.values().stream().flatMap(Deque::stream).toList();
  }
}
