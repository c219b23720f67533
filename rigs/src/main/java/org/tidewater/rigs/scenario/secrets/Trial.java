package org.tidewater.rigs.scenario.secrets;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.rigs.scenario.route.DeepRoute;

/**
 * One crash of one ledger.
 *
 * @param teller the neighbour that tells the victim the secret, and is then cut off
 * @param hearer the neighbour that the victim must pass it to
 */
record Trial(Moment moment, LedgerName teller, LedgerName victim, LedgerName hearer, Crash crash) {
  /** How the victim learns the secret. */
  enum Moment {
    TRADE_CLAIM("a trade's CLAIM"),
    TRANSFER_CLAIM("a transfer's CLAIM"),
    SETTLED("SETTLED");

    final String label;

    Moment(String label) {
      this.label = label;
    }
  }

  enum Crash {
    LEADER("leader killed"),
    RESTART("all killed and restarted"),
    STAY_DOWN("all down past the cut-off");

    final String label;

    Crash(String label) {
      this.label = label;
    }
  }

  /** Every crash at every ledger between a root and the deep party. */
  static List<Trial> all() {
    List<Trial> trials = new ArrayList<>();
    List<LedgerName> cash = DeepRoute.CASH;
    List<LedgerName> shares = DeepRoute.SECURITIES;
    for (Crash crash : Crash.values()) {
      for (int hop = 1; hop < cash.size() - 1; hop++) {
        trials.add(
            new Trial(
                Moment.TRADE_CLAIM, cash.get(hop + 1), cash.get(hop), cash.get(hop - 1), crash));
        trials.add(
            new Trial(
                Moment.TRANSFER_CLAIM,
                shares.get(hop + 1),
                shares.get(hop),
                shares.get(hop - 1),
                crash));
      }
      for (int hop = 0; hop < shares.size() - 1; hop++) {
        LedgerName above = hop == 0 ? cash.getFirst() : shares.get(hop - 1);
        trials.add(new Trial(Moment.SETTLED, above, shares.get(hop), shares.get(hop + 1), crash));
      }
    }
    return trials;
  }

  /** Once the cash root has decided, no outage undoes it. */
  boolean shouldSettle() {
    return crash != Crash.STAY_DOWN || moment == Moment.SETTLED;
  }

  @Override
  public String toString() {
    return "%-12s learns from %-19s %-26s".formatted(victim, moment.label + ",", crash.label);
  }
}
