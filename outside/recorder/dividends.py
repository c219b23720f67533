"""Trades and moves go on across four record times, and the depository pays each action while they do."""

import asyncio
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path

from ..network import PAYING_LEDGER, decimal
from ..record import IN_THE_DARK, Json, Writer, from_rfc3339, now, to_rfc3339
from . import closing, naming, readers, trading
from .client import Client
from .market import CURRENCIES, IN_ISSUE, ISINS, Market, required
from .session import Story, connect, open_market

PAYING_AGENT = "paying-agent"
_ACTIONS = {
    "div-0": (22, ISINS[0], "USD", "0.000137"),
    "div-1": (28, ISINS[1], "EUR", "0.00009"),
    "div-2": (34, ISINS[0], "USD", "0.0000311"),
    IN_THE_DARK: (56, ISINS[1], "USD", "0.0000173"),
}
"""Each begins with the seconds to its record time."""
_AFTER, _PATIENCE = 12, 120
_FUNDS = 10**12
_WEIGHTS: dict[Story, float] = {
    trading.funded: 8,
    naming.funded: 3,
    trading.transfer: 3,
    trading.block: 3,
    trading.move: 5,
    readers.whole_ledger: 1,
}


async def record(folder: Path, out: Path, seed: int, rate: float, strike: Callable[[list[float], float], None]) -> None:
    """`strike` is given the record times, and the time until which to bring faults."""
    writer = Writer(out)
    try:
        market = connect(folder, writer, seed)
        background = await open_market(market)
        await _fund_the_agent(market)
        times = [now() + notice for notice, *_ in _ACTIONS.values()]
        announced = [await _announce(market, name, time) for name, time in zip(_ACTIONS, times)]
        async with asyncio.TaskGroup() as work:
            work.create_task(asyncio.to_thread(strike, times, times[-1] + _AFTER))
            for terms in announced:
                work.create_task(_pay(market, terms))
            while now() < times[-1] + _AFTER:
                work.create_task(market.random.choices(list(_WEIGHTS), list(_WEIGHTS.values()))[0](market))
                await asyncio.sleep(market.random.expovariate(rate))
        holders = [client for name, client in market.operators.items() if name != market.network.root("cash")]
        await asyncio.gather(*(_await_payment(client) for client in holders))
        await closing.await_quiet(market, _PATIENCE)
        await closing.read_everything(market)
        await asyncio.gather(*(_read_cut_offs(client) for client in market.clients))
        await asyncio.gather(*(_read_entitlements(client, terms) for client in holders for terms in announced))
        for task in background:
            task.cancel()
    finally:
        writer.close()


async def _fund_the_agent(market: Market) -> None:
    operator, desk = market.operators[PAYING_LEDGER], market.desks[PAYING_LEDGER][0]
    required(await operator.insist("set-up", "accounts", {"account": PAYING_AGENT}))
    for currency in CURRENCIES:
        for source in desk.rich[:2]:
            move = {"from": source, "to": PAYING_AGENT, "asset": currency, "amount": decimal(currency, _FUNDS // 2)}
            required(await operator.insist("set-up", "moves", move | {"reference": market.reference(operator)}))


def _depository(market: Market) -> Client:
    return market.operators[market.network.root("securities")]


async def _announce(market: Market, name: str, time: float) -> Json:
    _, isin, currency, rate = _ACTIONS[name]
    terms = {"id": name, "type": "dividend", "isin": isin, "currency": currency, "rate": rate}
    terms |= {"record_date": to_rfc3339(time), "paying_ledger": PAYING_LEDGER}
    required(await _depository(market).insist("announce", "corporate-actions", terms))
    return terms


async def _pay(market: Market, terms: Json) -> None:
    """The total follows from what was issued, and not from anything that the depository says."""
    depository = _depository(market)
    await asyncio.sleep(from_rfc3339(terms["record_date"]) - now())
    await _await(depository, lambda actions: all(a["status"] != "announced" for a in actions), {"id": terms["id"]})
    total = decimal(terms["currency"], int(IN_ISSUE * Fraction(terms["rate"]) * 100))
    required(await depository.insist("pay", "corporate-actions/pay", {"id": terms["id"], "total": total}))


async def _await_payment(client: Client) -> None:
    await _await(client, lambda actions: [a["status"] for a in actions] == ["paid"] * len(_ACTIONS), {})


async def _await(client: Client, holds: Callable[[list[Json]], bool], query: dict[str, str]) -> None:
    """Gives up quietly, since the checker will notice."""
    give_up = now() + _PATIENCE
    while now() < give_up:
        listed = await client.insist("watch", "corporate-actions", query=query, timeout=5)
        if listed.ok and holds(listed.reply["actions"]):
            return
        await asyncio.sleep(0.5)


async def _read_cut_offs(client: Client) -> None:
    for reference, outcome in list(client.outcomes.items()):
        if outcome.done() and outcome.result() == "settled":
            await client.insist("cut-off", f"instructions/{reference}")


async def _read_entitlements(client: Client, terms: Json) -> None:
    """In small pages, so that paging is tried too."""
    query = {"id": terms["id"], "limit": "4"}
    while (page := await client.insist("closing", "corporate-actions/entitlements", query=query, timeout=5)).ok:
        if "next" not in page.reply:
            return
        query = query | {"cursor": page.reply["next"]}
