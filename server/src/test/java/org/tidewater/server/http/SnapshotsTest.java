package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** Listings and statements stay true while the books change under their reader. */
@Timeout(120)
class SnapshotsTest {
  private static final Asset SHARES = Asset.of(ApiRig.ISIN);
  private static final Pattern HOLDING = Pattern.compile("<AggtBal>.*?<Unit>(\\d+)<");
  private static final int MOVED = 5_000;

  private ApiRig rig;
  private LedgerClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    client = rig.connector.client(rig.profile());
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** The larger book is past a page, and so is sent as a download. */
  @ParameterizedTest
  @ValueSource(ints = {30, 11_000})
  void holdingsAndBalancesAddUpWhileSharesMoveFromEndToEnd(int accounts) throws Exception {
    for (int i = 0; i < accounts; i++) {
      AccountPath account = new AccountPath(account(i));
      Order issue = new Order.Issue(account, new Leg(SHARES, new Amount(1)));
      synchronized (rig.csd) {
        rig.csd.apply(0, new Command.Open(account));
        rig.csd.apply(
            0, new Command.Instruct(new ClientId("desk"), new Reference("i" + i), issue, null));
      }
    }
    List<String> ends = List.of(account(0), account(accounts - 1));
    client.issue(SupplyRequest.of("more", ends.getFirst(), SHARES, MOVED)).join();
    IntFunction<MoveRequest> move =
        i -> MoveRequest.of("m" + i, ends.get(i % 2), ends.get(1 - i % 2), SHARES, MOVED);

    for (String statement :
        meanwhile(
            i -> client.move(move.apply(i)),
            () -> {
              try (InputStream stream = client.snapshots().holdings(null).join()) {
                return List.of(
                    new String(stream.readAllBytes(), UTF_8),
                    client.files().holdings(Map.of()).join().text());
              }
            })) {
      assertThat(statement).contains("<LastPgInd>true<");
      assertThat(
              HOLDING
                  .matcher(statement)
                  .results()
                  .mapToInt(unit -> Integer.parseInt(unit.group(1)))
                  .sum())
          .isEqualTo(accounts + MOVED);
    }
    BalancePage all =
        client.snapshots().balances(BalanceRequest.TOTALS.withAccount("f").withLevels(5));
    BalanceRequest largestPage =
        BalanceRequest.TOTALS.withAccount("f").withLevels(5).withLimit(10_000);
    assertThat(client.balances(largestPage).join().accounts())
        .isEqualTo(all.accounts().subList(0, Math.min(accounts, 5_000)));
    assertThat(all.next()).isNull();
    assertThat(all.accounts()).hasSize(accounts);
    assertThat(
            all.accounts().stream()
                .mapToLong(row -> row.holdings().getFirst().balanceUnits())
                .sum())
        .isEqualTo(all.totals().getFirst().balanceUnits());
  }

  @Test
  void aPagedListingHasEachRowOnceThoughRowsOvertakeItsCursor() {
    List<String> references = instruct(600);
    List<String> listed = new ArrayList<>();
    String cursor = null;
    int turn = 0;
    do {
      InstructionPage page = client.desk().open(InstructionFilter.ALL, cursor, 70).join();
      page.instructions().forEach(row -> listed.add(row.reference()));
      client.desk().hold(references.get(599 - turn++)).join();
      client.desk().release(listed.getLast()).join();
      cursor = page.next();
    } while (cursor != null);

    assertThat(listed).containsExactlyInAnyOrderElementsOf(references);
  }

  @Test
  void aWholeListingHasEveryExceptionFirst() throws Exception {
    instruct(10_500);

    InstructionPage all = client.snapshots().instructions(InstructionFilter.ALL);

    assertThat(all.next()).isNull();
    assertThat(all.counts()).containsEntry("held", 5_250).containsEntry("pending", 5_250);
    List<InstructionStatus> statuses =
        all.instructions().stream().map(InstructionState::status).toList();
    assertThat(statuses).hasSize(10_500);
    assertThat(statuses.indexOf(InstructionStatus.PENDING)).isEqualTo(5_250);
    assertThat(statuses.lastIndexOf(InstructionStatus.HELD)).isEqualTo(5_249);
  }

  @ParameterizedTest
  @ValueSource(strings = {"instructions", "locks", "balances"})
  void aWholeListingTakesNoLimit(String path) throws Exception {
    assertThat(rig.send(ApiRig.DESK, "GET", path + "?all=true", "").statusCode()).isEqualTo(200);
    assertThat(rig.send(ApiRig.DESK, "GET", path + "?all=true&limit=5", "").body())
        .contains("invalid_value", "limit");
  }

  /** Every other one is held. */
  private List<String> instruct(int count) {
    client.open(List.of("f/a")).join();
    Instant deadline = Instant.now().plusSeconds(3_600);
    List<InstructionRequest> requests =
        IntStream.range(0, count)
            .mapToObj(i ->
                InstructionRequest.receive("r" + (100_000 + i), deadline)
                    .leg(SHARES, 1, "f/a")
                    .hold(i % 2 == 0)
                    .build())
            .toList();
    client.instruct(requests).join().forEach(ItemResult::orThrow);
    return requests.stream().map(InstructionRequest::reference).toList();
  }

  private static <T> T meanwhile(IntFunction<CompletableFuture<?>> change, Callable<T> read)
      throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> changes =
        CompletableFuture.runAsync(() -> {
          for (int i = 0; !done.get(); i++) {
            var _ = change.apply(i).join();
          }
        });
    try {
      return read.call();
    } finally {
      done.set(true);
      changes.join();
    }
  }

  private static String account(int number) {
    return "f/a" + (100_000 + number);
  }
}
