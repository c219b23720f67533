"""Who trades, in which accounts, and how they are funded."""

import asyncio
import hashlib
import itertools
import random
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

from ..network import Network, card, decimal, marker, tree_of
from ..record import Call, Json, now, to_rfc3339
from .client import Client

ISINS = ("XS0000000017", "US0378331005", "US5949181045")
CURRENCIES = ("USD", "EUR")
ASSETS = ISINS + CURRENCIES
_PLENTY, _LITTLE = 10**12, 600
IN_ISSUE = 1000 * _PLENTY
T = TypeVar("T")


@dataclass
class Desk:
    """A sub-tree with a credential of its own. It is named after its group."""

    client: Client
    rich: list[str]
    thin: str
    empty: str
    late: str


def leg(asset: str, count: int) -> Json:
    if tree_of(asset) == "cash":
        return {"currency": asset, "amount": decimal(asset, count)}
    return {"isin": asset, "quantity": decimal(asset, count)}


def required(call: Call) -> Call:
    if not call.ok:
        raise RuntimeError(f"cannot set up: {call} gave {call.status} {call.reply}")
    return call


class Market:
    def __init__(self, network: Network, operators: dict[str, Client], seed: int) -> None:
        self.network, self.operators, self.random = network, operators, random.Random(seed)
        self.desks: dict[str, list[Desk]] = {}
        self._numbers = itertools.count(1)
        self._counts = itertools.count(1000)

    @property
    def clients(self) -> list[Client]:
        return [*self.operators.values(), *(desk.client for desks in self.desks.values() for desk in desks)]

    def reference(self, client: Client) -> str:
        return f"{marker(client.ledger) if client.name == 'operator' else client.name}-{next(self._numbers)}"

    def unique_count(self) -> int:
        return next(self._counts)

    def zipf(self, choices: Sequence[T]) -> T:
        return self.random.choices(choices, [1 / rank for rank in range(1, len(choices) + 1)])[0]

    def any_desk(self) -> Desk:
        return self.random.choice(self.desks[self.zipf(self.network.institutions[::-1])])

    def other_desk(self, desk: Desk) -> Desk:
        return next(other for other in self.desks[desk.client.ledger] if other is not desk)

    def counterpart(self, desk: Desk, but: str = "") -> Desk:
        ledgers = [ledger for ledger in self.network.counterparties(desk.client.ledger) if ledger != but]
        return self.random.choice(self.desks[self.zipf(ledgers[::-1])])

    async def credential(self, ledger: str, name: str, role: str, group: str | None) -> Client | None:
        token = secrets.token_hex(32)
        request = {
            "name": name,
            "role": role,
            "token_sha256": hashlib.sha256(token.encode()).hexdigest(),
            "token_age_millis": 0,
        } | ({"account": group} if group else {})
        issued = await self.operators[ledger].insist("credential", "credentials", request)
        return self.operators[ledger].using(name, token) if issued.ok else None

    async def open(self) -> None:
        for asset in ASSETS:
            root = self.operators[self.network.root(tree_of(asset))]
            account = marker(root.ledger)
            required(await root.insist("set-up", "accounts", {"account": account}))
            issue = {
                "reference": self.reference(root),
                "account": account,
                "asset": asset,
                "amount": decimal(asset, IN_ISSUE),
            }
            required(await root.insist("set-up", "issues", issue))
        for ledger in self.network.institutions:
            self.desks[ledger] = [await self._open_desk(ledger, name) for name in ("growth", "income")]
            await asyncio.gather(*(self._fund(ledger, asset) for asset in ASSETS))
            await self._hand_out_card(ledger)

    async def _hand_out_card(self, ledger: str) -> None:
        own = await self.operators[ledger].insist("set-up", "counterparties/card", query={"name": card(ledger)})
        for other in self.network.counterparties(ledger):
            required(await self.operators[other].insist("set-up", "counterparties", required(own).reply))

    async def _open_desk(self, ledger: str, name: str) -> Desk:
        mark = marker(ledger)
        group = f"{mark}-{name}"
        rich = ["/".join([group, *(f"{mark}-{depth}{level}" for level in range(depth))]) for depth in range(1, 5)]
        others = [f"{group}/{mark}-{kind}" for kind in ("thin", "empty", "late")]
        items = [{"account": account} for account in rich + others]
        required(await self.operators[ledger].insist("set-up", "accounts/batch", {"items": items}))
        client = await self.credential(ledger, group, "trader", group)
        if client is None:
            raise RuntimeError(f"cannot set up: {ledger} issued no credential")
        return Desk(client, rich, *others)

    async def _fund(self, ledger: str, asset: str) -> None:
        tree = tree_of(asset)
        receiver, root = self.operators[ledger], self.operators[self.network.root(tree)]
        shares = {account: _PLENTY for desk in self.desks[ledger] for account in desk.rich}
        shares |= {desk.thin: _LITTLE for desk in self.desks[ledger]}
        terms = leg(asset, sum(shares.values())) | {"deadline": to_rfc3339(now() + 60)}
        allocations = [{"account": account, "amount": decimal(asset, count)} for account, count in shares.items()]
        receipt: Json = {"reference": self.reference(receiver), "side": "receive", f"{tree}_allocations": allocations}
        ticket = required(await receiver.insist("set-up", "instructions", terms | receipt)).reply["ticket"]
        payment = {
            "reference": self.reference(root),
            "side": "deliver",
            f"{tree}_account": marker(root.ledger),
            "ticket": ticket,
        }
        required(await root.insist("set-up", "instructions", terms | payment))
        if await asyncio.wait_for(receiver.outcomes[receipt["reference"]], 70) != "settled":
            raise RuntimeError(f"cannot set up: {ledger} was not funded with {asset}")
