"""Stories of trading: each is one thing that a pair of desks does, from instruction to outcome."""

import asyncio

from ..network import TREES, decimal, marker, tree_of, units
from ..record import now, to_rfc3339
from .deal import Deal
from .market import ASSETS, Market

_NEVER_HELD, _HELD_ONCE = {"hold_revision": "0"}, {"hold_revision": "1"}
_CLOSE_EVERY = 30


async def funded(market: Market) -> None:
    await Deal(market).play("funded")


async def until_the_close(market: Market) -> None:
    """Sales that nobody buys share a deadline, as at the end of a day, and so all expire in one moment."""
    close = to_rfc3339((now() + 15) // _CLOSE_EVERY * _CLOSE_EVERY + _CLOSE_EVERY)
    sellers = [Deal(market).first for _ in range(5)]
    for seller in sellers:
        seller.request["deadline"] = close
    await asyncio.gather(*(seller.instruct("absent") for seller in sellers))


async def transfer(market: Market) -> None:
    await Deal(market, [market.zipf(ASSETS)]).play("funded")


async def block(market: Market) -> None:
    deal = Deal(market)
    for side in (deal.first, deal.second):
        for tree, asset, total in zip(TREES, deal.assets, ("quantity", "amount")):
            accounts, count = (
                market.random.sample(side.desk.rich, market.random.randint(2, 4)),
                units(side.request[total]),
            )
            cuts = [0, *sorted(market.random.sample(range(1, count), len(accounts) - 1)), count]
            del side.request[f"{tree}_account"]
            side.request[f"{tree}_allocations"] = [
                {"account": account, "amount": decimal(asset, high - low)}
                for account, low, high in zip(accounts, cuts, cuts[1:])
            ]
    await deal.play("funded")


async def thin(market: Market) -> None:
    """Both sides compete with other trades for a balance that covers one or two."""
    deal = Deal(market)
    for side in (deal.first, deal.second):
        side.use(side.desk.thin)
        side.request["priority"] = market.random.randint(0, 9)
    await deal.play("thin")


async def short(market: Market) -> None:
    deal = Deal(market)
    side = deal.either()
    side.use(side.desk.empty)
    if await deal.instruct("short"):
        await asyncio.gather(deal.first.look_up(), deal.second.look_up())


async def funded_late(market: Market) -> None:
    """The seller is short until it moves the shares in. Other sales may take them first."""
    deal = Deal(market)
    seller = deal.first
    seller.request["securities_account"] = seller.desk.late
    if await deal.instruct("funded-late"):
        await asyncio.sleep(market.random.uniform(0, 2))
        shares = {
            "from": seller.desk.rich[0],
            "to": seller.desk.late,
            "asset": deal.assets[0],
            "amount": seller.request["quantity"],
        }
        await seller.client.insist("move", "moves", shares | {"reference": market.reference(seller.client)})
        await deal.finish()


async def absent(market: Market) -> None:
    deal = Deal(market)
    if (await deal.first.instruct("absent")).ok:
        await deal.first.look_up()


async def starts_held(market: Market) -> None:
    deal = Deal(market)
    side = deal.either()
    side.request["hold"] = True
    if await deal.instruct("funded"):
        await asyncio.sleep(market.random.uniform(0.5, 3))
        await side.instruct("again")
        await asyncio.gather(deal.first.look_up(), deal.second.look_up())
        if market.random.random() < 0.7:
            await side.control("release", query=_HELD_ONCE)
        await deal.finish()


async def controlled(market: Market) -> None:
    """A hold or a cancel races the attempt."""
    deal, action = Deal(market), market.random.choice(["hold", "cancel"])
    if await deal.instruct("controlled"):
        await asyncio.sleep(market.random.choice([0, 0.01, 0.05, 0.1]))
        side = deal.either()
        await side.control(action, query=_NEVER_HELD if action == "hold" else None)
        if action == "hold" and market.random.random() < 0.5:
            await asyncio.sleep(market.random.uniform(0.5, 3))
            await side.control("release", query=_HELD_ONCE)
        await deal.finish()


async def dated(market: Market) -> None:
    deal = Deal(market)
    deal.either().request["settlement_date"] = to_rfc3339(now() + market.random.uniform(2, 5))
    await deal.play("funded")


async def tight(market: Market) -> None:
    """The deadline leaves time for one attempt or none, so claims race their cut-off."""
    deal, deadline = Deal(market), to_rfc3339(now() + market.random.uniform(6.8, 9))
    deal.first.request["deadline"] = deal.second.request["deadline"] = deadline
    await deal.play("tight")


async def sent_to_all(market: Market) -> None:
    deal = Deal(market)
    client = deal.first.client
    await asyncio.gather(*(client.once("funded", r, "instructions", deal.first.request) for r in client.replicas))
    await deal.play("funded")


async def move(market: Market) -> None:
    desk, asset = market.any_desk(), market.zipf(ASSETS)
    source, target = market.random.sample(desk.rich, 2)
    amount = decimal(asset, market.random.randint(1, 500))
    request = {
        "reference": market.reference(desk.client),
        "from": source,
        "to": target,
        "asset": asset,
        "amount": amount,
    }
    await desk.client.insist("move", "moves", request)


async def supply(market: Market) -> None:
    asset = market.zipf(ASSETS)
    root, amount = market.operators[market.network.root(tree_of(asset))], decimal(asset, market.random.randint(1, 500))
    request = {"reference": market.reference(root), "account": marker(root.ledger), "asset": asset, "amount": amount}
    await root.insist("supply", market.random.choice(["issues", "redemptions"]), request)
