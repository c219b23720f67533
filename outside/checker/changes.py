"""Changes of status: one sequence for each client, the same at every replica, that leaves nothing out."""

from collections import defaultdict

from ..record import Json
from .evidence import Cases, Evidence
from .history import Key


def changes_have_no_gaps(evidence: Evidence) -> Cases:
    """A page of changes from any replica goes on from its cursor with no gap, and shows what every other does"""
    seen: dict[tuple[str, str, int], Json] = {}
    for page in evidence.answered("changes"):
        changes = page.reply["changes"]
        if changes:
            first = int(page.query["after"]) + 1 if "after" in page.query else changes[0]["number"]
            differing = [c for c in changes if seen.setdefault((page.ledger, page.client, c["number"]), c) != c]
            in_order = [change["number"] for change in changes] == list(range(first, first + len(changes)))
            yield None if in_order and not differing else f"{page} has a gap, or differs in {differing[:1]}"


def every_change_is_told(evidence: Evidence) -> Cases:
    """Every replica tells of each instruction's parts, holds and releases in order, and last of its outcome, once"""
    told: dict[tuple[Key, int], list[Json]] = defaultdict(list)
    for page in evidence.answered("changes"):
        for change in page.reply["changes"] if page.purpose == "closing" else ():
            if "instruction" in change:
                told[(page.ledger, page.client, change["instruction"]["reference"]), page.replica].append(change)
    for side in evidence.accepted:
        for replica in evidence.replicas if side.purpose != "set-up" else ():
            changes = told[side.key, replica]
            states = [change["instruction"] for change in changes]
            parts = [len(state.get("parts", {}).get("settled", [])) for state in states]
            holds = [state["hold_revision"] for state in states if "hold_revision" in state]
            controls = sum(bool(side.calls(purpose)) for purpose in ("early-release", "hold"))
            right = (
                [change["kind"] for change in changes] == ["status"] * (len(changes) - 1) + ["outcome"]
                and states[-1]["status"] == side.outcome
                and parts == sorted(parts)
                and set(parts) - {0} == set(range(1, len(side.parts) + 1))
                and holds == sorted(holds)
                and (not controls or set(holds) >= set(range(1, controls + 2)))
            )
            shown = list(zip((state["status"] for state in states), parts)), holds
            yield None if right else f"{side} ended {side.outcome}, and replica {replica} told {shown}"
