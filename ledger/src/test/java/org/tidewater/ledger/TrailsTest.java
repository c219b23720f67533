package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** An account's rows are found by its trails, and are those that reading everything would give. */
class TrailsTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final ClientId CLIENT = new ClientId("desk");
  private static final List<Asset> ASSETS = List.of(Asset.of("EUR"), Asset.of("USD"));
  private static final AccountPath QUIET = new AccountPath("g1/quiet");

  private final LedgerConfig config =
      TestNetwork.standard(Limits.DEFAULT.withHistory(10 * DAY_MILLIS, 512))
          .ledgers
          .get("C")
          .config();
  private final CountingShelf shelf = new CountingShelf();
  private final List<AccountPath> accounts =
      IntStream.range(0, 120)
          .mapToObj(n -> new AccountPath("g%d/d%d/a%d".formatted(n % 12, n % 5, n)))
          .toList();
  private final List<Instruction> done = new ArrayList<>();
  private Random random = new Random(1);
  private Ledger ledger = new Ledger(config, shelf, Salt.NONE);
  private long nowMillis = START_MILLIS;
  private int references;

  TrailsTest() {
    accounts.forEach(account -> ledger.apply(nowMillis, new Command.Open(account)));
    ledger.apply(nowMillis, new Command.Open(QUIET));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, 20_000})
  void finishedInstructionsAreThoseOfANaiveList(int mostGapMillis) {
    random = new Random(mostGapMillis);
    for (int round = 0; round < 40; round++) {
      work(random.nextInt(200), mostGapMillis);
      AccountPath top = somePath();
      long from = someTime();
      long to = Math.max(from, someTime()) + 1;

      assertThat(finished(top, from, to))
          .isEqualTo(
              done.reversed().stream()
                  .filter(one -> one.finishedMillis() >= from && one.finishedMillis() < to)
                  .filter(one ->
                      top == null
                          || switch (one.order()) {
                            case Order.Move move ->
                                top.contains(move.from()) || top.contains(move.to());
                            case Order other -> new Subtree(top).covers(other);
                          })
                  .toList());
    }
  }

  /** The gaps give no checkpoint, a few, and one after another with old ones dropped. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50, 500, 20_000, 600_000})
  void statementsAreThoseOfReadingEveryPage(int mostGapMillis) {
    random = new Random(mostGapMillis);
    for (int round = 0; round < 100; round++) {
      work(random.nextInt(200), mostGapMillis);
      for (int ask = 0; ask < 10; ask++) {
        long from = Math.max(ledger.postings().keptFromMillis(), ask == 0 ? 0 : someTime());
        long to = ask % 3 == 0 ? Long.MAX_VALUE : from + random.nextLong(100L * mostGapMillis);
        var query =
            new StatementQuery(somePath(), ask % 4 == 1 ? ASSETS.getFirst() : null, from, to);

        assertThat(whole(ledger.historyOf(query.account()).statement(query)))
            .as("%s", query)
            .isEqualTo(whole(new StatementReader(ledger.postings(), query)));
      }
    }
  }

  @Test
  void aQuietAccountsRowsCostTheSameHoweverBusyTheRest() {
    for (int row = 0; row < 5; row++) {
      instruct(new Order.Issue(QUIET, new Leg(ASSETS.getFirst(), new Amount(1))));
      work(15_000, 40);
    }

    shelf.reads = 0;
    assertThat(finished(QUIET, 0, Long.MAX_VALUE)).hasSize(5);
    assertThat(shelf.reads).isEqualTo(5);
    assertThat(ledger.postings().tape().end() / 512).isGreaterThan(3_000);
    assertThat(ledger.postings().checkpoints()).hasSizeGreaterThan(3);
    for (long from : List.of(0L, START_MILLIS + 300_000, nowMillis - 250_000)) {
      for (long to : List.of(from + 250_000, Long.MAX_VALUE)) {
        shelf.reads = 0;
        whole(ledger.historyOf(QUIET).statement(new StatementQuery(QUIET, null, from, to)));
        assertThat(shelf.reads).isLessThan(250);
      }
    }
  }

  /** Some accounts are far busier than others, and some are emptied. It ends with a restart. */
  private void work(int steps, int mostGapMillis) {
    for (int step = 0; step < steps; step++) {
      nowMillis += random.nextInt(mostGapMillis + 1);
      Leg leg = new Leg(ASSETS.get(random.nextInt(2)), new Amount(random.nextInt(1, 3)));
      instruct(
          switch (random.nextInt(4)) {
            case 0 -> new Order.Issue(someAccount(), leg);
            case 1 -> new Order.Redeem(someAccount(), leg);
            default -> new Order.Move(someAccount(), someAccount(), leg);
          });
    }
    ledger = Ledger.restore(config, ledger.snapshot(), shelf, new Salt(random.nextLong()));
  }

  private void instruct(Order order) {
    var request = new Command.Instruct(CLIENT, new Reference("r" + references++), order, null);
    if (ledger.apply(nowMillis, request) instanceof Result.Accepted accepted) {
      done.add(accepted.instruction());
    }
  }

  private static List<Object> whole(StatementReader reader) {
    Map<Asset, Long> opening = reader.balances();
    List<?> movements = Stream.generate(reader::nextMovement).takeWhile(Objects::nonNull).toList();
    Map<Asset, Long> closing = reader.balances();
    Stream.of(opening, closing).forEach(held -> held.values().removeIf(units -> units == 0));
    return List.of(opening, movements, closing);
  }

  private AccountPath someAccount() {
    return accounts.get((int) (Math.pow(random.nextDouble(), 6) * accounts.size()));
  }

  private AccountPath somePath() {
    AccountPath path = accounts.get(random.nextInt(accounts.size()));
    for (int up = random.nextInt(7) - 3; up > 0; up--) {
      path = path.parent();
    }
    return path;
  }

  private long someTime() {
    return nowMillis - (long) (Math.pow(random.nextDouble(), 3) * (nowMillis - START_MILLIS));
  }

  private List<Instruction> finished(AccountPath top, long from, long to) {
    FinishedListing listing = ledger.finished(new FinishedListing.Query(top, from, to));
    return Stream.generate(listing::next)
        .takeWhile(Objects::nonNull)
        .map(FinishedListing.Row::instruction)
        .toList();
  }
}
