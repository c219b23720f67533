package org.tidewater.server.translate;

import java.time.Instant;
import java.time.LocalDate;
import org.tidewater.files.iso.Market;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.SettlementDate;

/** The market as the depository has published it. */
public record PublishedMarket(Rulebook rules) implements Market {
  @Override
  public boolean isFaceAmount(String isin) {
    return rules.instruments().isFaceAmount(isin);
  }

  @Override
  public Instant opens(SettlementDate date) {
    return Instant.ofEpochMilli(rules.calendar().opensMillis(date));
  }

  @Override
  public LocalDate dayAt(Instant moment) {
    return LocalDate.ofEpochDay(rules.calendar().dayAt(moment.toEpochMilli()));
  }
}
