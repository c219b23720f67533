package org.tidewater.files.iso;

import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.BalancePage.Account;
import org.tidewater.api.json.BalancePage.Holding;

/** Writes one snapshot of securities balances as a statement of holdings, on one page. */
public final class Semt002 {
  private static final String VERSION = "semt.002.001.11";

  private Semt002() {}

  /**
   * A leaf's holdings stand in the statement itself, and a group's under each of its leaves.
   *
   * @param account a leaf, a group, or the ledger's name for all its accounts
   * @param page with every account, at every level
   */
  public static void write(
      Writer out,
      String account,
      BalancePage page,
      Instant readAt,
      Predicate<String> isFaceAmount) {
    // A page lists what lies below the account, so a leaf has only its totals.
    boolean isLeaf = page.accounts().isEmpty();
    boolean holdsAny = !held(page.totals()).isEmpty();
    out.document(
        VERSION,
        "SctiesBalCtdyRpt",
        () -> {
          out.put("Pgntn/PgNb", 1);
          out.put("Pgntn/LastPgInd", true);
          out.put("StmtGnlDtls/StmtDtTm/DtTm", readAt);
          out.put("StmtGnlDtls/Frqcy/Cd", "ADHO");
          out.put("StmtGnlDtls/UpdTp/Cd", "COMP");
          out.put("StmtGnlDtls/StmtBsis/Cd", "SETT");
          out.put("StmtGnlDtls/ActvtyInd", holdsAny);
          out.put("StmtGnlDtls/SubAcctInd", !isLeaf && holdsAny);
          out.account("SfkpgAcct", account);
          if (isLeaf) {
            balances(out, "BalForAcct", page.totals(), isFaceAmount);
          } else {
            page.accounts().stream()
                .filter(row -> row.leaf() && !held(row.holdings()).isEmpty())
                .forEach(leaf -> subAccount(out, leaf, isFaceAmount));
          }
        });
  }

  private static void subAccount(Writer out, Account leaf, Predicate<String> isFaceAmount) {
    out.group(
        "SubAcctDtls",
        () -> {
          out.account("SfkpgAcct", leaf.account());
          out.put("ActvtyInd", true);
          balances(out, "BalForSubAcct", leaf.holdings(), isFaceAmount);
        });
  }

  private static void balances(
      Writer out, String element, List<Holding> holdings, Predicate<String> isFaceAmount) {
    for (Holding holding : held(holdings)) {
      boolean isBond = isFaceAmount.test(holding.asset());
      out.group(
          element,
          () -> {
            out.put("FinInstrmId/ISIN", holding.asset());
            out.put("AggtBal/ShrtLngInd", "LONG");
            out.quantity("AggtBal/Qty/Qty/Qty", isBond, holding.balance());
            out.quantity("AvlblBal/Qty/Qty", isBond, holding.available());
            out.quantity("NotAvlblBal/Qty", isBond, holding.locked());
          });
    }
  }

  private static List<Holding> held(List<Holding> holdings) {
    return holdings.stream().filter(holding -> holding.balanceUnits() > 0).toList();
  }
}
