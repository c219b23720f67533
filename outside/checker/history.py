"""Gathers the record's calls and events into instructions, and pairs those by their tickets or their hashes."""

import csv
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from ..network import alias
from ..record import Call, Event, Json, from_rfc3339
from . import iso
from .terms import Family, agree, family

FINAL = ("settled", "partly_settled", "expired", "cancelled", "irregular", "lost")
Key = tuple[str, str, str]
"""A ledger, a client and a reference."""
_WRITES = ("instructions", "claims", "moves", "issues", "redemptions")


@dataclass
class Copy:
    """One sending of an instruction. `answer` is a receipt or an error, or empty if none came."""

    call: Call
    request: Json
    answer: Json

    @property
    def accepted(self) -> bool:
        return "status" in self.answer and self.call.purpose != "dry-run"

    @property
    def error(self) -> str | None:
        return self.answer["error"]["code"] if "error" in self.answer else None

    @property
    def in_doubt(self) -> bool:
        if self.call.purpose in ("dry-run", "malformed-file"):
            return False
        return not self.answer or self.error == "unknown_outcome"


@dataclass
class Instruction:
    key: Key
    path: str
    copies: list[Copy] = field(default_factory=list)
    controls: list[Call] = field(default_factory=list)
    """Look-ups too."""
    sightings: list[tuple[float, float, str]] = field(default_factory=list)
    """When a status was asked for, when it was heard, and what it was."""
    matchings: list[tuple[float, float, str]] = field(default_factory=list)
    """The same for whether it was matched, if it goes by name."""
    event: Json | None = None
    other: "Instruction | None" = None

    def __str__(self) -> str:
        return "/".join(self.key)

    @property
    def ledger(self) -> str:
        return self.key[0]

    @property
    def acceptance(self) -> Copy | None:
        return min((copy for copy in self.copies if copy.accepted), key=lambda copy: copy.call.done, default=None)

    @property
    def request(self) -> Json:
        """As last amended or reallocated."""
        return (self.last_change or self.acceptance or self.copies[-1]).request

    @property
    def last_change(self) -> Copy | None:
        reallocations = (copy for copy in self.copies if "reallocation" in copy.request and copy.accepted)
        return max(reallocations, key=lambda copy: copy.request["reallocation"], default=None) or self.amendment

    @property
    def has_booked(self) -> bool:
        return self.outcome in ("settled", "partly_settled")

    @property
    def parts(self) -> list[Json]:
        return list(self.event.get("parts", {}).get("settled", [])) if self.event else []

    @property
    def settled_terms(self) -> Json:
        """The seller's amount settles, and of a trade that has a rest, only its parts."""
        if self.outcome == "partly_settled" and self.event:
            return self.request | {total: self.event["parts"][f"settled_{total}"] for total in ("quantity", "amount")}
        if self.by_name and "amount" in self.request:
            return self.request | {"amount": self.lead.request["amount"]}
        return self.request

    @property
    def amendment(self) -> Copy | None:
        return next((copy for copy in self.copies if "amendment" in copy.request and copy.accepted), None)

    @property
    def purpose(self) -> str:
        return self.copies[0].call.purpose

    @property
    def by_name(self) -> bool:
        return "by_name" in self.copies[0].request

    @property
    def matched(self) -> float:
        """When it was first heard to be."""
        return min((heard for _, heard, state in self.matchings if state == "matched"), default=math.inf)

    @property
    def was_matched(self) -> bool:
        return self.matched < math.inf

    @property
    def deadline(self) -> float:
        """The earlier of a match's two. One that is tried again each day has none."""
        requests = (side.request for side in (self.sides if self.was_matched else [self]))
        return min((from_rfc3339(each["deadline"]) for each in requests if "deadline" in each), default=math.inf)

    @property
    def first_sent(self) -> float:
        return self.copies[0].call.sent

    @property
    def outcome(self) -> str | None:
        return self.event["status"] if self.event else None

    @property
    def told(self) -> float:
        return min((heard for _, heard, status in self.sightings if status in FINAL), default=math.inf)

    @property
    def sides(self) -> list["Instruction"]:
        return [self, self.other] if self.other else [self]

    @property
    def lead(self) -> "Instruction":
        """The side that was given the ticket, or by name the one that delivers. It stands for both."""
        follows = self.request["side"] == "receive" if self.by_name else "ticket" in self.request
        return self.other if self.other and follows else self

    def agrees_with(self, other: "Instruction") -> bool:
        return agree(self.ledger, self.request, other.ledger, other.request)

    def first_agreed_with(self, other: "Instruction") -> float:
        """When the other first sent terms that agree with this one's first."""
        ours = self.copies[0].request
        times = (copy.call.sent for copy in other.copies if agree(self.ledger, ours, other.ledger, copy.request))
        return min(times, default=math.inf)

    def saw(self, asked: float, heard: float, state: Json) -> None:
        # A party has its outcome only once both legs are booked.
        lacks_a_leg = state["status"] == "settled" and "leg_to_come" in state.get("waiting", {})
        self.sightings.append((asked, heard, "overdue" if lacks_a_leg else state["status"]))
        if "matching" in state:
            self.matchings.append((asked, heard, state["matching"]))

    def calls(self, purpose: str) -> list[Call]:
        return [call for call in self.controls if call.purpose == purpose]


def outcomes(calls: list[Call], events: list[Event]) -> Iterator[Event]:
    """Every outcome that was streamed, and then every one that was read in a page."""
    yield from events
    for call in calls:
        if call.path == "events" and call.ok:
            yield from (
                Event(call.ledger, call.replica, call.query["client"], call.done, e) for e in call.reply["events"]
            )


def gather(calls: list[Call], events: list[Event]) -> dict[Key, Instruction]:
    found: dict[Key, Instruction] = {}
    _gather_messages(calls, found)
    for call in calls:
        path, _, rest = call.path.partition("/")
        for copy in _copies(call):
            key = call.ledger, call.client, copy.request["reference"]
            instruction = found.setdefault(key, Instruction(key, "instructions" if path == "files" else path))
            instruction.copies.append(copy)
            if copy.accepted:
                instruction.saw(call.sent, call.done, copy.answer)
        if controlled := found.get((call.ledger, call.client, rest.partition("/")[0])):
            controlled.controls.append(call)
            if call.ok and isinstance(call.reply, dict):
                controlled.saw(call.sent, call.done, call.reply)
    for event in outcomes(calls, events):
        if ended := found.get((event.ledger, event.client, event.outcome["reference"])):
            ended.event = event.outcome
            ended.saw(event.heard, event.heard, event.outcome)
    _pair(list(found.values()))
    _pair_by_hash(calls, found)
    _pair_by_terms(list(found.values()))
    return found


def _gather_messages(calls: list[Call], found: dict[Key, Instruction]) -> None:
    """A pool counts as sent with its last message, and as accepted with the last answer."""
    sendings: dict[Key, dict[str, list[Call]]] = defaultdict(lambda: defaultdict(list))
    opened = (item["account"] for call in calls if call.path == "accounts/batch" for item in call.body["items"])
    accounts = {alias(account): account for account in opened}
    for call in (call for call in calls if call.path == "messages"):
        message = iso.sent(call)
        key = call.ledger, call.client, iso.subject(message)
        found.setdefault(key, Instruction(key, "instructions"))
        if iso.is_instruction(message):
            sendings[key][iso.text(message, "TxId")].append(call)
        else:
            found[key].controls.append(call)
    for key, by_message in sendings.items():
        tries = list(by_message.values())
        request = iso.terms([iso.sent(each[0]) for each in tries], accounts)
        last = max((each[-1] for each in tries), key=lambda call: call.done)
        answers = [iso.answer(each[-1]) for each in tries]
        if last.purpose == "incomplete":
            found[key].path = "pool"
        is_taken = all(answer is not None and iso.status(answer) for answer in answers)
        found[key].copies.append(Copy(tries[-1][0], request, {}))
        found[key].copies.append(Copy(last, request, {"status": "pending", "created": False} if is_taken else {}))


def families(instructions: list[Instruction]) -> dict[Family, list[Instruction]]:
    """Those by name that a ledger took, gathered by the terms that must be equal."""
    found = defaultdict(list)
    for side in instructions:
        if side.path != "pool" and side.by_name and (side.acceptance or side.event):
            found[family(side.request)].append(side)
    return dict(found)


def _copies(call: Call) -> Iterator[Copy]:
    failure = {} if call.ok or not call.status else call.reply
    if call.path in _WRITES and call.body is not None:
        yield Copy(call, call.body, call.reply or {})
    elif call.path == "instructions/batch":
        for place, item in enumerate(call.body["items"]):
            result = call.reply["results"][place] if call.ok else failure
            yield Copy(call, item, result.get("ok", result))
    elif call.path == "files":
        for place, row in enumerate(csv.DictReader(call.body.splitlines())):
            # A file that failed as a whole, unless for its form, may be partly in.
            answer = call.reply["rows"][place] if call.ok else failure if call.definite else {}
            yield Copy(call, {name: cell for name, cell in row.items() if cell}, answer)


def _pair(instructions: list[Instruction]) -> None:
    leads = {
        c.answer["ticket"]: i
        for i in instructions
        for c in i.copies
        if "ticket" in c.answer and "ticket" not in c.request
    }
    for instruction in instructions:
        if lead := leads.get(instruction.request.get("ticket")):
            instruction.other, lead.other = lead, instruction


def _pair_by_hash(calls: list[Call], found: dict[Key, Instruction]) -> None:
    """The last statements show who settled with whom, whatever the terms say."""
    sharing: dict[str, dict[Key, Instruction]] = defaultdict(dict)
    for call in calls:
        if call.purpose == "closing" and call.path == "statement" and call.ok:
            for movement in call.reply["movements"]:
                side = found.get((call.ledger, movement.get("client"), movement.get("reference")))
                if side and side.by_name:
                    sharing[movement["hash"]][side.key] = side
    for sides in sharing.values():
        if len(sides) == 2:
            one, other = sides.values()
            one.other, other.other = other, one


def _pair_by_terms(instructions: list[Instruction]) -> None:
    """Those that did not settle have no hash to go by."""
    for kin in families(instructions).values():
        left = sorted((side for side in kin if not side.has_booked), key=lambda side: side.matched)
        for side in left:
            if not side.other and (other := next((o for o in left if not o.other and side.agrees_with(o)), None)):
                side.other, other.other = other, side
