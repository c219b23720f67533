package org.tidewater.ledger.relay;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One child's open EXPECTs, chained through the records themselves so that none is looked up. */
final class Expects {
  private @Nullable Passed newest;
  private int size;

  int size() {
    return size;
  }

  void add(Passed record) {
    record.older = newest;
    if (newest != null) {
      newest.newer = record;
    }
    newest = record;
    size++;
  }

  void remove(Passed record) {
    if (record.older != null) {
      record.older.newer = record.newer;
    }
    if (record.newer != null) {
      record.newer.older = record.older;
    } else {
      newest = record.older;
    }
    record.older = null;
    record.newer = null;
    size--;
  }

  /** Those that are not withdrawn yet, in an order that differs between replicas. */
  List<Passed> unanswered() {
    List<Passed> records = new ArrayList<>();
    for (Passed record = newest; record != null; record = record.older) {
      if (!record.answered) {
        records.add(record);
      }
    }

    return records;
  }
}
