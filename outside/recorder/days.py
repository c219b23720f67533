"""One business day ends and the next opens during the run, so that trades fail and are tried again."""

import asyncio
from datetime import timedelta, timezone

from ..record import now
from .market import Desk, Market, required
from .naming import HELD_ONCE, NamedDeal

_WEEK = "monday tuesday wednesday thursday friday saturday sunday".split()
_NIGHT, _DAY = 20, 86_400
_LEAD, _DEALS = 45, 60


async def _publish(market: Market, cut_off: float) -> None:
    """In the zone where it is then just before midnight. Only instructions with a bare date follow the calendar."""
    offset = (_DAY // 2 - int(cut_off) - _NIGHT) % _DAY - _DAY // 2
    zone = str(timezone(timedelta(seconds=offset)))
    days = {"zone": zone, "weekdays": _WEEK, "opens": "00:00:00", "cut_off": f"23:59:{60 - _NIGHT}"}
    depository = market.operators[market.network.root("securities")]
    required(await depository.insist("set-up", "calendar", days, {"edition": "0"}))


async def _turn_off_pauses(market: Market, ledger: str) -> None:
    """Only for the accounts that are short here. With a day in hand, a pause could outlast the run."""
    operator = market.operators[ledger]
    for revision, desk in enumerate(market.desks[ledger]):
        required(await operator.insist("set-up", "accounts", {"account": f"{_short_group(desk)}/0"}))
        setting = {"account": _short_group(desk), "policy": "off"}
        required(await operator.insist("set-up", "pause", setting, {"pause_revision": str(revision)}))


def _short_group(desk: Desk) -> str:
    return f"{desk.empty}-overnight"


async def end_a_day(market: Market, cut_off: float) -> None:
    await _publish(market, cut_off)
    await asyncio.gather(*(_turn_off_pauses(market, ledger) for ledger in market.desks))
    await asyncio.sleep(cut_off - _LEAD - now())
    depository = market.operators[market.network.root("securities")]
    today = required(await depository.insist("calendar", "calendar")).reply["business_day"]
    await asyncio.gather(*(_fail(market, today, cut_off) for _ in range(_DEALS)))


async def _fail(market: Market, today: str, cut_off: float) -> None:
    """One side is held, short or missing at the cut-off, unless none is. That is mended overnight or next day."""
    deal, draw = NamedDeal(market), market.random
    failing, ready = deal.shuffled()
    for side in (failing, ready):
        del side.request["deadline"]
        side.request["settlement_date"] = today
    cause = draw.choice(["hold", "short", "missing", "none"])
    await asyncio.sleep(draw.uniform(0, 25))
    if cause == "hold":
        failing.request["hold"] = True
    elif cause == "short":
        failing.use(f"{_short_group(failing.desk)}/{market.unique_count()}")
        await failing.client.insist("set-up", "accounts", {"account": failing.request["cash_account"]})
    present = [ready] if cause == "missing" else [ready, failing]
    await asyncio.gather(*(side.instruct("recycled") for side in present))
    await asyncio.sleep(cut_off + draw.uniform(5, _NIGHT + 5) - now())
    await asyncio.gather(*(side.look_as_it_stands() for side in present))
    if cause == "hold":
        await failing.control("release", query=HELD_ONCE)
    elif cause == "missing":
        await failing.instruct("recycled")
    elif cause == "short":
        asset, total = ("isin", "quantity") if failing is deal.first else ("currency", "amount")
        funds = {"asset": failing.request[asset], "amount": failing.request[total]}
        accounts = {"from": failing.desk.rich[0], "to": failing.request["cash_account"]}
        await failing.client.insist("move", "moves", funds | accounts | {"reference": market.reference(failing.client)})
