"""What a back office is promised in ISO 20022: pools, controls, queries and confirmations."""

from collections import defaultdict
from collections.abc import Iterator
from xml.etree.ElementTree import Element

from ..network import alias
from ..record import Call
from . import iso
from .evidence import Cases, Evidence
from .history import Instruction, Key
from .settlement import settle_in_time


def _in_iso(evidence: Evidence) -> list[Instruction]:
    return [side for side in evidence.accepted if side.copies[0].call.path == "messages"]


def _answers(side: Instruction, purpose: str) -> Iterator[tuple[Call, Element]]:
    return ((call, answer) for call in side.calls(purpose) if (answer := iso.answer(call)) is not None)


def _said(answer: Element) -> str:
    """Its processing status, and the reason's code."""
    return " ".join(filter(None, [next(answer.iterfind(".//PrcgSts/*")).tag, iso.text(answer, "PrcgSts//Cd/Cd")]))


def pools_settle_as_one(evidence: Evidence) -> Cases:
    """A funded pool with 15 s in hand settles, as one trade of its totals"""
    pools = [side for side in _in_iso(evidence) if side.purpose == "funded"]
    yield from (f"{side} has no other side" for side in pools if not side.other)
    yield from settle_in_time(evidence, [side for side in pools if side.other])


def an_incomplete_pool_stays_inside(evidence: Evidence) -> Cases:
    """A pool that lacks a message is never matched, and books nothing"""
    booked = {posting.movement.get("reference") for postings in evidence.postings.values() for posting in postings}
    pools: dict[Key, dict[str, Element]] = defaultdict(dict)
    for call in evidence.by_path["messages"]:
        if call.purpose == "incomplete":
            message = iso.sent(call)
            pools[call.ledger, call.client, iso.subject(message)][iso.text(message, "TxId")] = message
    for key, messages in pools.items():
        yield f"{key} was booked" if booked & {key[2], *messages} else None
    for side in evidence.named:
        if side.purpose == "absent":
            yield f"{side} was matched, or ended {side.outcome}" if side.was_matched or side.has_booked else None


def a_late_release_lifts_no_hold(evidence: Evidence) -> Cases:
    """A sese.030 is carried out once: a late copy of a release is rejected, and the hold stays until a new one"""
    for side in _in_iso(evidence):
        if side.request.get("hold"):
            released = min((call.sent for call in side.calls("release")), default=float("inf"))
            early = side.has_booked and min(each.told for each in side.sides) < released
            yield f"{side} settled while it was held" if early else None
            for purpose, due in (("early-release", "Cmpltd"), ("hold", "Cmpltd"), ("late-release", "Rjctd REFE")):
                for call, answer in _answers(side, purpose):
                    yield None if _said(answer).startswith(due) else f"{purpose} {call}: {call.reply}"
            for call, answer in _answers(side, "query"):
                if call.done < released and iso.status(answer) == "pending":
                    yield None if iso.text(answer, "SttlmSts//Cd/Cd") == "PREA" else f"{call}: {call.reply}"


def released_trades_settle(evidence: Evidence) -> Cases:
    """A funded trade that a sese.030 released with 15 s in hand settles"""
    return settle_in_time(evidence, [side for side in _in_iso(evidence) if side.calls("release") and side.other])


def cancels_are_answered_truly(evidence: Evidence) -> Cases:
    """A sese.027 fits the outcome, and a match is cancelled only once the other side has asked too"""
    for side in _in_iso(evidence):
        for call, answer in _answers(side, "cancel"):
            said, other = _said(answer), side.other
            if said.startswith("Canc"):
                agreed = not side.was_matched or (other and any(c.sent < call.done for c in other.calls("cancel")))
                right = side.outcome == "cancelled" and bool(agreed)
            elif said.startswith("PdgCxl"):
                right = call.sent < side.told
            else:
                right = said == ("Dnd DSET" if side.outcome == "settled" else "Dnd DCAN")
            yield None if right else f"{side} ended {side.outcome}, and {call} said {said}"


def queries_are_fresh(evidence: Evidence) -> Cases:
    """A sese.021 says settled once either party has been told so, or is rejected, and names no other outcome"""
    for side in _in_iso(evidence):
        for call, answer in _answers(side, "query"):
            told = min(each.told for each in side.sides) if side.outcome == "settled" else side.told
            allowed = {side.outcome} if told < call.sent else {side.outcome, "pending"}
            is_rejected = iso.text(answer, "PrcgSts/Prtry/PrtrySts/Id") == "QRJT"
            yield None if is_rejected or iso.status(answer) in allowed else f"{side} {side.outcome}: {call.reply}"


def _short(account: str) -> str:
    return account if len(account) <= 35 else alias(account)


def confirmations_are_true(evidence: Evidence) -> Cases:
    """There is one sese.025 for each account of a pool and for each part, with what it settled, and no other"""
    for side in evidence.accepted:
        for call in side.calls("confirmation"):
            if call.ok and side.told < call.sent:
                request = side.request
                whole = {"account": request.get("securities_account"), "amount": request["quantity"]}
                shares = request.get("securities_allocations", [whole]) if side.has_booked else []
                cash = request.get("cash_allocations", [{"amount": side.lead.request["amount"]}])
                due = [(_short(s["account"]), s["amount"], c["amount"]) for s, c in zip(shares, cash)]
                if side.parts:
                    due = [(due[0][0], part["quantity"], part["amount"]) for part in side.parts]
                shown = [
                    (iso.text(m, "SfkpgAcct/Id"), iso.text(m, "SttldQty//Unit"), iso.text(m, "SttldAmt/Amt"))
                    for m in iso.documents(call.reply)
                    if m.tag == "SctiesSttlmTxConf"
                ]
                yield None if sorted(shown) == sorted(due) else f"{side}: {shown}, not {due}"
