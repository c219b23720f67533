package org.tidewater.simulator.oracle;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.client.BalanceReading;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.world.Violation.Promise;

/** Promise 4: every read adds up, inside itself and against the parent's figure. */
final class ConservationJudge implements ClientHistory.Listener {
  private final Topology topology;
  private final Trust trust;
  private final Omnibuses omnibuses;

  ConservationJudge(Topology topology, Trust trust, Omnibuses omnibuses) {
    this.topology = topology;
    this.trust = trust;
    this.omnibuses = omnibuses;
  }

  @Override
  public void read(BalanceReading reading) {
    if (!trust.protects(reading.ledger())) {
      return;
    }
    if (reading.answer().orElseThrow() instanceof Answer.Ok<Balances>(Balances.Refused refused)) {
      throw Promise.CONSERVATION.broken(reading + " was refused: " + refused.reason());
    }
    reading.page().ifPresent(page -> judge(reading, page));
  }

  void judge(BalanceReading reading, Balances.Page page) {
    checkRollUp(reading, page, null, page.totals());
    for (Balances.Row row : page.accounts()) {
      if (!row.leaf()) {
        checkRollUp(reading, page, row.account(), row.holdings());
      }
      for (Balances.Holding holding : row.holdings()) {
        if (holding.locked().units() > holding.balance().units()) {
          throw Promise.CONSERVATION.broken(reading + " shows more locked than held: " + row);
        }
      }
    }
    for (Tree tree : Tree.values()) {
      if (reading.query().touches(tree)) {
        checkLinks(reading, page, tree);
      }
    }
  }

  private void checkLinks(BalanceReading reading, Balances.Page page, Tree tree) {
    if (topology.depth(reading.ledger(), tree) > 1) {
      long position = page.parentPositions().getOrDefault(tree, 0L);
      checkOmnibus(reading, reading.ledger(), tree, position, page.totals());
    }
    for (LedgerName child : topology.children(reading.ledger(), tree)) {
      for (Balances.Row row : page.accounts()) {
        if (trust.protects(child) && row.account().equals(AccountPath.omnibusOf(child))) {
          checkOmnibus(reading, child, tree, row.linkPosition(), row.holdings());
        }
      }
    }
  }

  private void checkOmnibus(
      BalanceReading reading,
      LedgerName child,
      Tree tree,
      long position,
      List<Balances.Holding> shown) {
    Map<Asset, BigInteger> found = sums(shown.stream(), ConservationJudge::balanceOf);
    found.keySet().removeIf(asset -> asset.tree() != tree);
    Map<Asset, BigInteger> expected = new TreeMap<>();
    for (Asset asset : omnibuses.assets()) {
      long balance = omnibuses.balance(child, asset, position);
      if (asset.tree() == tree && balance != 0) {
        expected.put(asset, BigInteger.valueOf(balance));
      }
    }
    if (!found.equals(expected)) {
      throw Promise.CONSERVATION.broken(
          "%s gives %s as %s, whose omnibus at position %s was %s"
              .formatted(reading, child, found, position, expected));
    }
  }

  private static void checkRollUp(
      BalanceReading reading,
      Balances.Page page,
      @Nullable AccountPath group,
      List<Balances.Holding> shown) {
    List<Balances.Holding> parts =
        page.accounts().stream()
            .filter(row -> Objects.equals(row.account().parent(), group))
            .flatMap(row -> row.holdings().stream())
            .toList();
    List<Function<Balances.Holding, BigInteger>> figures =
        List.of(
            ConservationJudge::balanceOf,
            holding -> BigInteger.valueOf(holding.locked().units()),
            Balances.Holding::expected,
            Balances.Holding::promised);
    for (Function<Balances.Holding, BigInteger> figure : figures) {
      if (!sums(shown.stream(), figure).equals(sums(parts.stream(), figure))) {
        throw Promise.CONSERVATION.broken(
            "%s gives %s as %s, but its parts are %s"
                .formatted(reading, group == null ? "the total" : group, shown, parts));
      }
    }
  }

  private static BigInteger balanceOf(Balances.Holding holding) {
    return BigInteger.valueOf(holding.balance().units());
  }

  private static Map<Asset, BigInteger> sums(
      Stream<Balances.Holding> holdings, Function<Balances.Holding, BigInteger> figure) {
    Map<Asset, BigInteger> sums = new TreeMap<>();
    holdings.forEach(h -> sums.merge(h.asset(), figure.apply(h), BigInteger::add));
    sums.values().removeIf(sum -> sum.signum() == 0);
    return sums;
  }
}
