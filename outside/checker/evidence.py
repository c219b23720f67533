"""All that a run left behind, and the views of it that several checks share."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from .. import record, scan, timeline
from ..network import Network
from ..record import Call, Event
from .books import Posting, stated_postings
from .history import Instruction, Key, families, gather
from .outages import Outages
from .terms import Family, family


@dataclass
class Evidence:
    network: Network
    calls: list[Call]
    events: list[Event]
    steps: list[timeline.Step]
    scans: list[scan.Scan]

    @staticmethod
    def read(folder: Path) -> "Evidence":
        return Evidence(
            Network.read(folder / "ledgers.csv"), *record.read(folder), timeline.read(folder), scan.read(folder)
        )

    @cached_property
    def replicas(self) -> range:
        """The recorder calls every replica that a profile lists, whether or not it answers."""
        return range(1 + max((call.replica for call in self.calls), default=0))

    @cached_property
    def by_key(self) -> dict[Key, Instruction]:
        return gather(self.calls, self.events)

    @cached_property
    def accepted(self) -> list[Instruction]:
        """The sides of trades and transfers that a ledger acknowledged."""
        return [i for i in self.by_key.values() if i.path == "instructions" and i.acceptance]

    @cached_property
    def families(self) -> dict[Family, list[Instruction]]:
        return families(list(self.by_key.values()))

    @cached_property
    def named(self) -> list[Instruction]:
        return [side for kin in self.families.values() for side in kin]

    def kin(self, side: Instruction) -> list[Instruction]:
        return self.families[family(side.request)]

    @cached_property
    def outages(self) -> Outages:
        return Outages(self.steps, self.calls, self.replicas)

    @cached_property
    def _own_outages(self) -> Outages:
        return Outages([step for step in self.steps if not step.cuts_only_links], self.calls, self.replicas)

    @cached_property
    def postings(self) -> dict[str, list[Posting]]:
        return stated_postings(self.calls, self.by_key)

    @cached_property
    def by_path(self) -> dict[str, list[Call]]:
        calls = defaultdict(list)
        for call in self.calls:
            calls[call.path].append(call)
        return calls

    def answered(self, path: str) -> list[Call]:
        return [call for call in self.by_path[path] if call.ok]

    def did(self, *what: str) -> list[timeline.Step]:
        return [step for step in self.steps if step.what in what]

    def while_alone(self, call: Call) -> bool:
        """Whether all of the call fell within the cut of every link, when no replica is struck."""
        cuts = (step for step in self.steps if step.what == timeline.EVERY_LINK_CUT and step.ledger == call.ledger)
        return any(cut.start < call.sent and call.done < cut.end for cut in cuts)

    def at_a_sound_replica(self, call: Call) -> bool:
        """Whether its replica and a majority of its ledger were sound throughout, with or without their links."""
        own, span = self._own_outages, (call.sent, call.done)
        return not own.has_failed(call.ledger, call.replica, *span) and not own.touch({call.ledger}, *span)

    def closing(self, path: str) -> dict[tuple[str, int], Call]:
        return {(call.ledger, call.replica): call for call in self.answered(path) if call.purpose == "closing"}


Cases = Iterator[str | None]
"""One item for each case that a check judged: None if it held, and otherwise the evidence against."""
Check = Callable[[Evidence], Cases]
