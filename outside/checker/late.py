"""Late copies: a control that names an old revision is refused, and undoes nothing."""

from collections import defaultdict

from ..record import Call
from .evidence import Cases, Evidence
from .history import FINAL

_CONTROLS = ("hold", "release", "priority", "drain", "suspend", "resume")


def late_copies_undo_nothing(evidence: Evidence) -> Cases:
    """A late hold, release, priority, drain, suspension or resume is refused, and the later one stands"""
    calls: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for call in evidence.calls:
        if call.purpose in (*_CONTROLS, "late-copy", "after-late-copy"):
            calls[call.ledger, call.path.split("/")[1] if "/" in call.path else ""].append(call)
    for related in calls.values():
        for late in (call for call in related if call.purpose == "late-copy" and call.definite):
            look = next((c for c in related if c.purpose == "after-late-copy" and c.ok and c.sent > late.done), None)
            if look and look.reply.get("status") not in FINAL:
                last = [call for call in related if call.purpose in _CONTROLS and call.sent < look.done][-1]
                if last.ok and last.done < late.sent:
                    # A copy that was held up can meet a later control that asked for the same.
                    agrees = (late.path, late.body) == (last.path, last.body)
                    right = (late.ok if agrees else late.error == "revision_conflict") and _stands(last, look)
                    yield None if right else f"{late} got {late.reply} after {last}, and left {look.reply}"


def _stands(control: Call, look: Call) -> bool:
    if control.purpose == "priority":
        return bool(look.reply["priority"] == control.body["priority"])
    if control.purpose in ("hold", "release"):
        closed = look.reply["held"]
    elif child := control.body.get("child"):
        closed = next(link["suspended"] for link in look.reply["links"] if link["neighbour"] == child)
    else:
        closed = look.reply["draining"]
    return closed is (control.purpose not in ("release", "resume"))
