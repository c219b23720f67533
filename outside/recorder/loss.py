"""An institution loses work and is rebuilt, and its operator and desks then do what the runbook says."""

import asyncio
from collections.abc import Callable

from ..network import decimal
from ..record import Json, now, to_rfc3339
from .client import Client
from .deal import Deal, Side
from .late import FRESH
from .market import ASSETS, Market
from .naming import NamedDeal

_RATE, _BEFORE, _TRADING = 30, 3, 12
_OPEN = ("held", "scheduled", "short", "pending", "locked", "overdue")


class Loss:
    def __init__(self, market: Market, ledger: str) -> None:
        self._market, self._ledger, self._operator = market, ledger, market.operators[ledger]
        self._sides: list[Side] = []
        self._moves: list[tuple[Client, Json]] = []

    async def record(self, rebuild: Callable[[], None]) -> None:
        await self._read_balances("opening")
        trading = asyncio.create_task(self._trade())
        await asyncio.sleep(_BEFORE)
        await asyncio.gather(asyncio.to_thread(rebuild), trading)
        await self._operator.insist("rebuilt", "suspense", timeout=5)
        await self._let_the_desks_back_in()
        await self._send_again()
        await self._release_and_clear()
        await asyncio.gather(*map(self._see_out, self._sides))
        await self._operator.insist("closing", "suspense", timeout=5)
        await self._read_balances("closing")

    async def _trade(self) -> None:
        async with asyncio.TaskGroup() as stories:
            for _ in range(_RATE * _TRADING):
                stories.create_task(self._move() if self._market.random.random() < 0.1 else self._deal())
                await asyncio.sleep(1 / _RATE)

    async def _deal(self) -> None:
        """Some are still open at the loss, and some are past their deadline when they are sent again."""
        market, draw = self._market, self._market.random
        own = draw.choice(market.desks[self._ledger])
        assets = [market.zipf(ASSETS)] if draw.random() < 0.2 else None
        deal = draw.choice([Deal, NamedDeal])(market, assets, *draw.sample([own, market.counterpart(own)], 2))
        if draw.random() < 0.7:
            deal.first.request["deadline"] = deal.second.request["deadline"] = to_rfc3339(now() + 600)
        self._sides.append(deal.first)
        first = await deal.first.instruct("funded")
        await asyncio.sleep(draw.choice([0, 0, 0.3, 3]))
        if first.ok:
            if "ticket" in first.reply:
                deal.second.request["ticket"] = first.reply["ticket"]
            self._sides.append(deal.second)
            await deal.second.instruct("funded")
            await asyncio.sleep(1)
            await asyncio.gather(*(side.glance({"consistency": "as_it_stands"}) for side in (deal.first, deal.second)))

    async def _move(self) -> None:
        market = self._market
        desk, asset = market.random.choice(market.desks[self._ledger]), market.zipf(ASSETS)
        request = {"reference": market.reference(desk.client), "from": desk.rich[0], "to": desk.rich[1]}
        request |= {"asset": asset, "amount": decimal(asset, market.unique_count())}
        self._moves.append((desk.client, request))
        await desk.client.insist("move", "moves", request)

    async def _let_the_desks_back_in(self) -> None:
        for desk in self._market.desks[self._ledger]:
            await desk.client.insist("revoked", "balances", timeout=5)
            if issued := await self._market.credential(self._ledger, desk.client.name, "trader", desk.client.name):
                desk.client.token = issued.token

    async def _send_again(self) -> None:
        await asyncio.gather(*(client.insist("again", "moves", request) for client, request in self._moves))
        await asyncio.gather(*(side.instruct("again") for side in self._own_sides()))

    async def _release_and_clear(self) -> None:
        await asyncio.gather(*map(self._release, self._own_sides()))
        condition = await self._operator.insist("condition", "condition", query=FRESH, timeout=5)
        if condition.ok:
            revision = {"alarm_revision": str(condition.reply["alarm_revision"])}
            await self._operator.insist("clear", "alarms/clear", {}, revision)

    async def _release(self, side: Side) -> None:
        seen = await side.look_up()
        if seen.ok and seen.reply["held"] and seen.reply["status"] in _OPEN:
            query = {"client": side.client.name, "hold_revision": str(seen.reply["hold_revision"])}
            await self._operator.insist("release", f"{seen.path}/release", {}, query)

    async def _see_out(self, side: Side) -> None:
        """Cancels what has not settled in 15 s."""
        for seconds in (1, 2, 4, 8, 0, 2, 4):
            await (asyncio.sleep(seconds) if seconds else side.control("cancel"))
            seen = await side.look_up()
            if not seen.ok or seen.reply["status"] not in _OPEN:
                return

    async def _read_balances(self, purpose: str) -> None:
        operators = self._market.operators.values()
        await asyncio.gather(*(each.insist(purpose, "balances", None, {"levels": "5"}, 30) for each in operators))

    def _own_sides(self) -> list[Side]:
        return [side for side in self._sides if side.client.ledger == self._ledger]
