"""The record of an institution's rebuild. It is apart from the main one, since it loses acknowledged writes."""

from collections import Counter, defaultdict

from ..record import Call
from ..timeline import REBUILT, WIPED_ALL
from .books import Cell, due_postings, leaves
from .evidence import Cases, Evidence
from .history import FINAL, Instruction


def both_sides_end_alike(evidence: Evidence) -> Cases:
    """Through an institution's rebuild, both parties settle or neither does, and what had settled has still"""
    for lead in evidence.by_key.values():
        if lead.path == "instructions" and lead.lead is lead and lead.sightings:
            last = [_last_status(side) for side in lead.sides]
            ever = any(status == "settled" for side in lead.sides for _, _, status in side.sightings)
            right = last == ["settled", "settled"] if ever else set(last) <= {"expired", "cancelled", "lost", None}
            yield None if right else f"{lead} and {lead.other} ended {last}"


def nothing_acts_twice(evidence: Evidence) -> Cases:
    """Once the desks have claimed and instructed anew, every account at every ledger has moved by just what settled"""
    due: dict[str, Counter[Cell]] = defaultdict(Counter)
    for call in evidence.answered("balances"):
        if call.purpose == "opening":
            due[call.ledger].update(leaves(call.reply))
    for instruction in evidence.by_key.values():
        if _last_status(instruction) == "settled":
            for ledger, cell, amount in due_postings(evidence.network, instruction):
                due[ledger][cell] += amount
    closing = {ledger: leaves(call.reply) for (ledger, _), call in evidence.closing("balances").items()}
    for ledger, cells in due.items():
        read = closing.get(ledger, {})
        for cell in {*read, *cells}:
            yield None if read.get(cell, 0) == cells[cell] else f"{ledger} {cell}: {read.get(cell)}, not {cells[cell]}"


def suspense_empties(evidence: Evidence) -> Cases:
    """The rebuild succeeds with the lost legs in suspense, and the claims take them all out, at every ledger"""
    yield from (None if step.result == "ok" else str(step) for step in evidence.steps if step.result)
    counts = {(call.purpose, call.ledger): call.reply["leg_count"] for call in evidence.answered("suspense")}
    for step in evidence.did(REBUILT):
        yield None if counts.get(("rebuilt", step.ledger)) else f"{step.ledger} had no leg in suspense"
        for ledger in evidence.network.ledgers:
            left = counts.get(("closing", ledger))
            yield None if left == 0 else f"{ledger} has {left} legs in suspense"


def only_a_loss_closes_a_ledger(evidence: Evidence) -> Cases:
    """The rebuilt ledger comes back drained, in a new epoch. A wiped neighbour does both or neither, and no other"""
    conditions = {(call.purpose, call.ledger): call.reply for call in evidence.answered("condition")}
    rebuilt, wiped = ({step.ledger for step in evidence.did(what)} for what in (REBUILT, WIPED_ALL))
    for ledger in evidence.network.ledgers if rebuilt else []:
        before, after = conditions.get(("opening", ledger)), conditions.get(("rebuilt", ledger))
        if not before or not after:
            yield f"{ledger} did not tell its condition"
            continue
        is_new = after.get("loss") != before.get("loss")
        right = is_new == after["draining"] and (ledger in wiped or is_new == (ledger in rebuilt))
        yield None if right else f"{ledger} had {before.get('loss')}, and now {after}"


def old_requests_never_act(evidence: Evidence) -> Cases:
    """Every request from before the loss is sent again, and gets books_lost. Nothing that was refused is booked"""
    lost = _lost(evidence)
    again = {(call.path, str(call.body)) for call in evidence.calls if call.purpose == "again" and call.definite}
    for call in evidence.calls:
        if call.purpose == "again" and call.definite:
            yield None if call.error == "books_lost" else f"{call}: {call.status} {call.reply}"
        elif call.ledger in lost and call.body is not None and not call.epoch:
            yield None if (call.path, str(call.body)) in again else f"{call} was not sent again"
    for each in evidence.by_key.values():
        firsts = [copy for copy in each.copies if copy.call.purpose == each.purpose]
        if not any(copy.accepted or copy.in_doubt for copy in firsts):
            yield None if _last_status(each) is None else f"{each} was refused, and is {_last_status(each)}"


def claims_are_true(evidence: Evidence) -> Cases:
    """A claim gets its legs if the other side has settled, and is otherwise told that nothing moved"""
    for side in evidence.by_key.values():
        for copy in side.copies:
            if copy.call.purpose == "claim" and copy.call.definite:
                has_settled = side.other is not None and _last_status(side.other) == "settled"
                answers = {"settled"} if has_settled else {"not_found", "lost", "cancelled", "expired"}
                yield None if (copy.error or copy.answer["status"]) in answers else f"{side} got {copy.answer}"


def nothing_goes_on_unasked(evidence: Evidence) -> Cases:
    """After it, old tokens are refused, and what was open has ended or only waits to be claimed"""
    for call in evidence.calls:
        if call.purpose == "revoked" and call.definite:
            yield None if call.error == "unauthenticated" else f"{call}: {call.status}"
        elif call.purpose == "unclaimed" and call.ok:
            yield None if call.reply["status"] in FINAL or _awaits_its_claim(call) else f"{call}: {call.reply}"


def a_lost_match_ends(evidence: Evidence) -> Cases:
    """A counterparty is not left matched with an instruction that was lost"""
    lost = _lost(evidence)
    for side in evidence.named:
        if side.was_matched and side.ledger not in lost and side.purpose != "anew":
            for look in (call for call in side.calls("survivor") if call.definite):
                is_over = look.ok and (look.reply["status"] in FINAL or look.reply["matching"] != "matched")
                yield None if is_over else f"{look}: {look.reply}"


def new_instructions_settle(evidence: Evidence) -> Cases:
    """What the desks instruct anew in the new epoch settles, with no word from the operator"""
    for each in evidence.by_key.values():
        if each.purpose == "anew":
            yield None if _last_status(each) == "settled" else f"{each} is {_last_status(each)}"


def _lost(evidence: Evidence) -> set[str]:
    """The institutions that have a new epoch."""
    conditions = (call for call in evidence.answered("condition") if call.purpose == "rebuilt")
    return {call.ledger for call in conditions if "loss" in call.reply} & set(evidence.network.institutions)


def _awaits_its_claim(look: Call) -> bool:
    return look.reply.get("waiting", {}).get("cause") == "rebuild"


def _last_status(instruction: Instruction) -> str | None:
    """None if its ledger does not know it."""
    asked, _, status = max(instruction.sightings, default=(0, 0, None))
    denied = any(call.sent > asked and call.error == "unknown_reference" for call in instruction.controls)
    return None if denied else status
