"""A short run of its own for parts, reallocations, ISO 20022, changes and `leave`. Only minorities fail."""

import asyncio
import random
import threading
import time
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from subprocess import DEVNULL, Popen

from .. import timeline
from ..launcher import Launcher
from ..network import LEAVER, SUCCESSOR, TREES, Network
from ..record import now
from ..recorder.features import record
from .faults import Striker
from .fleet import Fleet
from .processes import Api, kill_together, provision
from .relays import Relays
from .run import scan_all


def run(launcher: Launcher, ledgers: Path, replicas: int, seed: int, rate: float, seconds: float) -> None:
    provision(launcher, ledgers, replicas)
    network, fleet = Network.read(ledgers), Fleet()
    relays = Relays(launcher.network_folder, launcher.out)
    try:
        for ledger in network.ledgers:
            fleet.start(launcher, ledger, replicas, False, None)
        rig = _Rig(launcher, network, fleet, relays, seed)
        asyncio.run(record(launcher.network_folder, launcher.out, seed, rate, seconds, rig.faults, rig.leave))
        scan_all(launcher.out, network, fleet)
    finally:
        kill_together(fleet.programs)
        relays.close()


@dataclass
class _Rig:
    launcher: Launcher
    network: Network
    fleet: Fleet
    relays: Relays
    seed: int

    @contextmanager
    def _striking(self, launcher: Launcher, seed: int) -> Iterator[None]:
        groups, over = list(self.fleet.groups.values()), threading.Event()
        strikers = [Striker(launcher, self.relays, self.fleet, groups[half::2], seed + half) for half in (0, 1)]
        with ThreadPoolExecutor(2) as pool:
            strikes = [pool.submit(striker.strike_minorities, over) for striker in strikers]
            try:
                yield
            finally:
                over.set()
            for strike in strikes:
                strike.result()

    @asynccontextmanager
    async def faults(self) -> AsyncIterator[None]:
        """The last fault is waited for in a thread, so that the recorder goes on listening."""
        striking = self._striking(self.launcher, self.seed)
        striking.__enter__()
        try:
            yield
        finally:
            await asyncio.to_thread(striking.__exit__, None, None, None)

    def leave(self, out: Path) -> None:
        launcher = replace(self.launcher, out=out)
        command = ["leave", *launcher.profile(LEAVER), "--to", launcher.profile(SUCCESSOR)[1]]
        parents = [self.network.parents[LEAVER, tree] for tree in TREES]
        closings = {parent: ["close", *launcher.profile(parent), "--child", LEAVER] for parent in parents}
        for parent, close in closings.items():
            launcher.perform("close-too-soon", parent, close, exit_status=1)
        with self._striking(launcher, self.seed + 2):
            self._kill_part_way(out, command)
            launcher.perform("leave", LEAVER, command)
            for parent, close in closings.items():
                launcher.perform("close", parent, close)

    def _kill_part_way(self, out: Path, command: list[str | Path]) -> None:
        """Its leader is killed with it, once the old ledger has been written to."""
        api = Api(self.launcher.network_folder, LEAVER)
        with self.fleet.hold(LEAVER) as group:
            leader, start = max(group, key=lambda process: process.role() == "leader"), now()
            before = api.newest_event(leader.replica)
            with Popen([self.launcher.program, *command], stdout=DEVNULL, stderr=DEVNULL) as first:
                while api.newest_event(leader.replica) == before and first.poll() is None:
                    time.sleep(0.01)
                time.sleep(random.Random(self.seed).uniform(0, 0.1))
                result = "ok" if first.poll() is None else f"it had ended with {first.returncode}"
                first.kill()
            leader.kill()
            leader.start()
        timeline.append(out, timeline.Step(start, now(), "leave-killed", LEAVER, [leader.replica], result))
