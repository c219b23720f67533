package org.tidewater.replica.member;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.Preparation;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.consensus.HeldLog;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryBody;
import org.tidewater.replica.port.Background;

/**
 * Has long entries decoded and prepared on a spare core while they wait to commit. An entry that is
 * replaced meanwhile has another body, so what was made of the first is never applied. See
 * journal/institutions-loop.md.
 */
final class ReadAhead {
  /** Of the log after the last entry that was applied. Decoded, it is about ten times as large. */
  static final int MOST_BYTES = 1 << 20;

  private static final class Reading implements Runnable {
    final Entry entry;
    final Rules rules;
    final Preparation preparation;
    Background.Job job = Background.Job.DONE;
    EntryBody.@Nullable Decoded decoded;

    Reading(Entry entry, StateMachine ledger) {
      this.entry = entry;
      this.rules = ledger.config().rules();
      this.preparation = ledger.preparation();
    }

    EntryBody.@Nullable Decoded awaited() {
      job.await();
      return decoded;
    }

    @Override
    public void run() {
      try {
        decoded = EntryBody.decode(entry.body(), rules).preparedBy(preparation);
      } catch (MalformedException _) {
        // It halts the host only if it commits, and then as it halts every other.
      }
    }
  }

  private final Background background;
  private final Queue<Reading> readings = new ArrayDeque<>(0);

  /** No entry up to this one is looked at again. */
  private long seenIndex;

  ReadAhead(Background background) {
    this.background = background;
  }

  /** Begins with the entries that the log has gained. */
  void follow(HeldLog log, long appliedIndex, StateMachine ledger) {
    int leastBytes = background.leastBytesAhead();
    if (leastBytes == Background.NO_SPARE_CORE) {
      return;
    }
    seenIndex = Math.max(seenIndex, appliedIndex);
    while (seenIndex < log.lastIndex() && log.bytesBetween(appliedIndex, seenIndex) < MOST_BYTES) {
      Entry entry = log.entry(++seenIndex);
      if (entry.body().length >= leastBytes) {
        Reading reading = new Reading(entry, ledger);
        reading.job = background.beginAhead(reading);
        readings.add(reading);
      }
    }
  }

  /** Entries must come in order. */
  @SuppressWarnings("ReferenceEquality") // It asks whether this is the very body that was read.
  void apply(Entry entry, StateMachine ledger, EntryBody.Results listener) {
    Reading reading = readings.peek();
    if (reading != null && reading.entry.index() == entry.index()) {
      readings.remove();
    }
    EntryBody.Decoded decoded =
        reading != null && reading.entry.body() == entry.body() ? reading.awaited() : null;
    if (decoded != null) {
      decoded.applyTo(ledger, listener);
    } else {
      EntryBody.apply(entry.body(), ledger, listener);
    }
  }
}
