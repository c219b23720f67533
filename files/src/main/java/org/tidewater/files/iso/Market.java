package org.tidewater.files.iso;

import java.time.Instant;
import java.time.LocalDate;
import org.tidewater.protocol.value.SettlementDate;

/** What an answer must know of the network's instruments and calendar. */
public interface Market {
  boolean isFaceAmount(String isin);

  /** When a settlement date opens. */
  Instant opens(SettlementDate date);

  /** The day that it is in the calendar's zone. */
  LocalDate dayAt(Instant moment);
}
