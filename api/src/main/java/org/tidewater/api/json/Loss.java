package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest loss that a ledger's operator has accepted.
 *
 * @param epoch what a desk's write must bear since. Do not take it up automatically: it is what
 *     keeps a request from before the loss from acting again
 * @param from with the next, the span in which changes that no neighbour saw are lost
 * @param earlier the spans of the losses before it, oldest first
 * @param forgotten true once some instructions that it ended may be kept no longer
 */
public record Loss(
    long epoch, Instant from, Instant until, List<Span> earlier, @Nullable Boolean forgotten) {
  public record Span(Instant from, Instant until) {}

  public Loss {
    earlier = earlier == null ? List.of() : List.copyOf(earlier);
  }

  /** Such as "from A to B, and earlier from C to D". */
  public String describeSpans() {
    return earlier.reversed().stream()
        .map(span -> ", and earlier from %s to %s".formatted(span.from(), span.until()))
        .collect(Collectors.joining("", "from %s to %s".formatted(from, until), ""));
  }
}
