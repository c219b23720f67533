package org.tidewater.cli.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.audit.BookChecks;
import org.tidewater.harness.audit.Books;
import org.tidewater.harness.audit.Check;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** The checks that no trade was lost. */
final class Reckoning {
  private Reckoning() {}

  static void checkAllSettled(List<Trading.Deal> deals) {
    assertThat(deals).filteredOn(deal -> !deal.isSettled()).as("unsettled trades").isEmpty();
  }

  static void checkOutcomes(List<Trading.Deal> deals) {
    for (Trading.Deal deal : deals) {
      assertThat(deal.bought() == InstructionStatus.SETTLED)
          .as("both sides of %s settled, or neither", deal)
          .isEqualTo(deal.isSettled());
      assertThat(deal.sold()).isNotEqualTo(InstructionStatus.IRREGULAR);
      assertThat(deal.bought()).isNotEqualTo(InstructionStatus.IRREGULAR);
    }
  }

  /** The traders' accounts moved by just the trades that settled. */
  static void checkBalances(List<Trading.Deal> deals, List<Books> opening, List<Books> closing) {
    Map<AssetPosition, Long> expected = balances(opening);
    Map<AssetPosition, Long> actual = balances(closing);
    for (Trading.Deal deal : deals) {
      if (deal.isSettled()) {
        expected.merge(trader(deal.seller(), SHARES), -deal.quantity(), Long::sum);
        expected.merge(trader(deal.buyer(), SHARES), deal.quantity(), Long::sum);
        expected.merge(trader(deal.seller(), CASH), deal.amount(), Long::sum);
        expected.merge(trader(deal.buyer(), CASH), -deal.amount(), Long::sum);
      }
    }
    expected.keySet().removeIf(position -> !position.account().path().equals(ACCOUNT));
    assertThat(actual).as("the traders' balances").containsAllEntriesOf(expected);
  }

  /** Each ledger's totals are its parents' figures for it, and nothing is still locked. */
  static void checkOmnibuses(Topology topology, List<Books> books) {
    assertThat(BookChecks.all(topology, books)).allMatch(Check::holds);
  }

  private static AssetPosition trader(LedgerName ledger, Asset asset) {
    return new AssetPosition(new LedgerAccount(ledger, ACCOUNT), asset);
  }

  private static Map<AssetPosition, Long> balances(List<Books> books) {
    Map<AssetPosition, Long> balances = new HashMap<>();
    books.forEach(
        own -> own.lines().forEach(line -> balances.put(line.position(), line.balance())));
    return balances;
  }
}
