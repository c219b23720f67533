package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;

/** Writes the confirmation that securities have settled. */
public final class Sese025 {
  private static final String VERSION = "sese.025.001.12";

  private Sese025() {}

  public static boolean confirms(InstructionState state) {
    return state.status() == InstructionStatus.SETTLED
        && state.instruction() != null
        && state.instruction().isin() != null;
  }

  /** Only for what it {@link #confirms}. */
  public static void write(Writer out, InstructionState state, Market market) {
    InstructionRequest instruction = requireNonNull(state.instruction());
    Details details = new Details(state, market);
    String cashAccount = instruction.cashAccount();
    out.document(
        VERSION,
        "SctiesSttlmTxConf",
        () -> {
          out.put("TxIdDtls/AcctOwnrTxId", details.reference());
          out.put("TxIdDtls/SctiesMvmntTp", details.movement());
          out.put("TxIdDtls/Pmt", details.payment());
          details.writeSettlementDate(out, "TradDtls/SttlmDt");
          out.put("TradDtls/FctvSttlmDt/Dt/DtTm", state.finishedAt());
          out.put("FinInstrmId/ISIN", instruction.isin());
          details.writeQuantity(out, "QtyAndAcctDtls/SttldQty/Qty");
          out.account("QtyAndAcctDtls/SfkpgAcct", instruction.securitiesAccount());
          out.put(
              "QtyAndAcctDtls/CshAcct/Prtry",
              cashAccount == null ? null : Aliases.id(cashAccount, Aliases.MAX_CASH_ID_LENGTH));
          Details.writeTransactionType(out);
          details.writeCash(out, "SttldAmt");
          details.writeCash(out, "OthrAmts/AcrdIntrstAmt", instruction.accruedInterest());
        });
  }
}
