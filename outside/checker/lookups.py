"""What a look-up says of a trade that the other party has been told of, or that has one leg booked."""

from collections import defaultdict
from collections.abc import Iterator

from ..network import tree_of
from ..record import Call, Json, from_rfc3339
from ..timeline import UPGRADE
from .evidence import Cases, Evidence
from .history import FINAL, Instruction, Key

_BEHIND = 4.0
"""How much earlier than its commit a posting may be dated: the ladder's allowance."""
_SWITCH = 2.0
"""For this long an upgrade may turn clients away, once."""


def look_ups_are_fresh(evidence: Evidence) -> Cases:
    """Once one party is told settled, the other's look-up says so, or fails"""
    for side, call in _look_ups(evidence):
        if _is_fresh(call) and _other_was_told(side, call) and call.sent < side.told:
            if call.ok:
                yield None if call.reply["status"] == "settled" else f"{call} says {call.reply['status']}"
            elif call.error == "not_fresh":
                yield None


def listings_are_fresh(evidence: Evidence) -> Cases:
    """A listing of open instructions has none that either party had been told was settled"""
    for call in evidence.answered("instructions"):
        if call.body is None and _is_fresh(call):
            rows = [(row, evidence.by_key.get(_key(call, row))) for row in call.reply["instructions"]]
            stale = [
                str(side)
                for row, side in rows
                if side and (side.told < call.sent or _other_was_told(side, call)) and not _shows_settled(row)
            ]
            yield f"{call} lists {stale}" if stale else None


def look_ups_are_marked(evidence: Evidence) -> Cases:
    """A look-up is marked as it stands just when it was asked for so"""
    for _, call in _look_ups(evidence):
        if call.ok:
            marked = call.reply.get("consistency") == "as_it_stands"
            yield None if marked != _is_fresh(call) else f"{call} is marked {call.reply.get('consistency')}"


def as_it_stands_needs_no_parent(evidence: Evidence) -> Cases:
    """A sound replica with its majority answers every read as it stands, whatever has befallen other ledgers"""
    calls = [call for call in evidence.calls if not _is_fresh(call) and evidence.at_a_sound_replica(call)]
    for step in evidence.did(UPGRADE):
        failed = [c.sent for c in calls if not c.ok and c.ledger == step.ledger and step.start < c.sent < step.end]
        if failed:
            calls = [c for c in calls if c.ledger != step.ledger or not failed[0] <= c.sent <= failed[0] + _SWITCH]
    yield from (None if call.ok else f"{call}, while {_cover(evidence, call)}: {call.reply}" for call in calls)


def _cover(evidence: Evidence, call: Call) -> str:
    """It excuses nothing, but tells a look-up that waited for a referee from other failures."""
    statuses = (c for c in reversed(evidence.by_path["status"]) if c.ledger == call.ledger and c.sent < call.done)
    return next((c.reply["keeper"]["state"] for c in statuses if c.ok and "keeper" in c.reply), "its cover was unknown")


def a_leg_to_come_comes(evidence: Evidence) -> Cases:
    """A trade that is said to have a leg to come settles for both parties, and that leg is booked last"""
    legs = _legs(evidence)
    for side in evidence.accepted:
        named = {leg for call in side.controls if call.ok and (leg := _leg_to_come(call.reply))}
        if named:
            outcomes, order = {each.outcome for each in side.sides}, list(legs[side.key])
            came = outcomes == {"settled"} and len(order) == 2 and named == {order[1]}
            yield None if came else f"{side} awaited {named}, booked {order} and ended {outcomes}"


def a_booked_leg_is_told(evidence: Evidence) -> Cases:
    """An open trade that has had one leg booked for 4 s names the other, and needs no parent to say so"""
    legs = _legs(evidence)
    for side, call in _look_ups(evidence):
        booked = min(legs[side.key].values(), default=call.sent)
        if call.ok and call.reply["status"] not in FINAL and booked + _BEHIND < call.sent:
            yield None if _leg_to_come(call.reply) else f"{call} says {call.reply.get('waiting')}"
        elif call.error == "not_fresh" and booked + _BEHIND < call.sent and evidence.at_a_sound_replica(call):
            names_it = list(legs[side.key])[0] == "securities" and "cash leg is still to come" in call.reply["error"].get("message", "")
            yield None if names_it else f"{call} failed, with a leg booked {call.sent - booked:.1f} s before"


def _look_ups(evidence: Evidence) -> Iterator[tuple[Instruction, Call]]:
    return ((side, call) for side in evidence.accepted for call in side.calls("look-up"))


def _legs(evidence: Evidence) -> dict[Key, dict[str, float]]:
    """When each side's legs were booked at its own ledger, in that order."""
    legs: dict[Key, dict[str, float]] = defaultdict(dict)
    for ledger, postings in evidence.postings.items():
        for posting in postings:
            if "reference" in (movement := posting.movement):
                key = ledger, movement["client"], movement["reference"]
                legs[key].setdefault(tree_of(movement["asset"]), from_rfc3339(movement["time"]))
    return legs


def _key(call: Call, row: Json) -> Key:
    return call.ledger, row["client"], row["reference"]


def _is_fresh(call: Call) -> bool:
    return call.query.get("consistency", "fresh") == "fresh"


def _other_was_told(side: Instruction, call: Call) -> bool:
    return side.other is not None and side.other.outcome == "settled" and side.other.told < call.sent


def _shows_settled(state: Json) -> bool:
    return state["status"] == "settled" or (state["status"] == "overdue" and _leg_to_come(state) is not None)


def _leg_to_come(state: Json) -> str | None:
    return state.get("waiting", {}).get("leg_to_come")
