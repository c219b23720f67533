"""Strikes the processes, two ledgers at a time, and writes the timeline."""

import random
import shlex
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from .. import timeline
from ..launcher import Launcher
from ..record import now
from .clocks import CATCHES_ON
from .fleet import Fleet
from .processes import HOSTS, Group, Keeper, Process, free_ports, start_node
from .relays import Relays

Kind = Callable[[Group], None]
Blow = Callable[[Process], None]


class Striker:
    """Takes each kind of fault in turn, on ledgers that no other striker touches."""

    def __init__(self, launcher: Launcher, relays: Relays, fleet: Fleet, groups: list[Group], seed: int) -> None:
        self._relays, self._fleet, self._keepers = relays, fleet, fleet.keepers
        self._launcher, self._groups, self._random = launcher, groups, random.Random(seed)
        self._blows: list[Blow] = [self._kill, self._kill, self._pause, self._pause, self._wipe, self._old_disk]
        self._blows += [self._cut_off, self._cut_off, self._cut_off, self._fail_disk]

    def strike_until(self, until: float) -> None:
        """Only minorities fail in the first half, so that every trade then is held to its deadline."""
        kinds: list[Kind] = [partial(self._strike_a_minority, blow) for blow in [*self._blows, self._replace]]
        kinds += [self._hand_over, self._restart, self._back_up, self._renew, self._change_authority]
        kinds += [self._pause_the_keeper, self._kill_the_keeper]
        if self._groups[0][0].clock:
            kinds += [self._step_a_clock, self._step_most_clocks, self._step_clocks] * 2
        self._take_turns(kinds, (now() + until) / 2)
        self._take_turns([*kinds, self._kill_all, self._pause_all, self._cut_off_all, self._cut_off_all], until)

    def strike_minorities(self, over: threading.Event) -> None:
        """With no operator's procedure, so that faults come thick in a short run."""
        kinds: list[Kind] = [partial(self._strike_a_minority, blow) for blow in self._blows]
        kinds.append(self._kill_the_keeper)
        while True:
            for kind in self._random.sample(kinds, len(kinds)):
                with self._fleet.hold(self._next_ledger()) as group:
                    if over.is_set():
                        return
                    kind(group)

    def _take_turns(self, kinds: list[Kind], until: float) -> None:
        while True:
            for kind in self._random.sample(kinds, len(kinds)):
                with self._fleet.hold(self._next_ledger(), until) as group:
                    time.sleep(self._random.uniform(0, 0.8))
                    if now() > until:
                        return
                    kind(group)

    def _next_ledger(self) -> str:
        """The first is a root, and takes a third of the faults. One in a disaster or an upgrade is passed over."""
        while True:
            group = self._groups[0] if self._random.random() < 1 / 3 else self._random.choice(self._groups[1:])
            if self._fleet.can_strike(group[0].ledger):
                return group[0].ledger

    def _strike_a_minority(self, blow: Blow, group: Group) -> None:
        """In a group of five a second is struck too, so one may rejoin while a peer is silent or rejoining."""
        victim = self._victim(group)
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(blow, victim)
            if len(group) == 5:
                time.sleep(self._random.uniform(0, 2))
                self._random.choice(self._blows)(self._victim([other for other in group if other is not victim]))
            first.result()

    def _kill(self, victim: Process) -> None:
        with self._down("kill", [victim]):
            time.sleep(self._random.uniform(0, 4))

    def _kill_all(self, group: Group) -> None:
        with self._down("kill-all", group):
            time.sleep(self._random.uniform(0, 10))

    def _wipe(self, victim: Process) -> None:
        with self._down("wiped-disk", [victim]):
            victim.wipe()

    def _old_disk(self, victim: Process) -> None:
        with self._paused("pause", [victim]):
            time.sleep(0.1)
            shutil.copytree(victim.folder / "data", victim.folder / "data.old")
        time.sleep(4)
        with self._down("old-disk", [victim]):
            victim.wipe()
            (victim.folder / "data.old").rename(victim.folder / "data")

    def _pause(self, victim: Process) -> None:
        with self._paused("pause", [victim]):
            time.sleep(self._random.uniform(0.5, 6))

    def _pause_all(self, group: Group) -> None:
        with self._paused("pause-all", group):
            time.sleep(self._random.uniform(2, 12))

    def _fail_disk(self, victim: Process) -> None:
        with self._noted("failed-disk", [victim]):
            victim.refuse_writes()
            time.sleep(4)
            victim.kill()
            victim.start()

    def _pause_the_keeper(self, group: Group) -> None:
        with self._keeper_struck("keeper-paused", group) as keeper:
            keeper.pause()
            time.sleep(self._random.uniform(0.1, 4))
            keeper.resume()

    def _kill_the_keeper(self, group: Group) -> None:
        wiped = self._random.random() < 0.5
        with self._keeper_struck("keeper-wiped" if wiped else "keeper-killed", group) as keeper:
            keeper.kill()
            if wiped:
                shutil.rmtree(keeper.folder / "data", ignore_errors=True)  # It may be struck again before it has any.
            time.sleep(self._random.uniform(0, 3))
            keeper.start()

    @contextmanager
    def _keeper_struck(self, what: str, group: Group) -> Iterator[Keeper]:
        """It names no replica, so it excuses nothing."""
        start, ledger = now(), group[0].ledger
        yield self._keepers[ledger]
        timeline.append(self._launcher.out, timeline.Step(start, now(), what, ledger, []))

    def _step_a_clock(self, group: Group) -> None:
        self._step_clocks([self._victim(group)])

    def _step_most_clocks(self, group: Group) -> None:
        self._step_clocks(self._random.sample(group, len(group) // 2 + 1))

    def _step_clocks(self, victims: Group) -> None:
        """By 3 s to an hour, either way, and back."""
        error = self._random.choice((-1, 1)) * round(3 * 1200 ** self._random.random())
        with self._noted("clock", victims, error):
            for seconds, lasting in ((error, self._random.uniform(1, 4)), (0, 0)):
                for clock in filter(None, (victim.clock for victim in victims)):
                    clock.set_error(seconds)
                time.sleep(CATCHES_ON + lasting)

    def _cut_off(self, victim: Process) -> None:
        self._partition("", [victim], self._random.uniform(2, 7))

    def _cut_off_all(self, group: Group) -> None:
        self._partition("-all", group, self._random.uniform(2, 12))

    def _partition(self, suffix: str, victims: Group, seconds: float) -> None:
        """Clients still reach the victims. One replica loses its keeper too, and a whole ledger keeps it."""
        inside = [victim.name for victim in victims]
        if len(victims) > 1:
            inside.append(self._keepers[victims[0].ledger].name)
        outward = inside, self._relays.names_but(inside)
        what, directions = self._random.choice(
            [("partition", [outward, outward[::-1]]), ("one-way-out", [outward]), ("one-way-in", [outward[::-1]])]
        )
        with self._noted(what + suffix, victims):
            for senders, receivers in directions:
                self._relays.set_cut(senders, receivers, True)
            time.sleep(seconds)
            for senders, receivers in directions:
                self._relays.set_cut(senders, receivers, False)

    def _hand_over(self, group: Group) -> None:
        ledger = group[0].ledger
        self._launcher.perform("hand-over", ledger, ["hand-over", *self._launcher.profile(ledger)])

    def _replace(self, victim: Process) -> None:
        # A machine that is lost gets none of the news that `replace` leaves in its folder.
        lost, address = self._launcher.network_folder / "lost" / victim.folder.name, victim.address
        with self._down("replaced", [victim]):
            shutil.copytree(victim.folder, lost)
            place = ["--replica", str(victim.replica), "--host", f"{HOSTS[victim.replica]}:{free_ports(2)}"]
            operator = self._launcher.operator(victim.ledger)
            self._launcher.perform("replace", victim.ledger, ["replace", *place, *operator])
        self._bring_back(victim, lost, address)

    def _bring_back(self, successor: Process, folder: Path, address: str) -> None:
        """The replaced machine starts beside its successor, with its disk and key, and must never serve."""
        start, roles = now(), list[str]()
        returned = start_node(self._launcher, folder)
        try:
            while len(roles) < 25 and now() < start + 60:
                time.sleep(0.2)
                if role := successor.role(address):
                    roles.append(role)
        finally:
            returned.kill()
            returned.wait()
        result = "ok" if set(roles) == {"probing"} else f"it was {sorted(set(roles))}"
        timeline.append(self._launcher.out, timeline.Step(start, now(), "returned", successor.ledger, [], result))

    def _renew(self, group: Group) -> None:
        self._rotate("renew", group, ["renew"], ["revoke", "--superseded"])

    def _change_authority(self, group: Group) -> None:
        self._rotate("new-authority", group, ["new-authority", "renew"], ["retire-authority"])

    def _rotate(self, what: str, group: Group, begin: list[str], end: list[str]) -> None:
        ledger, operator = group[0].ledger, self._launcher.operator(group[0].ledger)
        self._launcher.perform(what, ledger, *(["certificate", command, *operator] for command in begin))
        time.sleep(2)
        self._launcher.perform(end[0], ledger, ["certificate", *end, *operator])

    def _back_up(self, group: Group) -> None:
        ledger = group[0].ledger
        file = self._launcher.network_folder / f"{ledger}-{now():.0f}.twb"
        # A backup starts with a fresh read, so it has to outwait the other striker's outages.
        backup: list[str | Path] = ["backup", "--to", file, "--timeout", "60", *self._launcher.profile(ledger)]
        config = group[0].folder / "node.json"
        self._launcher.perform("backup", ledger, backup, ["restore", "--check", "--from", file, "--config", config])

    def _restart(self, group: Group) -> None:
        """`restart` ends each process, and this plays the supervisor that starts it again."""
        ledger = group[0].ledger
        folder = self._launcher.network_folder
        name = f"{shlex.quote(str(folder / ledger))}-$REPLICA"
        stop = f'touch {name}.stopped && kill "$(cat {name}.pid)"'
        with ThreadPoolExecutor(1) as pool:
            command = pool.submit(
                self._launcher.perform, "restart", ledger, ["restart", "--with", stop, *self._launcher.profile(ledger)]
            )
            while not command.done():
                time.sleep(0.1)
                for process in group:
                    if process.running.poll() is not None:
                        stopped = (folder / f"{process.name}.stopped").stat().st_mtime
                        process.start()
                        step = timeline.Step(stopped, now(), "restarted", ledger, [process.replica])
                        timeline.append(self._launcher.out, step)
            command.result()

    def _victim(self, group: Group) -> Process:
        """Usually the leader."""
        leaders = [process for process in group if process.role() == "leader"]
        return self._random.choice(group + leaders * 6)

    @contextmanager
    def _down(self, what: str, victims: Group) -> Iterator[None]:
        with self._noted(what, victims):
            for victim in victims:
                victim.kill()
            yield
            for victim in victims:
                victim.start()

    @contextmanager
    def _paused(self, what: str, victims: Group) -> Iterator[None]:
        with self._noted(what, victims):
            for victim in victims:
                victim.pause()
            yield
            for victim in victims:
                victim.resume()

    @contextmanager
    def _noted(self, what: str, victims: Group, clock_error: float = 0) -> Iterator[None]:
        start = now()
        yield
        replicas = [victim.replica for victim in victims]
        step = timeline.Step(start, now(), what, victims[0].ledger, replicas, clock_error=clock_error)
        timeline.append(self._launcher.out, step)
