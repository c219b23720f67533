package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Parts;

/**
 * One settled part of a trade, with what had settled before it and what was left.
 *
 * @param details the trade's terms, for this part alone
 */
record Instalment(
    Details details,
    String hash,
    Instant settledAt,
    Figures before,
    Figures left,
    boolean knowsAmountLeft) {
  record Figures(BigDecimal quantity, BigDecimal amount) {
    private Figures(String quantity, String amount) {
      this(new BigDecimal(quantity), new BigDecimal(amount));
    }

    private Figures plus(Figures other) {
      return new Figures(quantity.add(other.quantity), amount.add(other.amount));
    }

    private Figures minus(Figures other) {
      return new Figures(quantity.subtract(other.quantity), amount.subtract(other.amount));
    }
  }

  static List<Instalment> allOf(InstructionState state, Market market) {
    Parts parts = requireNonNull(state.parts());
    Details whole = new Details(state, market);
    Figures total =
        new Figures(parts.settledQuantity(), parts.settledAmount())
            .plus(
                new Figures(
                    parts.remainingQuantity(), requireNonNullElse(parts.remainingAmount(), "0")));
    Figures before = new Figures("0", "0");
    List<Instalment> all = new ArrayList<>();
    for (Parts.Part part : parts.settled()) {
      InstructionRequest terms =
          whole
              .instruction()
              .with(InstructionField.QUANTITY, part.quantity())
              .with(InstructionField.AMOUNT, part.amount())
              .with(InstructionField.ACCRUED_INTEREST, part.accruedInterest());
      Figures after = before.plus(new Figures(part.quantity(), part.amount()));
      all.add(
          new Instalment(
              whole.of(terms),
              part.hash(),
              part.settledAt(),
              before,
              total.minus(after),
              parts.remainingAmount() != null));
      before = after;
    }
    return all;
  }

  /** It is the same whenever this part is confirmed. */
  String id() {
    return Aliases.of(details.instruction().reference() + "\n" + hash);
  }

  boolean isLast() {
    return left.quantity.signum() == 0;
  }

  void writeProgress(Writer out, String within) {
    boolean isFaceAmount =
        details.market().isFaceAmount(requireNonNull(details.instruction().isin()));
    out.quantity(within + "PrevslySttldQty", isFaceAmount, before.quantity.toPlainString());
    out.quantity(within + "RmngToBeSttldQty", isFaceAmount, left.quantity.toPlainString());
    details.writeCash(out, within + "PrevslySttldAmt", before.amount.toPlainString());
    details.writeCash(
        out, within + "RmngToBeSttldAmt", knowsAmountLeft ? left.amount.toPlainString() : null);
  }
}
