package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.HashLock;

/** What the depository can tell of a holding, from the vouchers that are sold for one dividend. */
class DividendAmountsTest {
  private static final int HOLDERS = 40;

  /**
   * The manual quotes these figures. Proceeds are from 1,000 to 1,000,000 euros, evenly by size.
   */
  @ParameterizedTest
  @CsvSource({"0, 40, 0, 0", "1000000, 0, 16, 6", "10000000, 0, 29, 10"})
  void onlyCashThatIsKeptInIncomeBlursIt(
      long keptCents, int exact, int unseen, long medianPercent) {
    double[] errors =
        new Random(1)
            .doubles(HOLDERS, 0, 3)
            .mapToLong(power -> (long) (27_028 * Math.pow(10, power)))
            .mapToDouble(shares -> new Holder().errorPercent(shares, keptCents))
            .sorted()
            .toArray();

    assertThat(Arrays.stream(errors).filter(error -> error == 0)).hasSize(exact);
    assertThat(Arrays.stream(errors).filter(error -> error == 100)).hasSize(unseen);
    assertThat(Math.round(errors[(HOLDERS - unseen) / 2])).isEqualTo(medianPercent);
  }

  private static final class Holder extends ActionFixture {
    /** By how much the sum of its sales falls short of its proceeds. */
    double errorPercent(long shares, long keptCents) {
      fundAndBackUp();
      openAccounts();
      fundAgent(1_000_000_000);
      net.fund("beta", SHARE, shares);
      announce();
      if (keptCents > 0) {
        net.fund("beta", EURO, keptCents);
        move("beta", MAIN, INCOME, EURO, keptCents);
      }
      net.hops.clear();
      payAndWait();
      assertThat(view("beta").status()).isEqualTo(ActionView.Status.PAID);

      Map<HashLock, Long> sales = new HashMap<>();
      for (TestNetwork.Hop hop : net.hops) {
        if (hop.from().equals("cust2") && hop.message() instanceof Message.Present sale) {
          sales.put(sale.hash(), sale.leg().amount().units());
        }
      }
      long sold = sales.values().stream().mapToLong(Long::longValue).sum();
      return 100.0 * (view("beta").proceeds() - sold) / view("beta").proceeds();
    }
  }
}
