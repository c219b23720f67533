"""Ways to spoil what a record shows of keepers, wipes, power cuts, upgrades and rebuilds."""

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
    looks = (call for call in record.calls if call.purpose == "look-up" and call.ok)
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


@caught_after_a_loss_by(loss.nothing_goes_on_unasked)
def an_open_instruction_is_not_held(record: Evidence) -> None:
    for call in _looks_after_the_rebuild(record):
        call.reply["held"] = False
