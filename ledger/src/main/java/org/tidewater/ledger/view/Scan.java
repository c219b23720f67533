package org.tidewater.ledger.view;

import java.util.Optional;
import java.util.function.Function;

/**
 * A read that may be too long to make at once. The ledger may apply commands between its steps.
 *
 * @param <T> the answer
 */
public interface Scan<T> {
  /** Does a few milliseconds' work, and gives the answer if that was the last. */
  Optional<T> step();

  default <U> Scan<U> map(Function<T, U> convert) {
    return () -> step().map(convert);
  }

  /** All the steps that are left, for a caller that holds up nobody. */
  default T finish() {
    Optional<T> answer = step();
    while (answer.isEmpty()) {
      answer = step();
    }
    return answer.get();
  }
}
