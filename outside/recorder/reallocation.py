"""Stories of a side that changes its own accounts while its trade is open."""

import asyncio

from ..network import TREES, decimal, units
from ..record import Json
from .deal import Deal, Side
from .market import Market
from .naming import NamedDeal


async def _reallocate(side: Side, accounts: Json) -> None:
    kept = {name: value for name, value in side.request.items() if not name.endswith(("_account", "_allocations"))}
    request = kept | accounts | {"reallocation": kept.get("reallocation", 0) + 1}
    if (await side.client.insist("reallocate", "instructions", request)).ok:
        side.request = request


def _rich_accounts(deal: Deal, side: Side) -> Json:
    """One for each leg, or two."""
    accounts, draw = {}, deal.market.random
    for tree, asset, total in zip(TREES, deal.assets, ("quantity", "amount")):
        one, other = draw.sample(side.desk.rich, 2)
        count = units(side.request[total])
        cut = draw.randrange(1, count)
        shares = [{"account": a, "amount": decimal(asset, n)} for a, n in ((one, cut), (other, count - cut))]
        accounts |= draw.choice([{f"{tree}_account": one}, {f"{tree}_allocations": shares}])
    return accounts


async def rescued(market: Market) -> None:
    """It is short twice over, and then funded. Copies of both earlier versions come late."""
    deal = market.random.choice([Deal, NamedDeal])(market)
    side = deal.either()
    side.use(side.desk.empty)
    if await deal.instruct("rescued"):
        versions = []
        for accounts in ({f"{tree}_account": side.desk.late for tree in TREES}, _rich_accounts(deal, side)):
            await asyncio.sleep(market.random.uniform(0, 1))
            versions.append(side.request)
            await _reallocate(side, accounts)
        await asyncio.gather(deal.finish(), *(side.client.insist("late-copy", "instructions", v) for v in versions))


async def racing(market: Market) -> None:
    """It may come before the attempt, during it or after it."""
    deal = NamedDeal(market)
    side, other = deal.shuffled()
    if (await side.instruct("funded")).ok:
        sent = asyncio.create_task(other.instruct("funded"))
        await asyncio.sleep(market.random.uniform(0, 0.15))
        await _reallocate(side, _rich_accounts(deal, side))
        if (await sent).ok:
            await deal.finish()
