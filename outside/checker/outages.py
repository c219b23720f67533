"""Works out from the timeline when each ledger lacked a majority, which alone excuses a late trade."""

import itertools
import math
from collections import defaultdict

from ..record import Call
from ..timeline import Step

_ALLOWANCE = 4.0
"""The ladder's, for the elections that follow an outage."""


class Outages:
    def __init__(self, steps: list[Step], calls: list[Call], replicas: range) -> None:
        self._serving: dict[tuple[str, int], list[float]] = defaultdict(list)
        for call in calls:
            if call.path == "status" and call.ok and call.reply["role"] in ("leader", "follower"):
                self._serving[call.ledger, call.replica].append(call.sent)
        failed: dict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
        for step in steps:
            for replica in step.replicas:
                failed[step.ledger, replica].append((step.start, self.back(step, replica)))
        overlaps = [
            (ledger, max(began for began, _ in failures), min(ended for _, ended in failures))
            for ledger in {step.ledger for step in steps}
            for majority in itertools.combinations(replicas, len(replicas) // 2 + 1)
            for failures in itertools.product(*(failed[ledger, replica] for replica in majority))
        ]
        self._spans = [(ledger, began, ended + _ALLOWANCE) for ledger, began, ended in overlaps if began < ended]

    def back(self, step: Step, replica: int) -> float:
        """A replica counts as failed until it is seen to have caught up."""
        return next((time for time in self._serving[step.ledger, replica] if time > step.end), math.inf)

    def touch(self, ledgers: set[str], start: float, end: float) -> bool:
        return any(ledger in ledgers and began < end and start < ended for ledger, began, ended in self._spans)

    def calm_for(self, ledgers: set[str], start: float, seconds: float) -> float:
        """The first time at which none of these ledgers has been out for that long, counting from `start`."""
        for began, ended in sorted(span[1:] for span in self._spans if span[0] in ledgers):
            if began < start + seconds:
                start = max(start, ended)
        return start + seconds
