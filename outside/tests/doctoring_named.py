"""Ways to spoil what a record shows of trades by name, their cancels and their fails."""

from collections.abc import Callable
from functools import partial

from ..checker import allegements, cancels, conservation, fails, matching, privacy, settlement
from ..checker.evidence import Check, Evidence
from ..checker.history import Instruction
from ..network import card, decimal, units
from ..record import Call, Json, from_rfc3339, to_rfc3339
from . import doctoring
from .doctoring import Doctor, retell

DOCTORS: list[tuple[Check, Doctor]] = []
caught_by = partial(doctoring.caught_by, into=DOCTORS)


def _side(record: Evidence, wanted: Callable[[Instruction], object]) -> Instruction:
    return next(filter(wanted, record.named))


def _buyer(record: Evidence) -> Instruction:
    return _side(record, lambda s: s.outcome == "settled" and s.lead is not s and {"isin", "amount"} <= set(s.request))


def _look_ups(record: Evidence, field: str) -> list[Call]:
    return [call for side in record.named for call in side.calls("look-up") if call.ok and call.reply.get(field)]


def _page(record: Evidence) -> Call:
    return next(call for call in record.answered("allegements") if call.reply["allegements"])


def _bring_forward(calls: list[Call]) -> None:
    for call in calls:
        call.sent, call.done = call.sent - 15, call.done - 15


def _fails(record: Evidence) -> list[Json]:
    return [row for call in record.answered("fails") for row in call.reply["fails"]]


@caught_by(matching.only_the_party_named, matching.matches_are_real)
def it_settles_with_a_party_that_it_did_not_name(record: Evidence) -> None:
    _buyer(record).request["counterparty"] = card("nobody")


@caught_by(matching.only_the_party_named)
def amounts_are_a_cent_past_the_tolerance(record: Evidence) -> None:
    buyer = _buyer(record)
    buyer.request["amount"] = decimal("USD", units(buyer.lead.request["amount"]) + 201)


@caught_by(matching.only_the_party_named)
def common_ids_differ(record: Evidence) -> None:
    for side in _buyer(record).sides:
        side.request["common_id"] = side.ledger


@caught_by(matching.only_the_party_named)
def the_terms_from_before_an_amendment_settle(record: Evidence) -> None:
    side = _side(record, lambda s: s.amendment and s.outcome == "settled")
    first, last = dict(side.copies[0].request), dict(side.request)
    del last["amendment"]
    side.request.update(first)
    side.copies[0].request.update(last)


@caught_by(matching.only_the_party_named, matching.matches_are_real, settlement.both_or_neither)
def two_twins_settle_with_one(record: Evidence) -> None:
    spare = _side(record, lambda side: side.purpose == "twin" and not side.other)
    retell(record, spare, status="settled", matching="matched")


@caught_by(matching.matches_are_real)
def a_match_is_undone(record: Evidence) -> None:
    retell(record, _side(record, lambda side: side.matched < side.told), matching="unmatched")


@caught_by(matching.equal_trades_match_one_for_one)
def equal_trades_pass_each_other_by(record: Evidence) -> None:
    record.steps.clear()
    for side in _side(record, lambda side: side.purpose == "twin" and side.outcome == "settled").sides:
        retell(record, side, status="expired")


@caught_by(matching.named_trades_settle)
def an_amended_trade_expires(record: Evidence) -> None:
    record.steps.clear()
    for side in _side(record, lambda side: side.amendment and side.outcome == "settled").sides:
        retell(record, side, status="expired")


@caught_by(conservation.postings_match_outcomes)
def the_buyers_amount_is_booked(record: Evidence) -> None:
    seller = _buyer(record).lead
    seller.request["amount"] = decimal("USD", units(seller.request["amount"]) + 1)


@caught_by(settlement.told_by_deadline)
def the_later_deadline_binds(record: Evidence) -> None:
    record.steps.clear()
    side = _side(record, lambda s: "deadline" in s.request and from_rfc3339(s.request["deadline"]) > s.deadline + 5)
    retell(record, side, finished_at=to_rfc3339(side.deadline + 1))


@caught_by(matching.the_sellers_amount_is_shown)
def another_amount_is_shown(record: Evidence) -> None:
    _look_ups(record, "matched_amount")[0].reply["matched_amount"] = "0.01"


@caught_by(matching.only_the_unmatched_are_amended)
def a_match_is_amended(record: Evidence) -> None:
    side = _side(record, lambda s: s.copies[-1].error == "already_matched" and s.matched < s.copies[-1].call.sent)
    side.copies[-1].call.status, side.copies[-1].call.reply = 200, {"status": "held"}


@caught_by(matching.only_the_unmatched_are_amended)
def a_mismatch_cannot_be_amended(record: Evidence) -> None:
    call = _side(record, lambda side: side.amendment and side.outcome == "settled").amendment.call
    call.status, call.reply = 409, {"error": {"code": "already_matched"}}


@caught_by(allegements.allegements_are_true)
def an_allegement_has_another_amount(record: Evidence) -> None:
    _page(record).reply["allegements"][0]["amount"] = "0.01"


@caught_by(allegements.allegements_are_true, privacy.replies_keep_secrets)
def a_custodian_sees_an_allegement(record: Evidence) -> None:
    _page(record).ledger = "heron-custody"


@caught_by(allegements.allegements_are_true)
def an_allegement_stays_for_ever(record: Evidence) -> None:
    page = _page(record)
    record.closing("allegements")[page.ledger, 0].reply = page.reply


@caught_by(allegements.the_unmatched_are_alleged)
def nothing_is_alleged(record: Evidence) -> None:
    for call in record.answered("allegements"):
        call.reply["allegements"].clear()


@caught_by(allegements.near_misses_are_true)
def a_near_miss_misstates_their_value(record: Evidence) -> None:
    _look_ups(record, "near_miss")[0].reply["near_miss"]["differences"][0]["theirs"] = "0.01"


@caught_by(allegements.near_misses_are_true)
def no_near_miss_shows(record: Evidence) -> None:
    record.steps.clear()
    for call in _look_ups(record, "near_miss"):
        del call.reply["near_miss"]
    _bring_forward([call for call in record.calls if call.purpose == "funded"])


@caught_by(cancels.the_unmatched_cancel_alone)
def a_lone_cancel_waits(record: Evidence) -> None:
    side = _side(record, lambda side: side.outcome == "cancelled" and not side.other)
    side.calls("cancel")[-1].reply["status"] = "pending"


@caught_by(cancels.a_match_needs_both_to_cancel)
def one_side_cancels_a_match(record: Evidence) -> None:
    for call in _side(record, lambda side: side.outcome == "cancelled" and side.was_matched).other.calls("cancel"):
        record.calls.remove(call)
    retell(record, _side(record, lambda s: s.outcome == "cancelled" and s.was_matched).other, status="expired")


@caught_by(cancels.both_sides_cancel_a_match)
def a_match_outlives_both_cancels(record: Evidence) -> None:
    for side in record.named:
        if side.outcome == "cancelled" and side.request.get("hold"):
            retell(record, side, status="expired")


@caught_by(cancels.a_request_to_cancel_is_shown)
def a_request_is_shown_that_nobody_made(record: Evidence) -> None:
    _look_ups(record, "near_miss")[0].reply["counterparty_cancel_requested"] = True


@caught_by(cancels.a_request_to_cancel_is_shown)
def a_request_is_never_shown(record: Evidence) -> None:
    record.steps.clear()
    _look_ups(record, "counterparty_cancel_requested")[0].reply["counterparty_cancel_requested"] = False
    askers = [side for side in record.named if side.other and side.copies[-1].error == "already_matched"]
    _bring_forward([call for side in askers for call in side.controls])


@caught_by(fails.fails_are_tried_again)
def a_fail_expires(record: Evidence) -> None:
    retell(record, _side(record, lambda side: side.purpose == "recycled"), status="expired")


@caught_by(fails.fails_are_tried_again)
def a_fail_settles_overnight(record: Evidence) -> None:
    day = record.answered("calendar")[-1].reply
    day["opens_at"] = to_rfc3339(from_rfc3339(day["opens_at"]) + 60)


@caught_by(fails.fails_are_tried_again)
def a_fail_is_tried_only_long_after_the_opening(record: Evidence) -> None:
    record.steps.clear()
    side = _side(record, lambda side: side.purpose == "recycled" and side.request.get("hold"))
    retell(record, side, finished_at=to_rfc3339(side.told + 16))


@caught_by(fails.fails_are_listed)
def a_fail_gives_the_other_sides_reason(record: Evidence) -> None:
    for row in _fails(record):
        if row["cause"] == "other_side":
            row["cause"] = "hold"


@caught_by(fails.fails_are_listed)
def one_replica_lacks_a_fail(record: Evidence) -> None:
    next(c for c in record.answered("fails") if c.replica == 1 and c.reply["fails"]).reply["fails"].pop()


@caught_by(fails.a_fail_is_shown)
def the_day_does_not_turn(record: Evidence) -> None:
    for call in _look_ups(record, "business_day"):
        call.reply["business_day"]["date"] = call.reply["business_day"].get("failed_on")
