"""A change of one side's own accounts. That the last one is booked is shown by the checks of conservation."""

from .evidence import Cases, Evidence
from .settlement import settle_in_time


def a_reallocation_funds_a_trade(evidence: Evidence) -> Cases:
    """A short trade that is moved to funded accounts with 15 s in hand settles"""
    rescued = (side for side in evidence.accepted if side.purpose == "rescued" and side.other)
    return settle_in_time(evidence, [side for side in rescued if side.request.get("reallocation") == 2])


def the_last_accounts_are_booked(evidence: Evidence) -> Cases:
    """A trade is booked to the accounts of the last reallocation that was taken, whatever was refused or came late"""
    booked: dict[tuple[str, str, str], set[str]] = {}
    for ledger, postings in evidence.postings.items():
        for posting in postings:
            key = ledger, posting.movement.get("client", ""), posting.movement.get("reference", "")
            booked.setdefault(key, set()).add(posting.cell[0])
    for side in evidence.accepted:
        if side.has_booked and any("reallocation" in copy.request for copy in side.copies):
            terms = side.request.items()
            due = {account for name, account in terms if name.endswith("_account")}
            due |= {share["account"] for name, shares in terms if name.endswith("_allocations") for share in shares}
            yield None if booked.get(side.key) == due else f"{side} was booked to {booked.get(side.key)}, not {due}"
