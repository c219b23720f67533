"""Ways to spoil what a record shows of keepers, wipes, power cuts, upgrades and rebuilds."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

from ..checker import disasters, loss
from ..checker.evidence import Check, Evidence
from ..record import Call, Json, to_rfc3339
from ..timeline import KEEPER_FAULTS, POWER_LOSS_ALL, REBUILT, UPGRADE, WIPED_ALL
from . import doctoring
from .doctoring import Doctor, retell

DOCTORS: list[tuple[Check, Doctor]] = []
LOSS_DOCTORS: list[tuple[Check, Doctor]] = []
caught_by = partial(doctoring.caught_by, into=DOCTORS)
caught_after_a_loss_by = partial(doctoring.caught_by, into=LOSS_DOCTORS)


def _make_late(record: Evidence, *what: str) -> None:
    for side in record.accepted:
        if "deadline" in side.request and any(s.start < side.first_sent < s.end for s in record.did(*what)):
            retell(record, side, finished_at=to_rfc3339(side.deadline + 1))


def _lose_an_outcome(record: Evidence, what: str) -> None:
    struck = {step.ledger for step in record.did(what)}
    for call in record.answered("events"):
        if call.ledger in struck:
            del call.reply["events"][:1]


def _say_always(record: Evidence, state: str) -> None:
    for call in record.answered("status"):
        call.reply["keeper"]["state"] = state


def _rebuilt_movements(record: Evidence) -> list[Json]:
    ledger = record.did(REBUILT)[0].ledger
    return next(call.reply["movements"] for call in record.closing("statement").values() if call.ledger == ledger)


@caught_by(disasters.a_keeper_is_not_needed)
def trades_wait_for_a_keeper(record: Evidence) -> None:
    _make_late(record, *KEEPER_FAULTS)


@caught_by(disasters.cover_is_told_truly)
def a_dead_keeper_is_said_to_cover(record: Evidence) -> None:
    _say_always(record, "covered")


@caught_by(disasters.cover_is_told_truly)
def cover_never_comes_back(record: Evidence) -> None:
    _say_always(record, "uncovered")


@caught_by(disasters.a_wipe_loses_nothing)
def a_wipe_loses_an_outcome(record: Evidence) -> None:
    _lose_an_outcome(record, WIPED_ALL)


@caught_by(disasters.a_power_loss_loses_nothing)
def a_power_cut_loses_an_outcome(record: Evidence) -> None:
    _lose_an_outcome(record, POWER_LOSS_ALL)


@caught_by(disasters.a_rebuild_finds_every_settlement)
def a_rebuild_misses_a_settlement(record: Evidence) -> None:
    _rebuilt_movements(record).pop()


@caught_by(disasters.a_rebuild_finds_every_settlement)
def a_rebuild_books_one_twice(record: Evidence) -> None:
    movements = _rebuilt_movements(record)
    movements.append(movements[-1])


@caught_by(disasters.an_upgrade_keeps_deadlines)
def an_upgrade_makes_trades_late(record: Evidence) -> None:
    _make_late(record, UPGRADE)


@caught_by(disasters.every_replica_is_upgraded)
def a_replica_keeps_the_old_rules(record: Evidence) -> None:
    asked = record.answered("upgrade")
    asked[-1].reply = asked[0].reply


def _looks_after_the_rebuild(record: Evidence) -> list[Call]:
    step = record.did(REBUILT)[0]
    looks = (call for side in record.accepted for call in side.controls if call.purpose == "look-up" and call.ok)
    return [call for call in looks if call.ledger == step.ledger and call.sent > step.end]


@caught_after_a_loss_by(loss.both_sides_end_alike, loss.nothing_acts_twice)
def a_settled_trade_comes_back_expired(record: Evidence) -> None:
    [call for call in _looks_after_the_rebuild(record) if call.reply["status"] == "settled"][-1].reply["status"] = (
        "expired"
    )


@caught_after_a_loss_by(loss.both_sides_end_alike)
def a_settled_trade_stays_unknown(record: Evidence) -> None:
    call = next(call for call in _looks_after_the_rebuild(record) if call.reply["status"] == "settled")
    record.calls.append(replace(call, sent=call.sent + 99, status=404, reply={"error": {"code": "unknown_reference"}}))


@caught_after_a_loss_by(loss.nothing_acts_twice)
def a_move_acts_twice(record: Evidence) -> None:
    """The books then hold more than the request says."""
    next(each for each in record.by_key.values() if each.path == "moves").request["amount"] = "0"


@caught_after_a_loss_by(loss.suspense_empties)
def a_leg_stays_in_suspense(record: Evidence) -> None:
    record.answered("suspense")[-1].reply["leg_count"] = 1


@caught_after_a_loss_by(loss.suspense_empties)
def the_rebuild_fails(record: Evidence) -> None:
    record.did("recover")[0].result = "exit 1"


@caught_after_a_loss_by(loss.nothing_goes_on_unasked)
def an_old_token_works(record: Evidence) -> None:
    next(call for call in record.calls if call.purpose == "revoked" and call.definite).status = 200


def _first(record: Evidence, purpose: str, is_wanted: Callable[[Call], bool] = lambda call: call.definite) -> Call:
    return next(call for call in record.calls if call.purpose == purpose and is_wanted(call))


def _condition_afterwards(record: Evidence, is_rebuilt: bool) -> Json:
    struck = {step.ledger for step in (record.did(REBUILT) if is_rebuilt else record.did(REBUILT, WIPED_ALL))}
    conditions = (call for call in record.answered("condition") if call.purpose == "rebuilt")
    return next(call.reply for call in conditions if (call.ledger in struck) == is_rebuilt)


@caught_after_a_loss_by(loss.nothing_goes_on_unasked)
def an_old_instruction_stays_open(record: Evidence) -> None:
    _first(record, "unclaimed", lambda call: call.ok).reply |= {"status": "pending", "waiting": {"cause": "other_side"}}


@caught_after_a_loss_by(loss.suspense_empties)
def a_ledger_is_resumed_that_was_not_drained(record: Evidence) -> None:
    record.did("closed")[0].result = "after its loss: {}"


@caught_after_a_loss_by(loss.only_a_loss_closes_a_ledger)
def the_rebuilt_ledger_comes_back_open(record: Evidence) -> None:
    _condition_afterwards(record, is_rebuilt=True)["draining"] = False


@caught_after_a_loss_by(loss.only_a_loss_closes_a_ledger)
def the_rebuilt_ledger_keeps_its_epoch(record: Evidence) -> None:
    del _condition_afterwards(record, is_rebuilt=True)["loss"]


@caught_after_a_loss_by(loss.only_a_loss_closes_a_ledger)
def a_ledger_that_lost_nothing_is_drained(record: Evidence) -> None:
    _condition_afterwards(record, is_rebuilt=False).update(draining=True, loss={"epoch": 1})


@caught_after_a_loss_by(loss.old_requests_never_act)
def an_old_request_is_judged_again(record: Evidence) -> None:
    _first(record, "again").reply["error"]["code"] = "insufficient_funds"


@caught_after_a_loss_by(loss.old_requests_never_act)
def an_old_request_is_not_sent_again(record: Evidence) -> None:
    record.calls[:] = [call for call in record.calls if call.purpose != "again" or call.path != "moves"]


@caught_after_a_loss_by(loss.old_requests_never_act, loss.nothing_acts_twice)
def a_refused_move_is_booked(record: Evidence) -> None:
    move = next(each for each in record.by_key.values() if each.copies[0].call.status == 422)
    move.controls[-1].status, move.controls[-1].reply = 200, {"status": "settled"}


@caught_after_a_loss_by(loss.claims_are_true)
def a_claim_misses_its_legs(record: Evidence) -> None:
    claim = _first(record, "claim", lambda call: call.status == 201)
    claim.status, claim.reply = 404, {"error": {"code": "not_found"}}


@caught_after_a_loss_by(loss.claims_are_true)
def a_claim_takes_what_never_settled(record: Evidence) -> None:
    claim = _first(record, "claim", lambda call: call.error == "not_found")
    claim.status, claim.reply = 201, {"status": "settled"}


@caught_after_a_loss_by(loss.a_lost_match_ends)
def a_survivor_stays_matched(record: Evidence) -> None:
    looks = (call.reply for call in record.calls if call.purpose == "survivor" and call.ok)
    for look in looks:
        if look["status"] == "cancelled" and look.get("matching") == "matched":
            look["status"] = "pending"


@caught_after_a_loss_by(loss.new_instructions_settle)
def a_new_trade_waits_for_the_operator(record: Evidence) -> None:
    side = next(each for each in record.accepted if each.purpose == "anew")
    side.controls[-1].reply["status"] = "held"
