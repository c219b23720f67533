package org.tidewater.harness.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Wire;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Parallel;
import org.tidewater.network.client.ProgressReport;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/**
 * What one ledger says that it holds.
 *
 * @param totals its own sum of each asset
 * @param lines every leaf account's figures, children's omnibus accounts included
 */
public record Books(LedgerName ledger, Map<Asset, Long> totals, List<Line> lines) {
  private static final String OMNIBUS = "@";
  private static final int ALL_LEVELS = 5;
  private static final int READS_AT_ONCE = 32;

  /** One asset in one account. The balance includes what is locked. */
  public record Line(AssetPosition position, long balance, long locked) {
    public boolean isOmnibus() {
      return position.account().path().startsWith(OMNIBUS);
    }

    /** Whose omnibus account this is. */
    public LedgerName child() {
      return new LedgerName(position.account().path().substring(OMNIBUS.length()));
    }
  }

  /** Fresh reads of every ledger. Pages are separate snapshots, so the network must be at rest. */
  public static List<Books> read(Topology topology, Clients clients, Consumer<String> out) {
    ProgressReport progress = new ProgressReport(out, "ledgers read", topology.members().size());
    return Parallel.map(
        topology.names(),
        READS_AT_ONCE,
        ledger -> {
          Books books = read(ledger, clients);
          progress.add(1);
          return books;
        });
  }

  private static Books read(LedgerName ledger, Clients clients) {
    Map<String, Asset> assets = new HashMap<>();
    Map<Asset, Long> totals = new HashMap<>();
    List<Line> lines = new ArrayList<>();
    String cursor = null;
    do {
      BalanceRequest request =
          BalanceRequest.TOTALS
              .withLevels(ALL_LEVELS)
              .withLimit(Wire.MAX_PAGE_SIZE)
              .withCursor(cursor);
      BalancePage page = clients.call(ledger, client -> client.balances(request));
      for (BalancePage.Holding total : page.totals()) {
        totals.put(assets.computeIfAbsent(total.asset(), Asset::of), total.balanceUnits());
      }
      for (BalancePage.Account row : page.accounts()) {
        LedgerAccount account = new LedgerAccount(ledger, row.account());
        for (BalancePage.Holding held :
            row.leaf() ? row.holdings() : List.<BalancePage.Holding>of()) {
          AssetPosition position =
              new AssetPosition(account, assets.computeIfAbsent(held.asset(), Asset::of));
          lines.add(new Line(position, held.balanceUnits(), held.lockedUnits()));
        }
      }
      cursor = page.next();
    } while (cursor != null);
    return new Books(ledger, totals, lines);
  }

  /** What its own accounts hold, which leaves out the omnibus accounts. */
  public List<Holding> holdings() {
    return lines.stream()
        .filter(line -> !line.isOmnibus())
        .map(
            line -> new Holding(line.position().account(), line.position().asset(), line.balance()))
        .toList();
  }

  /** The sum of its lines for each asset. */
  Map<Asset, Long> sums() {
    Map<Asset, Long> sums = new HashMap<>();
    lines.forEach(line -> sums.merge(line.position().asset(), line.balance(), Long::sum));
    return sums;
  }
}
