package org.tidewater.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.FileException;
import org.tidewater.files.csv.CsvOutput;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.network.client.Parallel;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.network.topology.TrafficSample;

/** Reads and writes a workload's folder. */
public final class WorkloadFiles {
  static final CsvTable HOLDINGS_TABLE = CsvTable.of("ledger", "account", "asset", "amount");
  static final CsvTable TRADES_TABLE =
      CsvTable.of(
          "id",
          "seller_at_ms",
          "buyer_at_ms",
          "seller_ledger",
          "seller_account",
          "buyer_ledger",
          "buyer_account",
          "isin",
          "quantity",
          "currency",
          "amount",
          "deadline_ms");

  private static final String HOLDINGS = "holdings.csv";
  private static final String TRADES = TrafficSample.FILE;

  private WorkloadFiles() {}

  /** Throws a {@link FileException} that names the file, row and field of whatever is wrong. */
  public static Workload read(Path folder) throws IOException {
    Topology topology = TopologyFile.read(folder.resolve(TopologyFile.NAME));
    WorkloadReader reader = new WorkloadReader(topology);
    FutureTask<Trades> trades = new FutureTask<>(() -> reader.trades(folder.resolve(TRADES)));
    Thread.ofPlatform().daemon().name("trades").start(trades);
    return new Workload(
        topology, reader.holdings(folder.resolve(HOLDINGS)), Parallel.result(trades));
  }

  /**
   * Refuses a folder in which files of these names are not an earlier workload's.
   *
   * @param shape the ledgers file that the new workload is drawn from, which may be there
   */
  public static void checkReplaceable(Path folder, @Nullable Path shape) throws IOException {
    Path trades = folder.resolve(TRADES);
    if (Files.exists(trades)) {
      byte[] header = String.join(",", TRADES_TABLE.columns()).getBytes(UTF_8);
      try (InputStream in = Files.newInputStream(trades)) {
        if (Arrays.equals(in.readNBytes(header.length), header)) {
          return;
        }
      }
    }
    for (String name : List.of(TRADES, HOLDINGS, TopologyFile.NAME)) {
      Path file = folder.resolve(name);
      if (Files.exists(file) && (shape == null || !Files.isSameFile(file, shape))) {
        throw new IOException(
            file
                + " is not part of a whole workload, and is kept; move it, or name another folder");
      }
    }
  }

  public static void write(Workload workload, Path folder) throws IOException {
    Files.createDirectories(folder);
    TopologyFile.write(workload.topology(), folder.resolve(TopologyFile.NAME));
    CsvOutput.write(
        folder.resolve(HOLDINGS), HOLDINGS_TABLE, workload.holdings(), WorkloadFiles::fields);
    CsvOutput.write(folder.resolve(TRADES), TRADES_TABLE, workload.trades(), WorkloadFiles::fields);
  }

  private static List<Object> fields(Holding holding) {
    LedgerAccount account = holding.account();
    return List.of(account.ledger(), account.path(), holding.asset(), holding.amount());
  }

  private static List<Object> fields(Trade trade) {
    return List.of(
        trade.id(),
        trade.sellerAtMillis(),
        trade.hasBuyer() ? trade.buyerAtMillis() : "",
        trade.seller().ledger(),
        trade.seller().path(),
        trade.buyer().ledger(),
        trade.buyer().path(),
        trade.isin(),
        trade.quantity(),
        trade.currency(),
        trade.amount(),
        trade.deadlineMillis());
  }
}
