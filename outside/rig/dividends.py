"""A short run of its own for dividends: leaders fail throughout, and a holder loses every disk after a record time."""

import asyncio
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .. import timeline
from ..launcher import Launcher
from ..network import Network
from ..record import now
from ..recorder.dividends import record
from .disasters import Disasters
from .fleet import Fleet
from .processes import kill_together, provision

_REPLICAS = 3
_WIPE_BEFORE_THE_END = 16


def run(launcher: Launcher, ledgers: Path, seed: int, rate: float) -> None:
    provision(launcher, ledgers, _REPLICAS)
    network, fleet = Network.read(ledgers), Fleet()
    try:
        for ledger in network.ledgers:
            fleet.start(launcher, ledger, _REPLICAS, False, None)
        strike = partial(_strike, launcher, network, fleet, seed)
        asyncio.run(record(launcher.network_folder, launcher.out, seed, rate, strike))
    finally:
        kill_together(fleet.programs)


def _strike(launcher: Launcher, network: Network, fleet: Fleet, seed: int, until: float) -> None:
    draw = random.Random(seed)

    def wipe(ledger: str) -> None:
        time.sleep(until - _WIPE_BEFORE_THE_END - now())
        Disasters(launcher, network, fleet, seed).wipe(ledger)

    with ThreadPoolExecutor(1) as pool:
        wiped = pool.submit(wipe, draw.choice([name for name in network.ledgers if name != network.root("cash")]))
        while now() < until:
            ledger = draw.choice([name for name in network.ledgers if fleet.can_strike(name)])
            _strike_the_leader(launcher, fleet, ledger, draw.choice(["kill", "pause"]))
        wiped.result()


def _strike_the_leader(launcher: Launcher, fleet: Fleet, ledger: str, how: str) -> None:
    with fleet.hold(ledger) as group:
        leader, start = max(group, key=lambda process: process.role() == "leader"), now()
        down, up = (leader.kill, leader.start) if how == "kill" else (leader.pause, leader.resume)
        down()
        time.sleep(1.5)
        up()
        timeline.append(launcher.out, timeline.Step(start, now(), how, ledger, [leader.replica]))
