"""One recording: open the market, tell stories at an uneven rate, and read everything at the end."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path

from ..network import Network
from ..record import Writer, now
from . import bulk, closing, days, late, mistakes, naming, operators, readers, trading
from .client import Client
from .market import Market

Story = Callable[[Market], Coroutine[None, None, None]]

_WEIGHTS: dict[Story, float] = {
    trading.funded: 30,
    trading.transfer: 6,
    trading.block: 6,
    trading.thin: 6,
    trading.short: 2,
    trading.funded_late: 2,
    trading.absent: 2,
    trading.until_the_close: 3,
    trading.starts_held: 3,
    trading.controlled: 6,
    trading.dated: 2,
    trading.tight: 5,
    trading.sent_to_all: 2,
    trading.move: 3,
    trading.supply: 1,
    late.late_control: 1,
    bulk.batch: 1,
    bulk.upload: 1,
    bulk.dry_run: 0.5,
    bulk.malformed_file: 0.5,
    mistakes.changed_terms: 1,
    mistakes.too_near: 0.5,
    mistakes.no_revision: 0.5,
    mistakes.future_period: 0.5,
    mistakes.overdrawn: 0.5,
    mistakes.outside_desk: 0.5,
    mistakes.wrong_ledger: 0.5,
    mistakes.revoked: 0.5,
    mistakes.revoked_at_a_quiet_ledger: 0.5,
    readers.whole_ledger: 8,
    readers.any_level: 7,
    readers.listing: 1,
    readers.statement: 2.5,
    readers.open_period: 1.5,
}
_BY_NAME: dict[Story, float] = {
    naming.funded: 8,
    naming.transfer: 2,
    naming.short: 0.5,
    naming.twins: 1,
    naming.third_party: 1,
    naming.alleged: 1,
    naming.list_allegements: 1,
    naming.amended: 1,
    naming.amended_away: 1,
    naming.cancelled_alone: 1.5,
    naming.cancelled_by_both: 2,
}
"""These come on top of the rate, a fifth as many again."""
_LOCAL: dict[Story, float] = {trading.move: 1}
"""Writes that no neighbour sees, so that a ledger which loses one goes on, and does not freeze."""


def connect(network_folder: Path, writer: Writer, seed: int) -> Market:
    # asyncio warns of each write to a dead connection, which is routine here.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    network = Network.read(network_folder / "ledgers.csv")
    clients = {name: Client.of_profile(network_folder / "clients" / f"{name}.json", writer) for name in network.ledgers}
    for name, client in clients.items():
        client.follows_the_epoch = name not in network.institutions
    return Market(network, clients, seed)


async def open_market(market: Market) -> list[asyncio.Task[None]]:
    """Funds it, and returns the tasks that follow every client's events."""
    await closing.await_quiet(market, 120)
    following = [asyncio.create_task(client.follow()) for client in market.clients]
    await market.open()
    return following + [asyncio.create_task(d.client.follow()) for desks in market.desks.values() for d in desks]


async def record(
    network_folder: Path,
    out: Path,
    seed: int,
    rate: float,
    seconds: float,
    started: Callable[[], None],
    local: bool = False,
    is_striking: Callable[[], bool] = lambda: False,
    epilogue: Callable[[Market, Writer], Awaitable[None]] | None = None,
) -> None:
    """Calls `started` when the market is funded and the load begins. That goes on for as long as faults do."""
    writer = Writer(out)
    market = connect(network_folder, writer, seed)
    try:
        background = await open_market(market) + operators.watchers(market)
        await asyncio.gather(*(client.insist("set-up", "upgrade") for client in market.operators.values()))
        started()
        await _trade(market, rate, seconds, local, is_striking)
        await closing.await_quiet(market, 120)
        await closing.read_everything(market)
        for task in background:
            if not task.cancel():
                task.result()
        if epilogue:
            await epilogue(market, writer)
    finally:
        writer.close()


async def _trade(market: Market, rate: float, seconds: float, local: bool, is_striking: Callable[[], bool]) -> None:
    until = now() + seconds

    async def tell(weights: dict[Story, float], rate: float) -> None:
        """Stories start by the clock, whatever the network is doing. One second in ten has three times as many."""
        due = now()
        while due < until or is_striking():
            story = market.random.choices(list(weights), list(weights.values()))[0]
            stories.create_task(story(market))
            due += market.random.expovariate(rate / 1.2 * (3 if int(due) % 10 == 0 else 1))
            await asyncio.sleep(due - now())

    async with asyncio.TaskGroup() as stories:
        if not local:
            stories.create_task(operators.close_briefly(market, until))
            stories.create_task(tell(_BY_NAME, rate / 5))
            stories.create_task(days.end_a_day(market, now() + max(50, 0.58 * seconds)))
        await tell(_LOCAL if local else _WEIGHTS, rate)
