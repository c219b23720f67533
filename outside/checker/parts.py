"""Trades in parts: each part is a whole trade for both sides, of a size that no balance decides."""

from collections import defaultdict

from ..network import units
from .evidence import Cases, Evidence
from .history import Instruction
from .settlement import had_time


def _size(seller: Instruction) -> int:
    return max(units(side.request["least_part"]) for side in seller.sides)


def both_are_told_the_same_parts(evidence: Evidence) -> Cases:
    """Both sides are told the same parts and the same rest, and each books both legs of each part under its hash"""
    booked = defaultdict(list)
    for ledger, postings in evidence.postings.items():
        for each in postings:
            movement = each.movement
            key = ledger, movement.get("client"), movement.get("reference")
            booked[key].append((movement.get("hash"), each.cell[1], abs(each.amount)))

    def told(side: Instruction) -> object:
        rest = side.event and side.event.get("parts", {}).get("rest")
        return side.outcome, rest, [(part["hash"], part["quantity"], part["amount"]) for part in side.parts]

    for side in evidence.named:
        if side.parts:
            legs = (side.request["isin"], "quantity"), (side.request["currency"], "amount")
            due = sorted((part["hash"], asset, units(part[total])) for part in side.parts for asset, total in legs)
            right = side.other and told(side) == told(side.other) and sorted(booked[side.key]) == due
            yield None if right else f"{side}: {told(side)}, {side.other and told(side.other)}, {booked[side.key]}"


def parts_have_the_agreed_size(evidence: Evidence) -> Cases:
    """Each part but the last is the larger least part, cash is rounded down on the running total, and all adds up"""
    for side in evidence.named:
        if side.parts and side.event:
            quantity, amount = units(side.request["quantity"]), units(side.lead.request["amount"])
            totals = [min(quantity, count * _size(side)) for count in range(len(side.parts) + 1)]
            cents = [amount * total // quantity for total in totals]
            due = [(totals[n + 1] - totals[n], cents[n + 1] - cents[n]) for n in range(len(side.parts))]
            figures = ("settled_quantity", "settled_amount", "remaining_quantity", "remaining_amount")
            right = (
                [(units(part["quantity"]), units(part["amount"])) for part in side.parts] == due
                and [units(side.event["parts"][figure]) for figure in figures]
                == [totals[-1], cents[-1], quantity - totals[-1], amount - cents[-1]]
                and side.outcome == ("settled" if totals[-1] == quantity else "partly_settled")
            )
            yield None if right else f"{side}: {side.event}, not {due}"


def funded_parts_settle(evidence: Evidence) -> Cases:
    """With 15 s in hand after its last credit, a short seller delivers every part that its account covers"""
    credits = defaultdict(list)
    for move in evidence.by_key.values():
        if move.purpose == "credit" and move.has_booked:
            credits[move.request["to"], move.request["asset"]].append(move)
    for seller in (s for s in evidence.named if s.purpose == "in-parts" and s.other and s.lead is s):
        own = credits[seller.request["securities_account"], seller.request["isin"]]
        if had_time(evidence, seller.sides, max((move.told for move in own), default=0)):
            held, quantity = sum(units(move.request["amount"]) for move in own), units(seller.request["quantity"])
            due = quantity if held >= quantity else held - held % _size(seller)
            delivered = units(seller.settled_terms["quantity"]) if seller.has_booked else 0
            yield None if delivered == due else f"{seller} held {held}, and delivered {delivered}, not {due}"


def a_buyer_pays_for_what_it_can(evidence: Evidence) -> Cases:
    """So does a buyer that expects the cash it lacks take every part that its account covers"""
    credits = defaultdict(list)
    for each in evidence.by_key.values():
        if each.purpose in ("credit", "income") and each.has_booked and each.lead is each:
            request = each.request
            credits[request.get("to") or request["cash_account"]].append(each)
    for buyer in (s for s in evidence.named if s.purpose == "buyer-in-parts" and s.lead is not s):
        own = credits[buyer.request["cash_account"]]
        if had_time(evidence, buyer.sides, max((credit.told for credit in own), default=0)):
            held, amount = sum(units(credit.request["amount"]) for credit in own), units(buyer.request["amount"])
            quantity = units(buyer.request["quantity"])
            totals = [*range(0, quantity, _size(buyer)), quantity]
            due = max(total for total in totals if amount * total // quantity <= held)
            taken = units(buyer.settled_terms["quantity"]) if buyer.has_booked else 0
            yield None if taken == due else f"{buyer} held {held} cents, and took {taken}, not {due}"


def parts_need_both_sides(evidence: Evidence) -> Cases:
    """A short trade stays whole, and expires, if a side says so, has parts off or could not finish paying"""
    for side in evidence.named:
        if side.purpose == "stays-whole":
            yield None if side.outcome == "expired" else f"{side} ended {side.outcome}"
