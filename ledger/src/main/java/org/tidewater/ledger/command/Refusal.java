package org.tidewater.ledger.command;

/** Why a request changed nothing. Ledgers store these names, and those of {@link Field}. */
public enum Refusal {
  UNKNOWN_ACCOUNT("no such account is open"),
  NOT_A_LEAF("the account has sub-accounts, and only leaves hold"),
  UNDER_A_LEAF("an account above this one is a leaf, so it cannot have sub-accounts"),
  OMNIBUS_ACCOUNT("a child's omnibus account moves only on that child's messages"),
  SAME_ACCOUNT("a move needs two different accounts"),
  /** Worth retrying once an operator has acted. */
  TOO_MANY_ACCOUNTS("the ledger opens no more accounts until an operator raises their limit"),
  ASSET_NOT_HELD_HERE("this ledger is not in that asset's tree"),
  NOT_A_ROOT("only the root of an asset's tree issues and redeems it"),
  INSUFFICIENT_BALANCE("the account's unlocked balance is too small"),
  APPROVAL_LOST(
      "this waited for approval in books that were lost, and is not booked; use a new reference"),
  POSITION_BOOKED("this opening position has been booked under another reference or client"),
  POSITION_CONFLICT(
      "the account has had another opening position in this asset, or holds some; use a move"),
  TOO_LARGE("the amount in issue would not fit in 63 bits"),
  REFERENCE_CONFLICT("this reference is in use for a different instruction"),
  UNKNOWN_REFERENCE("no instruction has this reference"),
  DEADLINE_TOO_NEAR(
      "the deadline, or else the settlement date's cut-off, leaves no time to settle"),
  DEADLINE_TOO_FAR(
      "the deadline, or else the settlement date's cut-off, is more than 31 days away"),
  TICKET_REQUIRED("a buyer, and a transfer's payer, instructs with the other party's ticket"),
  TICKET_UNEXPECTED("a seller, and a transfer's receiver, is given the ticket and sends none"),
  TICKET_MISMATCH("this term differs from the ticket's"),
  TICKET_IN_USE("another instruction here has used this ticket"),
  OWN_TICKET("this ledger issued the ticket, so both sides must instruct as internal"),
  NO_CARD(
      "this ledger has no card with that name, BIC or LEI; an operator adds the counterparty's card first"),
  COUNTERPARTY_REVOKED(
      "that counterparty's card is revoked, or is of 0.4.0; an operator must add a new one of the same ledger"),
  NAME_PASSED_ON(
      "another ledger has been given that name since this instruction was accepted; amend it with a name that is still on its counterparty's card, or cancel it and instruct anew"),
  INTERNAL_BY_NAME(
      "parties under one institution trade by ticket, with internal, since notes would leave the institution"),
  TICKET_BY_NAME("an instruction goes by name or by ticket, and not by both"),
  /** It may yet be carried out. */
  AWAITS_APPROVAL(
      "this waits for a second person, and is carried out if one approves it within a day; send the same request again to learn whether it was"),
  MOVE_IS_WAITING(
      "nothing changed: a move with this reference waits for a second person; to withdraw it, reject it among the approvals"),
  NOT_APPROVED("this needs a second person, and was rejected"),
  APPROVAL_LAPSED("this needs a second person, and nobody approved it within a day"),
  APPROVED_OUT_OF_TURN(
      "nothing changed: a move ahead of this one in its batch still waits; approve or reject that first"),
  APPROVAL_WAS_REFUSED(
      "an approval under this id was refused, so it now waits under a new id; list the approvals again"),
  RELEASE_UNAPPROVED("this instruction has not been approved, so it cannot be released"),
  OWN_PROPOSAL(
      "you or your client asked for this, so a person with another client must approve it"),
  UNKNOWN_PROPOSAL(
      "nothing that you may decide is waiting under this id; it may have been amended, or have ended"),
  DECIDED_OTHERWISE("this has already been decided the other way"),
  MAKER_REVOKED(
      "the credential that asked for this has been revoked; reject it, or have it sent again with a valid one"),
  /** Worth retrying. */
  TOO_MANY_PROPOSALS("too much is waiting for approval; decide some of it first"),
  UNKNOWN_ALLEGEMENT(
      "this counterparty has no such allegement now; it may have been matched or withdrawn"),
  ALLEGEMENT_DISPUTED(
      "an unmatched instruction here has the same common id, ISIN, quantity or amount, so to accept this could trade twice; amend or cancel that one, or if this is another trade, instruct its terms by name, with no allegement"),
  ALLEGEMENT_FORBIDDEN(
      "only a credential for the whole ledger may name an allegement; instruct its terms by name, with no allegement"),
  ALLEGEMENT_DIFFERS("this term does not match the allegement's"),
  NOTHING_TO_AMEND("no open instruction by name has this reference"),
  ALREADY_MATCHED(
      "it is matched, or waits only for the other ledger to confirm that, and cannot be amended; a reallocation changes its accounts, and for other terms both sides cancel it and instruct again"),
  NOTHING_TO_REALLOCATE("no open instruction has this reference; it may have settled or ended"),
  ONLY_ACCOUNTS(
      "a reallocation changes only accounts and their shares; repeat every other term as a look-up now shows it, the totals and the amendment's number too"),
  GOES_IN_PARTS(
      "it has begun to settle in parts, or has offered to and so needs one account a leg with parts turned on; move funds to its account instead"),
  REALLOCATION_LOST(
      "this has settled, in whole or in part, and is booked to the accounts that it had before this reallocation; do not instruct that anew, but look it up and move what belongs elsewhere"),
  /** Worth retrying. */
  ATTEMPT_UNDER_WAY(
      "an attempt to match or settle it is under way, or its counterparty has not been heard since a rebuild; send it again shortly"),
  BAD_SECRET("the instruction came without a fresh secret"),
  NAME_TAKEN("this ledger or one of its neighbours has that name; the newcomer needs another"),
  LADDER_DIFFERS("the newcomer's ladder differs from this ledger's, and a network has only one"),
  TOO_DEEP("this ledger is sixth from its root, and a route has at most six ledgers"),
  WRONG_PARENT("a ledger of that role and depth cannot be a child of this one"),
  TOO_MANY_CHILDREN("this ledger has reached its limit of 4,096 neighbours"),
  NOT_INTERNAL("there is no ledger of this institution that many steps up"),
  DATE_TOO_LATE("the settlement date leaves no time to settle before the deadline"),
  REVOKED("the credential has been revoked"),
  FORBIDDEN("the credential's role does not allow this"),
  OUTSIDE_SUBTREE("the account is outside this credential's sub-tree"),
  HELD_FROM_ABOVE(
      "a credential with a wider sub-tree put it on hold, and only one as wide releases it"),
  REVISION_CONFLICT("another change has come since; look at how things stand, and decide again"),
  UNKNOWN_CREDENTIAL("no issued credential has this name"),
  CREDENTIAL_CONFLICT("this is in use for a different credential"),
  CLIENT_CONFLICT("this client has another sub-tree, and a client's sub-tree never changes"),
  TOO_MANY_CREDENTIALS("the ledger has reached its limit of credentials or of clients"),
  NOT_AN_INSTITUTION("only an institution's or a fund's ledger has counterparties"),
  REVOCATION_WAS_REFUSED(
      "nothing was revoked: this name was unknown when you last revoked it; to try again, send after_refusal"),
  UNKNOWN_COUNTERPARTY("this ledger has no card with that name, BIC or LEI"),
  CARD_CONFLICT(
      "another counterparty has this card's key or one of its names, or this one has another key of the same or a later generation"),
  CARD_OF_ANOTHER(
      "a counterparty here has this name, and this card is another ledger's; its owner must print it under another name, or revoke that one first; its open trades do not pass to this one"),
  CARD_WITHOUT_OWNER(
      "this card has no alias that starts with institution:, so it does not show whose it is; its owner must print it again, with 0.5.0 or later"),
  CARD_RENAMED(
      "this ledger's card is here under another name; its owner must print this one with that name too, and can give a new one as an alias"),
  CARD_WAS_REFUSED(
      "nothing was added: when you last sent this card, it conflicted with another or was not approved; to try again, send after_refusal"),
  /** Worth retrying. */
  GROUNDS_CHANGED(
      "the ledger's rules or cards changed while this request was being read; send it again"),
  CARD_REVOKED("this card was revoked here; its owner must rotate, and send the next"),
  CARDS_CHANGED("the cards changed while this request was on its way; send it again"),
  TOO_MANY_CARDS("the ledger has reached its limit of 4,096 counterparties"),
  NOT_A_CHILD("this ledger has no child of that name"),
  CHILD_HOLDS("that child's omnibus is not empty"),
  CHILD_HAS_WORK("that child still has an EXPECT or a lock open"),
  CHILD_IS_OWED("a corporate action, or a settlement in suspense, may yet credit that child"),
  /** Worth retrying. */
  OVERLOADED("the network or this ledger has more work than it can carry"),
  /** Worth retrying once an operator has acted. */
  DRAINING("an operator is draining this ledger, and it takes no new work until it is resumed"),
  WITHHELD(
      "this ledger has gone back in time, and serves nothing unless its neighbours confirm that it missed nothing"),
  FROZEN("the books differ from the parent's figure, and an operator must clear the alarm"),
  TOKEN_USED("this token belongs or once belonged to another credential; draw a new one"),
  NOT_WAITING("only a restored ledger that is waiting for its neighbours can go on without one"),
  CHILD_NEEDED(
      "only that child's own answer can show that the backup is right about what it holds or has open; to do without it, rebuild the ledger"),
  NOT_BEHIND(
      "nothing shows that these books have gone back in time, so there is nothing to rebuild"),
  NO_SEAL_KEY(
      "these books are empty, or an earlier release wrote them, so they cannot check what their children say; use a later backup"),
  IN_SUSPENSE(
      "a debit of this asset is in suspense, so some account here shows too much; claim its instruction, or have an operator allocate it"),
  CHILD_UNHEARD(
      "this ledger was rebuilt without that child, whose omnibus may lack transfers until it answers"),
  SUSPENSE_ACCOUNT(
      "this account holds what a rebuild could not place, which leaves it only by being allocated"),
  BOTH_SIDES("this hash has a debit and a credit of one asset; name the side to allocate"),
  NOT_IN_SUSPENSE("nothing with this hash is in suspense or held"),
  SETTLED_OTHERWISE(
      "an instruction with this reference settled before the ledger was rebuilt, but not provably on these terms; claim that one, as it was last amended and with the deadline that it had, or have an operator allocate its legs"),
  DECIDED_ELSEWHERE("only the ledger that decides it can end it: for a trade, the cash root"),
  NOBODY_SAW_IT_SETTLE("no ledger has shown its secret and its payer, so it can only be refunded"),
  UNCLEAR_REFERENCE(
      "a new reference has no space or invisible character at either end, and no U+FFFD, which is what a wrong encoding leaves"),
  TWIN_REFERENCE(
      "this reference is in use with its accents or spaces spelt another way; to repeat that instruction, spell it as it was first sent"),
  LIMIT_LOWERED(
      "the limit is higher than that already, or the ledger has none and that is too near what it uses; a limit is never lowered"),
  OWN_ROUTE_TOO_OLD(
      "a ledger between this one and the roots runs a release that cannot carry this kind of instruction; nothing is locked, and it can be instructed anew once that ledger is upgraded"),
  THEIR_ROUTE_TOO_OLD(
      "when the other party instructed, a ledger on its route ran a release that cannot carry this kind of instruction; nothing is locked, and both can instruct anew once that ledger is upgraded"),
  OTHER_DAY("the ticket states another settlement day"),
  DATE_UNTOLD(
      "the ticket has no settlement date, so its issuer would not know of this one; ask for a ticket that states it"),
  OTHER_ISSUER(
      "the ticket is from a party of another name; one that gives no party goes by its ledger's name"),
  OTHER_TAKER(
      "the ticket names another counterparty than this side, which goes by its party, or else by its ledger's name"),
  TAKER_UNNAMED(
      "the ticket names its counterparty, and with no card for the issuer this ledger cannot tell whether that is this side; give your own name, BIC or LEI as party, or exchange cards that list the BICs"),
  TOKEN_DRAWN_BEFORE(
      "nothing was issued: the ledger has drawn a token for this very request before, and this may be a late copy of it; draw the token yourself, and give its token_sha256"),
  NOT_THE_DEPOSITORY(
      "only the depository publishes the calendar, the tolerances and the instruments"),
  NOT_A_BUSINESS_DAY("the network's calendar is closed on this day"),
  REFERENCE_USED_FOR_DATE(
      "this reference was used with this settlement date or deadline, by an instruction that has finished and is no longer kept"),
  UNKNOWN_INSTRUMENT("the depository has not listed this ISIN"),
  /** Worth retrying. */
  JUST_LISTED("this ISIN was listed while the request was on its way; send it again"),
  INSTRUMENT_CONFLICT(
      "nothing was listed: an ISIN that is listed or in issue keeps its decimals, and a face amount never becomes units"),
  TOO_MANY_INSTRUMENTS("the list would pass its limit of 200,000 instruments"),
  REFERENCE_REFUSED(
      "this reference was used up when a different request was refused under it; use a new one, or for an instruction send after_refusal"),
  REFERENCE_CONTROLLED(
      "this reference was used up by a cancel, a hold, a release or a priority that could otherwise act on this instruction, by a pool, or by an amendment from before an upgrade"),
  NAMES_DIFFER(
      "this instruction was accepted with its parties named otherwise, and stands as it was first sent; to change them, cancel it and use a new reference"),
  POOL_DIFFERS("this differs from the parts of its pool that have come"),
  POOL_HAS_ACCOUNT("another part of its pool has this account"),
  POOL_CLOSED("this pool is complete or has ended, or its id is in use as a reference"),
  POOL_INCOMPLETE(
      "its pool is not complete, so it can only be cancelled; a block starts on hold if any part does"),
  PART_OF_BLOCK("it is a part of a block, which is controlled whole, under its pool's id"),
  CHANGES_WERE_STOPPED(
      "nothing changed: these changes were stopped, and this may be a late copy of an earlier start; to start them again, send after_refusal"),
  INVALID_ITEM("the item is invalid"),
  WHICH_CREDENTIAL(
      "nothing was revoked: an earlier revocation gave this name alone, and this may be a late copy of it; give the listed issued_at"),
  AWAITS_REPLACEMENT(
      "a restore revoked a trader of these accounts, and only its own client can claim its requests; name the client"),
  CONTROLLED_TOO_SOON(
      "this client sent a control before the instruction came, and this one may be a late copy of that; use a credential of another client"),
  /** Worth retrying. */
  OUT_OF_TURN("one that is ahead of it in its list has no answer yet; send them again in order"),
  /** Worth retrying. */
  HISTORY_FULL(
      "this ledger holds as many open and finished instructions as it may, until old ones pass their keeping time or an operator raises kept_instructions"),
  TOO_MANY_POLICIES(
      "the ledger has reached its limit of 1,000 sub-trees with such a setting of their own"),
  /** Worth retrying. */
  MEMORY_FULL(
      "this ledger is at its memory limit, until open work ends or an operator raises memory_mib, or the heap of a process that is short"),
  BOOKS_LOST(
      "nothing changed: this request bears another epoch than the books, which have lost work; claim what had settled, and instruct anew what you still want"),
  NOTHING_TO_CLAIM(
      "nothing proves that this settled, so it has no effect in these books; if you were told that it had settled, ask the operator to look in suspense before you instruct it anew"),
  TOO_OLD_TO_TELL(
      "this ledger no longer keeps outcomes as old as this one's, so it cannot say whether this settled; look in your statements, and do not instruct it anew until you know"),
  REALLOCATED_SINCE(
      "this settled after a later reallocation, which the books have lost; claim it with its last accounts and that reallocation's number"),
  MAY_BE_ANOTHERS(
      "this ticket or common id has settled, but no ledger still knows for which instruction; if no other can have had it, claim this as certain, and otherwise have the operator allocate its legs; do not instruct it anew"),
  ALREADY_CLAIMED("another instruction has the settlement under this ticket or these terms"),
  /** Worth retrying. */
  STILL_SOUGHT(
      "a neighbour has yet to say whether this settled; claim it again, and do not instruct it anew meanwhile"),
  UNCLAIMED_SETTLEMENT(
      "an instruction with this reference, ticket or common id, or a trade of just these securities, settled in books that were lost; claim that one first, or have an operator allocate its legs"),
  PREDATES_LOSS(
      "nothing changed: this instruction is from before a loss, and can only end as settled or lost"),
  HALF_FOUND(
      "this settled before the ledger was rebuilt; one leg is in suspense here, and the parent's operator must pass the other down"),
  MAY_LACK_A_SETTLEMENT(
      "a settlement of this asset is in suspense or held, and may be this account's; claim its instruction, or have an operator allocate or decide it"),
  UNLISTED_FRACTION(
      "this ISIN has no decimals until the depository lists it with some, and nothing is rounded"),
  CARDS_UNCONFIRMED(
      "the ledger may have lost the revocation of a card; check its cards, and confirm them as you resume it"),
  UNKNOWN_ACTION("this ledger knows no corporate action with this id"),
  ACTION_CONFLICT("a corporate action with other terms has this id, even if it was withdrawn"),
  RECORD_TIME_TOO_NEAR(
      "the record time has passed, or is so near that a later trade may have settled already"),
  EX_DATE_PASSED(
      "this is today or later, since ledgers may have forgotten the trades of an earlier day and could list no market claim for them"),
  TOO_MANY_ACTIONS("the depository keeps at most 10,000 corporate actions"),
  NOT_RECORDED("the depository has yet to record this action, so its total is not known"),
  WRONG_TOTAL("nothing was paid: the proceeds come to another total"),
  ACTION_WAS_REFUSED(
      "nothing changed: when you last sent this, it was refused; to try again, send after_refusal"),
  ACTION_PAID("the depository has begun to pay this action"),
  ACTION_WITHDRAWN("this corporate action has been withdrawn"),
  PAYOUT_NOT_HELD("nothing puts these positions in doubt, or they have been paid"),
  INCOME_ACCOUNT("this account holds proceeds that are being paid out, and no client debits it"),
  VOUCHER("only a corporate action issues vouchers, and only the income account sells them"),
  PROCEEDS_TO_COME(
      "this ledger was rebuilt, and has yet to book a corporate action's vouchers again"),
  AMOUNT_NOT_LOST("no settled trade with this hash lacks its amount here"),
  AMOUNT_UNPROVED(
      "nothing was booked: no claim proves its amount, since a buyer may have paid another than"
          + " its own. Wait for the seller's claim, or ask the seller and give the asset and amount");

  private final String explanation;

  Refusal(String explanation) {
    this.explanation = explanation;
  }

  public String explanation() {
    return explanation;
  }

  /** Whether it is no answer to the request, which may be sent again as it is. */
  public boolean putsOff() {
    return switch (this) {
      case OVERLOADED,
          TOO_MANY_ACCOUNTS,
          MEMORY_FULL,
          HISTORY_FULL,
          OUT_OF_TURN,
          TOO_MANY_PROPOSALS,
          JUST_LISTED,
          GROUNDS_CHANGED,
          STILL_SOUGHT,
          ATTEMPT_UNDER_WAY,
          DRAINING,
          WITHHELD,
          FROZEN ->
          true;
      default -> false;
    };
  }

  /**
   * Whether the ledger remembers it, so that no copy of the request can act. An instruction's is
   * not needed if every copy must be refused anyway, but a pooled message's depends on the others.
   * Any other order has one answer for good.
   */
  public boolean usesUpReferenceOf(Order order) {
    return switch (this) {
      case REVOKED,
          FORBIDDEN,
          OUTSIDE_SUBTREE,
          UNCLEAR_REFERENCE,
          BAD_SECRET,
          SETTLED_OTHERWISE,
          HALF_FOUND ->
          false;
      case NOT_A_LEAF,
          UNDER_A_LEAF,
          OMNIBUS_ACCOUNT,
          ASSET_NOT_HELD_HERE,
          NOT_INTERNAL,
          TICKET_REQUIRED,
          INTERNAL_BY_NAME,
          TICKET_BY_NAME,
          TICKET_UNEXPECTED,
          TICKET_MISMATCH,
          OTHER_DAY,
          OTHER_TAKER,
          TAKER_UNNAMED,
          OWN_TICKET ->
          !(order instanceof Order.Settle) || Pooling.poolOf(order) != null;
      default -> !putsOff();
    };
  }
}
