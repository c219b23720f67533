"""Counts what the timeline did, so that a pass can be weighed against what was really struck."""

from collections.abc import Iterator

from ..network import TREES
from ..timeline import BRIEF_CUT, BRIEF_PAUSE, SITE_LOST, Step
from .desk import was_overtaken
from .evidence import Evidence
from .failover import rounds_of_failovers
from .settlement import in_time


def lines(evidence: Evidence) -> Iterator[str]:
    roots = {evidence.network.root(tree) for tree in TREES}
    leaders = [call for call in evidence.answered("status") if call.reply["role"] == "leader"]
    load_ended = max((lead.first_sent for lead in evidence.accepted if lead.lead is lead), default=0)

    def hit_the_leader(step: Step) -> bool:
        before = (call for call in leaders if call.ledger == step.ledger and call.done < step.start)
        newest = max(before, key=lambda call: call.reply["term"], default=None)
        return newest is not None and newest.replica in step.replicas

    for steps in rounds_of_failovers(evidence):
        yield "Failovers in turn, ms: " + " ".join(f"{1000 * (step.end - step.start):.0f}" for step in steps)
    yield from _lost_site(evidence)
    yield from _brief_outages(evidence)
    if overtaken := sum(was_overtaken(evidence, call) for call in evidence.calls):
        yield f"Refused acceptances that a like instruction excuses: {overtaken:,}"
    yield f"{'Timeline':24} times  under load  at a root  at the leader"
    for what in sorted({step.what for step in evidence.steps}):
        steps = [step for step in evidence.steps if step.what == what]
        loaded, at_roots = sum(s.start < load_ended for s in steps), sum(s.ledger in roots for s in steps)
        yield f"{what:24} {len(steps):5} {loaded:11} {at_roots:10} {sum(map(hit_the_leader, steps)):14}"


def _lost_site(evidence: Evidence) -> Iterator[str]:
    """A site holds only minorities, so none of these should have been excused."""
    steps = [step for step in evidence.steps if step.what == SITE_LOST]
    if steps:
        start = min(step.start for step in steps)
        end = max(evidence.outages.back(step, replica) for step in steps for replica in step.replicas)
        sides = [side for side in evidence.accepted if side.first_sent < end and start < side.told]
        judged = sum(1 for _ in in_time(evidence, sides))
        yield f"A site was out for {end - start:.0f} s: {judged:,} of {len(sides):,} outcomes had no excuse"


def _brief_outages(evidence: Evidence) -> Iterator[str]:
    """Each is within the ladder's margins, so none of these should have been excused."""
    for step in evidence.steps:
        if step.what in (BRIEF_PAUSE, BRIEF_CUT):
            below = (side for side in evidence.accepted if step.ledger in evidence.network.relied_on(side.ledger))
            sides = [side for side in below if side.first_sent < step.end and step.start < side.told]
            judged = sum(1 for _ in in_time(evidence, sides))
            yield f"{step.ledger} was out briefly: {judged:,} of {len(sides):,} outcomes had no excuse"
