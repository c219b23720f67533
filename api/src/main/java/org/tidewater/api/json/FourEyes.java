package org.tidewater.api.json;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What needs a second person. While it is on, so do new credentials, new cards and a change to it.
 *
 * @param payments transfers out of the ledger, of cash or of securities
 * @param moves with issues and redemptions
 * @param tradesAbove an amount for each currency. If it has any, every trade in another is above
 * @param salesAbove a whole quantity for each ISIN, and under {@code other} for the rest. If it has
 *     any, every sale of an ISIN that it leaves out is above
 */
public record FourEyes(
    Boolean on,
    @Nullable Boolean payments,
    @Nullable Boolean moves,
    @Nullable Map<String, String> tradesAbove,
    @Nullable Map<String, String> salesAbove) {
  /** One with no quantities. */
  public FourEyes(
      Boolean on,
      @Nullable Boolean payments,
      @Nullable Boolean moves,
      @Nullable Map<String, String> tradesAbove) {
    this(on, payments, moves, tradesAbove, null);
  }

  /** The rule in force, and the revision that a change must name. */
  public record Current(FourEyes rule, long ruleRevision) {}
}
