"""Stories of trades that may go in parts. The short side has an account to itself, so what it can settle is known."""

import asyncio

from ..network import decimal, marker, units
from .deal import Deal, Side
from .market import Desk, Market, required
from .naming import NamedDeal


def _group(desk: Desk) -> str:
    return f"{desk.client.name}/{marker(desk.client.ledger)}-parts"


async def turn_on(market: Market) -> None:
    """The pause is off, since a trade that takes one is promised no time."""
    for ledger, desks in market.desks.items():
        operator = market.operators[ledger]
        required(await operator.insist("set-up", "pause", {"policy": "off"}, {"pause_revision": "0"}))
        for revision, desk in enumerate(desks):
            required(await operator.insist("set-up", "accounts", {"account": f"{_group(desk)}/first"}))
            setting = {"account": _group(desk), "on": True}
            required(await operator.insist("set-up", "partials", setting, {"partials_revision": str(revision)}))


async def _credit(market: Market, side: Side, asset: str, count: int) -> None:
    move = {"from": side.desk.rich[0], "to": side.request["cash_account"], "asset": asset}
    move |= {"amount": decimal(asset, count), "reference": market.reference(side.client)}
    await side.client.insist("credit", "moves", move)


async def _deal(market: Market, shares: float, cash: float) -> NamedDeal:
    """The seller has that part of the shares, and the buyer that part of the cash."""
    deal, draw = NamedDeal(market, longer=20), market.random
    quantity, cents = units(deal.first.request["quantity"]), draw.randint(1_000, 100_000)
    for side, asset, count in zip((deal.first, deal.second), deal.assets, (quantity * shares, cents * cash)):
        side.request["amount"] = decimal(deal.assets[1], cents)
        side.request["least_part"] = str(draw.randint(quantity // 8, quantity // 3))
        side.use(f"{_group(side.desk)}/{market.unique_count()}")
        await market.operators[side.client.ledger].insist("open", "accounts", {"account": side.request["cash_account"]})
        await _credit(market, side, asset, int(count))
    return deal


async def _confirm(deal: NamedDeal) -> None:
    await deal.finish()
    for side in deal.shuffled():
        await side.ask_for_confirmation()


async def stays_short(market: Market) -> None:
    deal = await _deal(market, market.random.uniform(0.1, 0.99), 1)
    if await deal.instruct("in-parts"):
        await _confirm(deal)


async def topped_up(market: Market) -> None:
    deal = await _deal(market, market.random.uniform(0.1, 0.99), 1)
    if await deal.instruct("in-parts"):
        await asyncio.sleep(market.random.uniform(1.5, 5))
        await _credit(market, deal.first, deal.assets[0], units(deal.first.request["quantity"]))
        await _confirm(deal)


async def awaiting_cash(market: Market) -> None:
    """The buyer's account expects a payment of what it lacks, which may never come."""
    deal = await _deal(market, 1, market.random.uniform(0.4, 0.9))
    payment = Deal(market, [deal.assets[1]], first=deal.second.desk)
    for side in (payment.first, payment.second):
        side.request |= {term: deal.second.request[term] for term in ("amount", "deadline")}
    payment.first.use(deal.second.request["cash_account"])
    expecting = await payment.first.instruct("income")
    if expecting.ok and await deal.instruct("buyer-in-parts"):
        await asyncio.sleep(market.random.uniform(3, 6))
        if market.random.random() < 0.5:
            await payment.answer("income", expecting.reply["ticket"])
        await _confirm(deal)


async def cancelled(market: Market) -> None:
    """The two cancels race the parts."""
    deal = await _deal(market, 0.99, 1)
    if await deal.instruct("parts-cancelled"):
        await asyncio.sleep(market.random.uniform(1.9, 3))
        await asyncio.gather(*(side.control("cancel") for side in deal.shuffled()))
        await _confirm(deal)


async def refused(market: Market) -> None:
    deal = await _deal(market, 0.9, 1)
    if market.random.random() < 0.5:
        side = deal.either()
        del side.request["least_part"]
        side.request["whole"] = True
    else:
        deal.second.request[market.random.choice(["cash_account", "securities_account"])] = deal.second.desk.rich[0]
    await deal.play("stays-whole")


async def hopeless(market: Market) -> None:
    """The buyer could not finish paying."""
    await (await _deal(market, 1, 0.9)).play("stays-whole")
