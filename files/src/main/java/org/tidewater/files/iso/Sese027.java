package org.tidewater.files.iso;

/** Writes the status of a request to cancel. */
final class Sese027 {
  private static final String VERSION = "sese.027.001.07";

  private Sese027() {}

  static void write(Writer out, ServiceAnswer answer) {
    out.document(
        VERSION,
        "SctiesTxCxlReqStsAdvc",
        () -> {
          out.put("CxlReqRef", answer.request().name());
          out.group("TxId/AcctOwnrTxId", () -> instruction(out, answer.request()));
          switch (answer) {
            case ServiceAnswer.Done _ -> out.status("PrcgSts/Canc", "CANI", null);
            case ServiceAnswer.Pending(_, var code, var why) ->
                out.status("PrcgSts/PdgCxl", code, why);
            case ServiceAnswer.Denied(_, var code, var why) -> out.status("PrcgSts/Dnd", code, why);
            case ServiceAnswer.Rejected(_, var code, var why) ->
                out.status("PrcgSts/Rjctd", code, why);
          }
        });
  }

  /** As the request named it. */
  private static void instruction(Writer out, ServiceRequest request) {
    String reference = Aliases.reference(request.reference());
    ServiceRequest.Terms stated = request.stated();
    if (stated.side() == null || stated.againstPayment() == null) {
      out.put("OthrTxId/Id", reference);
      return;
    }
    out.put("SctiesSttlmTxId/TxId", reference);
    out.put("SctiesSttlmTxId/SctiesMvmntTp", Details.movement(stated.side()));
    out.put("SctiesSttlmTxId/Pmt", stated.againstPayment() ? "APMT" : "FREE");
  }
}
