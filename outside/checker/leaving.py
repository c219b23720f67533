"""An institution's move to other parents: every position arrives, and the parents learn only totals."""

from collections import Counter
from dataclasses import replace

from ..network import LEAVER, SUCCESSOR, keeper_of, marker, tree_of, units
from ..scan import Scan
from . import privacy
from .books import Cell, leaves
from .evidence import Cases, Evidence

_COMMANDS = ["close", "close", "close-too-soon", "close-too-soon", "leave", "leave-killed"]


def _held(evidence: Evidence, purpose: str, ledger: str) -> Counter[Cell]:
    reads = (c for c in evidence.answered("balances") if (c.purpose, c.ledger) == (purpose, ledger))
    return next((Counter(leaves(call.reply)) for call in reads), Counter())


def leaving_succeeds(evidence: Evidence) -> Cases:
    """`leave` is killed part way and then finishes, and the old parents close the omnibus only once it is empty"""
    steps = [step for step in evidence.steps if step.result and step.what in _COMMANDS]
    yield from (None if step.result == "ok" else str(step) for step in steps)
    if steps and sorted(step.what for step in steps) != _COMMANDS:
        yield f"only {[step.what for step in steps]} were run"


def every_position_arrives(evidence: Evidence) -> Cases:
    """Each position is in the same account at the new ledger, once, and nothing is left at the old one or on its way"""
    due = _held(evidence, "before", LEAVER) + _held(evidence, "before", SUCCESSOR)
    arrived = _held(evidence, "after", SUCCESSOR)
    for cell in {*due, *arrived}:
        yield None if arrived[cell] == due[cell] else f"{cell}: {arrived[cell]}, not {due[cell]}"
    for call in evidence.answered("balances"):
        if (call.purpose, call.ledger) == ("after", LEAVER):
            yield f"{LEAVER} still has {left}" if (left := leaves(call.reply)) else None


def parents_see_only_totals(evidence: Evidence) -> Cases:
    """The old and the new parents book one movement for each asset, of its total"""
    totals = Counter[str]()
    for (_, asset), count in _held(evidence, "before", LEAVER).items():
        totals[asset] += count
    statements = {call.ledger: call.reply["movements"] for call in evidence.answered("statement")}
    for asset, total in totals.items():
        for ledger, due in ((LEAVER, -total), (SUCCESSOR, total)):
            movements = statements.get(evidence.network.parents[ledger, tree_of(asset)], [])
            seen = [units(m["amount"]) for m in movements if (m["account"], m["asset"]) == (f"@{ledger}", asset)]
            yield None if seen == [due] else f"the parent of {ledger} booked {seen} of {asset}, not {due}"


def only_the_successor_learns_the_accounts(evidence: Evidence) -> Cases:
    """After all that, no disk, log or memory holds another ledger's accounts, but for the new ledger's own replicas"""
    if evidence.scans:
        strangers = replace(evidence, scans=[_without_its_own_firms(scan) for scan in evidence.scans])
        yield from privacy.files_keep_secrets(strangers)
        yield from privacy.memory_keeps_secrets(strangers)


def _without_its_own_firms(scan: Scan) -> Scan:
    """The two ledgers are one firm's. Each names the other, and the accounts go one way."""
    if scan.ledger not in (LEAVER, SUCCESSOR) or scan.process == keeper_of(scan.ledger):
        return scan
    own = {SUCCESSOR} if scan.ledger == LEAVER else {LEAVER, marker(LEAVER)}
    return replace(scan, found=sorted(set(scan.found) - own), in_memory=sorted(set(scan.in_memory) - own))
