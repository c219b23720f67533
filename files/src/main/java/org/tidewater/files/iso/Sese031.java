package org.tidewater.files.iso;

/** Writes the status of a request to hold, release or prioritise. */
final class Sese031 {
  private static final String VERSION = "sese.031.001.09";

  private Sese031() {}

  static void write(Writer out, ServiceAnswer answer) {
    ServiceRequest request = answer.request();
    out.document(
        VERSION,
        "SctiesSttlmCondModStsAdvc",
        () -> {
          out.put("ReqRef", request.name());
          out.put("ReqDtls/Ref/AcctOwnrTxId", Aliases.reference(request.reference()));
          if (request.asks() instanceof ServiceRequest.Hold(boolean held)) {
            out.put("ReqDtls/HldInd/Ind", held);
          } else if (request.asks() instanceof ServiceRequest.Prioritise(int stated)) {
            out.put("ReqDtls/Prty/Nmrc", Priorities.text(stated));
          }
          switch (answer) {
            case ServiceAnswer.Done _ -> out.put("PrcgSts/Cmpltd", "");
            case ServiceAnswer.Pending(_, var code, var why) ->
                out.status("PrcgSts/Pdg", code, why);
            case ServiceAnswer.Denied(_, var code, var why) -> out.status("PrcgSts/Dnd", code, why);
            case ServiceAnswer.Rejected(_, var code, var why) ->
                out.status("PrcgSts/Rjctd", code, why);
          }
        });
  }
}
