package org.tidewater.cli.live;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.api.json.InstructionStatus.EXPIRED;
import static org.tidewater.api.json.InstructionStatus.SETTLED;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.harness.audit.Books;
import org.tidewater.network.holding.AssetPosition;
import org.tidewater.network.holding.LedgerAccount;

/** Each check can fail. */
class ReckoningTest {
  private static final AssetPosition HELD =
      new AssetPosition(new LedgerAccount(ALDER, LiveNetwork.ACCOUNT), SHARES);
  private static final List<Books> BOOKS =
      List.of(new Books(ALDER, Map.of(SHARES, 10L), List.of(new Books.Line(HELD, 10, 0))));

  @Test
  void aTradeThatDidNotSettleIsFound() {
    assertThatThrownBy(() -> Reckoning.checkAllSettled(deal(EXPIRED, EXPIRED)))
        .hasMessageContaining("unsettled");
  }

  @Test
  void aHalfDoneTradeIsFound() {
    assertThatThrownBy(() -> Reckoning.checkOutcomes(deal(SETTLED, EXPIRED)))
        .hasMessageContaining("both sides");
  }

  @Test
  void aSettlementThatWasNotBookedIsFound() {
    assertThatThrownBy(() -> Reckoning.checkBalances(deal(SETTLED, SETTLED), BOOKS, BOOKS))
        .hasMessageContaining("balances");
  }

  @Test
  void aTotalThatItsParentDoesNotHoldIsFound() {
    assertThatThrownBy(() -> Reckoning.checkOmnibuses(LiveNetwork.SHAPE, BOOKS))
        .hasMessageContaining("alder's " + SHARES);
  }

  private static List<Trading.Deal> deal(InstructionStatus sold, InstructionStatus bought) {
    return List.of(new Trading.Deal("sale", ALDER, BIRCH, 1, 1, null, sold, bought));
  }
}
