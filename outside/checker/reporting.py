"""Events and statements: complete, in order, and the same wherever they are read."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import accumulate, takewhile

from ..network import units, within
from ..record import Call, Json, from_rfc3339
from ..timeline import REBUILT
from .books import Posting
from .evidence import Cases, Evidence
from .history import Key, outcomes

_ANY = object()
_CLOCK_MARGIN = 2.0
"""The second to which a ledger knows its time, and a second of skew."""


def streams_have_no_gaps(evidence: Evidence) -> Cases:
    """A stream that is resumed at any replica has no gap or repeat, and reaches the last event"""
    last: dict[tuple[str, str], int] = defaultdict(int)
    for event in evidence.events:
        before, number = last[event.ledger, event.client], event.outcome["event"]
        last[event.ledger, event.client] = number
        yield None if number == before + 1 else f"{event} came after {before}"
    for call in evidence.closing("whoami").values():
        for client, newest in call.reply["last_events"].items():
            if (heard := last.get((call.ledger, client))) is not None:
                yield None if heard == newest else f"{call.ledger}/{client} was streamed {heard} of {newest} events"


def events_agree(evidence: Evidence) -> Cases:
    """Each outcome is one event, of something that was asked for, and is the same at every replica"""
    seen: dict[Key, list[Json]] = defaultdict(list)
    for event in outcomes(evidence.calls, evidence.events):
        seen[event.ledger, event.client, event.outcome["reference"]].append(event.outcome)
    for key, versions in seen.items():
        right = key in evidence.by_key and all(version == versions[0] for version in versions)
        yield None if right else f"{key}: {versions}"


def statements_add_up(evidence: Evidence) -> Cases:
    """In every statement opening plus movements is closing, and no account is ever overdrawn"""
    for call in evidence.answered("statement"):
        balances = Counter({row["asset"]: units(row["balance"]) for row in call.reply["opening"]})
        for movement in call.reply["movements"]:
            balances[movement["asset"]] += units(movement["amount"])
        overdrawn = [movement for movement in call.reply["movements"] if units(movement["balance"]) < 0]
        closing = Counter({row["asset"]: units(row["balance"]) for row in call.reply["closing"]})
        yield (
            None if balances == closing and not overdrawn else f"{call}: {balances} against {closing}; {overdrawn[:1]}"
        )


def statements_stand(evidence: Evidence) -> Cases:
    """A period's statement agrees with the last one. A provisional one lacks only what nobody had been told"""
    times = {
        ledger: [from_rfc3339(p.movement["time"]) for p in postings] for ledger, postings in evidence.postings.items()
    }
    for call in evidence.answered("statement"):
        if call.purpose == "statement" and call.ledger in times:
            faults = [_fault(call, *parts) for parts in _periods(evidence, call, times[call.ledger])]
            yield next(iter(faults), f"{call} shows what is not of its period") if all(faults) else None


def _periods(evidence: Evidence, call: Call, times: list[float]) -> Iterator[tuple[list[Posting], list[Posting]]]:
    """The postings before the period and in it. A rebuild keeps the order of those that were lost, but not their
    times, so a provisional statement that was given of the lost span may begin at any of them."""
    postings, group = evidence.postings[call.ledger], call.query.get("account", call.client)
    since, until = (from_rfc3339(call.query[edge]) for edge in ("from", "to"))
    start, end = bisect.bisect_left(times, since), bisect.bisect_left(times, until)

    def own(first: int, last: int) -> list[Posting]:
        return [p for p in postings[first:last] if p.cell[1] == call.query["asset"] and within(p.cell[0], group)]

    steps = [s for s in evidence.did(REBUILT) if s.ledger == call.ledger and call.sent < s.start]
    spans = [(bisect.bisect_left(times, s.start), bisect.bisect_left(times, s.end)) for s in steps]
    spans = [span for span in spans if span[0] <= end and _is_provisional(call)]
    if not spans:
        yield own(0, start), own(start, end)
    margin = _CLOCK_MARGIN + max((abs(step.clock_error) for step in evidence.steps), default=0)
    for kept, rebuilt in spans:
        earlier, period, lost = own(0, start), own(start, kept), own(kept, rebuilt)
        undated = [_undated(p, until < call.sent and until <= _booked_by(p) + margin) for p in lost]
        shown = max(0, len(call.reply["movements"]) - len(period))
        for cut in range(len(lost) + 1 if start == kept else 1):
            if all(p.begun - margin < since for p in lost[:cut]) and all(
                since <= _booked_by(p) + margin and p.begun - margin < until for p in lost[cut : cut + shown]
            ):
                yield earlier + lost[:cut], period + undated[cut:]


def _booked_by(posting: Posting) -> float:
    """Only what its own ledger told bounds a posting's time, since another may hear of a settlement first."""
    return posting.cause.told if posting.cause and "reference" in posting.movement else math.inf


def _undated(posting: Posting, may_follow_the_period: bool) -> Posting:
    movement = posting.movement | dict.fromkeys(("time", "sequence"), _ANY)
    return replace(posting, movement=movement, told=math.inf if may_follow_the_period else posting.told)


def _is_provisional(call: Call) -> bool:
    return bool(call.reply["heading"]["provisional"])


def _fault(call: Call, earlier: list[Posting], period: list[Posting]) -> str | None:
    shown, provisional = call.reply["movements"], _is_provisional(call)
    same = len(shown) <= len(period) and all(
        key in posting.movement and posting.movement[key] in (value, _ANY)
        for movement, posting in zip(shown, period)
        for key, value in movement.items()
    )
    complete = all(provisional and posting.told > call.sent for posting in period[len(shown) :])
    opening = sum(units(row["balance"]) for row in call.reply["opening"])
    untold = takewhile(lambda p: provisional and not shown and p.told > call.sent, reversed(earlier))
    opens = opening in accumulate((-p.amount for p in untold), initial=sum(p.amount for p in earlier))
    return None if same and complete and opens else f"{call}: same {same}, complete {complete}, opening right {opens}"
