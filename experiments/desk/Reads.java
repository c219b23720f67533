import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.network.holding.Instruments;

/** Fills a running depository, and times a desk's reads through the Java client. */
public final class Reads {
  private static final int ACCOUNTS = 100_000;
  private static final int INSTRUMENTS = 500;
  private static final int TRIES = 41;

  public static void main(String[] args) throws Exception {
    List<String> accounts =
        IntStream.range(0, ACCOUNTS)
            .mapToObj(i -> "firm/f%d/d%d/s%d/a%d".formatted(i % 10, i % 200, i % 2_000, i))
            .toList();
    try (Connector connector = new Connector(1)) {
      LedgerClient client = connector.client(ClientProfile.read(Path.of(args[0])));
      client.open(accounts).join().forEach(ItemResult::orThrow);
      for (int held = 1; held <= 10; held++) {
        List<SupplyRequest> issues = new ArrayList<>();
        for (int i = 0; i < ACCOUNTS; i++) {
          int instrument = held == 1 ? 1 : 2 + (i / 2_000 * 9 + i + held) % (INSTRUMENTS - 1);
          issues.add(
              SupplyRequest.of(held + "-" + i, accounts.get(i), Instruments.isin(instrument), 5));
        }
        client.issue(issues).join().forEach(ItemResult::orThrow);
        if (held == 1 || held == 10) {
          rollUps(client, held);
        }
      }
      listings(client, accounts);
    }
  }

  private static void rollUps(LedgerClient client, int held) throws InterruptedException {
    for (int levels : new int[] {0, 1, 3}) {
      BalanceRequest request = BalanceRequest.TOTALS.withAccount("firm").withLevels(levels);
      time(held + " assets an account, levels=" + levels, () -> client.balances(request));
    }
  }

  private static void listings(LedgerClient client, List<String> accounts)
      throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(3_600);
    int open = 0;
    for (int target : new int[] {1_000, 20_000, 200_000}) {
      client
          .instruct(
              IntStream.range(open, target)
                  .mapToObj(i ->
                      InstructionRequest.receive("open-" + i, deadline)
                          .leg(Instruments.isin(1), 1, accounts.get(i % ACCOUNTS))
                          .hold(true)
                          .build())
                  .toList())
          .join()
          .forEach(ItemResult::orThrow);
      open = target;
      time(
          open + " open instructions, 100 listed",
          () -> client.desk().open(InstructionFilter.ALL, null, 100));
    }
    rollUps(client, 10);
  }

  /** It rests as long as it has read, so that its credential's quota never delays it. */
  private static void time(String what, Supplier<CompletableFuture<?>> read)
      throws InterruptedException {
    double[] millis = new double[TRIES];
    for (int i = 0; i < TRIES; i++) {
      long start = System.nanoTime();
      read.get().join();
      millis[i] = (System.nanoTime() - start) / 1e6;
      Thread.sleep((long) millis[i] + 1);
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-42s median %6.1f ms, worst %6.1f ms%n", what, millis[TRIES / 2], millis[TRIES - 1]);
  }
}
