"""The record of an institution's rebuild. It is apart from the main one, since it loses acknowledged writes."""

from collections import Counter, defaultdict

from ..timeline import REBUILT
from .books import Cell, due_postings, leaves
from .evidence import Cases, Evidence
from .history import FINAL, Instruction


def both_sides_end_alike(evidence: Evidence) -> Cases:
    """Through an institution's rebuild, both parties settle or neither does, and what had settled has still"""
    for lead in evidence.by_key.values():
        if lead.path == "instructions" and lead.lead is lead and lead.sightings:
            last = [_last_status(side) for side in lead.sides]
            ever = any(status == "settled" for side in lead.sides for _, _, status in side.sightings)
            right = last == ["settled", "settled"] if ever else set(last) <= {"expired", "cancelled", None}
            yield None if right else f"{lead} and {lead.other} ended {last}"


def nothing_acts_twice(evidence: Evidence) -> Cases:
    """Once the desks have sent everything again, every account at every ledger has moved by just what settled"""
    due: dict[str, Counter[Cell]] = defaultdict(Counter)
    for call in evidence.answered("balances"):
        if call.purpose == "opening":
            due[call.ledger].update(leaves(call.reply))
    for instruction in evidence.by_key.values():
        if _last_status(instruction) == "settled":
            for ledger, cell, amount in due_postings(evidence.network, instruction):
                due[ledger][cell] += amount
    closing = {ledger: leaves(call.reply) for (ledger, _), call in evidence.closing("balances").items()}
    for ledger, cells in due.items():
        read = closing.get(ledger, {})
        for cell in {*read, *cells}:
            yield None if read.get(cell, 0) == cells[cell] else f"{ledger} {cell}: {read.get(cell)}, not {cells[cell]}"


def suspense_empties(evidence: Evidence) -> Cases:
    """The rebuild succeeds with the lost legs in suspense, and the copies take them all out"""
    yield from (None if step.result == "ok" else str(step) for step in evidence.steps if step.result)
    counts = {call.purpose: call.reply["leg_count"] for call in evidence.answered("suspense")}
    if evidence.did(REBUILT):
        yield None if counts.get("rebuilt") and counts.get("closing") == 0 else f"legs in suspense: {counts}"


def nothing_goes_on_unasked(evidence: Evidence) -> Cases:
    """After it, old tokens are refused, and what is open is on hold until it is released"""
    for call in evidence.calls:
        if call.purpose == "revoked" and call.definite:
            yield None if call.error == "unauthenticated" else f"{call}: {call.status}"
    for step in evidence.did(REBUILT):
        for side in (side for side in evidence.accepted if side.ledger == step.ledger):
            look = next((call for call in side.calls("look-up") if call.ok and call.sent > step.end), None)
            if look and look.reply["status"] not in FINAL:
                yield None if look.reply["held"] else f"{look}: {look.reply}"


def _last_status(instruction: Instruction) -> str | None:
    """None if its ledger does not know it."""
    asked, _, status = max(instruction.sightings, default=(0, 0, None))
    denied = any(call.sent > asked and call.error == "unknown_reference" for call in instruction.controls)
    return None if denied else status
