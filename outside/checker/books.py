"""Each ledger's postings: those that the settled instructions call for, and those that its last statement shows."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from ..network import TREES, Network, units
from ..record import Call, Json
from .history import Instruction, Key

Cell = tuple[str, str]
"""An account and an asset."""


def due_postings(network: Network, instruction: Instruction) -> Iterator[tuple[str, Cell, int]]:
    """What settling this one side books, at its own ledger and at each above it."""
    request, ledger = instruction.settled_terms, instruction.ledger
    if instruction.path == "moves":
        yield ledger, (request["from"], request["asset"]), -units(request["amount"])
        yield ledger, (request["to"], request["asset"]), units(request["amount"])
    elif instruction.path != "instructions":
        yield (
            ledger,
            (request["account"], request["asset"]),
            units(request["amount"]) * (1 if instruction.path == "issues" else -1),
        )
    for tree, asset, total in zip(TREES, (request.get("isin"), request.get("currency")), ("quantity", "amount")):
        if asset is None:
            continue
        against = tree == "cash" and "isin" in request
        sign = 1 if (request["side"] == "receive") != against else -1
        shares = request.get(f"{tree}_allocations") or [
            {"account": request[f"{tree}_account"], "amount": request[total]}
        ]
        yield from ((ledger, (share["account"], asset), sign * units(share["amount"])) for share in shares)
        path = network.path(ledger, tree)
        steps = int(request.get("internal", len(path)))
        for child, parent in list(zip(path, path[1:]))[:steps]:
            yield parent, (f"@{child}", asset), sign * units(request[total])


@dataclass
class Posting:
    movement: Json
    cell: Cell
    amount: int
    cause: Instruction | None
    begun: float
    """No read that ended before this can show it."""
    told: float
    """Every fresh read that began after this must show it."""


def stated_postings(calls: list[Call], instructions: dict[Key, Instruction]) -> dict[str, list[Posting]]:
    movements = {
        c.ledger: c.reply["movements"] for c in calls if c.purpose == "closing" and c.path == "statement" and c.ok
    }

    def named(ledger: str, movement: Json) -> Instruction | None:
        return instructions.get((ledger, movement.get("client", ""), movement.get("reference", "")))

    by_hash = {
        m["hash"]: named(ledger, m) for ledger, ms in movements.items() for m in ms if "hash" in m and "reference" in m
    }
    return {
        ledger: [_posting(m, named(ledger, m) or by_hash.get(m.get("hash"))) for m in ms]
        for ledger, ms in movements.items()
    }


def _posting(movement: Json, cause: Instruction | None) -> Posting:
    sides = cause.sides if cause else []
    begun, told = max((s.first_sent for s in sides), default=0), min((s.told for s in sides), default=math.inf)
    return Posting(movement, (movement["account"], movement["asset"]), units(movement["amount"]), cause, begun, told)


def nonzero(amounts: Counter[Cell]) -> dict[Cell, int]:
    return {cell: amount for cell, amount in amounts.items() if amount}


def leaves(page: Json) -> dict[Cell, int]:
    rows = (row for row in page["accounts"] if row["leaf"])
    return nonzero(
        Counter({(row["account"], h["asset"]): units(h["balance"]) for row in rows for h in row["holdings"]})
    )
