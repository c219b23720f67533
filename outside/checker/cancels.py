"""Cancels of trades by name: alone until they are matched, and then only by both sides."""

import math

from .allegements import news_has_crossed
from .evidence import Cases, Evidence
from .history import FINAL, Instruction
from .matching import is_alone
from .settlement import ENOUGH_TIME, route_of


def the_unmatched_cancel_alone(evidence: Evidence) -> Cases:
    """An instruction with no other side is cancelled at once, or when its lock ends, whoever else is down"""
    for side in evidence.named:
        for call in side.calls("cancel"):
            if call.ok and is_alone(evidence, side, call.done) and call.done < side.deadline - ENOUGH_TIME:
                status = call.reply["status"]
                bidding = status in ("locked", "overdue") and call.reply["cancel_requested"]
                ended = side.outcome == "cancelled" or not is_alone(evidence, side, side.told)
                yield None if status == "cancelled" or (bidding and ended) else f"{call}: {status}, then {side.outcome}"


def a_match_needs_both_to_cancel(evidence: Evidence) -> Cases:
    """Nothing is cancelled before its own side asks, nor once it is matched before the other does too"""
    for side in evidence.named:
        if side.outcome == "cancelled":
            askers = [side, side.other] if side.was_matched else [side]
            right = all(asker and _asked(asker) < side.told for asker in askers)
            yield None if right else f"{side} was cancelled, though it or {side.other} had not asked"


def both_sides_cancel_a_match(evidence: Evidence) -> Cases:
    """A held match is cancelled for both once both have asked, with 15 s in hand"""
    for lead in evidence.named:
        held = any(side.request.get("hold") and not side.calls("release") for side in lead.sides)
        if lead.lead is lead and lead.other and held and max(map(_granted, lead.sides)) < lead.deadline - ENOUGH_TIME:
            if not evidence.outages.touch(route_of(evidence, lead.sides), lead.first_sent, lead.deadline):
                outcomes = [side.outcome for side in lead.sides]
                yield None if set(outcomes) == {"cancelled"} else f"{lead} and {lead.other} ended {outcomes}"


def a_request_to_cancel_is_shown(evidence: Evidence) -> Cases:
    """The other side of a match sees a request to cancel within 15 s, and never one that was not made"""
    for side in evidence.named:
        for call in (call for call in side.controls if call.ok):
            if call.reply.get("counterparty_cancel_requested"):
                yield None if side.other and _asked(side.other) < call.done else f"{call} shows a request"
            elif side.other and call.reply["status"] not in FINAL and side.other.matched < _asked(side.other):
                if news_has_crossed(evidence, side.other, _granted(side.other), call):
                    yield f"{call} does not show the request of {side.other}"


def _asked(side: Instruction) -> float:
    return min((call.sent for call in side.calls("cancel")), default=math.inf)


def _granted(side: Instruction) -> float:
    return min((call.done for call in side.calls("cancel") if call.ok), default=math.inf)
