"""Stories of trades by name: each side instructs from its own copy, and the ledgers match the two."""

import asyncio
from collections.abc import Callable
from dataclasses import replace

from ..network import card, decimal, units
from ..record import Json, from_rfc3339, now, to_rfc3339
from .deal import Deal, Side
from .market import ASSETS, Desk, Market, leg

_TOLERANCE = 200
_LOOKS = (0.3, 0.7, 1, 2, 3, 4, 5)
"""Seconds between looks. The last comes after the 15 s that the checker allows for news to cross."""
HELD_ONCE = {"hold_revision": "1"}


class NamedDeal(Deal):
    """No two have one quantity, nor two payments one amount, so the checker can tell what was meant to match."""

    def __init__(
        self,
        market: Market,
        assets: list[str] | None = None,
        first: Desk | None = None,
        second: Desk | None = None,
        longer: float = 0,
    ) -> None:
        first = first or market.any_desk()
        super().__init__(market, assets, first, second or market.counterpart(first))
        total = leg(self.assets[0], market.unique_count())
        for side, other in ((self.first, self.second), (self.second, self.first)):
            side.request |= total | {"by_name": True, "counterparty": card(other.client.ledger)}
            _put_off(side, longer)
        self.common_id = f"{card(first.client.ledger)}-{market.unique_count()}"
        for side in self.shuffled()[: market.random.choice([0, 0, 1, 2, 2])]:
            side.request["common_id"] = self.common_id

    def shuffled(self) -> list[Side]:
        return self.market.random.sample([self.first, self.second], 2)

    def twin(self, side: Side) -> Side:
        return replace(side, request=side.request | {"reference": self.market.reference(side.client)})

    def stand_in(self, side: Side, desk: Desk) -> Side:
        return self._side(desk, side.request)

    async def instruct(self, purpose: str) -> bool:
        """Either goes first, or both go at once."""
        early, late = self.shuffled()
        sent = asyncio.create_task(early.instruct(purpose))
        await asyncio.sleep(self.market.random.choice([0, 0.02, 0.3, 1.5]))
        return all(call.ok for call in await asyncio.gather(sent, late.instruct(purpose)))


async def funded(market: Market) -> None:
    """The two copies may differ as far as the rules allow. Some have only just the time in which they must settle."""
    deal, draw = NamedDeal(market), market.random
    if draw.random() < 0.25:
        deal.first.request["deadline"] = deal.second.request["deadline"] = to_rfc3339(now() + 16)
    _add_cents(deal.either(), draw.choice([0, 0, 0, 1, _TOLERANCE]))
    _put_off(deal.either(), draw.choice([0, 0, 10]))
    for side in deal.shuffled()[: draw.choice([0, 0, 1, 2])]:
        side.request["trade_date"] = "2026-01-05"
    await deal.play("funded")


async def transfer(market: Market) -> None:
    await NamedDeal(market, [market.zipf(ASSETS)]).play("funded")


async def short(market: Market) -> None:
    """It is matched, and expires for both by the earlier deadline."""
    deal = NamedDeal(market)
    side = deal.either()
    side.use(side.desk.empty)
    _put_off(deal.either(), 12)
    if await deal.instruct("short"):
        await asyncio.gather(*(await_match(each) for each in deal.shuffled()))


async def twins(market: Market) -> None:
    """Equal sales meet equal purchases, and often not as many."""
    deal = NamedDeal(market)
    sides = [deal.twin(side) for side in deal.shuffled() for _ in range(market.random.randint(1, 3))]
    await asyncio.gather(*(side.instruct("twin") for side in sides))


async def third_party(market: Market) -> None:
    """Another firm instructs the very terms, ahead of the one that is named."""
    deal = NamedDeal(market)
    side, named = deal.shuffled()
    for each in (side, named):
        if "common_id" in each.request:  # The third may lack the card of the one that is named.
            each.request["common_id"] = f"{card(side.client.ledger)}-{side.request['quantity']}"
    third = deal.stand_in(named, market.counterpart(side.desk, but=named.client.ledger))
    await asyncio.gather(side.instruct("funded"), third.instruct("third-party"))
    await asyncio.sleep(market.random.uniform(0, 3))
    if market.random.random() < 0.5:
        await named.instruct("funded")


async def alleged(market: Market) -> None:
    """One side learns of the trade only from its allegements, and may leave it there."""
    deal = NamedDeal(market, longer=10)
    side, taker = deal.shuffled()
    if not (await side.instruct("funded")).ok or market.random.random() < 0.3:
        return
    for seconds in _LOOKS:
        await asyncio.sleep(seconds)
        for row in await _allegements(market, taker.client.ledger):
            if row.get("quantity") == side.request["quantity"]:
                accepting = deal.twin(taker)
                accepting.client = market.operators[taker.client.ledger]
                accepting.request["allegement"] = row["id"]
                if row.get("resembles_own") or (await accepting.instruct("accept")).status in (404, 409, 422):
                    await taker.instruct("funded")
                return


async def list_allegements(market: Market) -> None:
    await _allegements(market, market.random.choice(market.network.institutions))


async def amended(market: Market) -> None:
    """One term is just too far out. Its side looks at the difference, and usually mends it."""
    deal, draw = NamedDeal(market, longer=10), market.random
    wrong, right = deal.shuffled()
    term = draw.choice(["amount", "amount", "trade_date", "common_id"])
    agreed = {"amount": right.request["amount"], "trade_date": "2026-01-05", "common_id": deal.common_id}[term]
    right.request[term] = agreed
    if term == "amount":
        _add_cents(wrong, _TOLERANCE + 1)
    else:
        wrong.request[term] = "2026-01-06" if term == "trade_date" else f"{agreed}x"
    if await deal.instruct("funded"):
        await _look_until(wrong, lambda state: "near_miss" in state)
        if draw.random() < 0.7:
            wrong.request = wrong.request | {term: agreed, "amendment": 1}
            if (await wrong.instruct("amend")).ok:
                await deal.finish()


async def amended_away(market: Market) -> None:
    """An amendment races the match. Once it is taken, the old terms must not settle."""
    deal = NamedDeal(market)
    side, other = deal.shuffled()
    if (await side.instruct("racing-match")).ok:
        _add_cents(side, _TOLERANCE + 1)
        side.request["amendment"] = 1
        sent = await _head_start(market, other)
        await asyncio.gather(sent, side.instruct("amend"))


async def cancelled_alone(market: Market) -> None:
    """The other side comes after the cancel, or races it, or never comes."""
    deal, draw = NamedDeal(market, longer=10), market.random
    side, other = deal.shuffled()
    if not (await side.instruct("racing-match")).ok:
        return
    if draw.random() < 0.5:
        await asyncio.gather(await _head_start(market, other), side.control("cancel"))
    else:
        await asyncio.sleep(draw.uniform(0, 7))
        await side.control("cancel")
        if draw.random() < 0.5:
            await other.instruct("racing-match")


async def cancelled_by_both(market: Market) -> None:
    """One side of a held match asks. The other agrees, or the hold is released, or the two race."""
    deal = NamedDeal(market, longer=5)
    held, (asker, other) = deal.either(), deal.shuffled()
    held.request["hold"] = True
    if not (await deal.instruct("controlled") and await await_match(asker)):
        return
    await asker.client.insist("amend", "instructions", asker.request | {"amendment": 1, "trade_date": "2026-01-05"})
    await asker.control("cancel")
    if market.random.random() < 0.7:
        await _look_until(other, lambda state: state.get("counterparty_cancel_requested", False))
    ends = market.random.choice([["cancel"], ["cancel"], ["release"], ["cancel", "release"]])
    await asyncio.gather(
        *(other.control(end) if end == "cancel" else held.control(end, query=HELD_ONCE) for end in ends)
    )
    await deal.finish()


async def await_match(side: Side) -> bool:
    return await _look_until(side, lambda state: state["matching"] == "matched")


async def _look_until(side: Side, shows: Callable[[Json], bool]) -> bool:
    for seconds in _LOOKS:
        await asyncio.sleep(seconds)
        seen = await side.look_as_it_stands()
        if not seen.ok or side.outcome.done():
            break
        if shows(seen.reply):
            return True
    return False


async def _head_start(market: Market, side: Side) -> asyncio.Task[object]:
    await asyncio.sleep(market.random.uniform(0, 2))
    sent = asyncio.create_task(side.instruct("racing-match"))
    await asyncio.sleep(market.random.choice([0, 0.005, 0.02, 0.05, 0.1]))
    return sent


async def _allegements(market: Market, ledger: str) -> list[Json]:
    client = market.operators[ledger]
    page = await client.once("listing", market.random.choice(client.replicas), "allegements", query={"limit": "1000"})
    return list(page.reply["allegements"]) if page.ok else []


def _add_cents(side: Side, cents: int) -> None:
    side.request = side.request | {"amount": decimal(side.request["currency"], units(side.request["amount"]) + cents)}


def _put_off(side: Side, seconds: float) -> None:
    side.request["deadline"] = to_rfc3339(from_rfc3339(side.request["deadline"]) + seconds)
