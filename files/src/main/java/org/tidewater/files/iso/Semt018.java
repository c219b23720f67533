package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;

/** Writes a statement of the instructions for securities that are still open, on one page. */
public final class Semt018 {
  private static final String VERSION = "semt.018.001.13";

  private final Writer out;
  private final String ledger;
  private final Instant now;
  private final Market market;

  public Semt018(Writer out, String ledger, Instant now, Market market) {
    this.out = out;
    this.ledger = ledger;
    this.now = now;
    this.market = market;
  }

  /** A block has an entry for each of its securities accounts that is within {@code top}. */
  public void write(@Nullable String top, Stream<InstructionState> open) {
    Iterator<InstructionState> all =
        open.filter(state -> accountsOf(state).anyMatch(account -> isWithin(top, account)))
            .iterator();
    out.document(
        VERSION,
        "SctiesTxPdgRpt",
        () -> {
          out.put("Pgntn/PgNb", 1);
          out.put("Pgntn/LastPgInd", true);
          out.put("StmtGnlDtls/StmtDtTm/DtTm", now);
          out.put("StmtGnlDtls/Frqcy/Cd", "ADHO");
          out.put("StmtGnlDtls/UpdTp/Cd", "COMP");
          out.put("StmtGnlDtls/StmtStr", "TRAN");
          out.put("StmtGnlDtls/ActvtyInd", all.hasNext());
          out.account("SfkpgAcct", requireNonNullElse(top, ledger));
          all.forEachRemaining(state ->
              Sese025.sharesOf(state, market).stream()
                  .map(Sese025.Confirmed::details)
                  .filter(share -> isWithin(top, share.instruction().securitiesAccount()))
                  .forEach(share -> out.group("Txs", () -> transaction(state, share))));
        });
  }

  private static Stream<String> accountsOf(InstructionState state) {
    InstructionRequest terms = requireNonNull(state.instruction());
    return terms.securitiesAllocations() == null
        ? Stream.ofNullable(terms.securitiesAccount())
        : terms.securitiesAllocations().stream().map(InstructionRequest.Share::account);
  }

  private static boolean isWithin(@Nullable String top, @Nullable String account) {
    return top == null || (account + "/").startsWith(top + "/");
  }

  private void transaction(InstructionState state, Details share) {
    InstructionRequest terms = share.instruction();
    share.writeIds(out);
    out.group(
        "TxDtls",
        () -> {
          out.put("TxActvty/Cd", "SETT");
          out.put("SttlmTxOrCorpActnEvtTp/SctiesTxTp/Cd", share.description().transactionType());
          out.put("SctiesMvmntTp", share.movement());
          out.put("Pmt", share.payment());
          out.put("FinInstrmId/ISIN", terms.isin());
          share.writeQuantity(out, "PstngQty/Qty");
          share.writeCash(out, "PstngAmt");
          out.put("TradDt/Dt/Dt", share.tradeDate());
          share.writeSettlementDate(out, "SttlmDt");
          party("DlvrgSttlmPties/Pty1", terms, InstructionRequest.Side.DELIVER);
          party("RcvgSttlmPties/Pty1", terms, InstructionRequest.Side.RECEIVE);
        });
    Sese024.writeStatusesOfOpen(out, state, now, market);
  }

  /** An entry has no other place for its account than beside its own party. */
  private void party(String path, InstructionRequest terms, InstructionRequest.Side side) {
    if (terms.side() == side) {
      out.party(path, requireNonNullElse(terms.party(), ledger));
      out.account(path + "/SfkpgAcct", terms.securitiesAccount());
    } else {
      out.party(path, terms.counterparty());
    }
  }
}
