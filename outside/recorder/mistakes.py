"""Stories of requests that must be refused. Each call's purpose tells the checker which refusal is due."""

import asyncio

from ..network import decimal, units
from ..record import Json, now, to_rfc3339
from .client import Client
from .deal import Deal
from .market import ISINS, Desk, Market


async def changed_terms(market: Market) -> None:
    """The seller reuses its reference, and the buyer misstates the price and then mends it."""
    deal = Deal(market)
    sale = await deal.first.instruct("funded")
    if sale.ok:
        dearer = {"amount": decimal(deal.assets[1], units(deal.first.request["amount"]) + 1)}
        ticket = {"ticket": sale.reply["ticket"]}
        await deal.first.client.insist("conflict", "instructions", deal.first.request | dearer)
        await deal.second.client.insist("mismatch", "instructions", deal.second.request | dearer | ticket)
        await deal.answer("funded", sale.reply["ticket"])


async def too_near(market: Market) -> None:
    seller = Deal(market).first
    seller.request["deadline"] = to_rfc3339(now() + 2)
    await seller.instruct("too-near")


async def no_revision(market: Market) -> None:
    """The hold is refused, so the trade must settle."""
    deal = Deal(market)
    sale = await deal.first.instruct("funded")
    if sale.ok:
        await deal.first.client.insist("no-revision", f"instructions/{deal.first.request['reference']}/hold", {})
        await deal.answer("funded", sale.reply["ticket"])


async def future_period(market: Market) -> None:
    await market.any_desk().client.insist("future-period", "statement", query={"from": to_rfc3339(now() + 86_400)})


async def overdrawn(market: Market) -> None:
    desk = market.any_desk()
    await desk.client.insist("overdrawn", "moves", _move(market, desk.client, desk) | {"from": desk.empty})


async def outside_desk(market: Market) -> None:
    """A desk asks for what belongs to the next desk, or to the whole ledger."""
    desk = market.any_desk()
    client, other = desk.client, market.other_desk(desk)
    theirs = _move(market, other.client, other)
    await other.client.insist("move", "moves", theirs)
    await client.insist("hidden", f"instructions/{theirs['reference']}", query={"client": other.client.name}, timeout=5)
    await client.insist("forbidden", "moves", _move(market, client, desk) | {"from": other.rich[0]})
    for path in ("balances", "locks", "statement"):
        await client.insist(
            "forbidden", path, query={"account": market.random.choice([other.rich[0], other.rich[0] + "x"])}
        )
    await client.insist(
        "forbidden", "events", query={"client": market.random.choice([other.client.name, "operator", "nobody"])}
    )
    await client.insist("forbidden", market.random.choice(["status", "metrics", "credentials", "audit", "backup"]))


async def wrong_ledger(market: Market) -> None:
    here, there = market.random.sample(list(market.operators.values()), 2)
    await here.using("stranger", there.token).insist("stranger", "balances")


async def revoked(market: Market) -> None:
    """Moves race the revocation, and more follow its acknowledgement."""
    desk, role = market.any_desk(), market.random.choice(["trader", "reader"])
    client = await market.credential(desk.client.ledger, market.reference(desk.client), role, desk.client.name)
    if client:
        await client.insist("move" if role == "trader" else "forbidden", "moves", _move(market, client, desk))
        racers = [_race(market, client, desk, replica) for replica in client.replicas if role == "trader"]
        await asyncio.gather(_revoke(market, client, desk), *racers)


async def revoked_at_a_quiet_ledger(market: Market) -> None:
    """Followers that serve few clients hear of commits late, so they still know the token as valid."""
    network = market.network
    ledger = market.random.choice([name for name in network.ledgers if name not in network.institutions])
    client = await market.credential(ledger, market.reference(market.operators[ledger]), "reader", None)
    if client:
        await asyncio.sleep(1.5)
        await _revoke(market, client, None)


async def _race(market: Market, client: Client, desk: Desk, replica: int) -> None:
    await asyncio.sleep(market.random.uniform(0, 0.01))
    await client.once("racing", replica, "moves", _move(market, client, desk))


async def _revoke(market: Market, client: Client, desk: Desk | None) -> None:
    if (await market.operators[client.ledger].insist("credential", "credentials/revoke", {"name": client.name})).ok:
        writes = [client.once("revoked", r, "moves", _move(market, client, desk)) for r in client.replicas if desk]
        await asyncio.gather(*writes, *(client.once("revoked", replica, "balances") for replica in client.replicas))


def _move(market: Market, client: Client, desk: Desk) -> Json:
    return {
        "reference": market.reference(client),
        "from": desk.rich[0],
        "to": desk.rich[1],
        "asset": ISINS[0],
        "amount": "1",
    }
