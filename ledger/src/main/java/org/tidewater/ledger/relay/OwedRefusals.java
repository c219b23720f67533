package org.tidewater.ledger.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Rule 7, for books that may be old. A child sends again whatever was not acknowledged, and lost
 * books may have taken that very EXPECT or LOCK, to settle here or above. So its refusal waits
 * until the parents have shown that nothing is lost. If something is, the rebuild ends the record.
 */
final class OwedRefusals {
  /** They are void once the link has restarted, as its outbox is. */
  private record Owed(long restarts, List<Message> refusals) {}

  private final Context context;
  private final Links links;
  private final Map<LedgerName, Owed> byChild = new TreeMap<>();
  private int size;

  /** No lock that lost books saw has a later cut-off. It is 0 unless the ledger is waiting. */
  private long lastDoubtedMillis;

  OwedRefusals(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  /** False if it can be sent now. */
  boolean holdsBack(Link child, Message.Down refusal) {
    runTimers();
    if (lastDoubtedMillis == 0
        || (refusal instanceof Message.Refunded lock
            && lock.attempt().cutoff().epochMillis() > lastDoubtedMillis)) {
      return false;
    }
    Owed owed = byChild.get(child.neighbour());
    if (owed == null || owed.restarts() != child.restarts()) {
      size -= owed == null ? 0 : owed.refusals().size();
      owed = new Owed(child.restarts(), new ArrayList<>());
      byChild.put(child.neighbour(), owed);
    }
    // A child starts nothing with this many unacknowledged, so it cannot be repeating more.
    if (owed.refusals().size() >= context.limits().unacknowledged()) {
      return false;
    }
    size++;
    return owed.refusals().add(refusal);
  }

  void runTimers() {
    if (isDue() && lastDoubtedMillis == 0) {
      lastDoubtedMillis = context.nowMillis() + context.ladder().furthestCutoffMillis();
    } else if (isDue()) {
      byChild.forEach((child, owed) -> {
        Link link = links.get(child);
        if (link.restarts() == owed.restarts()) {
          owed.refusals().forEach(link::send);
        }
      });
      byChild.clear();
      size = 0;
      lastDoubtedMillis = 0;
    }
  }

  /** Whether the wait has just begun or ended. */
  private boolean isDue() {
    return context.awaitsParent() == (lastDoubtedMillis == 0);
  }

  long nextTimerMillis() {
    return isDue() ? context.nowMillis() : Agenda.NEVER;
  }

  long heapBytes() {
    return (long) Memory.RECORD_BYTES * size;
  }

  void write(ByteWriter out) {
    out.writeLong(lastDoubtedMillis).writeInt(byChild.size());
    byChild.forEach((child, owed) -> {
      child.write(out);
      out.writeLong(owed.restarts()).writeList(owed.refusals(), MessageCodec::write);
    });
  }

  void restore(ByteReader in) {
    lastDoubtedMillis = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      LedgerName child = LedgerName.read(in);
      Owed owed = new Owed(in.readLong(), new ArrayList<>(in.readList(MessageCodec::read)));
      byChild.put(child, owed);
      size += owed.refusals().size();
    }
  }
}
