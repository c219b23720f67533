package org.tidewater.api.json;

import java.util.List;

/**
 * By how much two sides' amounts may differ, and still match.
 *
 * @param large in place of {@code small}, if both amounts are over {@code largeAbove}
 */
public record CashTolerance(String currency, String small, String large, String largeAbove) {
  /** Those that the depository has published. Any other currency has 2, 25 and 100,000. */
  public record Current(List<CashTolerance> tolerances, long edition) {}

  /** They replace all earlier ones. */
  public record Change(List<CashTolerance> tolerances) {}
}
