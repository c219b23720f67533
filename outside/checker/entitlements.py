"""Replays what the clients were told had settled up to each record time, and compares that with what was paid."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction

from ..network import units
from ..record import IN_THE_DARK, Json, from_rfc3339
from ..timeline import WIPED_ALL
from .books import due_postings
from .evidence import Cases, Evidence
from .history import Instruction

_OWN = "corporate-actions"
_INCOME, _FRACTIONS, _AGENT = f"{_OWN}/income", f"{_OWN}/fractions", "paying-agent"
_LONGEST_ATTEMPT, _SLACK, _JUST_BEFORE = 14.0, 0.05, 4.0
Holdings = dict[str, int]
"""By account."""


@dataclass(frozen=True)
class Action:
    terms: Json

    @property
    def id(self) -> str:
        return str(self.terms["id"])

    @property
    def record(self) -> float:
        return from_rfc3339(self.terms["record_date"])

    def proceeds(self, position: int) -> int:
        """Cents, rounded down."""
        return int(position * Fraction(self.terms["rate"]) * 100)


def _actions(evidence: Evidence) -> list[Action]:
    announced = {call.body["id"]: call.body for call in evidence.answered(_OWN) if call.purpose == "announce"}
    return [Action(terms) for terms in announced.values()]


def _settled(evidence: Evidence) -> Iterator[Instruction]:
    return (each for each in evidence.by_key.values() if each.outcome == "settled")


def _moment(instruction: Instruction) -> float:
    """Its attempt's cut-off, or when a move was booked."""
    state = next(call.reply for call in instruction.calls("cut-off") if call.ok)
    return from_rfc3339(state["timeline"]["cutoff_at"] if instruction.path == "instructions" else state["finished_at"])


def _counts(instruction: Instruction, action: Action) -> bool:
    moment = _moment(instruction)
    return moment <= action.record if instruction.path == "instructions" else moment < action.record


def _replay(evidence: Evidence, action: Action) -> dict[str, Holdings]:
    """Every account's and every omnibus's position, by ledger."""
    held: dict[str, Counter[str]] = defaultdict(Counter)
    for instruction in _settled(evidence):
        if _counts(instruction, action):
            for ledger, (account, asset), amount in due_postings(evidence.network, instruction):
                held[ledger][account] += amount if asset == action.terms["isin"] else 0
    return {ledger: {account: count for account, count in own.items() if count} for ledger, own in held.items()}


def _holders(evidence: Evidence) -> list[str]:
    return [ledger for ledger, kind in evidence.network.kinds.items() if kind not in ("central-bank", "bank")]


def cut_offs_are_true(evidence: Evidence) -> Cases:
    """Both parties are told one cut-off, which fits when they instructed and were told"""
    for instruction in _settled(evidence):
        moment, sides = _moment(instruction), instruction.sides
        earliest = max(side.first_sent for side in sides) - _SLACK
        latest = instruction.told + (_LONGEST_ATTEMPT if instruction.path == "instructions" else _SLACK)
        right = earliest <= moment <= latest and all(_moment(side) == moment for side in sides)
        yield None if right else f"{instruction}: {[_moment(side) for side in sides]}, not {earliest} to {latest}"


def _work_near(evidence: Evidence, action: Action, seconds_after: float) -> set[tuple[str, bool]]:
    """Whether there were trades and moves that count, and that do not."""
    return {
        (each.path, _counts(each, action))
        for each in _settled(evidence)
        if action.terms["isin"] in (each.request.get("isin"), each.request.get("asset"))
        and -_LONGEST_ATTEMPT < _moment(each) - action.record < seconds_after
    }


def work_crosses_each_record_time(evidence: Evidence) -> Cases:
    """Trades and moves fell within 14 s before each of three record times, and within 14 s after it"""
    for action in _actions(evidence):
        if action.id != IN_THE_DARK:
            seen = _work_near(evidence, action, _LONGEST_ATTEMPT)
            yield None if len(seen) == 4 else f"{action.id} saw only {seen}"


def a_record_time_passes_in_the_dark(evidence: Evidence) -> Cases:
    """The depository lost every disk just before a fourth, which also had trades and moves on both sides"""
    wipes = [step.start for step in evidence.did(WIPED_ALL) if step.ledger == evidence.network.root("securities")]
    for action in _actions(evidence):
        if action.id == IN_THE_DARK:
            seen, before = _work_near(evidence, action, math.inf), [action.record - start for start in wipes]
            right = len(seen) == 4 and any(0 < seconds < _JUST_BEFORE for seconds in before)
            yield None if right else f"{action.id} saw {seen}, and came {before} s after the wipe"


def entitlements_match_the_replay(evidence: Evidence) -> Cases:
    """Each account and omnibus is shown the position and the proceeds that the settled instructions give it"""
    for action in _actions(evidence):
        replayed = _replay(evidence, action)
        pages = [page for page in evidence.answered(f"{_OWN}/entitlements") if page.query["id"] == action.id]
        for ledger in _holders(evidence):
            rows = [row for page in pages if page.ledger == ledger for row in page.reply["entitlements"]]
            shown = [(row["account"], units(row["position"]), units(row["proceeds"]), row["status"]) for row in rows]
            due = [(account, held, action.proceeds(held), "paid") for account, held in replayed[ledger].items()]
            wrong = (Counter(shown) - Counter(due)) + (Counter(due) - Counter(shown))
            yield f"{action.id} at {ledger}: shown or due, and not both: {list(wrong)}" if wrong else None


def each_account_is_paid_once(evidence: Evidence) -> Cases:
    """Each account is credited its proceeds once, and what rounding leaves goes to fractions"""
    for action in _actions(evidence):
        replayed = _replay(evidence, action)
        for ledger in _holders(evidence):
            in_cash = ledger in evidence.network.institutions
            shares = {account: action.proceeds(held) for account, held in replayed[ledger].items()}
            shares[_FRACTIONS] = action.proceeds(sum(replayed[ledger].values())) - sum(shares.values())
            # A fund is paid by a transfer, and its own accounts show whether that was right.
            due = [(a, cents) for a, cents in shares.items() if cents and not (in_cash and a.startswith("@"))]
            credits = [
                posting
                for posting in evidence.postings[ledger]
                if (posting.movement["kind"], posting.movement.get("reference")) == ("income", action.id)
                and posting.cell[0] != _INCOME
            ]
            currency = action.terms["currency"]
            right = sorted((each.cell[0], each.amount) for each in credits) == sorted(due) and all(
                each.cell[1] == currency if in_cash else each.cell[1][5:8] == currency for each in credits
            )
            yield None if right else f"{action.id} at {ledger}: due {due}, paid {[(c.cell, c.amount) for c in credits]}"


def the_agent_pays_what_holders_get(evidence: Evidence) -> Cases:
    """The paying agent pays just what the institutions are owed, and nothing is left on its way"""
    network, owed, paid = evidence.network, Counter[str](), Counter[str]()
    tops = [name for name in network.institutions if network.parents[name, "cash"] not in network.institutions]
    for action in _actions(evidence):
        replayed = _replay(evidence, action)
        owed[action.terms["currency"]] += sum(action.proceeds(sum(replayed[top].values())) for top in tops)
    for ledger, postings in evidence.postings.items():
        left = Counter[str]()
        for posting in postings:
            account, asset = posting.cell
            left[asset] += posting.amount if account == _INCOME else 0
            if account == _AGENT and posting.movement["kind"] == "trade" and len(asset) == 3:
                paid[asset] -= posting.amount
        yield f"{ledger} has {dict(left)} left in income" if any(left.values()) else None
    for currency in {*owed, *paid}:
        yield None if paid[currency] == owed[currency] else f"{paid[currency]} {currency} paid, {owed[currency]} owed"
