"""A short run of its own for dividends: leaders fail throughout, and two ledgers lose every disk."""

import asyncio
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .. import timeline
from ..launcher import Launcher
from ..network import TREES, Network
from ..record import now
from ..recorder.dividends import record
from .disasters import Disasters
from .fleet import Fleet
from .processes import kill_together, provision

_HELD_FROM, _WIPED_FROM = 10, 2
"""Seconds before a record time. The ledger is held early, so that no other fault can put its wipe off."""


def run(launcher: Launcher, ledgers: Path, replicas: int, seed: int, rate: float) -> None:
    provision(launcher, ledgers, replicas)
    network, fleet = Network.read(ledgers), Fleet()
    try:
        for ledger in network.ledgers:
            fleet.start(launcher, ledger, replicas, False, None)
        strike = partial(_strike, launcher, network, fleet, seed)
        asyncio.run(record(launcher.network_folder, launcher.out, seed, rate, strike))
    finally:
        kill_together(fleet.programs)


def _strike(launcher: Launcher, network: Network, fleet: Fleet, seed: int, times: list[float], until: float) -> None:
    """The depository stops every trade when it is wiped, so that has a record time to itself."""
    draw, roots = random.Random(seed), [network.root(tree) for tree in TREES]

    def wipe(ledger: str, record_time: float) -> None:
        time.sleep(max(0, record_time - _HELD_FROM - now()))
        Disasters(launcher, network, fleet, seed).wipe(ledger, record_time - _WIPED_FROM)

    with ThreadPoolExecutor(2) as pool:
        holder = draw.choice([name for name in network.ledgers if name not in roots])
        wipes = pool.submit(wipe, holder, times[-2]), pool.submit(wipe, network.root("securities"), times[-1])
        while now() < until:
            ledger = draw.choice([name for name in network.ledgers if fleet.can_strike(name)])
            _strike_the_leader(launcher, fleet, ledger, draw.choice(["kill", "pause"]))
        for wiped in wipes:
            wiped.result()


def _strike_the_leader(launcher: Launcher, fleet: Fleet, ledger: str, how: str) -> None:
    with fleet.hold(ledger) as group:
        leader, start = max(group, key=lambda process: process.role() == "leader"), now()
        down, up = (leader.kill, leader.start) if how == "kill" else (leader.pause, leader.resume)
        down()
        time.sleep(1.5)
        up()
        timeline.append(launcher.out, timeline.Step(start, now(), how, ledger, [leader.replica]))
