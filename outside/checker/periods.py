"""A statement's period begins and ends by the true time, through any brief step of its ledger's clocks."""

from ..record import Json, from_rfc3339
from .evidence import Cases, Evidence

_KNOWN_TO = 1.0
"""The second to which a ledger knows its time."""
_SKEW = 1.0
_PROVISIONAL = 60.0


def final_means_over(evidence: Evidence) -> Cases:
    """A statement is final just when its period ended a minute ago, whatever any clock says"""
    losses = {call.ledger: call.reply["loss"] for call in evidence.answered("whoami") if "loss" in call.reply}
    for call in evidence.answered("statement"):
        heading, earliest, latest = call.reply["heading"], call.sent - _KNOWN_TO, call.done + _KNOWN_TO
        final_at = from_rfc3339(heading["to"]) + _PROVISIONAL
        right = earliest - _SKEW <= final_at if heading["provisional"] else final_at <= latest + _SKEW
        if heading["provisional"] and call.ledger in losses:
            right = right or _cuts_the_lost_span(heading, losses[call.ledger])
        yield None if right else f"{call}: {heading}"


def _cuts_the_lost_span(heading: Json, loss: Json) -> bool:
    """A rebuild dates that span's settlements at its end, so such a period is never final."""
    start, end = from_rfc3339(loss["from"]), from_rfc3339(loss["until"])
    return any(start <= from_rfc3339(heading[edge]) <= end for edge in ("from", "to") if edge in heading)
