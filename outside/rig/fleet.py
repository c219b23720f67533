"""All the processes of a run on one machine. Only one fault or procedure at a time has hold of a ledger."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from pathlib import Path

from ..launcher import Launcher
from ..record import now
from .processes import Group, Keeper, Process, Program, kill_together

_PATIENCE = 90


class Fleet:
    def __init__(self) -> None:
        self.groups: dict[str, Group] = {}
        self.keepers: dict[str, Keeper] = {}
        self.recovered: set[str] = set()
        """Their new machines pass no relay and have no clocks of their own, so faults would miss them."""
        self._held: dict[str, threading.Lock] = {}

    @property
    def programs(self) -> list[Program]:
        return [*chain(*self.groups.values()), *self.keepers.values()]

    def start(self, launcher: Launcher, ledger: str, replicas: int, own_clocks: bool, power: Path | None) -> None:
        self._held[ledger] = threading.Lock()
        self.keepers[ledger] = Keeper(launcher, ledger, power)
        self.groups[ledger] = [Process(launcher, ledger, replica, own_clocks, power) for replica in range(replicas)]

    def stop(self) -> None:
        """A process that was killed from outside logs nothing, so only its exit status can tell."""
        for program in self.programs:
            if (status := program.running.poll()) is not None:
                print(f"{program.name} had already ended, with status {status}", flush=True)
        kill_together(self.programs)

    def can_strike(self, ledger: str) -> bool:
        return not self._held[ledger].locked() and ledger not in self.recovered

    @contextmanager
    def hold(self, ledger: str, until: float | None = None) -> Iterator[Group]:
        """Waits for the last fault's victims to serve again."""
        with self._held[ledger]:
            group, until = self.groups[ledger], until or now() + _PATIENCE
            while now() < until and not all(process.role() in ("leader", "follower") for process in group):
                time.sleep(0.2)
            # Long enough for the recorder, too, to have seen them serving.
            time.sleep(1.2)
            yield group
