"""Two parties' instructions for one trade or transfer, and the steps that stories are made of."""

import asyncio
import random
from dataclasses import dataclass

from ..network import tree_of
from ..record import Call, Json, from_rfc3339, now, to_rfc3339
from .client import Client, Query
from .market import CURRENCIES, ISINS, Desk, Market, leg
from .readers import read_balances


@dataclass
class Side:
    desk: Desk
    client: Client
    request: Json

    async def instruct(self, purpose: str) -> Call:
        return await self.client.insist(purpose, "instructions", self.request)

    async def control(self, action: str, body: Json | None = None, query: Query | None = None) -> Call:
        return await self.client.insist(action, f"instructions/{self.request['reference']}/{action}", body or {}, query)

    async def look_up(self, query: Query | None = None) -> Call:
        return await self.client.insist("look-up", f"instructions/{self.request['reference']}", None, query, timeout=5)

    async def look_as_it_stands(self) -> Call:
        return await self.look_up({"consistency": "as_it_stands"})

    async def glance(self, query: Query | None = None) -> Call:
        """One look-up at any replica, however sick."""
        path, replica = f"instructions/{self.request['reference']}", random.choice(self.client.replicas)
        return await self.client.once("look-up", replica, path, query=query, timeout=15)

    @property
    def outcome(self) -> asyncio.Future[str]:
        return self.client.outcomes[self.request["reference"]]

    async def watch(self) -> None:
        """Looks at a slow trade while it is locked, and once its lock is overdue."""
        for seconds in (1, 5, 9):
            await asyncio.wait([self.outcome], timeout=seconds)
            if self.outcome.done():
                return
            seen = await self.glance({"consistency": "as_it_stands"})
            if seen.ok and "leg_to_come" in seen.reply.get("waiting", {}):
                await self.glance()

    async def ask_for_confirmation(self) -> None:
        await asyncio.wait([self.outcome], timeout=30)
        if self.outcome.done() and self.outcome.result() in ("settled", "partly_settled"):
            path = f"instructions/{self.request['reference']}/confirmation"
            await self.client.insist("confirmation", path, timeout=5)

    def use(self, account: str) -> None:
        self.request |= {field: account for field in self.request if field.endswith("_account")}


class Deal:
    """`first` is given the ticket: a trade's seller, or a transfer's receiver."""

    def __init__(
        self, market: Market, assets: list[str] | None = None, first: Desk | None = None, second: Desk | None = None
    ) -> None:
        self.market, draw = market, market.random
        self.assets = assets or [market.zipf(ISINS), market.zipf(CURRENCIES)]
        first, second = first or market.any_desk(), second or market.any_desk()
        while second is first:
            second = market.any_desk()
        terms: Json = {"deadline": to_rfc3339(now() + draw.uniform(20, 30))}
        for asset in self.assets:
            terms |= leg(asset, draw.randint(10, 500))
        sides = ("deliver", "receive") if len(self.assets) == 2 else ("receive", "deliver")
        self.first, self.second = (self._side(d, terms | {"side": s}) for d, s in zip((first, second), sides))
        steps = market.network.internal_steps(first.client.ledger, second.client.ledger)
        if steps and (steps == (0, 0) or draw.random() < 0.5):
            self.first.request["internal"], self.second.request["internal"] = steps

    def _side(self, desk: Desk, terms: Json) -> Side:
        market = self.market
        client = market.random.choice([desk.client, market.operators[desk.client.ledger]])
        accounts = {f"{tree_of(asset)}_account": market.zipf(desk.rich) for asset in self.assets}
        return Side(desk, client, terms | accounts | {"reference": market.reference(client)})

    def either(self) -> Side:
        return self.market.random.choice([self.first, self.second])

    async def instruct(self, purpose: str) -> bool:
        """Whether both sides were accepted."""
        first = await self.first.instruct(purpose)
        return first.ok and await self.answer(purpose, first.reply["ticket"])

    async def play(self, purpose: str) -> None:
        if await self.instruct(purpose):
            watched = (self.first, self.second) if purpose == "funded" else ()
            await asyncio.gather(self.finish(), *(side.watch() for side in watched))

    async def answer(self, purpose: str, ticket: str) -> bool:
        await asyncio.sleep(self.market.random.uniform(0, 0.3))
        self.second.request = self.second.request | {"ticket": ticket}
        return (await self.second.instruct(purpose)).ok

    async def finish(self) -> None:
        """Waits for either party's outcome. The moment after it is when a read is most likely to be stale."""
        sides = self.first, self.second
        patience = from_rfc3339(self.first.request["deadline"]) + 10 - now()
        await asyncio.wait([side.outcome for side in sides], timeout=patience, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(self._read(), *(self._ask_the_untold(side) for side in sides))

    async def _ask_the_untold(self, side: Side) -> None:
        if side.outcome.done():
            return
        if self.market.random.random() < 0.9:
            await side.glance()
        else:
            replica = self.market.random.choice(side.client.replicas)
            await side.client.once("listing", replica, "instructions", query={"status": "locked"})

    async def _read(self) -> None:
        market = self.market
        if market.random.random() < 0.4:
            asset = market.random.choice(self.assets)
            route = market.network.path(self.either().client.ledger, tree_of(asset))
            await read_balances(market, market.operators[market.zipf(route)], {"asset": asset, "levels": "1"})
        if market.random.random() < 0.1:
            await self.either().look_up()
            await self.either().instruct("again")
