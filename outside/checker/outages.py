"""Works out from the timeline when each ledger lacked a majority, which alone excuses a late trade."""

import itertools
import math
from collections import defaultdict
from typing import NamedTuple

from ..record import Call
from ..timeline import Step

_ALLOWANCE = 4.0
"""The ladder's, for the elections that follow an outage."""
_MARGINS = 3.0
"""The allowance without its skew: for this long a path may be out, and keep its deadlines."""


class _Span(NamedTuple):
    ledger: str
    began: float
    lifted: float
    """When the fault ended, or its process served again. What follows is the product's own recovery."""
    ended: float


class Outages:
    """A wrong clock is no failure: a running process does not believe a step that lasts under ten minutes."""

    def __init__(self, steps: list[Step], calls: list[Call], replicas: range) -> None:
        self._serving: dict[tuple[str, int], list[float]] = defaultdict(list)
        self._proofs: dict[tuple[str, int], list[Call]] = defaultdict(list)
        for call in calls:
            if call.path == "status" and call.ok and call.reply["role"] in ("leader", "follower"):
                self._serving[call.ledger, call.replica].append(call.sent)
                self._proofs[call.ledger, call.replica].append(call)
            elif call.status == 201:
                self._proofs[call.ledger, call.replica].append(call)
        self._unproved: dict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
        self._failed: dict[tuple[str, int], list[_Span]] = defaultdict(list)
        for step in steps:
            for replica in () if step.what == "clock" else step.replicas:
                back = self.back(step, replica)
                lifted = step.end if step.needs_no_restart else back
                self._failed[step.ledger, replica].append(_Span(step.ledger, step.start, lifted, back))
                proofs = (call.done for call in self._proofs[step.ledger, replica] if call.sent > step.end)
                self._unproved[step.ledger, replica].append((step.start, min(proofs, default=math.inf)))
        overlaps = [
            _Span(ledger, max(f.began for f in both), min(f.lifted for f in both), min(f.ended for f in both))
            for ledger in {step.ledger for step in steps}
            for majority in itertools.combinations(replicas, len(replicas) // 2 + 1)
            for both in itertools.product(*(self._failed[ledger, replica] for replica in majority))
        ]
        self._spans = sorted(
            (span._replace(ended=span.ended + _ALLOWANCE) for span in overlaps if span.began < span.ended),
            key=lambda span: span.began,
        )

    def back(self, step: Step, replica: int) -> float:
        """A replica counts as failed until it is seen to have caught up."""
        return next((time for time in self._serving[step.ledger, replica] if time > step.end), math.inf)

    def has_failed(self, ledger: str, replica: int, start: float, end: float) -> bool:
        """Until the first reply that shows it serving. A slow one says nothing of when it was asked for."""
        return any(began < end and start < proved for began, proved in self._unproved[ledger, replica])

    def touch(self, ledgers: set[str], start: float, end: float) -> bool:
        return bool(self._touching(ledgers, start, end))

    def outlast_the_margins(self, ledgers: set[str], start: float, end: float) -> bool:
        """Whether the outages that touch this time add up to more than the ladder allows. Overlaps count once."""
        seconds, counted_to = 0.0, -math.inf
        for span in self._touching(ledgers, start, end):
            if span.lifted > max(span.began, counted_to):
                seconds += span.lifted - max(span.began, counted_to)
                counted_to = span.lifted
        return seconds > _MARGINS

    def calm_for(self, ledgers: set[str], start: float, seconds: float) -> float:
        """The first time at which none of these ledgers has been out for that long, counting from `start`."""
        for span in self._spans:
            if span.ledger in ledgers and span.began < start + seconds:
                start = max(start, span.ended)
        return start + seconds

    def _touching(self, ledgers: set[str], start: float, end: float) -> list[_Span]:
        return [span for span in self._spans if span.ledger in ledgers and span.began < end and start < span.ended]
