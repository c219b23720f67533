"""A whole run on one machine: provision, start, record under faults, audit, scan, rebuild an institution, and stop."""

import asyncio
import multiprocessing
import shutil
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from .. import scan
from ..audit import audit_all
from ..launcher import Launcher
from ..network import Network
from ..record import LOSS, Writer, now
from ..recorder.loss import Loss
from ..recorder.market import Market
from ..recorder.session import record
from .disasters import Disasters
from .faults import Striker
from .fleet import Fleet
from .power import build_library
from .processes import kill_together, provision
from .relays import Relays
from .staged import Stage


@dataclass(frozen=True)
class Plan:
    replicas: int
    seed: int
    rate: float
    seconds: float
    wrong_clocks: bool
    power_loss: bool
    roll: Path | None


def run(launcher: Launcher, ledgers: Path, plan: Plan, recorded: Callable[[], None]) -> None:
    """Calls `recorded` when the main record is whole, so that it can be judged while an institution is rebuilt."""
    provision(launcher, ledgers, plan.replicas)
    network, fleet = Network.read(ledgers), Fleet()
    power = build_library(launcher.network_folder) if plan.power_loss else None
    relays = Relays(launcher.network_folder, launcher.out)
    try:
        for ledger in network.ledgers:
            fleet.start(launcher, ledger, plan.replicas, plan.wrong_clocks, power)
        _Run(launcher, network, fleet, relays, plan, recorded).record()
    finally:
        kill_together(fleet.programs)
        relays.close()


@dataclass
class _Run:
    launcher: Launcher
    network: Network
    fleet: Fleet
    relays: Relays
    plan: Plan
    recorded: Callable[[], None]

    def __post_init__(self) -> None:
        self._pool, self._strikes = ThreadPoolExecutor(4), list[Future[None]]()
        self._groups = list(self.fleet.groups.values())

    def record(self) -> None:
        folder, out, plan = self.launcher.network_folder, self.launcher.out, self.plan
        load = plan.seed, plan.rate, plan.seconds
        with self._pool:
            asyncio.run(record(folder, out, *load, self._begin, is_striking=self._is_striking, epilogue=self._close))

    def _begin(self) -> None:
        self._strikes.append(self._pool.submit(self._strike, now() + self.plan.seconds))

    def _is_striking(self) -> bool:
        return not all(each.done() for each in self._strikes)

    def _strike(self, until: float) -> None:
        Stage(self.launcher.out, self.network, self.relays, self._groups).play()
        for half in (0, 1):
            striker = Striker(self.launcher, self.relays, self.fleet, self._groups[half::2], self.plan.seed + half)
            self._strikes.append(self._pool.submit(striker.strike_until, until))
        if self.plan.roll:
            self._strikes.append(self._pool.submit(self._disasters(self.launcher.out).roll, self.plan.roll))
        self._disasters(self.launcher.out).play(until, self.plan.power_loss)

    def _disasters(self, out: Path) -> Disasters:
        return Disasters(replace(self.launcher, out=out), self.network, self.fleet, self.plan.seed)

    async def _close(self, market: Market, writer: Writer) -> None:
        for finished in self._strikes:
            finished.result()
        out = self.launcher.out / LOSS
        out.mkdir(parents=True)
        shutil.copy(self.launcher.out / "ledgers.csv", out)
        writer.go_on_in(out)
        scanning = asyncio.to_thread(scan_all, self.launcher.out, self.network, self.fleet)
        await asyncio.gather(asyncio.to_thread(audit_all, self.launcher, self.network), scanning)
        self.recorded()
        ledger = market.random.choice(self.network.institutions)
        disasters = self._disasters(out)
        await Loss(market, ledger).record(partial(disasters.rebuild_beside_a_wipe, ledger), disasters.reopen)


def scan_all(out: Path, network: Network, fleet: Fleet) -> None:
    folders, ids = zip(*((program.folder, program.running.pid) for program in fleet.programs))
    with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as pool:
        scans = pool.map(partial(scan.scan, network), folders, ids)
        (out / scan.FILE).write_text("".join(each.line() for each in scans))
