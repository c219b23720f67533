package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Parts;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Asset;

/** A trade's parts, as the API shows them. */
final class PartViews {
  private PartViews() {}

  static @Nullable Parts of(Instruction instruction) {
    return instruction.order() instanceof Order.Settle order
        ? of(order, instruction.match())
        : null;
  }

  static @Nullable Parts of(Order.@Nullable Settle order, @Nullable Match match) {
    Match.Parts parts = match == null ? null : match.parts();
    if (order == null || match == null || parts == null) {
      return null;
    }
    Split securities = requireNonNull(order.securities());
    Asset security = securities.asset();
    Asset currency = requireNonNull(order.cash()).asset();
    List<Parts.Part> settled = new ArrayList<>();
    long units = 0;
    long interest = 0;
    for (Match.Part part : parts.settled()) {
      units += part.quantity();
      // Like the cash, it is rounded on the running total.
      long upTo = PartRule.shareOf(order.accruedUnits(), units, securities.units());
      settled.add(
          new Parts.Part(
              Decimals.format(security, part.quantity()),
              Decimals.format(currency, part.cashUnits()),
              unlessZero(currency, upTo - interest),
              part.hash().toString(),
              Instant.ofEpochMilli(part.settledMillis())));
      interest = upTo;
    }
    Match.Agreed agreed = requireNonNull(match.agreed());
    return new Parts(
        Decimals.format(security, parts.step()),
        Decimals.format(security, units),
        Decimals.format(currency, parts.cashUnits()),
        Decimals.format(security, securities.units() - units),
        agreed.hasAmount()
            ? Decimals.format(currency, agreed.cashUnits() - parts.cashUnits())
            : null,
        unlessZero(currency, order.accruedUnits() - interest),
        parts.rest() == null ? null : InstructionViews.status(parts.rest()),
        settled);
  }

  private static @Nullable String unlessZero(Asset currency, long units) {
    return units == 0 ? null : Decimals.format(currency, units);
  }

  /** A sentence after a space, or nothing if it is not in parts. */
  static String remark(Instruction instruction) {
    Parts parts = of(instruction);
    return parts == null
        ? ""
        : " It goes in parts of "
            + parts.partQuantity()
            + ": "
            + parts.text(InstructionViews.status(instruction.status()))
            + ".";
  }
}
