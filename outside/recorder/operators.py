"""What operators do while the market trades: watch every replica, and close a ledger or a link for a moment."""

import asyncio
import itertools

from ..record import Json, now
from .client import Client
from .late import FRESH, send_late
from .market import Market


async def watch(operator: Client, replica: int) -> None:
    while True:
        await operator.once("watch", replica, "status", timeout=2)
        await asyncio.sleep(1)


async def close_briefly(market: Market, until: float) -> None:
    """Drains an institution or suspends one at a parent, in turn."""
    for action in itertools.cycle(["drain", "suspend"]):
        ledger = market.any_desk().client.ledger
        operator = market.operators[ledger if action == "drain" else market.network.parents[ledger, "cash"]]
        await _close(operator, action, {} if action == "drain" else {"child": ledger})
        if action == "suspend":
            if now() + 60 > until:
                return
            await asyncio.sleep(50)


async def _close(operator: Client, action: str, body: Json) -> None:
    """A late copy of a resume comes while it is closed, and one of the closing once it is open again."""
    condition = await operator.insist("condition", "condition", query=FRESH, timeout=5)
    if not condition.ok:
        return
    if action == "drain":
        name, shown = "drain_revision", condition.reply
    else:
        name = "suspension_revision"
        shown = next(link for link in condition.reply["links"] if link["neighbour"] == body["child"])
    revision = {name: str(shown[name])}
    await operator.insist(action, action, body, revision)
    late_resume = asyncio.create_task(send_late(operator, "resume", body, revision))
    await asyncio.sleep(2)
    await operator.insist("resume", "resume", body, {name: str(shown[name] + 1)})
    await late_resume
    await send_late(operator, action, body, revision)


def watchers(market: Market) -> list[asyncio.Task[None]]:
    return [
        asyncio.create_task(watch(operator, r)) for operator in market.operators.values() for r in operator.replicas
    ]
