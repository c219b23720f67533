"""Ways to spoil what a record shows of the staged faults: failovers, look-ups and heartbeats."""

from functools import partial

from ..checker import failover, heartbeats, lookups, settlement
from ..checker.evidence import Check, Evidence
from ..checker.history import Instruction
from ..record import Call, to_rfc3339
from ..timeline import EVERY_LINK_CUT
from . import doctoring
from .doctoring import Doctor, retell

DOCTORS: list[tuple[Check, Doctor]] = []
caught_by = partial(doctoring.caught_by, into=DOCTORS)


def _look_ups(record: Evidence) -> list[tuple[Instruction, Call]]:
    return [(side, call) for side in record.accepted for call in side.calls("look-up") if call.ok]


def _with_a_leg_to_come(record: Evidence) -> list[tuple[Instruction, Call]]:
    return [(side, call) for side, call in _look_ups(record) if "leg_to_come" in call.reply.get("waiting", {})]


def _before_its_own_event(record: Evidence) -> tuple[Instruction, Call]:
    return next(
        (side, call)
        for side, call in _look_ups(record)
        if side.other and side.other.outcome == "settled" and side.other.told < call.sent < side.told and not call.query
    )


@caught_by(failover.failovers_fit_the_ladder)
def one_failover_is_slow(record: Evidence) -> None:
    for place, step in enumerate(failover.rounds_of_failovers(record)[0]):
        step.end = step.start + (0.1 if place else 1.6)


@caught_by(failover.failovers_fit_the_ladder)
def every_failover_takes_half_a_second(record: Evidence) -> None:
    for step in failover.rounds_of_failovers(record)[0]:
        step.end = step.start + 0.5


@caught_by(failover.failovers_fit_the_ladder)
def a_failover_fails_a_write(record: Evidence) -> None:
    failover.rounds_of_failovers(record)[0][0].result = "unavailable"


@caught_by(settlement.told_while_leaders_fail_in_turn)
def booked_late_behind_the_failovers(record: Evidence) -> None:
    steps = failover.rounds_of_failovers(record)[0]
    record.steps[:] = steps
    side = next(s for s in record.accepted if s.ledger == steps[-1].ledger and s.first_sent < steps[-1].start < s.told)
    retell(record, side, finished_at=to_rfc3339(side.deadline + 0.01))


@caught_by(settlement.a_shared_deadline_is_kept)
def one_of_a_crowd_expires_late(record: Evidence) -> None:
    record.steps.clear()
    deadlines = [side.deadline for side in record.accepted]
    side = max(record.accepted, key=lambda side: deadlines.count(side.deadline))
    retell(record, side, finished_at=to_rfc3339(side.deadline + 0.01))


@caught_by(lookups.look_ups_are_fresh)
def a_look_up_says_locked_after_the_other_was_told(record: Evidence) -> None:
    _before_its_own_event(record)[1].reply |= {"status": "locked", "waiting": {"cause": "network"}}


@caught_by(lookups.look_ups_are_fresh)
def an_overdue_look_up_does_not_say_that_it_is_decided(record: Evidence) -> None:
    _before_its_own_event(record)[1].reply |= {"status": "overdue", "waiting": {"cause": "network"}}


@caught_by(lookups.look_ups_are_fresh)
def a_settled_trade_is_called_overdue(record: Evidence) -> None:
    _before_its_own_event(record)[1].reply |= {"status": "overdue", "waiting": {"cause": "network", "leg_to_come": "cash"}}


@caught_by(lookups.look_ups_are_fresh)
def a_look_up_does_not_wait_for_the_leg_to_come(record: Evidence) -> None:
    _, call = _before_its_own_event(record)
    call.done = call.sent + 0.9
    call.reply |= {"status": "locked", "waiting": {"cause": "network", "leg_to_come": "cash"}}


@caught_by(lookups.look_ups_are_fresh)
def a_look_up_waits_and_then_says_locked(record: Evidence) -> None:
    _, call = _before_its_own_event(record)
    call.done = call.sent + 1.1
    call.reply |= {"status": "locked", "waiting": {"cause": "network", "leg_to_come": "cash"}}


@caught_by(lookups.look_ups_are_fresh)
def a_look_up_waits_and_does_not_say_that_it_is_decided(record: Evidence) -> None:
    _, call = _before_its_own_event(record)
    call.done = call.sent + 1.1
    call.reply |= {"status": "locked", "waiting": {"cause": "network"}}


@caught_by(lookups.look_ups_are_fresh)
def a_look_up_names_a_leg_to_come_and_has_no_lock(record: Evidence) -> None:
    _, call = _before_its_own_event(record)
    call.done = call.sent + 1.1
    call.reply |= {"status": "pending", "waiting": {"cause": "network", "leg_to_come": "cash"}}


@caught_by(lookups.listings_are_fresh)
def a_listing_keeps_a_settled_trade(record: Evidence) -> None:
    side, _ = _before_its_own_event(record)
    listings = (c for c in record.answered("instructions") if c.purpose == "listing" and c.ledger == side.ledger)
    row = {"client": side.key[1], "reference": side.key[2], "status": "locked"}
    next(call for call in listings if call.sent > side.told).reply["instructions"].append(row)


@caught_by(lookups.look_ups_are_marked)
def a_look_up_as_it_stands_is_not_marked(record: Evidence) -> None:
    del next(call for _, call in _look_ups(record) if call.query).reply["consistency"]


@caught_by(lookups.as_it_stands_needs_no_parent)
def a_look_up_as_it_stands_waits_for_a_parent(record: Evidence) -> None:
    call = next(call for _, call in _look_ups(record) if call.query and record.while_alone(call))
    call.status, call.reply = 503, {"error": {"code": "not_fresh"}}


@caught_by(lookups.as_it_stands_needs_no_parent)
def a_look_up_as_it_stands_is_turned_away_after_the_cut(record: Evidence) -> None:
    call = next(call for _, call in _look_ups(record) if call.query and record.while_alone(call))
    for step in record.steps:
        step.end = min(step.end, call.sent - 1) if step.what == EVERY_LINK_CUT else step.end
    call.status, call.reply = 429, {"error": {"code": "overloaded"}}


@caught_by(lookups.a_leg_to_come_comes)
def a_decided_trade_expires(record: Evidence) -> None:
    for side in _with_a_leg_to_come(record)[0][0].sides:
        retell(record, side, status="expired")


@caught_by(lookups.a_leg_to_come_comes)
def the_booked_leg_is_named(record: Evidence) -> None:
    for _, call in _with_a_leg_to_come(record):
        waiting = call.reply["waiting"]
        waiting["leg_to_come"] = "cash" if waiting["leg_to_come"] == "securities" else "securities"


@caught_by(lookups.a_booked_leg_is_told)
def no_leg_to_come_is_named(record: Evidence) -> None:
    for _, call in _with_a_leg_to_come(record):
        del call.reply["waiting"]["leg_to_come"]


@caught_by(lookups.a_booked_leg_is_told)
def a_decided_trade_needs_its_parent(record: Evidence) -> None:
    for _, call in _with_a_leg_to_come(record):
        call.status, call.reply = 503, {"error": {"code": "not_fresh"}}


@caught_by(heartbeats.only_on_request)
def a_heartbeat_goes_through_a_proxy(record: Evidence) -> None:
    next(call for call in record.calls if call.asked == "one" and call.ok).heartbeats = 1


@caught_by(heartbeats.a_waiting_replica_is_heard)
def heartbeats_are_too_few(record: Evidence) -> None:
    for call in record.calls:
        call.heartbeats = min(call.heartbeats, 2)
