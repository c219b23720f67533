"""The time from a leader's pause to its ledger's next commit, which promise 2 rests on."""

from ..timeline import FAILOVER, Step
from .evidence import Cases, Evidence

_SLOW = 1.5
_ALL = 2 * _SLOW
"""The ladder's allowance for the failovers of one descent: two slow ones, or seven quick ones."""


def rounds_of_failovers(evidence: Evidence) -> list[list[Step]]:
    """Each round goes down the longest route."""
    steps = sorted((step for step in evidence.steps if step.what == FAILOVER), key=lambda step: step.start)
    length = len(evidence.network.longest_descent())
    return [steps[first : first + length] for first in range(0, len(steps), length)]


def failovers_fit_the_ladder(evidence: Evidence) -> Cases:
    """A write at a follower outlives its leader's pause by at most 1.5 s, and a route's seven by 3 s in all"""
    for steps in rounds_of_failovers(evidence):
        for step in steps:
            took = step.end - step.start
            yield None if took <= _SLOW and not step.result else f"{step.ledger} took {took:.2f} s {step.result}"
        took = sum(step.end - step.start for step in steps)
        yield None if took <= _ALL else f"{len(steps)} failovers took {took:.2f} s"
