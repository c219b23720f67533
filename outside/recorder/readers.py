"""Stories of reading. A read goes to any replica, however sick, since that is where a stale answer would come from."""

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
    desk, asset, start = market.any_desk(), market.zipf(ASSETS), now() - market.random.uniform(1, 30)
    query = {"asset": asset, "from": to_rfc3339(start), "to": to_rfc3339(start + 2)}
    client = desk.client
    if market.random.random() < 0.5:
        query["account"] = f"@{client.ledger}"
        client = market.operators[market.network.parents[client.ledger, tree_of(asset)]]
    await client.once("statement", market.random.choice(client.replicas), "statement", query=query)
