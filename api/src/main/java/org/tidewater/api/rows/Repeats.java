package org.tidewater.api.rows;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A costly conversion of a value that row after row has alike. */
final class Repeats<A, B> {
  private final Function<A, B> conversion;
  private @Nullable A last;
  private @Nullable B converted;

  Repeats(Function<A, B> conversion) {
    this.conversion = conversion;
  }

  B convert(A value) {
    if (converted == null || !value.equals(last)) {
      converted = conversion.apply(value);
      last = value;
    }
    return converted;
  }
}
