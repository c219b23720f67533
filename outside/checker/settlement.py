"""Promises 1 and 2: both legs or neither, and in time."""

import math
from collections import Counter

from ..record import from_rfc3339
from .evidence import Cases, Evidence
from .failover import rounds_of_failovers
from .history import FINAL, Instruction

_RECONNECTING = 3.0
"""What the recorder may need to leave a silent replica, and resume its stream at another."""
ENOUGH_TIME = 15.0
_NEXT_TRY = 4.0
_CROWD = 50
_BOOKED = {"settled", "partly_settled", "irregular"}
_DESCENT, EXPIRY = 5.75, 6.75
_AHEAD, _BEHIND = 1.0, 4.0
"""The ladder's skew, and its allowance, since a follower's reading of its clock can reach the leader late."""


def both_or_neither(evidence: Evidence) -> Cases:
    """Both parties are told settled, or neither is"""
    for lead in evidence.by_key.values():
        if lead.path == "instructions" and lead.lead is lead and any(side.outcome for side in lead.sides):
            outcomes = [side.outcome for side in lead.sides]
            whole = outcomes in (["settled"] * 2, ["partly_settled"] * 2) or not _BOOKED & set(outcomes)
            yield None if whole else f"{lead} and {lead.other} ended {outcomes}"


def outcomes_stand(evidence: Evidence) -> Cases:
    """An outcome never changes, and nothing reopens"""
    for instruction in evidence.by_key.values():
        if instruction.sightings:
            told = instruction.told
            since = {status for asked, _, status in instruction.sightings if status in FINAL or asked > told}
            yield None if len(since) <= 1 else f"{instruction} was {sorted(since)}"


def told_by_deadline(evidence: Evidence) -> Cases:
    """Each party has its outcome by the deadline, unless the ledgers above it were out for over 3 s"""
    return in_time(evidence, evidence.accepted)


def told_while_leaders_fail_in_turn(evidence: Evidence) -> Cases:
    """So has a party whose trade was open while each leader above it was paused in turn"""
    rounds = [(steps[0].start, steps[-1].end) for steps in rounds_of_failovers(evidence)]
    deepest = evidence.network.longest_descent()[-1]
    below = (side for side in evidence.accepted if side.ledger == deepest)
    return in_time(evidence, [s for s in below if any(s.first_sent < end and start < s.told for start, end in rounds)])


def a_shared_deadline_is_kept(evidence: Evidence) -> Cases:
    """So has each of a crowd of sales that expire in one moment"""
    sharing = Counter(side.deadline for side in evidence.accepted if side.deadline < math.inf)
    return in_time(evidence, [side for side in evidence.accepted if sharing[side.deadline] >= _CROWD])


def in_time(evidence: Evidence, sides: list[Instruction]) -> Cases:
    for side in sides:
        if not _is_excused(evidence, side):
            booked = from_rfc3339(side.event["finished_at"]) - side.deadline if side.event else float("inf")
            heard = side.told - side.deadline
            yield (
                None
                if booked <= 0 and heard <= _RECONNECTING
                else f"{side} booked {booked:+.2f} s, heard {heard:+.2f} s"
            )


def _is_excused(evidence: Evidence, side: Instruction) -> bool:
    """Only outages since the last attempt could begin can make an outcome late."""
    above = evidence.network.relied_on(side.ledger)
    return evidence.outages.outlast_the_margins(above, side.deadline - EXPIRY, side.deadline + _RECONNECTING)


def told_after_an_outage(evidence: Evidence) -> Cases:
    """A party that an outage excused has its outcome as soon as the ledgers above it have been back for one descent"""
    for side in evidence.accepted:
        if _is_excused(evidence, side):
            above = evidence.network.relied_on(side.ledger)
            due = evidence.outages.calm_for(above, side.deadline, _DESCENT + _RECONNECTING)
            yield None if side.told <= due < math.inf else f"{side} heard {side.told - due:.1f} s after it was due"


def one_clock_moves_nothing(evidence: Evidence) -> Cases:
    """Each outcome is dated between its request and its telling, whatever any clock says"""
    for instruction in evidence.by_key.values():
        if instruction.event:
            sent, told = instruction.first_sent, instruction.told
            if not evidence.outages.touch({instruction.ledger}, sent, told):
                dated = from_rfc3339(instruction.event["finished_at"])
                yield (
                    None
                    if sent - _BEHIND <= dated <= told + _AHEAD
                    else f"{instruction} is dated {dated - sent:+.1f} s, and was told {told - sent:+.1f} s"
                )


def funded_trades_settle(evidence: Evidence) -> Cases:
    """A funded trade with 15 s in hand settles, unless a ledger on its route was out"""
    leads = (side for side in evidence.accepted if side.lead is side and side.other and not side.by_name)
    return settle_in_time(evidence, [lead for lead in leads if lead.purpose == "funded"])


def settle_in_time(evidence: Evidence, leads: list[Instruction]) -> Cases:
    for lead in leads:
        if seconds := had_time(evidence, lead.sides):
            yield None if lead.outcome == "settled" else f"{lead} had {seconds:.1f} s, and {lead.outcome}"


def had_time(evidence: Evidence, sides: list[Instruction], funded: float = 0) -> float | None:
    """The seconds that were left once all were ready, if those were enough and no ledger on the route was out."""
    route, deadline = route_of(evidence, sides), min(side.deadline for side in sides)
    ready = max(funded, *map(_ready, sides))
    for call in evidence.answered("resume"):
        if call.purpose == "resume" and call.ledger in route and call.sent - _NEXT_TRY < ready < call.done + _NEXT_TRY:
            ready = call.done + _NEXT_TRY
    calm = not evidence.outages.touch(route, min(side.first_sent for side in sides), deadline)
    return deadline - ready if calm and ready <= deadline - ENOUGH_TIME else None


def route_of(evidence: Evidence, sides: list[Instruction]) -> set[str]:
    return {ledger for side in sides for ledger in evidence.network.relied_on(side.ledger)}


def _ready(side: Instruction) -> float:
    if side.acceptance is None:
        return float("inf")
    times = [(side.last_change or side.acceptance).call.done]
    if "settlement_date" in side.request:
        times.append(from_rfc3339(side.request["settlement_date"]))
    if side.request.get("hold"):
        times.append(min((call.done for call in side.calls("release") if call.ok), default=float("inf")))
    return max(times)


def near_deadlines_refused(evidence: Evidence) -> Cases:
    """A deadline that cannot be met is refused"""
    for call in evidence.calls:
        if (
            call.purpose == "too-near"
            and call.definite
            and not evidence.outages.touch({call.ledger}, call.sent, call.done)
        ):
            yield None if call.error == "deadline_too_near" else f"{call}: {call.reply}"
