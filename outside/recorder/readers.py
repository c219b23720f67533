"""Stories of reading. A read goes to any replica, however sick, since that is where a stale answer would come from."""

import asyncio

from ..network import tree_of
from ..record import now, to_rfc3339
from .client import Client, Query
from .market import ASSETS, Market


async def read_balances(market: Market, client: Client, query: Query) -> None:
    await client.once("read", market.random.choice(client.replicas), "balances", query=query, timeout=15)


async def whole_ledger(market: Market) -> None:
    client = market.random.choice(list(market.operators.values()))
    await read_balances(market, client, {"levels": str(market.random.randint(0, 1))})


async def any_level(market: Market) -> None:
    desk, draw = market.any_desk(), market.random
    segments = draw.choice([*desk.rich, desk.thin]).split("/")
    query = {"levels": str(draw.randint(0, 5)), "asset": market.zipf(ASSETS)}
    if depth := draw.randint(0, len(segments)):
        query["account"] = "/".join(segments[:depth])
    if draw.random() < 0.1:
        query["consistency"] = "as_it_stands"
    await read_balances(market, draw.choice([desk.client, market.operators[desk.client.ledger]]), query)


async def listing(market: Market) -> None:
    path = market.random.choice(["locks", "instructions"])
    client = market.any_desk().client
    await client.once("listing", market.random.choice(client.replicas), path, query={"limit": "10"})


async def statement(market: Market) -> None:
    """A third are of about the age at which a statement becomes final, or older."""
    ages = market.random.choice([(1, 30), (1, 30), (50, 120)])
    client, query = _statement(market, now() - market.random.uniform(*ages), 2)
    await client.once("statement", market.random.choice(client.replicas), "statement", query=query)


async def open_period(market: Market) -> None:
    """Every replica is asked, since one whose clock is fast could take the period for over."""
    client, query = _statement(market, now() - 1, 6)
    await asyncio.gather(*(client.once("statement", replica, "statement", query=query) for replica in client.replicas))


def _statement(market: Market, start: float, seconds: float) -> tuple[Client, Query]:
    desk, asset = market.any_desk(), market.zipf(ASSETS)
    query = {"asset": asset, "from": to_rfc3339(start), "to": to_rfc3339(start + seconds)}
    if market.random.random() < 0.5:
        return desk.client, query
    parent = market.operators[market.network.parents[desk.client.ledger, tree_of(asset)]]
    return parent, query | {"account": f"@{desk.client.ledger}"}
