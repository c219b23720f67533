package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dividend or a coupon, as one ledger has it. From {@code position} on, the fields are the whole
 * ledger's, and a desk is shown none of them.
 *
 * @param terms with both of its dates as the times that they came to
 * @param status for a desk, that of its own accounts
 * @param late whether it is still unpaid here, a minute after its payment time
 * @param unconfirmed true while the positions may be wrong, until an operator confirms them
 * @param position what the ledger held at the record time, or holds now if that is still to come
 * @param proceeds what that earns. At the depository it is the total that {@code pay} must state
 * @param paid how much of that has gone to accounts, children and fractions
 * @param unsoldVouchers only where it is paid in vouchers, not in cash: the value of those that the
 *     children have yet to sell, from this action or another of its paying ledger and currency
 * @param unpaidChildren only while it is due
 * @param actionRevision rises with each correction and confirmation
 */
public record CorporateAction(
    Terms terms,
    Status status,
    boolean late,
    @Nullable Boolean unconfirmed,
    @Nullable String position,
    @Nullable String proceeds,
    @Nullable String paid,
    @Nullable String unsoldVouchers,
    @Nullable Wait waitsFor,
    @Nullable List<String> unpaidChildren,
    @Nullable Long actionRevision) {

  public enum Type {
    DIVIDEND,
    COUPON
  }

  /** Of the action at this ledger, or of one account's part in it. */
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
    APPROVAL("the depository's operator to say pay"),
    PROCEEDS("its payment time, or for the parent to pay"),
    CASH("cash from the paying ledger"),
    SUSPENSE("a settlement that is in suspense"),
    CONFIRMATION("an operator to confirm the positions"),
    CORRECTION("an operator to correct the positions"),
    CHILD("a child that is being rebuilt, or has yet to upgrade"),
    MEMORY("an operator to raise the limit memory_mib");

    private final String text;

    Wait(String text) {
      this.text = text;
    }

    /** What follows "It waits for". */
    public String text() {
      return text;
    }
  }

  /**
   * What the depository announces.
   *
   * @param rate the cash for each share, or for each unit of a face amount
   * @param recordDate a business day, which stands for its last cut-off, or a date and time
   * @param paymentDate a business day, which stands for its opening, or a date and time. Left out,
   *     it is the record time
   * @param exDate the first trade date that carries no entitlement. It bears only on market claims
   * @param payingLedger the depository's child that pays the cash. No other ledger is told it
   */
  public record Terms(
      String id,
      Type type,
      String isin,
      String currency,
      String rate,
      String recordDate,
      @Nullable String paymentDate,
      @Nullable String exDate,
      @Nullable String payingLedger) {}

  /** Names an action, to withdraw it or to confirm its positions. */
  public record Id(String id) {}

  /** The depository's word to pay, which holds only if the proceeds come to this total. */
  public record Payment(String id, String total) {}

  /** What an account, or a child's {@code @name}, held at the record time. */
  public record Correction(String id, String account, String position) {}

  /**
   * Some of them, in order of id.
   *
   * @param next the cursor of the next page, absent on the last
   */
  public record Page(
      List<CorporateAction> actions, @Nullable String next, Consistency consistency) {}

  /**
   * One account's part, or a child's.
   *
   * @param fraction the cash that rounding down has taken, which is less than one minor unit
   */
  public record Entitlement(
      String account, String position, String proceeds, String fraction, Status status) {}

  /** Some accounts' parts, in order of account. A page may be empty, and still have a next. */
  public record Entitlements(
      Terms terms,
      @Nullable Boolean unconfirmed,
      List<Entitlement> entitlements,
      @Nullable String next,
      Consistency consistency) {}

  /**
   * A trade that settled on the other side of the record time than it was struck. Nothing pays it.
   *
   * @param owes true if this account owes the amount to its counterparty, and false if it is owed
   *     it
   * @param inDoubt the ledgers cannot tell whether the buyer was entitled, so the parties must
   *     agree on that before they pay
   */
  public record Claim(
      String client,
      String reference,
      String account,
      String quantity,
      String amount,
      boolean owes,
      @Nullable Boolean inDoubt) {}

  /** The same claim, as a look-up of its trade shows it. */
  public record ClaimDue(
      String corporateAction,
      String account,
      String currency,
      String amount,
      boolean owes,
      @Nullable Boolean inDoubt) {}

  /** Some of them, by client, and then in the order in which they were listed. */
  public record Claims(
      Terms terms, List<Claim> claims, @Nullable String next, Consistency consistency) {}
}
