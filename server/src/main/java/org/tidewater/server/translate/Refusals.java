package org.tidewater.server.translate;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Loss;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Failure;

/** The API's errors for what a ledger or a replica refuses. */
public final class Refusals {
  private static final String STANDS =
      "; that was the answer to an earlier copy, and it stands, so a new try needs ";

  private Refusals() {}

  public static ApiError of(Refusal reason, Field field) {
    return ApiError.of(code(reason), name(field), reason.explanation());
  }

  private static @Nullable String name(Field field) {
    return switch (field) {
      case NONE -> null;
      case ACTION -> "id";
      case RECORD_TIME -> "record_date";
      default -> Json.name(field);
    };
  }

  public static ApiError of(Result.Refused refused) {
    ApiError first = of(refused.reason(), refused.field());
    String field = first.field();
    if (refused.allocation().isPresent()) {
      String leg = refused.field() == Field.CASH_ACCOUNT ? "cash" : "securities";
      field = leg + "_allocations[" + refused.allocation().getAsInt() + "].account";
    } else if (refused.reason() == Refusal.UNLISTED_FRACTION) {
      field = refused.field() == Field.ASSET ? "amount" : "quantity";
    }
    String remedy = refused.repeated() ? STANDS + newTry(first.code()) : "";
    return ApiError.of(first.code(), field, first.message() + remedy);
  }

  /** For a write that bears another epoch than the books, whose latest loss this is. */
  public static ApiError ofOtherEpoch(@Nullable Loss loss) {
    return ApiError.of(
        ErrorCode.BOOKS_LOST,
        null,
        loss == null
            ? "nothing changed: this request bears an epoch, but these books have never lost work"
            : ("nothing changed: the ledger lost its changes from %s to %s, and this request's profile is not for the books since."
                    + " Claim what had settled, and instruct anew with a new profile")
                .formatted(loss.from(), loss.until()));
  }

  /** Unlike a look-up that finds nothing, a control leaves its mark. */
  public static ApiError ofUnknownControl(boolean usesUpReference) {
    return ApiError.of(
        ErrorCode.UNKNOWN_REFERENCE,
        Json.name(Field.REFERENCE),
        Refusal.UNKNOWN_REFERENCE.explanation()
            + (usesUpReference
                ? "; it is now used up, so that none can take it later"
                : "; if one takes it later, this client cannot control it"));
  }

  private static String newTry(ErrorCode code) {
    return switch (code) {
      case CREDENTIAL_CONFLICT, TOO_MANY_CREDENTIALS, MISSING_FIELD ->
          "a new token, given as token_sha256";
      case DEADLINE_TOO_NEAR,
          DEADLINE_TOO_FAR,
          TICKET_IN_USE,
          UNKNOWN_ACCOUNT,
          ROUTE_TOO_OLD,
          NOT_A_BUSINESS_DAY,
          UNKNOWN_INSTRUMENT ->
          "a new reference, or for an instruction after_refusal";
      default -> "a new reference";
    };
  }

  public static ApiError of(Failure failure) {
    return switch (failure) {
      case UNAVAILABLE ->
          ApiError.of(
              ErrorCode.UNAVAILABLE,
              null,
              "this replica is catching up or has no leader; try another");
      case WITHHELD -> of(Refusal.WITHHELD, Field.NONE);
      case PARENT_UNHEARD ->
          ApiError.of(
              ErrorCode.UNAVAILABLE,
              null,
              "every replica has restarted, and the ledger waits for its parents to confirm its books; if that lasts, its operator should run 'tidewater next-step'");
      case OVERLOADED ->
          ApiError.of(
              ErrorCode.OVERLOADED, null, "too many requests are waiting; try again shortly");
      case UNKNOWN_OUTCOME ->
          ApiError.of(
              ErrorCode.UNKNOWN_OUTCOME,
              null,
              "the request may or may not take effect; sending it again to any replica is safe");
      case NOT_FRESH ->
          ApiError.of(
              ErrorCode.NOT_FRESH,
              null,
              "the read could not be proved fresh, because this ledger or one above it is cut off");
      case TOO_LARGE ->
          ApiError.of(
              ErrorCode.REQUEST_TOO_LARGE,
              "items",
              "the batch does not fit in one log entry; split it");
    };
  }

  private static ErrorCode code(Refusal reason) {
    return switch (reason) {
      case UNKNOWN_ACCOUNT -> ErrorCode.UNKNOWN_ACCOUNT;
      case NOT_A_LEAF -> ErrorCode.NOT_A_LEAF;
      case UNDER_A_LEAF -> ErrorCode.UNDER_A_LEAF;
      case OMNIBUS_ACCOUNT -> ErrorCode.OMNIBUS_ACCOUNT;
      case POSITION_BOOKED -> ErrorCode.POSITION_BOOKED;
      case POSITION_CONFLICT -> ErrorCode.POSITION_CONFLICT;
      case SAME_ACCOUNT -> ErrorCode.SAME_ACCOUNT;
      case TOO_MANY_ACCOUNTS -> ErrorCode.TOO_MANY_ACCOUNTS;
      case ASSET_NOT_HELD_HERE -> ErrorCode.ASSET_NOT_HELD_HERE;
      case NOT_A_BUSINESS_DAY -> ErrorCode.NOT_A_BUSINESS_DAY;
      case UNKNOWN_INSTRUMENT, UNLISTED_FRACTION -> ErrorCode.UNKNOWN_INSTRUMENT;
      case INSTRUMENT_CONFLICT -> ErrorCode.INSTRUMENT_CONFLICT;
      case TOO_MANY_INSTRUMENTS -> ErrorCode.TOO_MANY_INSTRUMENTS;
      case NOT_A_ROOT, NOT_THE_DEPOSITORY -> ErrorCode.NOT_A_ROOT;
      case INSUFFICIENT_BALANCE -> ErrorCode.INSUFFICIENT_BALANCE;
      case TOO_LARGE -> ErrorCode.AMOUNT_TOO_LARGE;
      case REFERENCE_CONFLICT,
          TWIN_REFERENCE,
          REFERENCE_USED_FOR_DATE,
          REFERENCE_REFUSED,
          REFERENCE_CONTROLLED,
          POOL_CLOSED,
          ONLY_ACCOUNTS,
          NAMES_DIFFER ->
          ErrorCode.REFERENCE_CONFLICT;
      case POOL_INCOMPLETE, PART_OF_BLOCK -> ErrorCode.FORBIDDEN;
      case UNCLEAR_REFERENCE, INVALID_ITEM, POOL_DIFFERS, POOL_HAS_ACCOUNT ->
          ErrorCode.INVALID_VALUE;
      case TAKER_UNNAMED, WHICH_CREDENTIAL, AWAITS_REPLACEMENT -> ErrorCode.MISSING_FIELD;
      case UNKNOWN_REFERENCE -> ErrorCode.UNKNOWN_REFERENCE;
      case DEADLINE_TOO_NEAR -> ErrorCode.DEADLINE_TOO_NEAR;
      case DEADLINE_TOO_FAR -> ErrorCode.DEADLINE_TOO_FAR;
      case TICKET_REQUIRED -> ErrorCode.TICKET_REQUIRED;
      case NO_CARD, NAME_PASSED_ON, UNKNOWN_COUNTERPARTY, REVOCATION_WAS_REFUSED ->
          ErrorCode.UNKNOWN_COUNTERPARTY;
      case COUNTERPARTY_REVOKED -> ErrorCode.COUNTERPARTY_REVOKED;
      case INTERNAL_BY_NAME -> ErrorCode.TICKET_REQUIRED;
      case UNKNOWN_ALLEGEMENT -> ErrorCode.UNKNOWN_ALLEGEMENT;
      case ALLEGEMENT_DIFFERS, ALLEGEMENT_DISPUTED -> ErrorCode.ALLEGEMENT_MISMATCH;
      case NOTHING_TO_AMEND, NOTHING_TO_REALLOCATE -> ErrorCode.NOTHING_TO_AMEND;
      case AWAITS_APPROVAL, MOVE_IS_WAITING -> ErrorCode.AWAITING_APPROVAL;
      case NOT_APPROVED,
          APPROVAL_LOST,
          APPROVAL_LAPSED,
          APPROVED_OUT_OF_TURN,
          APPROVAL_WAS_REFUSED,
          RELEASE_UNAPPROVED,
          MAKER_REVOKED ->
          ErrorCode.NOT_APPROVED;
      case UNKNOWN_PROPOSAL -> ErrorCode.UNKNOWN_APPROVAL;
      case DECIDED_OTHERWISE -> ErrorCode.ALREADY_DECIDED;
      case OWN_PROPOSAL, ALLEGEMENT_FORBIDDEN -> ErrorCode.FORBIDDEN;
      case TOO_MANY_PROPOSALS -> ErrorCode.OVERLOADED;
      case ALREADY_MATCHED, GOES_IN_PARTS -> ErrorCode.ALREADY_MATCHED;
      case ATTEMPT_UNDER_WAY, JUST_LISTED, GROUNDS_CHANGED -> ErrorCode.OVERLOADED;
      case BOOKS_LOST -> ErrorCode.BOOKS_LOST;
      case NOTHING_TO_CLAIM -> ErrorCode.NOT_FOUND;
      case UNCLAIMED_SETTLEMENT -> ErrorCode.IN_SUSPENSE;
      case ALREADY_CLAIMED,
          MAY_BE_ANOTHERS,
          TOO_OLD_TO_TELL,
          REALLOCATED_SINCE,
          PREDATES_LOSS,
          REALLOCATION_LOST ->
          ErrorCode.REBUILD_CONFLICT;
      case STILL_SOUGHT -> ErrorCode.OVERLOADED;
      case TICKET_UNEXPECTED, TICKET_BY_NAME -> ErrorCode.TICKET_UNEXPECTED;
      case TICKET_MISMATCH, OTHER_DAY, DATE_UNTOLD, OTHER_ISSUER, OTHER_TAKER ->
          ErrorCode.TICKET_MISMATCH;
      case TICKET_IN_USE -> ErrorCode.TICKET_IN_USE;
      case OWN_TICKET -> ErrorCode.OWN_TICKET;
      case NAME_TAKEN -> ErrorCode.NAME_TAKEN;
      case LADDER_DIFFERS -> ErrorCode.LADDER_DIFFERS;
      case TOO_DEEP -> ErrorCode.TOO_DEEP;
      case WRONG_PARENT -> ErrorCode.WRONG_PARENT;
      case TOO_MANY_CHILDREN -> ErrorCode.TOO_MANY_CHILDREN;
      case OWN_ROUTE_TOO_OLD, THEIR_ROUTE_TOO_OLD -> ErrorCode.ROUTE_TOO_OLD;
      case NOT_INTERNAL -> ErrorCode.NOT_INTERNAL;
      case DATE_TOO_LATE -> ErrorCode.DEADLINE_TOO_NEAR;
      case REVOKED -> ErrorCode.UNAUTHENTICATED;
      case FORBIDDEN, OUTSIDE_SUBTREE, HELD_FROM_ABOVE, CONTROLLED_TOO_SOON -> ErrorCode.FORBIDDEN;
      case REVISION_CONFLICT, CHANGES_WERE_STOPPED -> ErrorCode.REVISION_CONFLICT;
      case UNKNOWN_CREDENTIAL -> ErrorCode.UNKNOWN_CREDENTIAL;
      case CREDENTIAL_CONFLICT, CLIENT_CONFLICT, TOKEN_USED, TOKEN_DRAWN_BEFORE ->
          ErrorCode.CREDENTIAL_CONFLICT;
      case TOO_MANY_POLICIES -> ErrorCode.TOO_MANY_POLICIES;
      case TOO_MANY_CREDENTIALS -> ErrorCode.TOO_MANY_CREDENTIALS;
      case OVERLOADED, MEMORY_FULL, HISTORY_FULL, OUT_OF_TURN -> ErrorCode.OVERLOADED;
      case FROZEN, WITHHELD -> ErrorCode.FROZEN;
      case DRAINING -> ErrorCode.DRAINING;
      case NOT_WAITING, CHILD_NEEDED, CARDS_UNCONFIRMED, AMOUNT_NOT_LOST, LIMIT_LOWERED ->
          ErrorCode.INVALID_VALUE;
      case NOT_AN_INSTITUTION -> ErrorCode.NOT_AN_INSTITUTION;
      case CARD_CONFLICT,
          CARD_OF_ANOTHER,
          CARD_WITHOUT_OWNER,
          CARD_RENAMED,
          CARD_WAS_REFUSED,
          CARD_REVOKED ->
          ErrorCode.CARD_CONFLICT;
      case TOO_MANY_CARDS -> ErrorCode.TOO_MANY_COUNTERPARTIES;
      case CARDS_CHANGED -> ErrorCode.REVISION_CONFLICT;
      case IN_SUSPENSE, MAY_LACK_A_SETTLEMENT, CHILD_UNHEARD, HALF_FOUND, SETTLED_OTHERWISE ->
          ErrorCode.IN_SUSPENSE;
      case NOT_BEHIND,
          NO_SEAL_KEY,
          BOTH_SIDES,
          NOT_IN_SUSPENSE,
          DECIDED_ELSEWHERE,
          AMOUNT_UNPROVED,
          NOBODY_SAW_IT_SETTLE ->
          ErrorCode.REBUILD_CONFLICT;
      case SUSPENSE_ACCOUNT, INCOME_ACCOUNT, VOUCHER, EX_DATE_PASSED -> ErrorCode.INVALID_VALUE;
      case UNKNOWN_ACTION -> ErrorCode.UNKNOWN_ACTION;
      case ACTION_CONFLICT,
          ACTION_WAS_REFUSED,
          NOT_RECORDED,
          ACTION_PAID,
          ACTION_WITHDRAWN,
          PAYOUT_NOT_HELD ->
          ErrorCode.ACTION_CONFLICT;
      case RECORD_TIME_TOO_NEAR -> ErrorCode.RECORD_TIME_TOO_NEAR;
      case TOO_MANY_ACTIONS -> ErrorCode.TOO_MANY_ACTIONS;
      case WRONG_TOTAL -> ErrorCode.WRONG_TOTAL;
      case PROCEEDS_TO_COME -> ErrorCode.IN_SUSPENSE;
      case CHILD_HOLDS, CHILD_HAS_WORK, CHILD_IS_OWED -> ErrorCode.CHILD_NOT_EMPTY;
      case NOT_A_CHILD -> ErrorCode.NOT_A_CHILD;
      // The server draws the secret, so a bad one is no fault of the client's.
      case BAD_SECRET -> ErrorCode.INTERNAL_ERROR;
    };
  }
}
