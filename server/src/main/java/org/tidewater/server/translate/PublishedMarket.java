package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.text.Decimals;
import org.tidewater.files.iso.Market;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.SettlementDate;

/** The market as the depository has published it. */
public record PublishedMarket(Rulebook rules) implements Market {
  @Override
  public boolean isFaceAmount(String isin) {
    return rules.instruments().isFaceAmount(isin);
  }

  @Override
  public List<Share> cashAt(InstructionRequest block, String matchedAmount) {
    Split stated = requireNonNull(Orders.settle(block, rules.instruments()).cash());
    Asset currency = stated.asset();
    return stated.totalling(Decimals.parse(currency, matchedAmount).units()).allocations().stream()
        .map(one ->
            new Share(one.account().value(), Decimals.format(currency, one.amount().units())))
        .toList();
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
