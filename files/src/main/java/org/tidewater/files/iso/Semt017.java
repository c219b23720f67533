package org.tidewater.files.iso;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Statement;

/** Writes a statement of the securities that were booked in a period. */
public final class Semt017 {
  private static final String VERSION = "semt.017.001.12";

  private final Writer out;
  private final StatementPage page;
  private final Market market;

  private Semt017(Writer out, StatementPage page, Market market) {
    this.out = out;
    this.page = page;
    this.market = market;
  }

  public static void write(Writer out, StatementPage page, Market market) {
    out.document(VERSION, "SctiesTxPstngRpt", new Semt017(out, page, market)::report);
  }

  /** A leaf's bookings stand in the statement itself, and a group's under each of its leaves. */
  private void report() {
    var holdings = page.byHolding();
    var own = holdings.remove(page.heading().account() == null ? "" : page.account());
    page.writeNumber(out, "Pgntn");
    out.put("StmtGnlDtls/StmtId", page.id());
    page.writePeriod(out, "StmtGnlDtls/StmtPrd/FrDtTmToDtTm");
    out.put("StmtGnlDtls/Frqcy/Cd", page.heading().provisional() ? "INDA" : "ADHO");
    out.put("StmtGnlDtls/UpdTp/Cd", "COMP");
    out.put("StmtGnlDtls/StmtBsis/Cd", "SETT");
    out.put("StmtGnlDtls/ActvtyInd", !page.bookings().isEmpty());
    out.put("StmtGnlDtls/SubAcctInd", !holdings.isEmpty());
    out.account("SfkpgAcct", page.account());
    if (own != null) {
      own.forEach(this::instrument);
    }
    holdings.forEach((account, byIsin) ->
        out.group(
            "SubAcctDtls",
            () -> {
              out.account("SfkpgAcct", account);
              out.put("ActvtyInd", true);
              byIsin.forEach(this::instrument);
            }));
  }

  private void instrument(String isin, List<StatementPage.Booking> bookings) {
    Statement.Movement first = bookings.getFirst().movement();
    BigDecimal opening = new BigDecimal(first.balance()).subtract(new BigDecimal(first.amount()));
    BigDecimal closing = new BigDecimal(bookings.getLast().movement().balance());
    out.group(
        "FinInstrmDtls",
        () -> {
          out.put("FinInstrmId/ISIN", isin);
          balance("OpngBal", bookings.getFirst().isFirst() ? "Frst" : "Intrmy", isin, opening);
          balance("ClsgBal", bookings.getLast().isLast() ? "Fnl" : "Intrmy", isin, closing);
          bookings.forEach(booking -> out.group("Tx", () -> transaction(booking)));
        });
  }

  /** Only suspense can be short. */
  private void balance(String element, String kind, String isin, BigDecimal units) {
    out.put(element + "/ShrtLngInd", units.signum() < 0 ? "SHOR" : "LONG");
    out.quantity(
        String.join("/", element, element, kind, "Qty"),
        market.isFaceAmount(isin),
        units.abs().toPlainString());
  }

  private void transaction(StatementPage.Booking booking) {
    Statement.Movement movement = booking.movement();
    Details share = booking.details().stream().findFirst().orElse(null);
    Statement.Movement cash = booking.cash();
    if (share == null) {
      out.put("AcctOwnrTxId", booking.reference());
    } else {
      share.writeIds(out);
    }
    out.put("TxDtls/TxActvty/Cd", movement.kind().equals("income") ? "CORP" : "SETT");
    String type = share == null ? typeOf(movement) : share.description().transactionType();
    out.put("TxDtls/SttlmTxOrCorpActnEvtTp/SctiesTxTp/Cd", type);
    out.put("TxDtls/SctiesMvmntTp", booking.isDebit() ? "DELI" : "RECE");
    out.put("TxDtls/Pmt", movement.kind().equals("trade") ? "APMT" : "FREE");
    out.quantity("TxDtls/PstngQty/Qty", market.isFaceAmount(movement.asset()), booking.size());
    if (share != null) {
      share.writeCash(out, "TxDtls/PstngAmt", "CdtDbt", share.instruction().amount());
      out.put("TxDtls/TradDt/Dt/Dt", share.tradeDate());
    } else if (cash != null) {
      out.amount("TxDtls/PstngAmt/Amt", cash.asset(), cash.amount().replace("-", ""));
      out.put("TxDtls/PstngAmt/CdtDbt", booking.isDebit() ? "CRDT" : "DBIT");
    }
    out.put("TxDtls/FctvSttlmDt/DtTm", movement.time());
    if (share != null) {
      share.writeParties(out, "TxDtls/");
    }
    boolean lacksAmount = movement.kind().equals("trade") && share == null && cash == null;
    String progress = booking.progress();
    out.put(
        "TxDtls/TxAddtlDtls",
        progress == null && lacksAmount ? "This statement does not have its amount" : progress);
  }

  private static @Nullable String typeOf(Statement.Movement movement) {
    return switch (movement.kind()) {
      case "move" -> "OWNI";
      case "issue" -> "MKUP";
      case "redeem" -> "MKDW";
      default -> null;
    };
  }
}
