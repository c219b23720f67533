package org.tidewater.harness.generate;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.network.holding.LedgerAccount;
import org.tidewater.protocol.value.LedgerName;

/**
 * One institution in a {@link Market}.
 *
 * @param portfolio the ranks of the instruments that it holds, popular ones many times over
 */
record Firm(LedgerName ledger, List<LedgerAccount> accounts, List<Integer> portfolio) {
  private static final int[] LEVELS = {5, 4, 3, 5, 2, 4, 5, 1, 3, 4, 5};
  private static final String[] GROUPS = {"fund-", "desk-", "book-", "sleeve-"};
  private static final int FAN_OUT = 7;

  static Firm withAccounts(LedgerName ledger, int count, List<Integer> portfolio) {
    List<LedgerAccount> accounts =
        IntStream.range(0, count)
            .mapToObj(number -> new LedgerAccount(ledger, path(number)))
            .toList();
    return new Firm(ledger, accounts, portfolio);
  }

  /** A tenth of the accounts do more than half of the trading. */
  LedgerAccount drawAccount(RandomGenerator random) {
    double even = random.nextDouble();
    return accounts.get((int) (accounts.size() * (even * even) * (even * even)));
  }

  int drawInstrument(RandomGenerator random) {
    return portfolio.get(random.nextInt(portfolio.size()));
  }

  /** An account that is never credited, so that whatever it owes stays short. */
  LedgerAccount emptyAccount() {
    return new LedgerAccount(ledger, "unfunded");
  }

  private static String path(int number) {
    StringBuilder path = new StringBuilder();
    int rest = number;
    for (int level = 0; level < LEVELS[number % LEVELS.length] - 1; level++) {
      path.append(GROUPS[level]).append(rest % FAN_OUT).append('/');
      rest /= FAN_OUT;
    }
    return path.append('a').append(number).toString();
  }
}
