package org.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/**
 * Why a request failed. The names are stable. Only {@link #UNKNOWN_OUTCOME} may have changed
 * anything.
 */
public enum ErrorCode {
  MALFORMED_REQUEST(400),
  UNKNOWN_FIELD(400),
  MISSING_FIELD(400),
  INVALID_VALUE(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  REQUEST_TOO_LARGE(413),
  CURSOR_EXPIRED(410),
  CURSOR_AHEAD(422),
  PERIOD_NOT_KEPT(410),

  UNKNOWN_REFERENCE(404),
  REFERENCE_CONFLICT(409),
  REVISION_CONFLICT(409),
  TICKET_IN_USE(409),
  POSITION_BOOKED(409),
  POSITION_CONFLICT(409),
  UNKNOWN_ACCOUNT(422),
  NOT_A_LEAF(422),
  UNDER_A_LEAF(422),
  OMNIBUS_ACCOUNT(422),
  SAME_ACCOUNT(422),
  ASSET_NOT_HELD_HERE(422),
  NOT_A_ROOT(422),
  INSUFFICIENT_BALANCE(422),
  AMOUNT_TOO_LARGE(422),
  DEADLINE_TOO_NEAR(422),
  DEADLINE_TOO_FAR(422),
  TICKET_REQUIRED(422),
  TICKET_UNEXPECTED(422),
  TICKET_MISMATCH(422),
  OWN_TICKET(422),
  UNKNOWN_COUNTERPARTY(422),
  COUNTERPARTY_REVOKED(422),
  NOT_A_BUSINESS_DAY(422),
  UNKNOWN_INSTRUMENT(422),
  INSTRUMENT_CONFLICT(409),
  TOO_MANY_INSTRUMENTS(422),
  UNKNOWN_ALLEGEMENT(422),
  ALLEGEMENT_MISMATCH(422),
  NOTHING_TO_AMEND(409),
  ALREADY_MATCHED(409),
  CARD_CONFLICT(409),
  TOO_MANY_COUNTERPARTIES(422),
  NOT_AN_INSTITUTION(422),
  NAME_TAKEN(409),
  LADDER_DIFFERS(422),
  TOO_DEEP(422),
  WRONG_PARENT(422),
  TOO_MANY_CHILDREN(422),
  NOT_INTERNAL(422),
  ROUTE_TOO_OLD(422),
  UNKNOWN_CREDENTIAL(404),
  CREDENTIAL_CONFLICT(409),
  TOO_MANY_CREDENTIALS(422),
  TOO_MANY_POLICIES(422),
  NOT_A_CHILD(422),
  CHILD_NOT_EMPTY(409),
  UNKNOWN_ACTION(404),
  /** The corporate action has other terms, or is past this step or has yet to reach it. */
  ACTION_CONFLICT(409),
  RECORD_TIME_TOO_NEAR(422),
  WRONG_TOTAL(422),
  TOO_MANY_ACTIONS(422),
  DISK_DAMAGED(409),
  /** It is carried out if a second person approves it. */
  AWAITING_APPROVAL(423),
  NOT_APPROVED(409),
  UNKNOWN_APPROVAL(404),
  ALREADY_DECIDED(409),
  IN_SUSPENSE(409),
  REBUILD_CONFLICT(409),
  /** The ledger has lost work since the sender's profile was written. */
  BOOKS_LOST(409),

  OVERLOADED(429),
  /** No replica with a leader was reached. */
  UNAVAILABLE(503),
  NOT_FRESH(503),
  FROZEN(503),
  DRAINING(503),
  TOO_MANY_ACCOUNTS(503),
  /** The write may or may not take effect. Sending it again, to any replica, is safe. */
  UNKNOWN_OUTCOME(504),
  INTERNAL_ERROR(500),
  /** A code from a later version of the server. */
  @JsonEnumDefaultValue
  OTHER(500);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /**
   * Whether no copy of a write has acted or can, if one is refused with this: the books could never
   * allow it, or the ledger remembers the refusal. Any other code says nothing of a copy that went
   * unanswered. Even the limits on a file differ, with the heaps of the replicas.
   */
  public boolean isLasting() {
    return switch (this) {
      case UNKNOWN_FIELD,
          MISSING_FIELD,
          INVALID_VALUE,
          NOT_FOUND,
          METHOD_NOT_ALLOWED,
          UNKNOWN_REFERENCE,
          REFERENCE_CONFLICT,
          TICKET_IN_USE,
          POSITION_BOOKED,
          POSITION_CONFLICT,
          UNKNOWN_ACCOUNT,
          INSUFFICIENT_BALANCE,
          AMOUNT_TOO_LARGE,
          DEADLINE_TOO_NEAR,
          DEADLINE_TOO_FAR,
          UNKNOWN_CREDENTIAL,
          CREDENTIAL_CONFLICT,
          TOO_MANY_CREDENTIALS,
          TOO_MANY_CHILDREN,
          NOT_A_CHILD,
          CHILD_NOT_EMPTY,
          NOT_A_LEAF,
          UNDER_A_LEAF,
          OMNIBUS_ACCOUNT,
          SAME_ACCOUNT,
          ASSET_NOT_HELD_HERE,
          NOT_A_ROOT,
          TICKET_REQUIRED,
          TICKET_UNEXPECTED,
          TICKET_MISMATCH,
          OWN_TICKET,
          NOT_APPROVED,
          ALREADY_DECIDED,
          BOOKS_LOST,
          UNKNOWN_COUNTERPARTY,
          COUNTERPARTY_REVOKED,
          NOT_A_BUSINESS_DAY,
          UNKNOWN_INSTRUMENT,
          TOO_MANY_INSTRUMENTS,
          RECORD_TIME_TOO_NEAR,
          UNKNOWN_ALLEGEMENT,
          ALLEGEMENT_MISMATCH,
          NOTHING_TO_AMEND,
          ALREADY_MATCHED,
          CARD_CONFLICT,
          TOO_MANY_COUNTERPARTIES,
          NOT_AN_INSTITUTION,
          NAME_TAKEN,
          LADDER_DIFFERS,
          TOO_DEEP,
          WRONG_PARENT,
          NOT_INTERNAL ->
          true;
      default -> false;
    };
  }

  public boolean isWorthRetrying() {
    return httpStatus == 429 || httpStatus > 500;
  }
}
