"""Trades by name that have a date and no deadline, through the one cut-off and the one opening of a run."""

import math
from collections import defaultdict
from collections.abc import Iterator
from datetime import date, timedelta
from typing import NamedTuple

from ..record import from_rfc3339
from .evidence import Cases, Evidence
from .history import FINAL, Instruction
from .settlement import ENOUGH_TIME, route_of

_SKEW = 1.0
_AFTER_AN_OUTAGE = 60.0
"""With no deadline to miss, a trade must settle in the end. Notes are sent again within 30 s."""
_OWN = ("own_securities", "own_cash", "hold", "late_instruction")


class _Night(NamedTuple):
    cut_off: float
    opening: float


def fails_are_tried_again(evidence: Evidence) -> Cases:
    """A trade that misses its cut-off stays open, does not settle overnight, and settles next day once it is ready"""
    for side, night in _recycled(evidence):
        if side.outcome != "settled" or not side.event:
            yield f"{side} was {side.outcome}"
            continue
        ready, route = max(_ready(evidence, each)[1] for each in side.sides), route_of(evidence, side.sides)
        start = ready if ready < night.cut_off - ENOUGH_TIME else max(ready, night.opening)
        due = start + ENOUGH_TIME
        if evidence.outages.touch(route, min(each.first_sent for each in side.sides), due):
            due = evidence.outages.calm_for(route, max(start, night.opening), _AFTER_AN_OUTAGE)
        missed = any(_ready(evidence, each)[0] > night.cut_off for each in side.sides)
        booked = from_rfc3339(side.event["finished_at"])
        right = booked <= due and not (missed and side.told < night.opening - _SKEW)
        yield None if right else f"{side} was ready at {ready:.1f} and settled at {booked:.1f}, around {night}"


def fails_are_listed(evidence: Evidence) -> Cases:
    """Each missed cut-off is one row of fails at every replica, with this side's own cause and never the other's"""
    rows = defaultdict(list)
    for (ledger, replica), call in evidence.closing("fails").items():
        for row in call.reply["fails"]:
            rows[(ledger, row["client"], row["reference"]), replica].append(row)
    for side, night in _recycled(evidence):
        causes, day = _causes(evidence, side, night), side.request["settlement_date"]
        possible = [[(day, cause, cause in _OWN)] if cause else [] for cause in causes]
        listed = [[(r["date"], r["cause"], r["own"]) for r in rows.pop((side.key, n), [])] for n in evidence.replicas]
        right = listed[0] in possible and all(each == listed[0] for each in listed)
        yield None if right else f"{side} has {listed}, where its cause was among {causes}"
    yield from (f"{key} had no cut-off to miss: {found}" for key, found in rows.items())


def a_fail_is_shown(evidence: Evidence) -> Cases:
    """After its cut-off, a look-up gives the day that was missed, why, and the next day"""
    for side, night in _recycled(evidence):
        day = side.request["settlement_date"]
        for call in side.calls("look-up"):
            if call.ok and call.reply["status"] not in FINAL and call.sent > night.cut_off + _SKEW:
                if not evidence.outages.touch({side.ledger}, night.cut_off, call.done):
                    shown, next_day = call.reply.get("business_day", {}), date.fromisoformat(day) + timedelta(days=1)
                    right = (shown.get("failed_on"), shown.get("date")) == (day, str(next_day))
                    right &= shown.get("fail_cause") in _causes(evidence, side, night)
                    yield None if right else f"{call}: {shown}"


def _recycled(evidence: Evidence) -> Iterator[tuple[Instruction, _Night]]:
    for call in evidence.answered("calendar"):
        if call.purpose == "calendar":
            night = _Night(from_rfc3339(call.reply["cut_off_at"]), from_rfc3339(call.reply["opens_at"]) + 86_400)
            yield from ((side, night) for side in evidence.named if side.purpose == "recycled")


def _ready(evidence: Evidence, side: Instruction) -> tuple[float, float]:
    """When the last thing that it needed was first sent, and when that was acknowledged."""
    calls = [copy.call for copy in side.copies]
    if side.request.get("hold"):
        calls = side.calls("release")
    elif _was_short(side):
        calls = [call for call in evidence.by_path["moves"] if call.body["to"] == side.request["cash_account"]]
    return min((c.sent for c in calls), default=math.inf), min((c.done for c in calls if c.ok), default=math.inf)


def _was_short(side: Instruction) -> bool:
    return "-empty" in side.request["cash_account"]


def _causes(evidence: Evidence, side: Instruction, night: _Night) -> set[str | None]:
    """None stands for no fail. There is one cause, unless an outage may have kept the two from matching in time."""
    if side.first_sent > night.cut_off:
        return {"late_instruction"}
    cause: str | None = None
    if side.request.get("hold"):
        cause = "hold"
    elif _was_short(side):
        cause = "own_securities" if side.request["side"] == "deliver" else "own_cash"
    elif not side.other or side.other.first_sent > night.cut_off:
        cause = "unmatched"
    elif _ready(evidence, side.other)[0] > night.cut_off:
        cause = "other_side"
    late = [s for s in side.sides if not s.acceptance or s.acceptance.call.done > night.cut_off - ENOUGH_TIME]
    began = min(each.first_sent for each in side.sides)
    if late or evidence.outages.touch(route_of(evidence, side.sides), began, night.cut_off):
        return {cause, cause or "other_side", "unmatched", *("late_instruction" for s in late if s is side)}
    return {cause}
