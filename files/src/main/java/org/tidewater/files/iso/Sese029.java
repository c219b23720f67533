package org.tidewater.files.iso;

import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.InstructionRequest;

/** Writes that an allegement has gone: it was matched or withdrawn, or it has lapsed. */
public final class Sese029 {
  private static final String VERSION = "sese.029.001.06";

  private Sese029() {}

  /** Its directions are the counterparty's, as in its {@link Sese028}. A payment has neither. */
  public static void write(Writer out, Allegement gone) {
    if (gone.isin() == null) {
      return;
    }
    out.document(
        VERSION,
        "SctiesSttlmAllgmtRmvlAdvc",
        () -> {
          out.put("AcctSvcrTxId/TxId", gone.id());
          out.put(
              "AcctSvcrTxId/SctiesMvmntTp",
              gone.side() == InstructionRequest.Side.DELIVER ? "RECE" : "DELI");
          out.put("AcctSvcrTxId/Pmt", gone.currency() == null ? "FREE" : "APMT");
        });
  }
}
