"""A statement's period begins and ends by the true time, through any brief step of its ledger's clocks."""

from ..record import from_rfc3339
from .evidence import Cases, Evidence

_KNOWN_TO = 1.0
"""The second to which a ledger knows its time."""
_SKEW = 1.0
_PROVISIONAL = 60.0


def final_means_over(evidence: Evidence) -> Cases:
    """A statement is final just when its period ended a minute ago, whatever any clock says"""
    for call in evidence.answered("statement"):
        heading, earliest, latest = call.reply["heading"], call.sent - _KNOWN_TO, call.done + _KNOWN_TO
        final_at = from_rfc3339(heading["to"]) + _PROVISIONAL
        right = earliest - _SKEW <= final_at if heading["provisional"] else final_at <= latest + _SKEW
        yield None if right else f"{call}: {heading}"
