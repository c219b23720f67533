package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/**
 * Says that a majority of the ledger's replicas hold an instruction.
 *
 * @param created false if the same instruction was there already
 * @param ticket for a trade's seller and a transfer's receiver, to pass to the other party
 * @param event the number of its outcome, once it has one
 * @param matching only for a trade by name
 */
public record Receipt(
    String reference,
    InstructionStatus status,
    boolean created,
    @Nullable String ticket,
    @Nullable Long event,
    @Nullable Matching matching) {
  public Receipt(
      String reference,
      InstructionStatus status,
      boolean created,
      @Nullable String ticket,
      @Nullable Long event) {
    this(reference, status, created, ticket, event, null);
  }
}
