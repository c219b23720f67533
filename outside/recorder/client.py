"""One credential's calls to one ledger. Every try is recorded, answered or not."""

import asyncio
import json
import random
import ssl
from collections import defaultdict
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from ..record import Call, Event, Writer, now
from .wire import ASKING, BROKEN, Replica

Query = dict[str, str]
_SILENCE = 1.2
_PATIENCE = 60.0


def _address(profile: Path, replica: int) -> str:
    """Read anew for each connection, because replacing a replica changes it."""
    return str(json.loads(profile.read_text())["addresses"][replica])


class Client:
    def __init__(self, ledger: str, name: str, token: str, replicas: list[Replica], writer: Writer) -> None:
        self.ledger, self.name, self.token = ledger, name, token
        self._connections, self._writer = replicas, writer
        self.replicas = range(len(replicas))
        self.epoch = 0
        self.follows_the_epoch = False
        """As an operator's commands do. A desk's client must never change its epoch by itself."""
        self.outcomes: dict[str, asyncio.Future[str]] = defaultdict(asyncio.Future)

    @staticmethod
    def of_profile(path: Path, writer: Writer) -> "Client":
        profile = json.loads(path.read_text())
        tls = ssl.create_default_context(cafile=path.parent / profile["ca_file"])
        replicas = [Replica(partial(_address, path, replica), tls) for replica in range(len(profile["addresses"]))]
        return Client(profile["ledger"], "operator", profile["token"], replicas, writer)

    def using(self, name: str, token: str) -> "Client":
        client = Client(self.ledger, name, token, self._connections, self._writer)
        client.epoch = self.epoch
        return client

    async def take_the_current_epoch(self) -> None:
        asked = await self.insist("whoami", "whoami", timeout=5)
        self.epoch = asked.reply.get("loss", {}).get("epoch", 0) if asked.ok else self.epoch

    async def once(
        self, purpose: str, replica: int, path: str, body: Any = None, query: Query | None = None, timeout: float = 5.0
    ) -> Call:
        content = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
        sent, status, reply = now(), 0, None
        asked, heartbeats, epoch = random.choice(list(ASKING)), 0, self.epoch
        with suppress(*BROKEN):
            async with asyncio.timeout(timeout):
                status, headers, text, heartbeats = await self._connections[replica].exchange(
                    self._target(path, query), self.token, content, asked, epoch
                )
            reply = json.loads(text) if "json" in headers["content-type"] else text.decode()
        call = Call(purpose, self.ledger, replica, self.name, path, query or {}, body, sent, now(), status, reply)
        call.asked, call.heartbeats, call.epoch = asked, heartbeats, epoch
        self._writer.add(call)
        return call

    async def insist(
        self, purpose: str, path: str, body: Any = None, query: Query | None = None, timeout: float = 1.5
    ) -> Call:
        """Sends the same request to one replica after another, until one gives an answer."""
        replica, give_up, tries = random.choice(self.replicas), now() + _PATIENCE, 0
        while True:
            call = await self.once(
                purpose, (replica + tries) % len(self.replicas), path, body, query, timeout + tries / 2
            )
            is_outdated = self.follows_the_epoch and call.error == "books_lost"
            if (call.definite and not is_outdated) or now() > give_up:
                return call
            if is_outdated:
                await self.take_the_current_epoch()
            await asyncio.sleep(1.0 if call.status == 429 else min(1.0, tries / 10))
            tries += 1

    async def follow(self) -> None:
        """Follows this client's events for ever. It also changes replica every few seconds, to try resuming."""
        last, replica = 0, random.choice(self.replicas)
        while True:
            replica, leave = (replica + 1) % len(self.replicas), now() + random.uniform(2, 10)
            stream = self._connections[replica].lines(
                self._target("events/stream", {"after": str(last)}), self.token, _SILENCE
            )
            with suppress(*BROKEN):
                async with aclosing(stream):
                    async for line in stream:
                        if line.startswith(b"data:"):
                            last = self._heard(replica, line)
                        if now() > leave:
                            break
            await asyncio.sleep(0.05)

    def _heard(self, replica: int, line: bytes) -> int:
        outcome = json.loads(line.removeprefix(b"data:"))
        self._writer.add(Event(self.ledger, replica, self.name, now(), outcome))
        waiting = self.outcomes[outcome["reference"]]
        if not waiting.done():
            waiting.set_result(outcome["status"])
        return int(outcome["event"])

    def _target(self, path: str, query: Query | None) -> str:
        return f"/v1/ledgers/{self.ledger}/{path}" + (f"?{urlencode(query)}" if query else "")
