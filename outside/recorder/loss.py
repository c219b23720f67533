"""An institution loses work and is rebuilt, and its operator and desks then do what the runbook says."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from ..network import decimal
from ..record import Call, Json, now, to_rfc3339
from .client import Client, Query
from .deal import Deal, Side
from .late import FRESH
from .market import ASSETS, Desk, Market
from .naming import NamedDeal

_RATE, _BEFORE, _TRADING = 30, 3, 12
_OPEN = ("held", "scheduled", "short", "pending", "locked", "overdue")
_AS_IT_STANDS = {"consistency": "as_it_stands"}


@dataclass
class _Write:
    client: Client
    first: Call


class Loss:
    def __init__(self, market: Market, ledger: str) -> None:
        self._market, self._ledger = market, ledger
        self._deals: list[Deal] = []
        self._sides: list[Side] = []
        self._writes: list[_Write] = []
        self._told: dict[str, str] = {}
        """The last status that each reference's desk has heard."""

    async def record(self, strike: Callable[[], None], reopen: Callable[[str], None]) -> None:
        """`strike` returns once every ledger serves again."""
        before = await self._epochs("opening")
        await self._read_balances("opening")
        trading = asyncio.create_task(self._trade())
        await asyncio.sleep(_BEFORE)
        await asyncio.gather(asyncio.to_thread(strike), trading)
        lost = [ledger for ledger, epoch in (await self._epochs("rebuilt")).items() if epoch != before[ledger]]
        await self._read_suspense("rebuilt")
        await asyncio.gather(*(self._follow_the_runbook(ledger, reopen) for ledger in lost))
        await self._instruct_anew(lost)
        await asyncio.gather(*map(self._see_out, self._sides))
        await self._read_suspense("closing")
        await self._read_balances("closing")

    async def _trade(self) -> None:
        async with asyncio.TaskGroup() as stories:
            for _ in range(_RATE * _TRADING):
                draw = self._market.random
                stories.create_task(draw.choices([self._deal, self._move, self._refused_move], [17, 2, 1])[0]())
                await asyncio.sleep(1 / _RATE)

    async def _write(self, client: Client, purpose: str, path: str, body: Json, query: Query | None = None) -> Call:
        call = await client.insist(purpose, path, body, query)
        self._writes.append(_Write(client, call))
        return self._hear(call)

    def _hear(self, call: Call) -> Call:
        if call.ok:
            self._told[call.reply["reference"]] = call.reply["status"]
        return call

    async def _deal(self) -> None:
        """Some are still open at the loss, on hold or not, and some are past their deadline when they are claimed."""
        market, draw = self._market, self._market.random
        own = draw.choice(market.desks[self._ledger])
        assets = [market.zipf(ASSETS)] if draw.random() < 0.2 else None
        deal = draw.choice([Deal, NamedDeal])(market, assets, *draw.sample([own, market.counterpart(own)], 2))
        if draw.random() < 0.7:
            deal.first.request["deadline"] = deal.second.request["deadline"] = to_rfc3339(now() + 600)
        control = draw.choice([None] * 7 + ["hold", "hold", "cancel"])
        self._deals.append(deal)
        await self._play(deal, "funded", control, draw.choice([0, 0, 0.3, 3]))

    async def _play(self, deal: Deal, purpose: str, control: str | None = None, pause: float = 0) -> None:
        self._sides.append(deal.first)
        first = await self._write(deal.first.client, purpose, "instructions", deal.first.request)
        if not first.ok:
            return
        if control:
            revision = {"hold_revision": "0"} if control == "hold" else None
            await self._write(deal.first.client, control, f"{_path(deal.first)}/{control}", {}, revision)
        await asyncio.sleep(pause)
        if "ticket" in first.reply:
            deal.second.request["ticket"] = first.reply["ticket"]
        self._sides.append(deal.second)
        await self._write(deal.second.client, purpose, "instructions", deal.second.request)
        await asyncio.sleep(1)
        for seen in await asyncio.gather(*(side.glance(_AS_IT_STANDS) for side in (deal.first, deal.second))):
            self._hear(seen)

    async def _move(self) -> None:
        desk = self._market.random.choice(self._market.desks[self._ledger])
        await self._send_a_move(desk, "move", desk.rich[0], desk.rich[1], self._market.zipf(ASSETS))

    async def _refused_move(self) -> None:
        """It would be booked if it were judged again, since the next move brings in what it lacked."""
        desk, asset = self._market.random.choice(self._market.desks[self._ledger]), self._market.zipf(ASSETS)
        count = 100 * self._market.unique_count()
        await self._send_a_move(desk, "early", desk.empty, desk.rich[1], asset, count)
        await self._send_a_move(desk, "move", desk.rich[0], desk.empty, asset, count)

    async def _send_a_move(self, desk: Desk, purpose: str, source: str, to: str, asset: str, count: int = 0) -> None:
        request = {"reference": self._market.reference(desk.client), "from": source, "to": to, "asset": asset}
        request["amount"] = decimal(asset, count or self._market.unique_count())
        await self._write(desk.client, purpose, "moves", request)

    async def _follow_the_runbook(self, ledger: str, reopen: Callable[[str], None]) -> None:
        """Old requests come again with tokens that work, before the claims and after them."""
        market, operator = self._market, self._market.operators[ledger]
        await asyncio.to_thread(reopen, ledger)
        old_epoch, writes = operator.epoch, [write for write in self._writes if write.client.ledger == ledger]
        await operator.take_the_current_epoch()
        for desk in market.desks.get(ledger, []):
            await desk.client.insist("revoked", "balances", timeout=5)
            if issued := await market.credential(ledger, desk.client.name, "trader", desk.client.name):
                desk.client.token, desk.client.epoch = issued.token, issued.epoch
        sides = [side for side in self._sides if side.client.ledger == ledger]
        await self._send_again(writes, old_epoch)
        await asyncio.gather(*(side.client.insist("unclaimed", _path(side), None, _AS_IT_STANDS) for side in sides))
        told = {side.request["reference"]: self._told.get(side.request["reference"], "pending") for side in sides}
        for statuses in (("settled",), _OPEN):
            await asyncio.gather(*(self._claim(s) for s in sides if told[s.request["reference"]] in statuses))
        await self._send_again(writes, old_epoch)

    async def _send_again(self, writes: list[_Write], epoch: int) -> None:
        async def send(write: _Write) -> None:
            old = write.client.using(write.client.name, write.client.token)
            old.epoch = epoch
            await old.insist("again", write.first.path, write.first.body, write.first.query)

        await asyncio.gather(*map(send, self._market.random.sample(writes, len(writes))))

    async def _claim(self, side: Side) -> None:
        """No desk here uses a ticket or a common id twice."""
        self._hear(await side.client.insist("claim", "claims", side.request, {"certain": "true"}))

    async def _instruct_anew(self, lost: list[str]) -> None:
        struck = [deal for deal in self._deals if {deal.first.client.ledger, deal.second.client.ledger} & set(lost)]
        moves = [write for write in self._writes if write.first.path == "moves"]
        await asyncio.gather(*map(self._trade_anew, struck), *map(self._move_anew, moves))

    async def _trade_anew(self, old: Deal) -> None:
        """By now a match that was lost has had time to be denied."""
        await asyncio.sleep(self._market.random.uniform(5, 10))
        sent = [side for side in (old.first, old.second) if side in self._sides]
        looks = await asyncio.gather(*(side.client.insist("survivor", _path(side), timeout=5) for side in sent))
        if not any(look.ok and look.reply["status"] == "settled" for look in looks):
            for side, look in zip(sent, looks):
                if look.ok and look.reply["status"] in _OPEN:
                    await side.control("cancel")
            await self._play(type(old)(self._market, old.assets, old.first.desk, old.second.desk), "anew")

    async def _move_anew(self, move: _Write) -> None:
        request = move.first.body
        seen = await move.client.insist("look-up", f"instructions/{request['reference']}", timeout=5)
        if move.first.ok and move.first.purpose == "move" and seen.error == "unknown_reference":
            await move.client.insist("anew", "moves", request | {"reference": self._market.reference(move.client)})

    async def _see_out(self, side: Side) -> None:
        """Cancels what has not settled in 15 s."""
        for seconds in (1, 2, 4, 8, 0, 2, 4):
            await (asyncio.sleep(seconds) if seconds else side.control("cancel"))
            seen = await side.look_up()
            if not seen.ok or seen.reply["status"] not in _OPEN:
                return

    async def _epochs(self, purpose: str) -> dict[str, int]:
        operators = self._market.operators.values()
        calls = await asyncio.gather(*(each.insist(purpose, "condition", None, FRESH, 5) for each in operators))
        return {call.ledger: call.reply.get("loss", {}).get("epoch", 0) if call.ok else 0 for call in calls}

    async def _read_suspense(self, purpose: str) -> None:
        await asyncio.gather(*(each.insist(purpose, "suspense", timeout=5) for each in self._market.operators.values()))

    async def _read_balances(self, purpose: str) -> None:
        operators = self._market.operators.values()
        await asyncio.gather(*(each.insist(purpose, "balances", None, {"levels": "5"}, 30) for each in operators))


def _path(side: Side) -> str:
    return f"instructions/{side.request['reference']}"
