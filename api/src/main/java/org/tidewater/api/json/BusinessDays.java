package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The network's calendar. Times are local to its zone, such as 16:00.
 *
 * @param zone such as Europe/London
 * @param weekdays those that are open, such as monday
 * @param cutOff for trades, and for the other two kinds if theirs is left out
 */
public record BusinessDays(
    String zone,
    List<String> weekdays,
    @Nullable List<String> holidays,
    String opens,
    String cutOff,
    @Nullable String freeCutOff,
    @Nullable String paymentCutOff) {
  /**
   * The one that a ledger follows.
   *
   * @param edition 0 until the depository has published one
   * @param publishedHere whether this ledger is the depository
   * @param businessDay the first whose cut-off for trades is still to come
   * @param freeBusinessDay the same for free deliveries
   * @param paymentBusinessDay the same for payments
   */
  public record Current(
      BusinessDays calendar,
      long edition,
      String businessDay,
      String freeBusinessDay,
      String paymentBusinessDay,
      Instant opensAt,
      Instant cutOffAt,
      boolean publishedHere) {}
}
