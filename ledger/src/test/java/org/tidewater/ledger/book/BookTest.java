package org.tidewater.ledger.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The flat book against a naive one. */
class BookTest {
  private static final Cause CAUSE = new Cause(Cause.Kind.MOVE, null, null, 0, 0);
  private static final BalanceSheet.Positions NO_LINKS =
      new BalanceSheet.Positions(Map.of(), _ -> 0);
  private static final List<String> SEGMENTS =
      List.of("a", "a-1", "a.b", "Z", "b".repeat(64), "0", "ab");
  private static final List<Asset> ASSETS =
      Stream.concat(
              Stream.of("AAA", "EUR", "ZZZ", "AA0000000000", "ZZZZZZZZZZZ9"),
              IntStream.range(10, 40).mapToObj(n -> "US00000000" + n))
          .map(Asset::of)
          .toList();

  private record Due(AccountPath path, Asset asset, long units, Direction direction) {}

  private final NaiveBook naive = new NaiveBook();
  private final List<AccountPath> paths = new ArrayList<>();
  private final List<Due> dues = new ArrayList<>();
  private Random random;
  private Book book;

  @Property(tries = 1, shrinking = ShrinkingMode.OFF)
  void agreesWithANaiveBookAndFrozenViewsStayAsTheyWere(@ForAll long seed) {
    random = new Random(seed);
    book = empty(seed);
    List<Runnable> later = new ArrayList<>();
    for (int step = 0; step < 150_000; step++) {
      if (paths.isEmpty() || step % 50 == 0) {
        open();
      } else {
        change(step > 110_000);
      }
      if (step % 1_500 == 0 && !paths.isEmpty()) {
        BalanceQuery query = someQuery();
        Balances.Page expected = naive.read(query);
        assertThat(paged(query)).isEqualTo(expected);
        if (random.nextInt(4) == 0) {
          BalanceSheet sheet = book.frozenSheet(query);
          Frozen frozen = book.freeze();
          byte[] then = bytes(frozen);
          assertThat(bytes(restored(then, step).freeze())).isEqualTo(then);
          later.add(() -> assertThat(sheet.all(NO_LINKS)).isEqualTo(expected));
          later.add(() -> assertThat(bytes(frozen)).isEqualTo(then));
        }
      }
    }
    later.forEach(Runnable::run);
    assertThat(book.paths(null, null, Integer.MAX_VALUE))
        .containsExactlyElementsOf(naive.accounts.keySet());

    book = restored(bytes(book.freeze()), 7);
    dues.forEach(due -> book.countDue(stake(due.path, due.asset, due.units), due.direction, 1));
    BalanceQuery everything = new BalanceQuery(null, null, null, 5, null, 500);
    assertThat(paged(everything)).isEqualTo(naive.read(everything));
  }

  /** Most are under "a" and "a/a", so that groups at two levels grow large. */
  private void open() {
    int depth = paths.size() > 300 && random.nextInt(8) == 0 ? random.nextInt(1, 5) : 5;
    AccountPath path =
        new AccountPath(
            IntStream.range(0, depth)
                .map(level -> level < 2 && random.nextInt(3) > 0 ? 0 : random.nextInt(7))
                .mapToObj(SEGMENTS::get)
                .collect(Collectors.joining("/")));
    Refusal refusal = naive.open(path);
    assertThat(book.open(path, Integer.MAX_VALUE)).isEqualTo(refusal);
    if (refusal == null) {
      paths.add(path);
    }
  }

  private void change(boolean emptying) {
    AccountPath path = pick(paths);
    // Half have one asset, so that it passes between their row and a table.
    Asset asset = path.hashCode() % 2 == 0 ? ASSETS.getFirst() : pick(ASSETS);
    Balances.Holding held = naive.holding(path, asset);
    long locked = held.locked().units();
    long free = held.balance().units() - locked;
    assertThat(book.get(path).available(asset)).isEqualTo(free);
    switch (random.nextInt(emptying ? 4 : 8)) {
      case 0 -> {
        book.debit(stake(path, asset, free), CAUSE);
        naive.change(path, asset, -free, 0, 0, 0);
      }
      case 1 -> {
        book.settle(stake(path, asset, locked), Direction.OUT, CAUSE);
        naive.change(path, asset, -locked, -locked, 0, 0);
      }
      case 2 -> {
        book.release(stake(path, asset, locked / 2));
        naive.change(path, asset, 0, -(locked / 2), 0, 0);
      }
      case 3 -> {
        if (!dues.isEmpty()) {
          count(dues.remove(random.nextInt(dues.size())), -1);
        }
      }
      case 4 -> {
        book.lock(stake(path, asset, free));
        naive.change(path, asset, 0, free, 0, 0);
      }
      case 5 -> {
        long units = random.nextLong(Long.MAX_VALUE);
        dues.add(new Due(path, asset, units, pick(List.of(Direction.values()))));
        count(dues.getLast(), 1);
      }
      default -> {
        long units = random.nextLong(1L << pick(List.of(8, 32, 40)));
        book.credit(stake(path, asset, units), CAUSE);
        naive.change(path, asset, units, 0, 0, 0);
      }
    }
  }

  private void count(Due due, int sign) {
    book.countDue(stake(due.path, due.asset, due.units), due.direction, sign);
    long in = due.direction == Direction.IN ? sign * due.units : 0;
    naive.change(due.path, due.asset, 0, 0, in, sign * due.units - in);
  }

  private BalanceQuery someQuery() {
    AccountPath top = pick(paths);
    for (int up = random.nextInt(6); up > 0 && top != null; up--) {
      top = top.parent();
    }
    return new BalanceQuery(
        top,
        random.nextInt(4) == 0 ? Tree.CASH : null,
        random.nextInt(4) == 0 ? pick(ASSETS) : null,
        random.nextInt(6),
        null,
        random.nextInt(1, 500));
  }

  private Balances.Page paged(BalanceQuery query) {
    List<Balances.Row> rows = new ArrayList<>();
    for (AccountPath after = null; ; ) {
      Balances.Page page =
          page(
              new BalanceQuery(
                  query.account(),
                  query.tree(),
                  query.asset(),
                  query.levels(),
                  after,
                  query.limit(),
                  query.pagesAtOnce(),
                  AssetBand.ALL,
                  false));
      rows.addAll(page.accounts());
      after = page.next();
      if (after == null) {
        return new Balances.Page(page.totals(), rows, Map.of(), null, AssetBand.ALL);
      }
    }
  }

  @Test
  void emptiedHoldingsLeaveNothing() {
    book = empty(1);
    AccountPath path = new AccountPath("a");
    book.open(path, 1);
    byte[] before = bytes(book.freeze());
    ASSETS.forEach(asset -> book.credit(stake(path, asset, 5), CAUSE));
    ASSETS.forEach(asset -> book.debit(stake(path, asset, 5), CAUSE));

    assertThat(bytes(book.freeze())).isEqualTo(before);
    assertThat(book.frozenAccounts().table(0)).isSameAs(Figures.NONE);
  }

  @Test
  void holdingsThatPassBetweenARowAndATableLeaveNothingBehind() {
    random = new Random(1);
    book = empty(1);
    AccountPath path = new AccountPath("a");
    book.open(path, 1);
    long[] balances = new long[2];
    for (int step = 0; step < 2_000; step++) {
      int which = random.nextInt(2);
      long wanted = pick(List.of(0L, 0L, 5L, (1L << 32) - 1, 1L << 32, 1L << 40));
      long rise = wanted - balances[which];
      balances[which] = wanted;
      book.credit(stake(path, ASSETS.get(which), Math.max(0, rise)), CAUSE);
      book.debit(stake(path, ASSETS.get(which), Math.max(0, -rise)), CAUSE);

      assertThat(ASSETS.stream().limit(2).mapToLong(book.get(path)::balance).toArray())
          .isEqualTo(balances);
      assertThat(book.heapBytes()).isEqualTo(restored(bytes(book.freeze()), 2).heapBytes());
    }
  }

  @Test
  void anEmptiedOmnibusStillSaysSinceWhen() {
    book = empty(1);
    book.omnibusOf(new LedgerName("child")).markPosted(ASSETS.getFirst(), 42);
    book = restored(bytes(book.freeze()), 2);

    Balances.Page page = page(new BalanceQuery(null, null, null, 1, null, 10));
    assertThat(page.totals()).isEmpty();
    assertThat(page.accounts().getFirst().holdings())
        .containsExactly(new Balances.Holding(ASSETS.getFirst(), Amount.ZERO, Amount.ZERO, 42));
  }

  @Test
  void aPageThatWouldSumMoreThanItsShareEndsEarlyWhateverTheSalt() {
    book = empty(1);
    for (int account = 0; account < 30_000; account++) {
      AccountPath path = new AccountPath("g" + account / 100 + "/" + account);
      book.open(path, Integer.MAX_VALUE);
      book.credit(stake(path, ASSETS.get(account % ASSETS.size()), 1), CAUSE);
    }
    BalanceQuery query =
        new BalanceQuery(null, null, ASSETS.getFirst(), 1, null, 10_000, 4, AssetBand.ALL, false);
    Balances.Page first = page(query);
    assertThat(first.next()).isNotNull();
    assertThat(page(new BalanceQuery(null, null, ASSETS.getFirst(), 1, null, 10_000)).accounts())
        .hasSize(300);
    assertThat(paged(query).accounts()).hasSize(300);

    book = restored(bytes(book.freeze()), 2);
    assertThat(page(query)).isEqualTo(first);
  }

  private Balances.Page page(BalanceQuery query) {
    return (Balances.Page) book.sheet(query).page(NO_LINKS);
  }

  private ResolvedLeg stake(AccountPath path, Asset asset, long units) {
    return new ResolvedLeg(asset, book.get(path), units, null);
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Book empty(long seed) {
    return new Book(new Salt(new Random(seed).nextLong()), (_, _) -> {}, (_, _, _, _, _) -> {});
  }

  private static Book restored(byte[] bytes, long seed) {
    Book restored = empty(seed);
    ByteReader in = new ByteReader(bytes);
    restored.restore(in);
    in.expectEnd();
    return restored;
  }

  private static byte[] bytes(Frozen frozen) {
    ByteWriter out = new ByteWriter();
    frozen.writeTo(out);
    return out.toArray();
  }
}
