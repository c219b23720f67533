package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who did what.
 *
 * @param actor a credential's name, or {@code file:} and the client of one in a server's own file
 * @param client whose instruction it concerns, if it concerns one
 * @param subject that instruction's reference, or else the name of what was changed
 */
public record RecordedAction(
    Instant time,
    String actor,
    String action,
    @Nullable String client,
    String subject,
    String detail) {
  /** Oldest first. */
  public record Listing(List<RecordedAction> actions) {}
}
