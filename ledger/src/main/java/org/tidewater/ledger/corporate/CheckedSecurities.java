package org.tidewater.ledger.corporate;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The securities in which an operator has found the right accounts since a loss. A correction mends
 * one payout and not the accounts, so only a later confirmation that needed none counts.
 */
final class CheckedSecurities {
  private static final int ENTRY_BYTES = 96;

  private final Context context;

  /** For each security, the latest record time whose positions were confirmed. */
  private final Map<Asset, Long> confirmed = new TreeMap<>();

  /** Likewise, corrected. */
  private final Map<Asset, Long> corrected = new TreeMap<>();

  CheckedSecurities(Context context) {
    this.context = context;
  }

  void noteConfirmed(ActionTerms terms) {
    confirmed.merge(terms.security(), terms.recordMillis(), Math::max);
  }

  void noteCorrected(ActionTerms terms) {
    corrected.merge(terms.security(), terms.recordMillis(), Math::max);
  }

  boolean has(Asset security) {
    return confirmed.getOrDefault(security, 0L)
        > Math.max(context.loss().untilMillis(), corrected.getOrDefault(security, 0L));
  }

  long heapBytes() {
    return (long) ENTRY_BYTES * (confirmed.size() + corrected.size());
  }

  void write(ByteWriter out) {
    write(confirmed, out);
    write(corrected, out);
  }

  private static void write(Map<Asset, Long> times, ByteWriter out) {
    out.writeList(times.entrySet(), (one, _) -> one.getKey().write(out.writeLong(one.getValue())));
  }

  void restore(ByteReader in) {
    restore(confirmed, in);
    restore(corrected, in);
  }

  private static void restore(Map<Asset, Long> times, ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long millis = in.readLong();
      times.put(Asset.read(in), millis);
    }
  }
}
