"""A statement's period begins and ends by the time that a majority of its ledger's clocks agree on."""

from ..record import Call, from_rfc3339
from .evidence import Cases, Evidence

_KNOWN_TO = 1.0
"""The second to which a ledger knows its time."""
_SKEW = 1.0
_PROVISIONAL = 60.0


def final_means_over(evidence: Evidence) -> Cases:
    """A statement is final just when its period ended a minute ago, whatever one replica's clock says"""
    for call in evidence.answered("statement"):
        heading, (earliest, latest) = call.reply["heading"], _ledger_time(evidence, call)
        final_at = from_rfc3339(heading["to"]) + _PROVISIONAL
        right = earliest - _SKEW <= final_at if heading["provisional"] else final_at <= latest + _SKEW
        yield None if right else f"{call}: {heading}"


def had_not_begun(evidence: Evidence, call: Call) -> bool:
    """Whether this refusal of a statement's period may be true by the ledger's time."""
    if call.purpose != "statement" or call.reply["error"]["field"] != "from":
        return False
    earliest, _ = _ledger_time(evidence, call)
    return from_rfc3339(call.query["from"]) > earliest


def _ledger_time(evidence: Evidence, call: Call) -> tuple[float, float]:
    """Its bounds during the call. Only an error that a majority of the clocks share can move them."""
    errors = {
        replica: step.clock_error
        for step in evidence.steps
        if step.clock_error and step.ledger == call.ledger and step.start < call.done and call.sent < step.end + 1
        for replica in step.replicas
    }
    median = sorted(errors.get(replica, 0) for replica in evidence.replicas)[len(evidence.replicas) // 2]
    return call.sent + min(median, 0) - _KNOWN_TO, call.done + max(median, 0) + _KNOWN_TO
