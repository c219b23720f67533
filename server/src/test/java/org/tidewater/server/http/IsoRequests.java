package org.tidewater.server.http;

/** Each is the endpoint's path, a space, and a body. */
final class IsoRequests {
  private IsoRequests() {}

  static String cancel(String reference, String account) {
    return "messages "
        + document(
            "sese.020.001.07",
            "SctiesTxCxlReq",
            "<AcctOwnrTxId><OthrTxId><Id>%s</Id></OthrTxId></AcctOwnrTxId><SfkpgAcct><Id>%s</Id></SfkpgAcct>"
                .formatted(reference, account));
  }

  static String hold(String id, String reference, String account, boolean held) {
    return "messages <AppHdr><BizMsgIdr>%s</BizMsgIdr></AppHdr>".formatted(id)
        + document(
            "sese.030.001.09",
            "SctiesSttlmCondsModReq",
            "<SfkpgAcct><Id>%s</Id></SfkpgAcct><ReqDtls><Ref><AcctOwnrTxId>%s</AcctOwnrTxId></Ref><HldInd><Ind>%s</Ind></HldInd></ReqDtls>"
                .formatted(account, reference, held));
  }

  static String receipt(String reference, String day) {
    return "messages "
        + document(
            "sese.023.001.12",
            "SctiesSttlmTxInstr",
            """
            <TxId>%s</TxId>
            <SttlmTpAndAddtlParams><SctiesMvmntTp>RECE</SctiesMvmntTp><Pmt>FREE</Pmt></SttlmTpAndAddtlParams>
            <TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt></TradDtls>
            <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
            <QtyAndAcctDtls><SttlmQty><Qty><Unit>7</Unit></Qty></SttlmQty><SfkpgAcct><Id>a</Id></SfkpgAcct></QtyAndAcctDtls>
            <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
            """
                .formatted(reference, day, ApiRig.ISIN));
  }

  private static String document(String version, String root, String content) {
    return "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:%s'><%s>%s</%s></Document>"
        .formatted(version, root, content, root);
  }
}
