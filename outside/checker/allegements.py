"""What a ledger shows of instructions that name it and have not matched."""

from collections import defaultdict

from ..network import card
from ..record import Call, Json, from_rfc3339
from .evidence import Cases, Evidence
from .history import Copy, Instruction
from .matching import is_alone, names
from .settlement import ENOUGH_TIME, EXPIRY
from .terms import family


def allegements_are_true(evidence: Evidence) -> Cases:
    """An allegement has the terms of an instruction that names this ledger, and goes within 15 s of its end"""
    for call in evidence.answered("allegements"):
        for row in call.reply["allegements"]:
            behind = [side for side in evidence.families.get(family(row), []) if _alleges(side, call, row)]
            if not behind:
                yield f"{call} lists {row}, which nobody instructed"
            else:
                stale = all(news_has_crossed(evidence, side, side.told, call) for side in behind)
                yield f"{call} still lists {behind[0]}, which was {behind[0].outcome}" if stale else None


def the_unmatched_are_alleged(evidence: Evidence) -> Cases:
    """An instruction that has had no other side for 15 s is among the allegements of the party that it names"""
    pages = defaultdict(list)
    for call in evidence.answered("allegements"):
        if "next" not in call.reply:
            pages[card(call.ledger)].append(call)
    for side in evidence.named:
        if side.acceptance and side.told > (taken := side.acceptance.call.done) + ENOUGH_TIME:
            for call in pages[side.request["counterparty"]]:
                if taken < call.sent and _waits(evidence, side, call) and news_has_crossed(evidence, side, taken, call):
                    listed = any(_alleges(side, call, row) for row in call.reply["allegements"])
                    yield None if listed else f"{call} lacks {side}, taken {call.sent - taken:.1f} s before"


def near_misses_are_true(evidence: Evidence) -> Cases:
    """A near miss gives both sides' real values, and shows within 15 s where one term keeps two instructions apart"""
    offers: dict[tuple[str, str], list[Copy]] = defaultdict(list)
    for side in evidence.named:
        offers[card(side.ledger), side.request["counterparty"]] += side.copies
    for side in evidence.named:
        for call in (call for call in side.calls("look-up") if call.ok):
            if differences := call.reply.get("near_miss", {}).get("differences"):
                theirs = offers[side.request["counterparty"], card(side.ledger)]
                right = all(
                    any(copy.call.sent < call.done and _has(copy.request, differences, whose) for copy in copies)
                    for whose, copies in (("ours", side.copies), ("theirs", theirs))
                )
                yield None if right else f"{call} shows {differences}"
            elif call.client == "operator" and any(_misses(evidence, side, o, call) for o in evidence.kin(side)):
                yield f"{call} shows no near miss"


def news_has_crossed(evidence: Evidence, sender: Instruction, since: float, call: Call) -> bool:
    """Whether the call came 15 s later, with no outage between the two ledgers meanwhile."""
    route = evidence.network.relied_on(sender.ledger) | evidence.network.relied_on(call.ledger)
    return (
        since + ENOUGH_TIME < call.sent
        and evidence.at_a_sound_replica(call)
        and (call.purpose == "closing" or not evidence.outages.touch(route, since, call.done))
    )


def _misses(evidence: Evidence, side: Instruction, other: Instruction, call: Call) -> bool:
    if not (side.acceptance and other.acceptance and names(side, other.ledger) and names(other, side.ledger)):
        return False
    taken = max(side.acceptance.call.done, other.acceptance.call.done)
    return all(_waits(evidence, s, call) for s in (side, other)) and news_has_crossed(evidence, other, taken, call)


def _waits(evidence: Evidence, side: Instruction, call: Call) -> bool:
    """Whether it surely stood as first instructed, open and unmatched, throughout the call."""
    if call.done > side.deadline - EXPIRY - 2:
        return False
    changes = [*side.calls("cancel"), *(copy.call for copy in side.copies if "amendment" in copy.request)]
    untouched = call.done < side.told and all(call.done < change.sent for change in changes)
    return untouched and is_alone(evidence, side, call.done)


def _alleges(side: Instruction, call: Call, row: Json) -> bool:
    return (
        family(row) == family(side.request)
        and names(side, call.ledger)
        and row["counterparty"] == card(side.ledger)
        and row["side"] != side.request["side"]
        and any(copy.call.sent < call.done and _same_terms(copy.request, row) for copy in side.copies)
    )


def _same_terms(request: Json, row: Json) -> bool:
    return (
        all(request.get(term) == row.get(term) for term in ("amount", "trade_date", "settlement_date"))
        and row["has_common_id"] == ("common_id" in request)
        and ("deadline" not in request or from_rfc3339(request["deadline"]) == from_rfc3339(row["deadline"]))
    )


def _has(request: Json, differences: list[Json], whose: str) -> bool:
    return all(request.get(each["field"]) == each[whose] for each in differences if whose in each)
