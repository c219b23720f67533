package org.tidewater.ledger.trade;

import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a ticket's taker tells its issuer. The latest word counts, whatever order they come in.
 *
 * @param date none once the taker has cancelled
 */
record TakersDate(long saidMillis, SettlementDate date) {
  static final TakersDate UNHEARD = new TakersDate(0, SettlementDate.NONE);

  void write(ByteWriter out) {
    date.write(out.writeVarint(saidMillis));
  }

  static TakersDate read(ByteReader in) {
    return new TakersDate(in.readVarint(), SettlementDate.read(in));
  }
}
