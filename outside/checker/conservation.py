"""Promise 4: every ledger books what settled and nothing else, and every omnibus is the sum of what is under it."""

import bisect
from collections import Counter, defaultdict

from ..network import tree_of, units
from ..record import Json
from .books import Cell, due_postings, leaves, nonzero
from .evidence import Cases, Evidence
from .history import Key


def postings_match_outcomes(evidence: Evidence, only_at: set[str] | None = None) -> Cases:
    """Each settlement is booked once, as allocated, at each ledger on its route and at no other"""
    due: dict[tuple[str, Key | None], Counter[Cell]] = defaultdict(Counter)
    booked: dict[tuple[str, Key | None], Counter[Cell]] = defaultdict(Counter)
    for instruction in evidence.by_key.values():
        if instruction.has_booked:
            for ledger, cell, amount in due_postings(evidence.network, instruction):
                due[ledger, instruction.lead.key][cell] += amount
    for ledger, postings in evidence.postings.items():
        for posting in postings:
            booked[ledger, posting.cause.lead.key if posting.cause else None][posting.cell] += posting.amount
    for key in (key for key in {*due, *booked} if only_at is None or key[0] in only_at):
        right = key in due and nonzero(due[key]) == nonzero(booked[key])
        yield None if right else f"{key}: due {dict(due.get(key, {}))}, booked {dict(booked[key])}"


def final_balances(evidence: Evidence) -> Cases:
    """Each replica's last balances are what was issued, moved by what the clients were told had settled"""
    due: dict[str, Counter[Cell]] = defaultdict(Counter)
    for instruction in evidence.by_key.values():
        if instruction.has_booked:
            for ledger, cell, amount in due_postings(evidence.network, instruction):
                due[ledger][cell] += amount
    for (ledger, replica), call in evidence.closing("balances").items():
        read = leaves(call.reply)
        for cell in {*read, *due[ledger]}:
            yield (
                None
                if read.get(cell, 0) == due[ledger][cell]
                else f"{ledger}-{replica} {cell}: {read.get(cell)}, not {due[ledger][cell]}"
            )


def reads_add_up(evidence: Evidence) -> Cases:
    """In every read each group is the sum of its accounts, and no figure is negative"""
    for call in evidence.answered("balances"):
        rows = {row["account"]: row["holdings"] for row in call.reply["accounts"]}
        below = defaultdict(list)
        for account, holdings in rows.items():
            group = account.rpartition("/")[0]
            below[group if group in rows else None].extend(holdings)
        sums = all(
            _sum(parts) == _sum(call.reply["totals"] if group is None else rows[group])
            for group, parts in below.items()
        )
        sound = all(
            0 <= units(h["available"]) == units(h["balance"]) - units(h["locked"]) <= units(h["balance"])
            for holdings in [call.reply["totals"], *rows.values()]
            for h in holdings
        )
        yield None if sums and sound else f"{call}: {call.reply}"


def _sum(holdings: list[Json]) -> dict[Cell, int]:
    sums: Counter[Cell] = Counter()
    for holding in holdings:
        for figure in ("balance", "locked", "expected", "promised"):
            sums[figure, holding["asset"]] += units(holding[figure])
    return nonzero(sums)


def omnibus_matches_parent(evidence: Evidence) -> Cases:
    """A ledger's totals equal its parent's figure at the link position that the read states"""
    at_parent: dict[tuple[str, str, str], dict[int, int]] = defaultdict(dict)
    for ledger, postings in evidence.postings.items():
        for posting in postings:
            if "child_position" in posting.movement:
                at_parent[ledger, *posting.cell][posting.movement["child_position"]] = units(
                    posting.movement["balance"]
                )
    positions = defaultdict(list, {key: sorted(figures) for key, figures in at_parent.items()})
    for call in evidence.answered("balances"):
        if call.client == "operator" and "account" not in call.query:
            for holding in call.reply["totals"]:
                tree = tree_of(holding["asset"])
                if parent := evidence.network.parents.get((call.ledger, tree)):
                    key, position = (parent, f"@{call.ledger}", holding["asset"]), call.reply["parent_positions"][tree]
                    earlier = bisect.bisect_right(positions[key], position)
                    figure = at_parent[key][positions[key][earlier - 1]] if earlier else 0
                    yield (
                        None
                        if figure == units(holding["balance"])
                        else f"{call}: {holding}, but {parent} had {figure} at {position}"
                    )
