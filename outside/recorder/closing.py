"""The reads that end a run: everything, from every replica, once the network is quiet."""

import asyncio

from ..record import now, to_rfc3339
from .client import Client
from .market import Market

_OPEN_WORK = ("open_instructions", "expects", "locks")
_LEDGERS_AT_ONCE = 3


async def await_quiet(market: Market, patience: float) -> None:
    """Returns when every replica serves and has nothing open, or after `patience`, which the checker will notice."""
    give_up = now() + patience
    for operator in market.operators.values():
        for replica in operator.replicas:
            while not await _quiet(operator, replica) and now() < give_up:
                await asyncio.sleep(0.5)


async def _quiet(operator: Client, replica: int) -> bool:
    status = await operator.once("watch", replica, "status")
    return (
        status.ok
        and status.reply["role"] in ("leader", "follower")
        and not any(status.reply["work"][w] for w in _OPEN_WORK)
    )


async def read_everything(market: Market) -> None:
    places = asyncio.Semaphore(_LEDGERS_AT_ONCE)

    async def read(operator: Client) -> None:
        async with places:
            await _read_ledger(operator)
            if operator.ledger in market.network.institutions:
                await _read_exceptions(operator)

    await asyncio.gather(*map(read, market.operators.values()))


async def _read_ledger(operator: Client) -> None:
    if not (await operator.insist("closing", "statement", timeout=60)).ok:
        return  # The checker will miss every replica, so there is no use in waiting a minute for each.
    await asyncio.gather(*(operator.once("closing", r, "status", query={"hash": "true"}) for r in operator.replicas))
    for replica in operator.replicas:
        await operator.once("closing", replica, "balances", query={"levels": "5"}, timeout=30)
        await operator.once("closing", replica, "metrics", timeout=30)
        await operator.once("closing", replica, "upgrade")
        clients = await operator.insist("closing", "whoami")
        for client in clients.reply["clients"] if clients.ok else []:
            await _read_events(operator, replica, client)


async def _read_exceptions(operator: Client) -> None:
    for replica in operator.replicas:
        await operator.once("closing", replica, "allegements")
        await operator.once("closing", replica, "fails", query={"to": to_rfc3339(now() + 86_400)[:10]}, timeout=30)


async def _read_events(operator: Client, replica: int, client: str) -> None:
    after = 0
    while True:
        query = {"client": client, "after": str(after), "limit": "10000"}
        page = await operator.once("closing", replica, "events", query=query, timeout=30)
        if page.status == 429:
            await asyncio.sleep(1)
        elif page.ok and page.reply["events"]:
            after = page.reply["events"][-1]["event"]
        else:
            return
