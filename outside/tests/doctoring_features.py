"""Ways to spoil the record of a run with parts, reallocations, ISO 20022, changes and `leave`."""

from dataclasses import replace

from ..checker import changes, conservation, conversation, iso, leaving, parts, reallocations, settlement
from ..checker.evidence import Check, Evidence
from ..checker.history import Instruction, outcomes
from ..network import LEAVER, SUCCESSOR, decimal, marker, units
from ..record import Call, Json
from .doctoring import Doctor, caught_by, retell

DOCTORS: list[tuple[Check, Doctor]] = []
LEAVE_DOCTORS: list[tuple[Check, Doctor]] = []


def _with_a_rest(record: Evidence) -> Instruction:
    sellers = (side for side in record.named if side.request["side"] == "deliver" and side.purpose == "in-parts")
    return next(side for side in sellers if side.outcome == "partly_settled" and len(side.parts) > 1)


def _told_parts(record: Evidence, side: Instruction) -> list[Json]:
    events = outcomes(record.calls, record.events)
    return [e.outcome["parts"] for e in events if (e.ledger, e.client, e.outcome["reference"]) == side.key]


def _movements(record: Evidence, side: Instruction) -> list[Json]:
    return [posting.movement for posting in record.postings[side.ledger] if posting.cause is side]


def _message(record: Evidence, purpose: str, holding: str) -> Call:
    return next(call for call in record.answered("messages") if call.purpose == purpose and holding in call.reply)


def _in_iso(record: Evidence, purpose: str) -> Instruction:
    sides = (side for side in record.accepted if side.copies[0].call.path == "messages")
    return next(side for side in sides if side.purpose == purpose and side.outcome == "settled")


def _closing_page(record: Evidence, holding: str) -> list[Json]:
    pages = (call.reply["changes"] for call in record.answered("changes") if call.purpose == "closing")
    return next(page for page in pages if holding in str(page))


@caught_by(settlement.both_or_neither, parts.both_are_told_the_same_parts, conservation.final_balances, into=DOCTORS)
def the_buyer_of_some_parts_expires(record: Evidence) -> None:
    retell(record, _with_a_rest(record).sides[1], status="expired")


@caught_by(parts.both_are_told_the_same_parts, conservation.postings_match_outcomes, into=DOCTORS)
def a_part_has_one_leg(record: Evidence) -> None:
    _movements(record, _with_a_rest(record))[0]["amount"] = "0"


@caught_by(parts.parts_have_the_agreed_size, into=DOCTORS)
def a_part_is_rounded_up(record: Evidence) -> None:
    for told in _told_parts(record, _with_a_rest(record)):
        told["settled"][0]["amount"] = decimal("USD", units(told["settled"][0]["amount"]) + 1)


@caught_by(parts.funded_parts_settle, into=DOCTORS)
def a_covered_part_is_left(record: Evidence) -> None:
    for told in _told_parts(record, _with_a_rest(record)):
        told["settled_quantity"] = told["settled"][0]["quantity"]


@caught_by(parts.a_buyer_pays_for_what_it_can, into=DOCTORS)
def a_buyer_takes_too_few(record: Evidence) -> None:
    buyer = next(s for s in record.named if s.purpose == "buyer-in-parts" and s.lead is not s and s.parts)
    retell(record, buyer, status="expired")


@caught_by(parts.parts_need_both_sides, into=DOCTORS)
def a_whole_trade_goes_in_parts(record: Evidence) -> None:
    for side in next(side for side in record.named if side.purpose == "stays-whole").sides:
        retell(record, side, status="partly_settled")


@caught_by(reallocations.a_reallocation_funds_a_trade, into=DOCTORS)
def reallocated_trades_expire(record: Evidence) -> None:
    for side in [side for side in record.accepted if side.purpose == "rescued"]:
        retell(record, side, status="expired")


@caught_by(reallocations.the_last_accounts_are_booked, conservation.postings_match_outcomes, into=DOCTORS)
def a_late_copy_undoes_a_reallocation(record: Evidence) -> None:
    side = next(side for side in record.accepted if side.request.get("reallocation") == 2 and side.has_booked)
    for movement in _movements(record, side):
        movement["account"] = side.copies[0].request["cash_account"]


@caught_by(conversation.pools_settle_as_one, into=DOCTORS)
def a_pool_expires(record: Evidence) -> None:
    retell(record, _in_iso(record, "funded"), status="expired")


@caught_by(conversation.an_incomplete_pool_stays_inside, into=DOCTORS)
def half_a_pool_is_matched(record: Evidence) -> None:
    retell(record, next(side for side in record.named if side.purpose == "absent"), matching="matched")


@caught_by(conversation.an_incomplete_pool_stays_inside, into=DOCTORS)
def a_waiting_message_is_booked(record: Evidence) -> None:
    reference = iso.text(iso.sent(_message(record, "incomplete", "PdgPrcg")), "TxId")
    _movements(record, _in_iso(record, "funded"))[0]["reference"] = reference


@caught_by(conversation.a_late_release_lifts_no_hold, into=DOCTORS)
def a_late_release_is_completed(record: Evidence) -> None:
    call = _message(record, "late-release", "Rjctd")
    call.reply = call.reply.replace("Rjctd", "Cmpltd")


@caught_by(conversation.a_late_release_lifts_no_hold, into=DOCTORS)
def it_settles_before_its_release(record: Evidence) -> None:
    for call in _in_iso(record, "held").calls("release"):
        call.sent += 60


@caught_by(conversation.released_trades_settle, into=DOCTORS)
def a_released_trade_expires(record: Evidence) -> None:
    retell(record, _in_iso(record, "held"), status="expired")


@caught_by(conversation.cancels_are_answered_truly, into=DOCTORS)
def a_settled_trade_is_said_to_be_cancelled(record: Evidence) -> None:
    call = _message(record, "cancel", "DSET")
    call.reply = call.reply.replace("Dnd", "Canc")


@caught_by(conversation.queries_are_fresh, into=DOCTORS)
def a_query_misses_a_settlement(record: Evidence) -> None:
    call = _message(record, "query", ">SETT<")
    call.reply = call.reply.replace(">SETT<", ">OPEN<")


@caught_by(conversation.confirmations_are_true, into=DOCTORS)
def a_confirmation_is_missing(record: Evidence) -> None:
    call = next(c for c in record.calls if c.purpose == "confirmation" and c.ok and c.reply.count("<Document") > 1)
    call.reply = call.reply.replace("SctiesSttlmTxConf", "Other", 2)


@caught_by(changes.changes_have_no_gaps, into=DOCTORS)
def a_change_is_skipped(record: Evidence) -> None:
    del _closing_page(record, "outcome")[1]


@caught_by(changes.changes_have_no_gaps, into=DOCTORS)
def one_replica_has_another_change(record: Evidence) -> None:
    _closing_page(record, "outcome")[0]["at"] = "2026-01-01T00:00:00Z"


@caught_by(changes.every_change_is_told, into=DOCTORS)
def a_part_gives_no_change(record: Evidence) -> None:
    for call in record.answered("changes"):
        for change in call.reply["changes"]:
            if "parts" in change.get("instruction", {}):
                del change["instruction"]["parts"]["settled"][:1]


@caught_by(changes.every_change_is_told, into=DOCTORS)
def an_outcome_is_told_twice(record: Evidence) -> None:
    page = _closing_page(record, "partly_settled")
    page.append(next(change for change in page if "partly_settled" in str(change)))


@caught_by(leaving.only_the_successor_learns_the_accounts, into=DOCTORS)
def the_old_custodian_learns_an_account(record: Evidence) -> None:
    parent = record.network.parents[LEAVER, "securities"]
    next(scan for scan in record.scans if scan.ledger == parent).in_memory.append(marker(LEAVER))


@caught_by(leaving.leaving_succeeds, into=LEAVE_DOCTORS)
def a_full_omnibus_is_closed(record: Evidence) -> None:
    record.did("close-too-soon")[0].result = "exit 0"


@caught_by(leaving.every_position_arrives, into=LEAVE_DOCTORS)
def a_position_is_lost(record: Evidence) -> None:
    read = next(c for c in record.answered("balances") if (c.purpose, c.ledger) == ("after", SUCCESSOR))
    moved = (row["holdings"] for row in read.reply["accounts"] if row["leaf"] and marker(LEAVER) in row["account"])
    next(filter(None, moved)).pop()


@caught_by(leaving.every_position_arrives, into=LEAVE_DOCTORS)
def the_old_ledger_keeps_its_positions(record: Evidence) -> None:
    read = next(call for call in record.answered("balances") if call.ledger == LEAVER)
    record.calls.append(replace(read, purpose="after"))


@caught_by(leaving.parents_see_only_totals, into=LEAVE_DOCTORS)
def a_total_goes_in_two_halves(record: Evidence) -> None:
    movements = next(call.reply["movements"] for call in record.answered("statement") if call.reply["movements"])
    first = next(movement for movement in movements if movement["account"] in (f"@{LEAVER}", f"@{SUCCESSOR}"))
    first["amount"] = str(units(first["amount"]) // 2)
    movements.append(first)
