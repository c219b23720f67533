"""Stories of a control that arrives after a later one has reversed it, as a copy that timed out can."""

from ..record import Json
from .client import Client, Query
from .deal import Deal
from .market import Market

FRESH = {"consistency": "fresh"}


async def late_control(market: Market) -> None:
    """The sale has no buyer, so it stays open until it expires."""
    seller, draw = Deal(market).first, market.random
    if not (await seller.instruct("absent")).ok:
        return
    holds = [("hold", {}), ("release", {}), ("hold", {})][: draw.randint(2, 3)]
    priorities = [("priority", {"priority": priority}) for priority in draw.sample(range(10), 2)]
    revision, controls = draw.choice([("hold_revision", holds), ("priority_revision", priorities)])
    sent, state = [], await seller.look_up({"consistency": "as_it_stands"})
    for action, body in controls:
        if not state.ok or revision not in state.reply:
            return
        state = await seller.control(action, body, {revision: str(state.reply[revision])})
        sent.append(state)
    if state.ok:
        await send_late(seller.client, sent[-2].path, sent[-2].body, sent[-2].query)


async def send_late(client: Client, path: str, body: Json, revision: Query) -> None:
    """Sends a control with an old revision, and then looks at what it controls."""
    await client.insist("late-copy", path, body, revision)
    instruction = path.rpartition("/")[0]
    await client.insist("after-late-copy", instruction or "condition", query=None if instruction else FRESH, timeout=5)
