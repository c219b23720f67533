package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An instruction's final status.
 *
 * @param event its number among this client's events, which run from 1 and jump only at a restore
 * @param finishedAt by the ledger's logged clock
 * @param matching only for a trade by name
 * @param parts only for a trade that went in parts
 */
public record Outcome(
    long event,
    String reference,
    InstructionStatus status,
    Instant finishedAt,
    @Nullable Matching matching,
    @Nullable Parts parts) {
  public Outcome(
      long event,
      String reference,
      InstructionStatus status,
      Instant finishedAt,
      @Nullable Matching matching) {
    this(event, reference, status, finishedAt, matching, null);
  }

  public Outcome(long event, String reference, InstructionStatus status, Instant finishedAt) {
    this(event, reference, status, finishedAt, null);
  }

  /**
   * A run of outcomes.
   *
   * @param last the number of this client's newest event, or 0
   */
  public record Page(List<Outcome> events, long last) {}
}
