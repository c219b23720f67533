package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Total;

/**
 * What a file's sender says of it, apart from what it says itself.
 *
 * @param totalsRequired whether the ledger takes only files with a control total
 */
public record Declared(
    Map<Total, BigDecimal> totals, @Nullable Charset encoding, boolean totalsRequired) {
  public static final Declared NOTHING = new Declared(Map.of(), null, false);

  public Declared {
    totals = Map.copyOf(totals);
  }
}
