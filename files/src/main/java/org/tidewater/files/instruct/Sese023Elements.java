package org.tidewater.files.instruct;

import org.tidewater.files.iso.Checklist;

/**
 * Every element that a sese.023 may hold. One is passed over only if the same securities and cash
 * move between the same accounts at the same time whatever it says, and it asks for nothing more.
 */
final class Sese023Elements {
  private static final String CASH_PARTIES = "CshPties/Dbtr,DbtrAgt,Cdtr,CdtrAgt,Intrmy";

  static final Checklist ALL =
      new Checklist()
          .read(
              """
              TxId Id/Id SttlmTpAndAddtlParams/SctiesMvmntTp,Pmt
              TradDtls/SttlmDt/Dt/Dt,DtTm TradDtls/SttlmInstrPrcgAddtlDtls
              FinInstrmId/ISIN FinInstrmId/Id/ISIN
              QtyAndAcctDtls/SttlmQty/Qty/Unit,FaceAmt QtyAndAcctDtls/SfkpgAcct/Id
              QtyAndAcctDtls/CshAcct/Prtry,IBAN CshPties/Dbtr,Cdtr/CshAcct/Prtry,IBAN
              SttlmParams/HldInd SttlmParams/HldInd/Ind SttlmParams/Prty/Nmrc
              SttlmAmt/Amt,CdtDbtInd SttlmAmt/Amt/@Ccy SttlmAmt/ValDt/Dt,DtTm
              """)
          // References. Sese023 judges a link's PrcgPos.
          .passOver(
              """
              Id/CreDtTm MsgOrgtr MsgRcpt NbCounts Lnkgs/PrcgPos,MsgNb,Ref,RefOwnr
              SttlmTpAndAddtlParams/CmonId,CorpActnEvtId,NonceId,ClntCollInstrId,ClntTrptyCollTxId
              SttlmTpAndAddtlParams/TrptyAgtSvcPrvdrCollTxId,TrptyAgtSvcPrvdrCollInstrId
              TradDtls/TradId,UnqTxIdr,CollTxId
              """)
          // How the trade came about, and how its amount was reached.
          .passOver(
              """
              TradDtls/PlcOfTrad,PlcOfClr,TradDt,DealPric,TpOfPric,NbOfDaysAcrd,OpngClsg
              TradDtls/InvstrCpcty,TradOrgtrRole,MtchgSts,AffirmSts
              SttlmAmt/AcrdIntrstInd,StmpDtyInd,BrkrgAmtInd,RsrchFeeInd,OrgnlCcyAndOrdrdAmt OthrAmts
              SttlmParams/BnfclOwnrsh,DlvryRtrRsn,XpsrTp,MktClntSd,SttlgCpcty,TaxCpcty,StmpDtyTaxBsis
              SttlmParams/CCPElgblty,NetgElgblty,ElgblForColl SttlmParams/HldInd/Rsn
              """)
          // Other names for what the ISIN and the account's id settle.
          .passOver(
              """
              FinInstrmId/OthrId,Desc FinInstrmId/Id/OthrId FinInstrmAttrbts
              QtyAndAcctDtls/AcctOwnr,SfkpgPlc QtyAndAcctDtls/SfkpgAcct/Tp,Nm
              """)
          // Sese023Parties reads who trades. The trees say through which agents and accounts.
          .passOver("DlvrgSttlmPties,RcvgSttlmPties/Dpstry,Pty,Pty1,Pty2,Pty3,Pty4,Pty5,Acct")
          .passOver("OthrBizPties")
          .passOver(CASH_PARTIES + "/Id,LEI,AltrnId,AddtlInf")
          .only(
              """
              SttlmTpAndAddtlParams/RcncltnInd SttlmParams/RtrLeg
              SttlmParams/FxStgInstr,Trckg,LttrOfGrnt/Ind
              """,
              "false 0")
          .only("SttlmParams/SctiesRTGS,ModCxlAllwd/Ind", "true 1")
          // These allow a part to settle, and none demands it.
          .only("SttlmParams/PrtlSttlmInd", "NPAR PART PARC PARQ")
          .only("SttlmParams/CshClrSys/Cd", "GROS")
          .only("SttlmParams/SttlmSysMtd/Cd", "NSET")
          .only("SttlmParams/AutomtcBrrwg/Cd", "NBOR")
          .only("SttlmParams/Regn/Cd", "NREG")
          .only("SttlmParams/LglRstrctns/Cd", "NRST")
          // Reasons for one plain movement. The others issue, convert, offset or involve an agent.
          .only(
              "SttlmParams/SctiesTxTp/Cd",
              """
              TRAD PORT OWNE OWNI REPU RVPO BSBK SBBK SECB SECL COLI COLO CNCB SUBS REDM SWIF SWIT
              PLAC SYND NSYN NETT TURN BYIY CLAI CORP FCTA RODE ETFT
              """)
          .only(
              "SttlmParams/SttlmTxCond/Cd",
              "NOMC CLEN DIRT ASGN EXER EXPI KNOC DRAW BUTC SHOR FRCL NACT PENS RESI UNEX")
          .only(
              "TradDtls/TradTxCond/Cd",
              """
              CBNS XBNS CCPN XCPN CDIV XDIV CRTS XRTS CWAR XWAR SPCU SPEX MAPR NEGO NMPR
              BCRO BCRP BCFD BCBL BCBN BCPD
              """);

  private Sese023Elements() {}
}
