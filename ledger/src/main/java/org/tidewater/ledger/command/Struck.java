package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * When a trade by name was struck, as both sides have it. Market claims go by this.
 *
 * @param tradeDay the trade date that either side stated, or 0
 * @param matchedMillis when its taker chose the ticket. An issuer that was not told has another
 *     time, which gives the same claims
 */
public record Struck(int tradeDay, long matchedMillis) {
  /** An earlier release made the match, or the books that had it were lost. */
  public static final Struck UNKNOWN = new Struck(0, 0);

  /** Both sides stated equal terms, and the trade was matched by settling. */
  public static final Struck BY_GUESS = new Struck(0, 1);

  public Struck {
    Deadline.checkMoment(matchedMillis);
    if (tradeDay < 0 || tradeDay > ByName.LAST_TRADE_DAY) {
      throw new IllegalArgumentException("no instruction has that trade date");
    }
  }

  public boolean isKnown() {
    return matchedMillis != 0;
  }

  public void write(ByteWriter out) {
    out.writeVarint(tradeDay).writeVarint(matchedMillis);
  }

  public static Struck read(ByteReader in) {
    return new Struck((int) in.readVarint(), in.readVarint());
  }
}
