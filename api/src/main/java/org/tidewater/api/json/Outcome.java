package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;

/**
 * An instruction's final status.
 *
 * @param event its number among this client's events, which run from 1 and jump only at a restore
 * @param finishedAt by the ledger's logged clock
 */
public record Outcome(long event, String reference, InstructionStatus status, Instant finishedAt) {
  /**
   * A run of outcomes.
   *
   * @param last the number of this client's newest event, or 0
   */
  public record Page(List<Outcome> events, long last) {}
}
