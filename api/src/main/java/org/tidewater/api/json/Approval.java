package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that waits for a second person.
 *
 * @param id changes with any of its terms
 * @param client with {@code reference}, only for an instruction or a move
 * @param text what is asked for; the wording may change
 */
public record Approval(
    String id,
    String maker,
    @Nullable String client,
    @Nullable String reference,
    String text,
    Instant askedAt,
    Instant lapsesAt) {
  /**
   * Some of those that the caller may see.
   *
   * @param next the cursor of the next page, absent on the last
   */
  public record Page(List<Approval> approvals, @Nullable String next) {}

  /** A person's word on one. */
  public record Decision(String id, Boolean approve) {}
}
