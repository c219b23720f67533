"""Promise 3: what was acknowledged is kept, once, by every replica."""

from collections import Counter, defaultdict

from .evidence import Cases, Evidence
from .history import Instruction, outcomes

RECOVERY = 60.0


def acknowledged_is_kept(evidence: Evidence) -> Cases:
    """Every acknowledged write is known from then on, and has an outcome at every replica"""
    return kept(evidence, list(evidence.by_key.values()))


def kept(evidence: Evidence, instructions: list[Instruction]) -> Cases:
    holders = defaultdict(set)
    for event in outcomes(evidence.calls, []):
        holders[event.ledger, event.client, event.outcome["reference"]].add(event.replica)
    for instruction in instructions:
        if acceptance := instruction.acceptance:
            denials = [
                c for c in instruction.controls if c.sent > acceptance.call.done and c.error == "unknown_reference"
            ]
            if denials:
                yield f"{instruction} was unknown to {denials[0]}"
            else:
                held = holders[instruction.key]
                yield None if held == set(evidence.replicas) else f"{instruction} ended only at replicas {sorted(held)}"


def sending_again_is_safe(evidence: Evidence) -> Cases:
    """Copies of a request make one instruction, with one ticket"""
    for instruction in evidence.by_key.values():
        if len(instruction.copies) > 1 and (acceptance := instruction.acceptance):
            answers = [copy.answer for copy in instruction.copies if copy.accepted]
            later = [
                c for c in instruction.copies if c.call.sent > acceptance.call.done and c.request == acceptance.request
            ]
            refused = [
                copy.error for copy in later if copy.error and copy.call.definite and not copy.answer["error"]["retry"]
            ]
            # An amendment or a reallocation is a request of its own.
            created = (c.request for c in instruction.copies if c.accepted and c.answer["created"])
            made = Counter((request.get("amendment"), request.get("reallocation")) for request in created)
            once = set(made.values()) <= {1} and len({answer.get("ticket") for answer in answers}) == 1
            yield None if once and not refused else f"{instruction} got {answers} {refused}"


def refused_is_not_done(evidence: Evidence) -> Cases:
    """A request that was refused, or was only a dry run, leaves no trace"""
    for instruction in evidence.by_key.values():
        if not any(copy.accepted or copy.in_doubt for copy in instruction.copies):
            errors = [copy.error for copy in instruction.copies]
            yield None if instruction.outcome is None else f"{instruction} got {errors}, yet {instruction.outcome}"


def replicas_agree(evidence: Evidence) -> Cases:
    """Each term has one leader, and replicas at one place in the log have one state"""
    seen: dict[tuple[str, str, int], set[object]] = defaultdict(set)
    for call in evidence.answered("status"):
        if call.reply["role"] == "leader":
            seen[call.ledger, "leaders in term", call.reply["term"]].add(call.replica)
        if "state_hash" in call.reply:
            seen[call.ledger, "states at index", call.reply["applied_index"]].add(call.reply["state_hash"])
    yield from (None if len(values) == 1 else f"{key}: {values}" for key, values in seen.items())


def replicas_recover(evidence: Evidence) -> Cases:
    """A struck replica serves again within a minute of the fault's end"""
    for step in evidence.steps:
        for replica in step.replicas:
            took = evidence.outages.back(step, replica) - step.end
            yield None if took <= RECOVERY else f"{step.ledger}-{replica} took {took:.0f} s after {step}"


def ends_clean(evidence: Evidence) -> Cases:
    """At the end every replica serves, with no alarm and nothing open, locked or promised"""
    statuses, balances = evidence.closing("status"), evidence.closing("balances")
    for key in ((ledger, replica) for ledger in evidence.network.ledgers for replica in evidence.replicas):
        if key not in statuses or key not in balances:
            yield f"{key} did not answer"
            continue
        status, totals = statuses[key].reply, balances[key].reply["totals"]
        left = [
            status["frozen"],
            *status["alarms"].values(),
            *(status["work"][w] for w in ("open_instructions", "expects", "locks")),
        ]
        left += [float(holding[figure]) for holding in totals for figure in ("locked", "expected", "promised")]
        yield f"{key}: {status} {totals}" if any(left) else None
