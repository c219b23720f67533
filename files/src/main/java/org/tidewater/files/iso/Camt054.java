package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Statement;

/** Writes the cash that was booked in a period, with a notification for each account's currency. */
public final class Camt054 {
  private static final String VERSION = "camt.054.001.12";

  private final Writer out;
  private final StatementPage page;

  private Camt054(Writer out, StatementPage page) {
    this.out = out;
    this.page = page;
  }

  public static void write(Writer out, StatementPage page, Instant now) {
    out.document(VERSION, "BkToCstmrDbtCdtNtfctn", () -> new Camt054(out, page).report(now));
  }

  private void report(Instant now) {
    out.put("GrpHdr/MsgId", page.messageId());
    out.put("GrpHdr/CreDtTm", now);
    page.writeNumber(out, "GrpHdr/MsgPgntn");
    out.put("GrpHdr/AddtlInf", page.heading().provisional() ? "provisional" : null);
    if (page.bookings().isEmpty()) {
      notify(page.account(), null, List.of());
    }
    page.byHolding()
        .forEach((account, byCurrency) ->
            byCurrency.forEach((currency, bookings) -> notify(account, currency, bookings)));
  }

  private void notify(
      String account, @Nullable String currency, List<StatementPage.Booking> bookings) {
    out.group(
        "Ntfctn",
        () -> {
          out.put("Id", Aliases.of(page.id() + " " + page.number() + " " + currency + account));
          page.writePeriod(out, "FrToDt");
          out.put("Acct/Id/Othr/Id", Aliases.id(account, Aliases.MAX_CASH_ID_LENGTH));
          out.put("Acct/Ccy", currency);
          bookings.forEach(booking -> out.group("Ntry", () -> entry(booking)));
        });
  }

  private void entry(StatementPage.Booking booking) {
    Statement.Movement movement = booking.movement();
    out.put("NtryRef", movement.sequence());
    out.amount("Amt", movement.asset(), booking.size());
    out.put("CdtDbtInd", booking.isDebit() ? "DBIT" : "CRDT");
    out.put("Sts/Cd", "BOOK");
    out.put("BookgDt/DtTm", movement.time());
    if (movement.kind().equals("trade")) {
      code("SECU", "SETT", "TRAD");
    } else if (movement.kind().equals("income")) {
      code("SECU", "CORP", "OTHR");
    } else if (movement.kind().equals("transfer") || movement.kind().equals("move")) {
      code("PMNT", booking.isDebit() ? "ICDT" : "RCDT", "BOOK");
    }
    out.put("BkTxCd/Prtry/Cd", movement.kind());
    out.put("BkTxCd/Prtry/Issr", "Tidewater");
    List<Details> paidFor = booking.details();
    if (paidFor.isEmpty()) {
      out.put("NtryDtls/TxDtls/Refs/AcctOwnrTxId", booking.reference());
      out.put("NtryDtls/TxDtls/AddtlTxInf", booking.progress());
    }
    paidFor.forEach(share -> out.group("NtryDtls/TxDtls", () -> details(share, booking)));
  }

  private void code(String domain, String family, String subFamily) {
    out.put("BkTxCd/Domn/Cd", domain);
    out.put("BkTxCd/Domn/Fmly/Cd", family);
    out.put("BkTxCd/Domn/Fmly/SubFmlyCd", subFamily);
  }

  /** One cash account may pay for several funds' shares of a block. */
  private void details(Details share, StatementPage.Booking booking) {
    InstructionRequest terms = share.instruction();
    out.put("Refs/AcctOwnrTxId", share.reference());
    out.amount("Amt", booking.movement().asset(), requireNonNull(terms.amount()));
    out.put("CdtDbtInd", booking.isDebit() ? "DBIT" : "CRDT");
    out.put("FinInstrmId/ISIN", terms.isin());
    out.account("SfkpgAcct", terms.securitiesAccount());
    out.put("AddtlTxInf", booking.progress());
  }
}
