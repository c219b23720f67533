package org.tidewater.ledger.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.LedgerName;

/**
 * A corporate action as one ledger has it. All from {@code position} on is the whole ledger's, and
 * is not for a desk.
 *
 * @param isUnconfirmed whether the positions may be wrong, until an operator confirms them
 * @param position the sum of the positions. Before the record time it is what is held now
 * @param proceeds what that earns, in minor units. At the depository it is the total to pay
 * @param paid how much of that has gone to accounts, children and fractions
 * @param unsold at a ledger that pays in vouchers: how many of those its children have yet to sell,
 *     from this action or another of the same paying ledger and currency
 * @param unpaidChildren once it is due, those that have yet to be paid
 * @param payingLedger at the depository only
 * @param revision of the positions, for a correction or a confirmation
 */
public record ActionView(
    ActionTerms terms,
    ActionView.Status status,
    boolean isUnconfirmed,
    long position,
    long proceeds,
    long paid,
    @Nullable Long unsold,
    ActionView.@Nullable Wait waitsFor,
    List<LedgerName> unpaidChildren,
    @Nullable LedgerName payingLedger,
    Revision revision) {
  /** Of the action, or of one account's part in it. */
  public enum Status {
    ANNOUNCED,
    RECORDED,
    /** The depository has paid, and this ledger has yet to. */
    DUE,
    PAID,
    WITHDRAWN
  }

  /** Why an action that has been recorded is not being paid here. */
  public enum Wait {
    /** At the depository: its operator has yet to say {@code pay}. */
    APPROVAL,
    /** The payment time has not come, or the parent has yet to pay this ledger. */
    PROCEEDS,
    /** The vouchers are not yet sold, or a fund's cash is on its way. */
    CASH,
    /** A settlement of the security is in suspense or held. */
    SUSPENSE,
    /** Moves from before the record time may be lost, or the announcement came late. */
    CONFIRMATION,
    /** A position is below zero, or they do not add up to the parent's figure. */
    CORRECTION,
    /** A child is cut off by a rebuild, or runs a release that knows no corporate actions. */
    CHILD,
    /** The ledger is too near its memory limit to credit more accounts. */
    MEMORY;

    public boolean needsOperator() {
      return this == CONFIRMATION || this == CORRECTION || this == CHILD || this == MEMORY;
    }
  }

  /**
   * One account's part, or a child's.
   *
   * @param position below zero only while it waits for a correction
   * @param fraction what rounding took: parts of a minor unit, out of the terms' denominator
   */
  public record Entitlement(
      AccountPath account, long position, long proceeds, long fraction, Status status) {}

  /** Rows in order of account. There may be few or none, and yet more after {@code next}. */
  public record Entitlements(List<Entitlement> rows, @Nullable AccountPath next) {}
}
