package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that waits for a second person.
 *
 * @param id changes with any of its terms, and after its hyphen when an approval of it is refused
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
  /** The part of an id that stands for the terms. */
  public static String termsIn(String id) {
    return id.split("-", 2)[0];
  }

  /**
   * Some of those that the caller may see.
   *
   * @param next the cursor of the next page, absent on the last
   */
  public record Page(List<Approval> approvals, @Nullable String next) {}

  /** A person's word on one. */
  public record Decision(String id, Boolean approve) {}
}
