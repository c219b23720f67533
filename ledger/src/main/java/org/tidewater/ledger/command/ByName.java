package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What an instruction has in place of a ticket, if it is to be matched with its counterparty's.
 *
 * @param tradeDay its trade date in days since 1970, or 0 if it states none
 * @param amendment 0 at first. It replaces the unmatched instruction with its reference and a lower
 *     number
 * @param allegement the {@link Allegement#id} that it accepts, or 0
 */
public record ByName(@Nullable CommonId commonId, int tradeDay, int amendment, long allegement) {
  public static final int LAST_TRADE_DAY = 0xffff;
  public static final int LAST_AMENDMENT = 999;
  public static final ByName PLAIN = new ByName(null, 0, 0, 0);

  public ByName {
    if (tradeDay < 0 || tradeDay > LAST_TRADE_DAY) {
      throw new IllegalArgumentException("a trade date is between the years 1970 and 2148");
    }
    if (amendment < 0 || amendment > LAST_AMENDMENT) {
      throw new IllegalArgumentException("amendments are numbered from 1 to " + LAST_AMENDMENT);
    }
  }

  void write(ByteWriter out) {
    Compact.writeText(commonId == null ? "" : commonId.value(), out);
    out.writeVarint(tradeDay).writeVarint(amendment).writeVarint(allegement);
  }

  static ByName read(ByteReader in) {
    String id = Compact.readText(in);
    return new ByName(
        id.isEmpty() ? null : new CommonId(id),
        (int) in.readVarint(),
        (int) in.readVarint(),
        in.readVarint());
  }
}
