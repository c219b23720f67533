package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;

/**
 * A security, as the depository lists it.
 *
 * @param decimals of its quantities
 */
public record ListedInstrument(String isin, ListedInstrument.Kind kind, Integer decimals) {
  /** What a quantity of it counts. */
  public enum Kind {
    UNITS,
    FACE_AMOUNT
  }

  /**
   * Some of the list, in order of ISIN.
   *
   * @param enforced whether any other ISIN is refused, as it is once the depository has listed one
   * @param next the cursor of the next page, absent on the last
   */
  public record Page(List<ListedInstrument> instruments, boolean enforced, @Nullable String next) {}

  /** Up to 1,000, which are listed all or none. */
  public record Change(List<ListedInstrument> instruments) {}

  /** For the builders that take whole units, of which ten to the power of its decimals make one. */
  public Asset asset() {
    return Asset.of(isin).withDecimals(decimals);
  }
}
