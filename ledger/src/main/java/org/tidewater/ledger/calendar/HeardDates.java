package org.tidewater.ledger.calendar;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The dates that open tickets' takers told their issuers under 0.5.0. None is added now. */
public final class HeardDates {
  /** How far a taker's clock may be ahead before its date is thought to be another taker's. */
  private static final long SKEW_MILLIS = 60_000;

  private final Context context;
  private final InstructionTable table;
  private final Map<Long, SettlementDate> byParty = new TreeMap<>();

  public HeardDates(Context context, InstructionTable table) {
    this.context = context;
    this.table = table;
  }

  /** A party is about to have its outcome. */
  public void close(InstructionRow row, boolean settled) {
    SettlementDate date = byParty.isEmpty() ? null : byParty.remove(row.number());
    if (date != null
        && settled
        && context.rulebook().calendar().opensMillis(date) > context.nowMillis() + SKEW_MILLIS) {
      row.setJointDate(SettlementDate.NONE);
    }
  }

  public Section section() {
    return Section.flat("heard-dates", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    out.writeList(
        byParty.entrySet(), (heard, _) -> heard.getValue().write(out.writeVarint(heard.getKey())));
  }

  private void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      byParty.put(in.readVarint(), SettlementDate.read(in));
    }
    byParty.forEach((party, date) -> table.get(party).setJointDate(date));
  }
}
