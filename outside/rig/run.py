"""A whole run on one machine: provision, start, record under faults, audit, scan and stop."""

import asyncio
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain
from pathlib import Path

from .. import scan
from ..audit import audit_all
from ..launcher import Launcher
from ..network import Network
from ..record import now
from ..recorder.session import record
from .faults import Group, Striker
from .processes import Keeper, provision, start_ledger
from .relays import Relays
from .staged import Stage


def run(
    launcher: Launcher, ledgers: Path, replicas: int, seed: int, rate: float, seconds: float, wrong_clocks: bool
) -> None:
    provision(launcher, ledgers, replicas)
    network, strikes = Network.read(ledgers), list[Future[None]]()
    groups: list[Group] = []
    keepers: dict[str, Keeper] = {}
    relays = Relays(launcher.network_folder, launcher.out)
    try:
        keepers.update((ledger, Keeper(launcher, ledger)) for ledger in network.ledgers)
        groups.extend(start_ledger(launcher, ledger, replicas, wrong_clocks) for ledger in network.ledgers)
        with ThreadPoolExecutor(3) as pool:

            def strike(until: float) -> None:
                Stage(launcher.out, network, relays, groups).play()
                for half in (0, 1):
                    striker = Striker(launcher, relays, groups[half::2], keepers, seed + half)
                    strikes.append(pool.submit(striker.strike_until, until))

            def begin() -> None:
                strikes.append(pool.submit(strike, now() + seconds))

            asyncio.run(record(launcher.network_folder, launcher.out, seed, rate, seconds, begin))
        for finished in strikes:
            finished.result()
        audit_all(launcher, network)
        scans = (scan.scan(network, each.folder, each.running.pid) for each in chain(*groups, keepers.values()))
        (launcher.out / scan.FILE).write_text("".join(each.line() for each in scans))
    finally:
        for process in chain(*groups, keepers.values()):
            process.kill()
        relays.close()
