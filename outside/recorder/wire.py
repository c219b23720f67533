"""HTTP/1.1 over TLS to one replica. The standard library has no asynchronous client."""

import asyncio
import ssl
from collections.abc import AsyncGenerator, Callable

BROKEN = (OSError, EOFError)
"""What a connection raises when its peer dies. A timeout is an OSError too."""
_MOST_CONNECTIONS = 24
ASKING = {
    "": "",
    "one": "Tidewater-Heartbeat: on\r\n",
    "both": "Tidewater-Heartbeat: on\r\nConnection: Tidewater-Heartbeat\r\n",
}
"""Ways to ask for heartbeats. `one` is what a proxy passes on."""


class Replica:
    def __init__(self, address: Callable[[], str], tls: ssl.SSLContext) -> None:
        self._address = address
        self._tls = tls
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self._places = asyncio.Semaphore(_MOST_CONNECTIONS)
        self._places_as_it_stands = asyncio.Semaphore(_MOST_CONNECTIONS)
        """These need no parent, so they must not queue behind fresh reads that wait for one."""

    async def exchange(
        self, target: str, token: str, body: bytes | None, asked: str, epoch: int
    ) -> tuple[int, dict[str, str], bytes, int]:
        """A POST if there is a body, and otherwise a GET. The last figure counts the heartbeats."""
        async with self._places_as_it_stands if "as_it_stands" in target else self._places:
            reader, writer = await self._connection()
            try:
                writer.write(self._request(target, token, body, asked, epoch))
                heartbeats, (status, headers) = 0, await _head(reader)
                while status == 102:
                    heartbeats, (status, headers) = heartbeats + 1, await _head(reader)
                content = await _content(reader, headers)
            except BaseException:
                # Not an abort: a request that was written may still arrive late, as on a real network.
                writer.close()
                raise
            if headers.get("connection") == "close":
                writer.close()
            else:
                self._idle.append((reader, writer))
            return status, headers, content, heartbeats

    async def lines(self, target: str, token: str, silence: float) -> AsyncGenerator[bytes, None]:
        """An event stream's whole lines, until it ends or is silent."""
        async with asyncio.timeout(silence):
            reader, writer = await self._connection()
        try:
            writer.write(self._request(target, token, None))
            async with asyncio.timeout(silence):
                status, _ = await _head(reader)
            while status == 200:
                async with asyncio.timeout(silence):
                    line = await reader.readuntil(b"\n")
                yield line
        finally:
            writer.close()

    async def _connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self._idle:
            reader, writer = self._idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        host, _, port = self._address().rpartition(":")
        return await asyncio.open_connection(host, port, ssl=self._tls)

    def _request(self, target: str, token: str, body: bytes | None, asked: str = "", epoch: int = 0) -> bytes:
        method, length = ("GET", "") if body is None else ("POST", f"Content-Length: {len(body)}\r\n")
        head = f"{method} {target} HTTP/1.1\r\nHost: tidewater\r\nAuthorization: Bearer {token}\r\n{length}"
        head += f"Tidewater-Epoch: {epoch}\r\n" if epoch else ""
        return f"{head}{ASKING[asked]}\r\n".encode() + (body or b"")


async def _head(reader: asyncio.StreamReader) -> tuple[int, dict[str, str]]:
    first, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    pairs = (field.partition(":") for field in fields)
    return int(first.split()[1]), {name.lower(): value.strip() for name, _, value in pairs}


async def _content(reader: asyncio.StreamReader, headers: dict[str, str]) -> bytes:
    if "content-length" in headers:
        return await reader.readexactly(int(headers["content-length"]))
    chunks = []
    while size := int(await reader.readuntil(b"\r\n"), 16):
        chunks.append((await reader.readexactly(size + 2))[:-2])
    await reader.readexactly(2)
    return b"".join(chunks)
