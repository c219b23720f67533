"""`102 Processing` tells a client that a slow replica is alive, and must never reach a proxy."""

from .evidence import Cases, Evidence

_SLOW = 1.0
_WAIT = 4.0
"""How long a fresh read waits for a parent."""
_SILENCE = 1.2
"""After which the Java client leaves a replica."""


def only_on_request(evidence: Evidence) -> Cases:
    """However slow the reply, only a call with both headers gets a heartbeat"""
    for call in evidence.calls:
        if call.asked != "both" and call.status and (call.heartbeats or call.done - call.sent > _SLOW):
            yield f"{call} got {call.heartbeats}" if call.heartbeats else None


def a_waiting_replica_is_heard(evidence: Evidence) -> Cases:
    """A replica that has a leader, and waits for a parent, sends enough heartbeats for a client to stay"""
    for call in evidence.calls:
        waited = call.asked == "both" and call.error == "not_fresh" and call.done - call.sent >= _WAIT
        if waited and evidence.while_alone(call):
            yield None if call.heartbeats >= _WAIT // _SILENCE else f"{call} got {call.heartbeats}"
