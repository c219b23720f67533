"""Promise 6, and the walls between one ledger's desks."""

import json
import re

from ..network import Network, keeper_of, marker
from ..scan import on_its_card, telltales
from .evidence import Cases, Evidence

_DESK = re.compile(r"mk[0-9a-f]{10}-(?:growth|income)")


def _allowed(network: Network, ledger: str) -> set[str]:
    return {marker(ledger), ledger, *network.neighbours(ledger), *network.cards_at(ledger)}


def files_keep_secrets(evidence: Evidence) -> Cases:
    """No process's files hold another ledger's names or a non-neighbour, and no log or keeper holds an account"""
    network, scans = evidence.network, {scan.process: scan for scan in evidence.scans}
    for ledger in network.ledgers:
        for process in (f"{ledger}-{replica}" for replica in evidence.replicas):
            found = set(scans[process].found) if process in scans else set()
            # Its own names must be there, or the scan could not have seen anybody else's.
            missing = {ledger, *([marker(ledger)] if ledger in network.institutions else [])} - found
            carded = {on_its_card(name) for name in (ledger, *network.counterparties(ledger))}
            leaked = found - _allowed(network, ledger) - carded
            yield f"{process} holds {sorted(leaked)} and lacks {sorted(missing)}" if leaked or missing else None
        if keeper := scans.get(keeper_of(ledger)):
            sealed = {ledger} <= set(keeper.found) <= {ledger, *network.neighbours(ledger)}
            yield None if sealed else f"{keeper.process} holds {keeper.found}"


def memory_keeps_secrets(evidence: Evidence) -> Cases:
    """No process's memory holds another ledger's account or reference, as it would if a message had carried one"""
    for scan in evidence.scans:
        own = set() if scan.process == keeper_of(scan.ledger) else {marker(scan.ledger)}
        blind = scan.ledger in evidence.network.institutions and not own <= set(scan.in_memory)
        leaked = set(scan.in_memory) - own - (evidence.network.cards_at(scan.ledger) if own else set())
        yield f"{scan.process} has {scan.in_memory}, and its own is {own}" if blind or leaked else None


def replies_keep_secrets(evidence: Evidence) -> Cases:
    """No reply or statement holds another ledger's names or a non-neighbour, and metrics hold no account"""
    pattern = telltales(evidence.network)
    allowed = {ledger: _allowed(evidence.network, ledger) for ledger in evidence.network.ledgers}
    for call in evidence.calls:
        if call.status:
            own = {marker(call.ledger)} if call.path == "metrics" else set()
            leaked = set(pattern.findall(json.dumps(call.reply))) - (allowed[call.ledger] - own)
            yield f"{call} names {sorted(leaked)}" if leaked else None


def reasons_stay_inside(evidence: Evidence) -> Cases:
    """A party is told its own reason for waiting, and never the other side's"""
    for side in evidence.accepted:
        possible = {"other_side", "network"}
        if re.search("-(empty|thin|late)", json.dumps(side.request)):
            possible |= {"own_securities", "own_cash"}
        # A cancel acts as a hold on a match that lacks only the last answer.
        if side.request.get("hold") or side.calls("hold") or (side.by_name and side.calls("cancel")):
            possible.add("hold")
        if "settlement_date" in side.request:
            possible.add("settlement_date")
        for call in side.controls:
            if call.ok and "waiting" in call.reply:
                yield None if call.reply["waiting"]["cause"] in possible else f"{call}: {call.reply['waiting']}"


def desks_see_only_their_own(evidence: Evidence) -> Cases:
    """Nothing that a desk is sent names another desk's accounts or references"""
    replies = [(str(c), c.client, c.reply) for c in evidence.calls if c.ok]
    for what, client, content in replies + [("an event", event.client, event.outcome) for event in evidence.events]:
        if own := _DESK.match(client):
            others = set(_DESK.findall(json.dumps(content))) - {own.group()}
            yield f"{what} showed {client} {sorted(others)}" if others else None
