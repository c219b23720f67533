package org.tidewater.ledger.audit;

/**
 * How much of an export a parent's statement bore on.
 *
 * @param compared settlements in the stretch of the link that both cover
 * @param uncovered the export's settlements with that parent from outside the statement's period
 * @param isComplete whether it bore on every asset, and on the link as far as the export has it
 */
public record Reconciliation(long compared, long uncovered, boolean isComplete) {}
