package org.tidewater.files.iso;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.protocol.value.SettlementDate;

/** What an answer must know of the network's instruments and calendar. */
public interface Market {
  boolean isFaceAmount(String isin);

  /** A block's cash allocations as a ledger books them, if it matched at this amount. */
  List<Share> cashAt(InstructionRequest block, String matchedAmount);

  /** When a settlement date opens. */
  Instant opens(SettlementDate date);

  /** The day that it is in the calendar's zone. */
  LocalDate dayAt(Instant moment);
}
