"""Operators' procedures. That they lose nothing is shown by the other checks, since trading goes on meanwhile."""

import math

from ..record import Call
from .evidence import Cases, Evidence

_AUDITS = ("audit", "audit-damaged")


def audits_verify(evidence: Evidence) -> Cases:
    """Each ledger's export verifies against its parents' statements, and fails with one bit changed"""
    results = {(step.what, step.ledger): step.result for step in evidence.steps}
    for key in ((what, ledger) for what in _AUDITS for ledger in evidence.network.ledgers):
        yield None if results.get(key) == "ok" else f"{key}: {results.get(key, 'not run')}"


def commands_succeed(evidence: Evidence) -> Cases:
    """Hand-overs, restarts, replacements, new certificates and backups succeed, and a replaced machine stays out"""
    for step in evidence.steps:
        if step.result and step.what not in _AUDITS:
            yield None if step.result == "ok" else str(step)


def drained_takes_nothing(evidence: Evidence) -> Cases:
    """A drained ledger accepts no new instruction or move"""
    for drain in evidence.answered("drain"):
        end = _reopened(evidence, drain)
        for instruction in evidence.by_key.values():
            if instruction.ledger == drain.ledger and instruction.first_sent > drain.done:
                copies = [copy for copy in instruction.copies if copy.call.done < end and copy.answer]
                if copies:
                    yield f"{instruction} was accepted after {drain}" if any(copy.accepted for copy in copies) else None


def suspended_settles_nothing(evidence: Evidence) -> Cases:
    """No new trade of a suspended child settles until it is resumed"""
    for suspension in evidence.answered("suspend"):
        end = _reopened(evidence, suspension)
        for side in evidence.accepted:
            affected = (
                side.ledger == suspension.body["child"]
                and "currency" in side.request
                and "internal" not in side.request
            )
            if affected and suspension.done < side.first_sent < end:
                yield f"{side} settled after {suspension}" if side.outcome == "settled" and side.told < end else None


def _reopened(evidence: Evidence, closing: Call) -> float:
    resumes = (
        c.sent for c in evidence.calls if c.purpose == "resume" and c.ledger == closing.ledger and c.sent > closing.sent
    )
    return next(resumes, math.inf)
