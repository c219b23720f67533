package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;

/** Paged, rolled-up reads against a naive sum over the leaves. */
class StatementTest {
  private static final List<String> SEGMENTS = List.of("a", "a-1", "a.b", "b", "Z");

  @Property(tries = 100)
  void everyLevelIsTheSumOfItsLeavesHoweverItIsPaged(@ForAll long seed) {
    Random random = new Random(seed);
    TestNetwork net = new TestNetwork(Limits.DEFAULT);
    Map<AccountPath, Long> expected =
        new TreeMap<>(Map.of(TestNetwork.MAIN, 0L, new AccountPath("fund"), 0L));
    for (int i = 0; i < 60; i++) {
      AccountPath leaf =
          new AccountPath(
              random
                  .ints(random.nextInt(2, 6), 0, SEGMENTS.size())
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
