package org.tidewater.ledger.corporate;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RetentionClock;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;

/** How long ago each action truly ended, and the ids that the depository may never give again. */
final class Retention {
  static final long POSITIONS_KEPT_MILLIS = 31 * SettlementDate.DAY_MILLIS;
  private static final int ID_BYTES = 96;

  private final Context context;
  private final RetentionClock clock = new RetentionClock(POSITIONS_KEPT_MILLIS);

  /** The clock's reading when each was first seen to have ended, and to be past its record time. */
  private final Map<ActionId, Long> ends = new TreeMap<>();

  /** At the depository. Another ledger may keep such an action for longer. */
  private final Set<ActionId> forgotten = new TreeSet<>();

  Retention(Context context) {
    this.context = context;
  }

  /** Of one that has ended. A jump of the log's clock adds little to it. */
  long ageMillis(Distribution one) {
    clock.follow(context.nowMillis());
    return context.nowMillis() < one.terms().recordMillis()
        ? 0
        : clock.surelyPassedMillis() - ends.computeIfAbsent(one.id(), _ -> clock.millis());
  }

  long nextStepMillis() {
    return clock.nextStepMillis();
  }

  void remove(ActionId id) {
    ends.remove(id);
    if (context.config().role().isRoot()) {
      forgotten.add(id);
    }
  }

  boolean wasUsed(ActionId id) {
    return forgotten.contains(id);
  }

  long heapBytes() {
    return (long) ID_BYTES * (ends.size() + forgotten.size());
  }

  Section section() {
    return new Section("action-retention", this::freeze, this::restore);
  }

  private Frozen freeze() {
    List<ActionId> ids = List.copyOf(forgotten);
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          clock.write(out);
          out.writeList(
              ends.entrySet(), (one, _) -> one.getKey().write(out.writeLong(one.getValue())));
        }),
        out -> out.writeList(ids, ActionId::write));
  }

  private void restore(ByteReader in) {
    clock.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      long millis = in.readLong();
      ends.put(ActionId.read(in), millis);
    }
    forgotten.addAll(in.readList(ActionId::read));
  }
}
