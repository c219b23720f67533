package org.tidewater.files.iso;

import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.Description;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest.Side;

/** Writes an allegement. Its directions are those of the counterparty's own instruction. */
public final class Sese028 {
  private static final String VERSION = "sese.028.001.10";

  private Sese028() {}

  /** Writes nothing for a payment, which is no securities transaction. */
  public static void write(Writer out, Allegement alleged, Market market) {
    String isin = alleged.isin();
    if (isin == null) {
      return;
    }
    Side theirs = alleged.side() == Side.DELIVER ? Side.RECEIVE : Side.DELIVER;
    Details details =
        new Details(
            alleged.acceptance(alleged.id(), null).with(InstructionField.SIDE, theirs),
            alleged.settlementDate(),
            null,
            Description.NONE,
            null,
            market);
    out.document(
        VERSION,
        "SctiesSttlmTxAllgmtNtfctn",
        () -> {
          out.put("TxId", alleged.id());
          out.put("SttlmTpAndAddtlParams/SctiesMvmntTp", details.movement());
          out.put("SttlmTpAndAddtlParams/Pmt", details.payment());
          out.put("TradDtls/TradDt/Dt/Dt", alleged.tradeDate());
          if (alleged.settlementDate() == null) {
            // The standard gives this message no such code of its own.
            out.proprietary("TradDtls/SttlmDt/DtCd/Prtry", "UKWN");
          } else {
            details.writeSettlementDate(out, "TradDtls/SttlmDt");
          }
          out.put("FinInstrmId/ISIN", isin);
          details.writeQuantity(out, "QtyAndAcctDtls/SttlmQty");
          details.writeTransactionType(out, "SttlmParams/SctiesTxTp");
          out.party(
              theirs == Side.DELIVER ? "DlvrgSttlmPties/Pty1" : "RcvgSttlmPties/Pty1",
              alleged.counterparty());
          details.writeCash(out, "SttlmAmt");
        });
  }
}
