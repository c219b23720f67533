"""Parts, reallocations, ISO 20022 and changes of status, and then one institution's move to other parents."""

import asyncio
import shutil
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path

from ..network import LEAVER, SUCCESSOR
from ..record import LEAVE, Writer, now, to_rfc3339
from . import closing, messages, mistakes, naming, operators, parts, readers, reallocation, trading
from .client import Client
from .market import Market, required
from .session import Story, connect, open_market

_PATIENCE = 120
_WEIGHTS: dict[Story, float] = {
    trading.funded: 3,
    naming.funded: 1,
    parts.stays_short: 1.5,
    parts.topped_up: 1.5,
    parts.awaiting_cash: 1,
    parts.cancelled: 0.7,
    parts.refused: 0.7,
    parts.hopeless: 0.4,
    reallocation.rescued: 2,
    reallocation.racing: 2,
    messages.pool: 2,
    messages.broken_pool: 0.5,
    messages.released: 1.5,
    messages.cancelled: 1,
    mistakes.changed_terms: 0.3,
    mistakes.overdrawn: 0.3,
    readers.whole_ledger: 2,
    readers.any_level: 1,
}


async def record(
    folder: Path,
    out: Path,
    seed: int,
    rate: float,
    seconds: float,
    faults: Callable[[], AbstractAsyncContextManager[None]],
    leave: Callable[[Path], None],
) -> None:
    writer = Writer(out)
    try:
        market = connect(folder, writer, seed)
        background = await open_market(market) + operators.watchers(market)
        await parts.turn_on(market)
        traders = [client for client in market.clients if client.ledger in market.network.institutions]
        for client in traders:
            required(await client.insist("set-up", "changes/start", {}))
            background.append(asyncio.create_task(_follow_changes(market, client)))
        async with faults(), asyncio.TaskGroup() as stories:
            until = now() + seconds
            while now() < until:
                stories.create_task(market.random.choices(list(_WEIGHTS), list(_WEIGHTS.values()))[0](market))
                await asyncio.sleep(market.random.expovariate(rate))
        await closing.await_quiet(market, _PATIENCE)
        await closing.read_everything(market)
        await asyncio.gather(*map(_read_all_changes, traders))
        for task in background:
            if not task.cancel():
                task.result()
        (out / LEAVE).mkdir(parents=True)
        shutil.copy(out / "ledgers.csv", out / LEAVE)
        writer.go_on_in(out / LEAVE)
        await _watch_the_move(market, lambda: leave(out / LEAVE))
    finally:
        writer.close()


async def _follow_changes(market: Market, client: Client) -> None:
    """Each page comes from any replica, however sick."""
    query: dict[str, str] = {}
    while True:
        page = await client.once("changes", market.random.choice(client.replicas), "changes", query=query, timeout=2)
        if page.ok and page.reply["changes"]:
            query = {"after": str(page.reply["changes"][-1]["number"])}
        await asyncio.sleep(0.5)


async def _read_all_changes(client: Client) -> None:
    for replica in client.replicas:
        query: dict[str, str] = {}
        while True:
            page = await client.once("closing", replica, "changes", query=query, timeout=30)
            if page.ok and page.reply["changes"]:
                query = {"after": str(page.reply["changes"][-1]["number"])}
            elif page.status != 429:
                break


async def _watch_the_move(market: Market, leave: Callable[[], None]) -> None:
    async def read_both(purpose: str) -> None:
        for ledger in (LEAVER, SUCCESSOR):
            await market.operators[ledger].insist(purpose, "balances", query={"levels": "5", "all": "true"}, timeout=30)

    await read_both("before")
    since = {"from": to_rfc3339(now() - 1)}
    await asyncio.to_thread(leave)
    await read_both("after")
    for name, operator in market.operators.items():
        if name not in market.network.institutions:
            await operator.insist("after", "statement", query=since, timeout=30)
