package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Limit;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Scope;

/** Fills alpha to its memory limit with a seed's own mix of holdings and open instructions. */
final class RandomFill {
  private static final Result FULL = new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
  private static final int ACCOUNTS = 3_000;
  private static final int FUNDABLE_ASSETS = 4;

  private final TestNetwork net;
  private final Random random;
  private final long limitBytes;
  private final List<AccountPath> accounts = new ArrayList<>();
  private final List<TestNetwork.Handle> credits = new ArrayList<>();
  private final List<Integer> blockSizes;
  private final int holdingsPercent;
  private final int priorityPercent;
  private final int assets;

  RandomFill(TestNetwork net, long seed, int limitMib) {
    this.net = net;
    this.random = new Random(seed * 0x9e3779b97f4a7c15L);
    this.limitBytes = (long) limitMib << 20;
    this.blockSizes =
        List.of(List.of(1), List.of(2, 9, 10), List.of(1, 10, 100, 1_000, 1_000))
            .get((int) (seed % 3));
    this.holdingsPercent = pick(List.of(0, 5, 40));
    this.priorityPercent = pick(List.of(0, 50, 100));
    this.assets = pick(List.of(FUNDABLE_ASSETS, FUNDABLE_ASSETS, 2_000));
    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, limitMib));
    Orders.giveADesk(net, "alpha");
    int fanOut = pick(List.of(2, 6, 1_000));
    String padding = "n".repeat(pick(List.of(1, 40)));
    for (int n = 0; n < ACCOUNTS; n++) {
      String groups =
          IntStream.range(0, 4)
              .mapToObj(_ -> padding + random.nextInt(fanOut) + "/")
              .collect(Collectors.joining());
      accounts.add(new AccountPath(groups + n));
      net.apply("alpha", new Command.Open(accounts.getLast()));
    }
    // A full ledger would refuse these, so they are expected from the start.
    for (int asset = 0; asset < FUNDABLE_ASSETS; asset++) {
      for (int from = 0; from < ACCOUNTS; from += Split.MAX_ALLOCATIONS) {
        List<AccountPath> some = accounts.subList(from, from + Split.MAX_ALLOCATIONS);
        Split credit = Orders.spread(Orders.isin(asset), some, 1_000);
        credits.add(net.instruct("alpha", Orders.receipt(credit, net.in(86_400_000))));
      }
    }
  }

  void untilRefused() {
    for (int step = 0; ; step++) {
      if (random.nextInt(100) < holdingsPercent && used() < limitBytes * 8 / 10) {
        Orders.fund(net, "alpha", draw(Orders.isin(FUNDABLE_ASSETS + random.nextInt(500))));
      } else if (net.submit("alpha", sale()).equals(FULL)) {
        break;
      }
      if (step % 100 == 0) {
        net.acknowledgeAll();
        net.hops.clear();
      }
    }
    assertThat(used()).isGreaterThan(limitBytes * 9 / 10);
  }

  void fundEverything() {
    for (TestNetwork.Handle receiver : credits) {
      var leg = receiver.ticket().securities();
      net.instruct("M", new Order.Issue(TestNetwork.MAIN, leg));
      net.instruct(
          "M", Orders.payment(Split.of(leg.asset(), leg.amount(), TestNetwork.MAIN), receiver, 0));
      net.run();
    }
    net.pass(1_000);
    net.hops.clear();
  }

  private Order sale() {
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER,
            draw(Orders.isin(random.nextInt(assets))),
            random.nextInt(4) == 0 ? draw(EURO) : TestNetwork.split(EURO, 1),
            net.in(random.nextLong(3_600_000, 86_400_000)),
            Scope.NETWORK,
            random.nextInt(100) < priorityPercent ? random.nextInt(1, 10) : 0,
            null);
    return sale.deferred(
        random.nextInt(10) == 0 ? net.nowMillis + 500 : 0, random.nextInt(20) == 0);
  }

  private Split draw(Asset asset) {
    int size = pick(blockSizes);
    int from = random.nextInt(ACCOUNTS - size + 1);
    return Orders.spread(asset, accounts.subList(from, from + size), 1);
  }

  private long used() {
    return net.ledgers.get("alpha").usedBytes();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
