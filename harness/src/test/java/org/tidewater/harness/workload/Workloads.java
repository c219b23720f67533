package org.tidewater.harness.workload;

import java.util.List;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * Small workloads on the tiny network. Accounts that start with "a" are alder's; others birch's.
 */
public final class Workloads {
  public static final Asset ISIN = Instruments.isin(1);
  public static final Asset USD = Instruments.CURRENCY;

  private Workloads() {}

  public static Workload of(List<Holding> holdings, Trade... trades) {
    return new Workload(Networks.tiny(), holdings, List.of(trades));
  }

  public static LedgerAccount account(String path) {
    return new LedgerAccount(new LedgerName(path.startsWith("a") ? "alder" : "birch"), path);
  }

  public static Holding shares(String path, long quantity) {
    return new Holding(account(path), ISIN, quantity);
  }

  public static Holding cash(String path, long amount) {
    return new Holding(account(path), USD, amount);
  }

  /** At one cent a share, with a deadline at 20 seconds. */
  public static Trade sale(String seller, String buyer, long quantity, long buyerAtMillis) {
    String id = seller + "-" + buyer + "-" + quantity;
    return new Trade(
        id,
        0,
        buyerAtMillis,
        account(seller),
        account(buyer),
        ISIN,
        quantity,
        USD,
        quantity,
        20_000);
  }
}
