package org.tidewater.ledger.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

class RanksTest {
  /** A running replica keeps the first rank, and one that loads a snapshot works it out again. */
  @Test
  void aRankOutlastsTheListingOfItsIsin() {
    Order.Settle sale =
        new Order.Settle(
                Side.DELIVER,
                split("XS0000000017"),
                split("USD"),
                new Deadline(1),
                Scope.NETWORK,
                0,
                null)
            .named(new PartyNames(null, new PartyName("beta"), new ByName(null, 0, 0, 0)));
    Order.Settle listed =
        sale.rescaled(asset -> asset.tree() == Tree.CASH ? asset : asset.withDecimals(2));

    assertThat(listed).isNotEqualTo(sale);
    assertThat(Ranks.of(listed)).isEqualTo(Ranks.of(sale));
  }

  private static Split split(String code) {
    return new Split(
        Asset.of(code), List.of(new Allocation(new AccountPath("main"), new Amount(500))));
  }
}
