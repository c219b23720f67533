"""Trades by name: what matches, with whom and how often, and what an amendment changes."""

from collections import Counter

from ..network import card
from .evidence import Cases, Evidence
from .history import Instruction
from .settlement import ENOUGH_TIME, had_time, settle_in_time


def only_the_party_named(evidence: Evidence) -> Cases:
    """A trade by name settles with one instruction, of the party that it names, whose last terms agree"""
    for side in evidence.named:
        if side.has_booked:
            right = side.other and side.other.other is side and side.agrees_with(side.other)
            yield None if right else f"{side} {side.request} settled with {side.other and side.other.request}"


def matches_are_real(evidence: Evidence) -> Cases:
    """No more are shown as matched than the other party instructed, and a match is never undone"""
    for side in evidence.named:
        kin, matched = evidence.kin(side), side.matched
        if side.was_matched:
            others = [other for other in kin if side.agrees_with(other)]
            rivals = [each for each in kin if each.was_matched and any(map(each.agrees_with, others))]
            if len(rivals) > len(others) or not any(other.first_sent < matched for other in others):
                yield f"{side} was matched, as were {len(rivals)} in all, against {[*map(str, others)]}"
                continue
        undone = any(asked > matched and state == "unmatched" for asked, _, state in side.matchings)
        yield f"{side} was matched, and then was not" if undone else None


def equal_trades_match_one_for_one(evidence: Evidence) -> Cases:
    """Of equal sales and equal purchases with 15 s in hand, as many settle as have a partner"""
    for kin in evidence.families.values():
        if kin[0].purpose == "twin" and had_time(evidence, kin):
            sent = Counter(side.request["side"] for side in kin)
            settled = Counter(side.request["side"] for side in kin if side.outcome == "settled")
            right = settled["deliver"] == settled["receive"] == min(sent["deliver"], sent["receive"])
            yield None if right else f"of {kin[0]} and its like, {dict(sent)}, there settled {dict(settled)}"


def named_trades_settle(evidence: Evidence) -> Cases:
    """So does one by name, whether it agreed at once, was amended, or was accepted from an allegement"""
    leads = (side for side in evidence.named if side.lead is side and side.other)
    return settle_in_time(evidence, [s for s in leads if all(x.purpose in ("funded", "accept") for x in s.sides)])


def the_sellers_amount_is_shown(evidence: Evidence) -> Cases:
    """Both sides of a match see the seller's amount"""
    for side in evidence.named:
        if side.other and "isin" in side.request and "amount" in side.request:
            for call in side.calls("look-up"):
                if call.ok and call.reply["matching"] == "matched":
                    shown = call.reply.get("matched_amount")
                    yield None if shown == side.lead.request["amount"] else f"{call} shows {shown}: {call.reply}"


def only_the_unmatched_are_amended(evidence: Evidence) -> Cases:
    """An amendment is refused after a match, and taken while nothing could have matched"""
    for side in evidence.named:
        for copy in side.copies:
            if copy.call.purpose == "amend" and copy.call.definite:
                began = min(each.call.sent for each in side.copies if each.request == copy.request)
                if side.matched < began:
                    yield f"{side} was amended after its match" if copy.accepted else None
                elif is_alone(evidence, side, copy.call.done) and copy.call.done < side.deadline - ENOUGH_TIME:
                    yield None if copy.accepted else f"{side} could not be amended: {copy.answer}"


def is_alone(evidence: Evidence, side: Instruction, until: float) -> bool:
    """Whether nothing that agrees with its first terms had been sent by then."""
    return not any(side.first_agreed_with(other) < until for other in evidence.kin(side))


def names(side: Instruction, ledger: str) -> bool:
    return bool(side.request["counterparty"] == card(ledger))
