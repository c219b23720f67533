package org.tidewater.harness.workload;

import static org.tidewater.network.topology.TrafficSample.ledger;
import static org.tidewater.network.topology.TrafficSample.time;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.network.holding.Catalogue;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Holdings;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Names;
import org.tidewater.protocol.value.Tree;

/** Checks the rows of one workload. Its two tables may be read at once. */
final class WorkloadReader {
  private static final int MAX_SEGMENTS = 5;
  private static final int MAX_SEGMENT_LENGTH = 64;

  private record Held(Holding holding, long key) {}

  private record Traded(Trade trade, long sellerShares, long buyerCash) {}

  private final Topology topology;
  private final Catalogue catalogue = new Catalogue();
  private final Map<String, Asset> assets = new ConcurrentHashMap<>();
  private final BitSet leaves = new BitSet();
  private final Set<LedgerAccount> groups = new HashSet<>();
  private final LongSums issued = new LongSums();

  WorkloadReader(Topology topology) {
    this.topology = topology;
  }

  Holdings holdings(Path file) throws IOException {
    Holdings holdings = new Holdings(catalogue);
    WorkloadFiles.HOLDINGS_TABLE.read(
        file,
        this::held,
        (row, held) -> {
          issue(row, held);
          if (!leaves.get(Catalogue.accountNumber(held.key()))) {
            checkLeaf(row, held.holding().account());
            leaves.set(Catalogue.accountNumber(held.key()));
          }
          holdings.add(held.key(), held.holding().amount());
        });
    return holdings;
  }

  Trades trades(Path file) throws IOException {
    Trades trades = new Trades(catalogue);
    // From an id's hash, or the next free key after it, to one more than its trade's index.
    LongSums ids = new LongSums();
    WorkloadFiles.TRADES_TABLE.read(
        file,
        this::traded,
        (row, traded) -> {
          String id = traded.trade().id();
          long key = Integer.toUnsignedLong(id.hashCode()) << 30;
          for (; ids.get(key) != 0; key++) {
            if (trades.id((int) ids.get(key) - 1).equals(id)) {
              throw row.problem("id", "an earlier trade has this id");
            }
          }
          trades.add(traded.trade(), traded.sellerShares(), traded.buyerCash());
          ids.add(key, trades.size());
        });
    return trades;
  }

  private Held held(CsvRow row) {
    LedgerAccount account = account(row, "ledger", "account");
    Asset asset = asset(row, "asset");
    long amount = row.wholeNumber("amount");
    if (amount > 0 && !topology.member(account.ledger()).kind().isIn(asset.tree())) {
      throw row.problem("asset", account.ledger() + " is not in the tree that holds " + asset);
    }
    return new Held(new Holding(account, asset, amount), catalogue.key(account, asset));
  }

  private void issue(CsvRow row, Held held) {
    Asset asset = held.holding().asset();
    long amount = held.holding().amount();
    long before = issued.get(asset.packed());
    if (amount > 0 && before == 0) {
      // A root would refuse to issue it, but only once the network had started.
      var _ = row.parse("asset", _ -> AssetCodes.parse(asset.code()));
    }
    if (before + amount < 0) {
      throw row.problem("amount", "the holdings of " + asset + " add up to more than 63 bits");
    }
    issued.add(asset.packed(), amount);
  }

  private void checkLeaf(CsvRow row, LedgerAccount account) {
    if (groups.contains(account)) {
      throw row.problem("account", account.path() + " has sub-accounts, and only leaves hold");
    }
    String path = account.path();
    for (int slash = path.lastIndexOf('/'); slash > 0; slash = path.lastIndexOf('/', slash - 1)) {
      LedgerAccount group = new LedgerAccount(account.ledger(), path.substring(0, slash));
      int number = catalogue.find(group);
      if (number >= 0 && leaves.get(number)) {
        throw row.problem("account", group.path() + " holds, so it cannot have sub-accounts");
      }
      if (!groups.add(group)) {
        break;
      }
    }
  }

  private Traded traded(CsvRow row) {
    Trade trade = trade(row);
    return new Traded(
        trade,
        catalogue.key(trade.seller(), trade.isin()),
        catalogue.key(trade.buyer(), trade.currency()));
  }

  private Trade trade(CsvRow row) {
    long sellerAt = time(row, "seller_at_ms");
    long buyerAt = row.text("buyer_at_ms").isEmpty() ? Trade.ABSENT : time(row, "buyer_at_ms");
    if (buyerAt != Trade.ABSENT && buyerAt < sellerAt) {
      throw row.problem("buyer_at_ms", "is before seller_at_ms, when the ticket is drawn");
    }
    return new Trade(
        row.parse("id", id -> id),
        sellerAt,
        buyerAt,
        account(row, "seller_ledger", "seller_account"),
        account(row, "buyer_ledger", "buyer_account"),
        asset(row, "isin", Tree.SECURITIES),
        row.wholeNumber("quantity"),
        asset(row, "currency", Tree.CASH),
        row.wholeNumber("amount"),
        time(row, "deadline_ms"));
  }

  private LedgerAccount account(CsvRow row, String ledgerField, String pathField) {
    return new LedgerAccount(
        ledger(row, ledgerField, topology), row.parse(pathField, WorkloadReader::checkPath));
  }

  private static String checkPath(String path) {
    boolean valid = true;
    for (int start = 0, level = 1; valid && start <= path.length(); level++) {
      int slash = path.indexOf('/', start);
      int end = slash < 0 ? path.length() : slash;
      valid = level <= MAX_SEGMENTS && Names.isName(path, start, end, MAX_SEGMENT_LENGTH);
      start = end + 1;
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "expected one to five segments joined by '/', each " + Names.rule(MAX_SEGMENT_LENGTH));
    }
    return path;
  }

  private Asset asset(CsvRow row, String field, Tree tree) {
    Asset asset = asset(row, field);
    if (asset.tree() != tree) {
      throw row.problem(field, asset + " is not " + (tree == Tree.CASH ? "a currency" : "an ISIN"));
    }
    return asset;
  }

  private Asset asset(CsvRow row, String field) {
    return row.parse(
        field,
        text -> {
          Asset known = assets.get(text);
          return known != null
              ? known
              : assets.computeIfAbsent(text, _ -> Asset.of(text.toUpperCase(Locale.ROOT)));
        });
  }
}
