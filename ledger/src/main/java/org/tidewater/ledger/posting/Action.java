package org.tidewater.ledger.posting;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Actor;
import org.tidewater.ledger.command.ClientId;

/**
 * Something that a person or a program did to the ledger.
 *
 * @param client whose instruction it concerns, or null if it concerns none
 * @param subject that instruction's reference, or else the name of what was changed
 */
public record Action(
    Actor actor, Action.Verb verb, @Nullable ClientId client, String subject, String detail) {
  /** They are stored by number, so they are only ever appended. */
  public enum Verb {
    INSTRUCT,
    AMEND,
    HOLD,
    RELEASE,
    PRIORITISE,
    CANCEL,
    OPEN_ACCOUNT,
    ISSUE_CREDENTIAL,
    REVOKE_CREDENTIAL,
    ADD_CARD,
    REVOKE_CARD,
    ROTATE_CARD,
    RETIRE_CARDS,
    ADMIT,
    SUSPEND,
    DRAIN,
    RESUME,
    RAISE_LIMIT,
    SET_PAUSE,
    SET_TOTALS_RULE,
    CLEAR_ALARMS,
    ALLOCATE,
    DECIDE_HELD,
    SET_APPROVAL_RULE,
    ASK_APPROVAL,
    APPROVE,
    REJECT,
    /** What was just approved could not be carried out. */
    FAIL,
    PUBLISH,
    /** Nobody's doing: an instruction was still open at a business day's cut-off. */
    MISS_CUT_OFF,
    ANNOUNCE_ACTION,
    WITHDRAW_ACTION,
    PAY_ACTION,
    CORRECT_POSITION,
    CONFIRM_POSITIONS,
    SET_PARTIALS,
    REALLOCATE
  }
}
