"""Promise 5. A read must equal the books after some whole number of settlements, and not too few or too many."""

import bisect
import itertools
from collections import defaultdict

from ..network import units, within
from ..record import Call
from .books import Cell, Posting
from .evidence import Cases, Evidence


class _View:
    """The postings that one kind of read can show, in the ledger's order."""

    def __init__(self, postings: list[Posting]) -> None:
        self._postings = postings
        self._assets = {posting.cell[1] for posting in postings}
        # Both lists ascend: the earliest that this or a later posting was told, and the latest that any so far began.
        self._told = list(itertools.accumulate((p.told for p in reversed(postings)), min))[::-1]
        self._begun = list(itertools.accumulate((p.begun for p in postings), max))
        self._balances: dict[Cell, tuple[list[int], list[int]]] = defaultdict(lambda: ([0], [0]))
        for count, posting in enumerate(postings, 1):
            segments = posting.cell[0].split("/")
            for depth in range(len(segments) + 1):
                counts, balances = self._balances["/".join(segments[:depth]), posting.cell[1]]
                counts.append(count)
                balances.append(balances[-1] + posting.amount)

    def fault(self, read: Call, fresh: bool) -> str | None:
        least = bisect.bisect_left(self._told, read.sent) if fresh else 0
        most = bisect.bisect_right(self._begun, read.done)
        rows = [("", read.reply["totals"]), *((row["account"], row["holdings"]) for row in read.reply["accounts"])]
        shown = {(account, asset): 0 for account, _ in rows for asset in self._assets}
        shown |= {(account, h["asset"]): units(h["balance"]) for account, holdings in rows for h in holdings}
        for count in range(most, -1, -1):
            if self._whole(count) and all(self._balance(cell, count) == balance for cell, balance in shown.items()):
                return (
                    None
                    if count >= least
                    else f"{read} shows {count} postings, and missed {self._postings[least - 1].movement}"
                )
        return f"{read} shows books that never were: {read.reply}"

    def _whole(self, count: int) -> bool:
        """Whether the books can be seen here, which they cannot inside one leg of a block or a move."""
        if count in (0, len(self._postings)):
            return True
        before, after = self._postings[count - 1 : count + 1]
        # Each part of a trade is a settlement, with a hash of its own.
        together = before.cause is after.cause and before.movement.get("hash") == after.movement.get("hash")
        return not together or before.cell[1] != after.cell[1] or "@" in before.cell[0] + after.cell[0]

    def _balance(self, cell: Cell, count: int) -> int:
        counts, balances = self._balances[cell]
        return balances[bisect.bisect_right(counts, count) - 1]


def reads_are_fresh(evidence: Evidence) -> Cases:
    """A read is one snapshot, with every settlement that either party had been told of"""
    return _judge(evidence, "fresh")


def other_reads_are_marked(evidence: Evidence) -> Cases:
    """Books as they stand are given only on request, are marked, and are one snapshot"""
    return _judge(evidence, "as_it_stands")


def _judge(evidence: Evidence, consistency: str) -> Cases:
    reads: dict[tuple[str, str, str], list[Call]] = defaultdict(list)
    for call in evidence.answered("balances"):
        if call.query.get("consistency", "fresh") == consistency:
            group = call.query.get("account", "" if call.client == "operator" else call.client)
            reads[call.ledger, group, call.query.get("asset", "")].append(call)
    for (ledger, group, asset), calls in reads.items():
        view = _View(
            [p for p in evidence.postings.get(ledger, []) if asset in ("", p.cell[1]) and within(p.cell[0], group)]
        )
        for call in calls:
            marked = call.reply["consistency"]
            yield view.fault(call, consistency == "fresh") if marked == consistency else f"{call} is marked {marked}"
