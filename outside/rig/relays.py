"""Puts a TCP relay between each pair of processes, so that the rig can cut their traffic in either direction."""

import asyncio
import json
import multiprocessing
import socket
from contextlib import suppress
from functools import partial
from pathlib import Path

from .. import timeline
from ..record import now

_STALL = 0.25
_ABANDONED_GAP = 0.01


class Relays:
    def __init__(self, network_folder: Path, out: Path) -> None:
        """Rewrites where each process dials the others. A replica that is replaced later is dialled directly."""
        files = sorted(network_folder.glob("nodes/*/node.json")) + sorted(network_folder.glob("keepers/*/keeper.json"))
        self.names = [file.parent.name for file in files]
        self._cut = multiprocessing.RawArray("b", len(files) ** 2)
        self._abandoned = asyncio.Lock()
        self._routes: list[tuple[socket.socket, str, str, str]] = []
        for file in files:
            self._divert(file)
        # A process for each ledger's dials, so that neither the recorder's work nor another ledger's delays packets.
        fork = multiprocessing.get_context("fork")
        self._processes = [
            fork.Process(target=lambda ledger: asyncio.run(self._serve(ledger, out)), args=[ledger])
            for ledger in set(map(_ledger_of, self.names))
        ]
        for process in self._processes:
            process.start()

    def names_but(self, these: list[str]) -> list[str]:
        return [name for name in self.names if name not in these]

    def set_cut(self, senders: list[str], receivers: list[str], cut: bool) -> None:
        """Cuts are counted, since two can overlap."""
        for sender in senders:
            for receiver in receivers:
                self._cut[self._place(sender, receiver)] += 1 if cut else -1

    def close(self) -> None:
        for process in self._processes:
            process.kill()

    def _place(self, sender: str, receiver: str) -> int:
        return self.names.index(sender) * len(self.names) + self.names.index(receiver)

    def _divert(self, file: Path) -> None:
        settings, dialler = json.loads(file.read_text()), file.parent.name
        for operator in settings["operators"].values():
            for peer, address in operator["hosts"].items():
                if peer != dialler:
                    operator["hosts"][peer] = self._route(dialler, peer, address)
        file.write_text(json.dumps(settings, indent=2))
        if file.name == "node.json":
            kept_by = file.with_name("kept-by.json")
            keeper = json.loads(kept_by.read_text())
            keeper["address"] = self._route(dialler, keeper["keeper"], keeper["address"])
            kept_by.write_text(json.dumps(keeper, indent=2))

    def _route(self, dialler: str, peer: str, address: str) -> str:
        listener = socket.create_server((address.rpartition(":")[0], 0))
        self._routes.append((listener, dialler, peer, address))
        return "{}:{}".format(*listener.getsockname())

    async def _serve(self, ledger: str, out: Path) -> None:
        servers = [
            await asyncio.start_server(partial(self._join, dialler, peer, address), sock=listener)
            for listener, dialler, peer, address in self._routes
            if _ledger_of(dialler) == ledger
        ]
        await asyncio.gather(_note_stalls(ledger, out), *(server.serve_forever() for server in servers))

    async def _join(
        self, dialler: str, peer: str, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            early = await self._outwait(self._place(dialler, peer), reader)
            far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
            far_writer.write(early)
            await asyncio.gather(
                self._pump(self._place(dialler, peer), reader, far_writer),
                self._pump(self._place(peer, dialler), far_reader, writer),
            )
        writer.close()

    async def _outwait(self, place: int, reader: asyncio.StreamReader) -> bytes:
        """What a dial sends during a cut. Those that were given up arrive too, in turn, lest they stall the relays."""
        early = b""
        while self._cut[place]:
            await asyncio.sleep(0.2)
            with suppress(TimeoutError):
                async with asyncio.timeout(0):
                    early += await reader.read(1 << 16)
        if reader.at_eof():
            async with self._abandoned:
                await asyncio.sleep(_ABANDONED_GAP)
        return early

    async def _pump(self, place: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Bytes wait during a cut and arrive after it, as TCP's would."""
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                while self._cut[place]:
                    await asyncio.sleep(0.05)
                writer.write(data)
                await writer.drain()
        writer.close()


def _ledger_of(process: str) -> str:
    return process.rpartition("-")[0]


async def _note_stalls(ledger: str, out: Path) -> None:
    """A stall here delays all of a ledger's packets. It excuses nothing, but shows that the rig was starved."""
    while True:
        due = now() + 0.05
        await asyncio.sleep(0.05)
        if now() > due + _STALL:
            timeline.append(out, timeline.Step(due, now(), "relays-stalled", ledger, []))
