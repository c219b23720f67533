package org.tidewater.files.instruct;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Checklist;
import org.tidewater.files.iso.Element;

/**
 * Every element that a sese.023 may hold. One is passed over only if the same securities and cash
 * move between the same accounts at the same time whatever it says, it asks for nothing more, and
 * the other side need not agree with it.
 */
final class Sese023Elements {
  private static final String CASH_PARTIES = "CshPties/Dbtr,DbtrAgt,Cdtr,CdtrAgt,Intrmy";

  /** Whether a dividend, a coupon, a bonus, a right or a warrant goes with the securities. */
  private static final String CUM_OR_EX =
      "CBNS XBNS CCPN XCPN CDIV XDIV CRTS XRTS CWAR XWAR SPCU SPEX";

  /** Repos, loans and collateral, whose securities are to come back. */
  private static final String FINANCING = "REPU RVPO BSBK SBBK SECB SECL COLI COLO CNCB";

  private static final String TAX_STATUS = "CLEN DIRT";

  /**
   * An element that, with some codes, makes the trade another one than a plain sale on the same
   * figures. Ledgers do not compare it, so sides that disagreed on it would settle.
   */
  private record Uncompared(String group, String name, Predicate<String> isTerm) {
    Uncompared(String group, String name, String codes) {
      this(group, name, Set.of(codes.split(" "))::contains);
    }
  }

  private static final List<Uncompared> UNCOMPARED =
      List.of(
          new Uncompared("TradDtls", "TradTxCond", CUM_OR_EX),
          new Uncompared("SttlmParams", "SctiesTxTp", FINANCING),
          new Uncompared("SttlmParams", "SttlmTxCond", TAX_STATUS),
          // It names the exposure that the securities are collateral for.
          new Uncompared("SttlmParams", "XpsrTp", code -> !code.isEmpty()));

  private static final Checklist ALL =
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
          // References. Sese023Links judges the links and the counts.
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
          // Sese023 reads NPAR. The others allow parts, and none demands them.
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
              TRAD PORT OWNE OWNI SUBS REDM SWIF SWIT PLAC SYND NSYN NETT TURN BYIY CLAI CORP FCTA
              RODE ETFT
              """
                  + FINANCING)
          .only(
              "SttlmParams/SttlmTxCond/Cd",
              "NOMC ASGN EXER EXPI KNOC DRAW BUTC SHOR FRCL NACT PENS RESI UNEX " + TAX_STATUS)
          .only(
              "TradDtls/TradTxCond/Cd",
              "MAPR NEGO NMPR BCRO BCRP BCFD BCBL BCBN BCPD " + CUM_OR_EX);

  private Sese023Elements() {}

  /**
   * Gives {@code faults} the path of each element that cannot be honoured, and the reason.
   *
   * @param waived elements whose terms the sender says that the parties have agreed elsewhere
   */
  static void check(Element message, List<String> waived, BiConsumer<String, String> faults) {
    ALL.check(message, faults);
    for (Uncompared term : UNCOMPARED) {
      String path = term.group() + "/" + term.name();
      for (Element stated : waived.contains(term.name()) ? List.<Element>of() : message.all(path)) {
        Stream.concat(stated.texts("Cd").stream(), stated.texts("Prtry/Id").stream())
            .filter(term.isTerm())
            .forEach(code -> faults.accept(path, whyUncompared(code, term.name())));
      }
    }
  }

  private static String whyUncompared(String code, String name) {
    return ("%s: a ledger cannot check that the other side agrees with this term; if you have"
            + " agreed it elsewhere, give --ignore-elements '%s' (ignore_elements in the API)")
        .formatted(Problems.quote(code), name);
  }
}
