package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;

/** Paged, rolled-up reads against a naive sum over the leaves. */
class BalanceSheetTest {
  private static final List<String> SEGMENTS = List.of("a", "a-1", "a.b", "b", "Z");

  @Property(tries = 100)
  void everyLevelIsTheSumOfItsLeavesHoweverItIsPaged(@ForAll long seed) {
    Random random = new Random(seed);
    TestNetwork net = new TestNetwork(Limits.DEFAULT);
    Map<AccountPath, Long> expected =
        new TreeMap<>(Map.of(TestNetwork.MAIN, 0L, new AccountPath("fund"), 0L));
    // With a thousand leaves, some groups at two levels keep running totals.
    for (int i = random.nextInt(10) == 0 ? 4_000 : 60; i > 0; i--) {
      AccountPath leaf =
          new AccountPath(
              random
                  .ints(i > 60 ? 5 : random.nextInt(2, 6), 0, SEGMENTS.size())
                  .mapToObj(SEGMENTS::get)
                  .collect(Collectors.joining("/")));
      if (net.apply("C", new Command.Open(leaf)).equals(Result.DONE)) {
        long units = random.nextLong(1, 1_000);
        net.instruct("C", new Order.Issue(leaf, new Leg(EURO, new Amount(units))));
        for (AccountPath path = leaf; path != null; path = path.parent()) {
          expected.merge(path, units, Long::sum);
        }
      }
    }
    if (random.nextBoolean()) {
      Ledger live = net.ledgers.get("C");
      net.ledgers.put("C", Ledger.restore(live.config(), live.snapshot(), live.shelf(), Salt.NONE));
    }
    AccountPath top =
        random.nextBoolean()
            ? null
            : List.copyOf(expected.keySet()).get(random.nextInt(expected.size()));
    int levels = random.nextInt(1, 6);
    int topDepth = top == null ? 0 : top.depth();
    long total =
        top != null
            ? expected.get(top)
            : expected.entrySet().stream()
                .filter(row -> row.getKey().depth() == 1)
                .mapToLong(Map.Entry::getValue)
                .sum();
    expected
        .keySet()
        .removeIf(path ->
            (top != null && !path.value().startsWith(top + "/"))
                || path.depth() > topDepth + levels);

    List<Map.Entry<AccountPath, Long>> listed = new ArrayList<>();
    AccountPath cursor = null;
    do {
      Balances.Page page =
          (Balances.Page)
              net.ledgers
                  .get("C")
                  .balances(
                      new BalanceQuery(top, null, null, levels, cursor, random.nextInt(1, 20)));
      assertThat(units(page.totals())).isEqualTo(total);
      page.accounts().forEach(row -> listed.add(Map.entry(row.account(), units(row.holdings()))));
      cursor = page.next();
    } while (cursor != null);
    assertThat(listed).containsExactlyElementsOf(expected.entrySet());
  }

  private static long units(List<Balances.Holding> holdings) {
    return holdings.stream().mapToLong(holding -> holding.balance().units()).sum();
  }

  @Test
  void expectedAndPromisedFollowOpenInstructionsAtEveryLevel() {
    TestNetwork net = TestNetwork.standard();
    net.fund("alpha", TestNetwork.SHARE, 10);
    net.fund("beta", EURO, 70);
    TestNetwork.Handle sale = net.sell("alpha", 10, 70);
    // The group becomes large while the sale is open.
    IntStream.range(0, 100)
        .forEach(i -> net.apply("alpha", new Command.Open(new AccountPath("fund/" + i))));
    for (AccountPath level : Arrays.asList(null, new AccountPath("fund"), TestNetwork.MAIN)) {
      assertThat(net.holding("alpha", level, EURO).expected()).isEqualTo(70);
      assertThat(net.holding("alpha", level, TestNetwork.SHARE).promised()).isEqualTo(10);
    }
    net.restoreTwin("alpha");

    net.buy("beta", sale);
    net.run();

    assertThat(net.holding("alpha", new AccountPath("fund"), EURO))
        .isEqualTo(new Balances.Holding(EURO, new Amount(70), Amount.ZERO, 0));
    assertThat(net.holding("alpha", null, TestNetwork.SHARE).promised()).isZero();
    net.assertAtRest();
  }

  @Test
  void anExpectedSumPast63BitsIsExact() {
    TestNetwork net = TestNetwork.standard();
    net.expect("alpha", EURO, Long.MAX_VALUE - 1);
    TestNetwork.Handle second = net.expect("alpha", EURO, Long.MAX_VALUE);
    assertThat(net.holding("alpha", null, EURO).expected()).isEqualTo("18446744073709551613");

    second.cancel();

    assertThat(net.holding("alpha", null, EURO).expected()).isEqualTo(Long.MAX_VALUE - 1);
  }

  @Test
  void parentAndChildStateTheSameLinkPosition() {
    TestNetwork net = TestNetwork.standard();
    net.fund("beta", EURO, 7);
    BalanceQuery query = new BalanceQuery(null, Tree.CASH, null, 1, null, 100);
    Balances.Page child = (Balances.Page) net.ledgers.get("beta").balances(query);
    Balances.Row omnibus =
        ((Balances.Page) net.ledgers.get("bank2").balances(query)).accounts().getFirst();

    assertThat(omnibus.account()).hasToString("@beta");
    assertThat(List.of(omnibus.linkPosition(), omnibus.holdings().getFirst().since()))
        .containsOnly(child.parentPositions().get(Tree.CASH));
    assertThat(units(omnibus.holdings())).isEqualTo(units(child.totals())).isEqualTo(7);
  }
}
