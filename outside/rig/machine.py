"""One machine's part in a run on separate machines: it strikes its own replicas, and writes its own timeline."""

import json
import os
import random
import resource
import shutil
import signal
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .. import scan, timeline
from ..launcher import Launcher
from ..network import Network, marker
from ..record import now
from ..timeline import FAILOVER, PAUSE_IN_TURN, Step
from .processes import Api, start_node

_STALL_LIBRARY = Path(__file__).with_name("stall.so")
_LOOK_AHEAD = 2.0
"""Machines start an act at slightly different times, so each learns its role well before any strikes."""
_TURN, _LEDGERS_A_TURN = 8.0, 3


class Resident:
    """A replica on this machine. What one act leaves for the next is in `out`, which must outlast a power loss."""

    def __init__(self, launcher: Launcher, folder: Path) -> None:
        self._launcher, self._folder = launcher, folder
        self.ledger, _, number = folder.stem.rpartition("-")
        self.replica = int(number)
        self._network = Network.read(launcher.network_folder / "ledgers.csv")
        self._api = Api(launcher.network_folder, self.ledger)
        self._pid, self._begun, self._stalled, self._doomed = (
            launcher.out / f"{folder.name}.{kind}" for kind in ("pid", "begun", "stalled", "doomed")
        )

    def begin(self, what: str) -> None:
        """Notes that a fault is about to come from outside the machine."""
        self._begun.write_text(json.dumps([now(), what]))

    def start(self) -> None:
        """Starts the replica unless it runs, and notes the end of any fault that has begun."""
        if not self._runs():
            self._stalled.unlink(missing_ok=True)
            if self._doomed.exists():
                shutil.rmtree(self._folder / "data")
                self._doomed.unlink()
            self._launch()
        if self._begun.exists():
            self._note(*json.loads(self._begun.read_text()))
            self._begun.unlink()

    def before_power_loss(self, stall: bool = True) -> None:
        """Followers' disks stall, and a leader's will be lost: only what a follower had synced survives."""
        leads = self._leads()
        time.sleep(_LOOK_AHEAD)
        if leads:
            self.begin("power-loss-and-lost-disk")
            self._doomed.touch()
        else:
            self.begin("stall-and-power-loss" if stall else "power-loss")
            if stall:
                self._stalled.touch()

    def pause_in_turn(self) -> None:
        """A leader on the deepest route pauses itself once the ledger before it has a new one."""
        descent = self._network.longest_descent()
        if self.ledger not in descent or not self._leads():
            return
        place = descent.index(self.ledger)
        write = self._api.prepare_a_write((self.replica + 1) % self._api.size, f"{marker(self.ledger)}-{now():.0f}")
        if place:
            Api(self._launcher.network_folder, descent[place - 1]).await_a_new_leader()
        else:
            time.sleep(2 * _LOOK_AHEAD)
        with self._paused(PAUSE_IN_TURN):
            start = now()
            result = str(write().get("error", ""))
            timeline.append(self._launcher.out, Step(start, now(), FAILOVER, self.ledger, [], result))
            time.sleep(2 + 0.45 * (len(descent) - 1 - place))

    def take_turns(self, seed: int, turns: int, spared: Collection[str] = ()) -> None:
        """Every machine draws the same timetable. Leaders are struck, and in groups of five a second replica."""
        draw, first = random.Random(seed), now() + _LOOK_AHEAD
        ledgers = [ledger for ledger in self._network.ledgers if ledger not in spared]
        draw.shuffle(ledgers)
        blows: list[Callable[[float], None]] = [self._kill, self.pause, self._wipe, self._old_disk, self._fail_disk]
        blows += [self._stall, lambda s: self._skew(s, 20 * s**3), lambda s: self._skew(s, -20 * s**3)]
        draw.shuffle(blows)
        for number in range(turns * _LEDGERS_A_TURN):
            due = first + number // _LEDGERS_A_TURN * _TURN + draw.uniform(0, 4)
            seconds, second, other_blow = draw.uniform(1, 6), draw.randrange(5), draw.choice(blows)
            if ledgers[number % len(ledgers)] == self.ledger:
                time.sleep(max(0, due - _LOOK_AHEAD - now()))
                leads = self._leads()
                time.sleep(max(0, due - now()))
                if leads:
                    blows[number % len(blows)](seconds)
                elif self._api.size == 5 and self.replica == second:
                    other_blow(seconds)

    def pause(self, seconds: float) -> None:
        """Freezes the process."""
        with self._paused("pause"):
            time.sleep(seconds)

    def set_clock(self, seconds: float, error: float) -> None:
        """For all of a ledger's machines. Its log's time follows them ahead, and then waits for real time."""
        self._skew(seconds, error, lasting=max(error, 0))

    def scan(self) -> None:
        """Lists the names in the replica's files and memory, once the recorder has finished."""
        with (self._launcher.out / scan.FILE).open("a") as file:
            file.write(scan.scan(self._network, self._folder, int(self._pid.read_text())).line())

    def _skew(self, seconds: float, error: float, lasting: float = 0) -> None:
        """The whole machine's clock, so it must hold no other replica."""
        start = now()
        time.clock_settime(time.CLOCK_REALTIME, now() + error)
        time.sleep(seconds)
        time.clock_settime(time.CLOCK_REALTIME, now())
        time.sleep(lasting)
        self._note(start, "clock", error)

    def _kill(self, seconds: float) -> None:
        with self._down("kill"):
            time.sleep(seconds)

    def _wipe(self, _: float) -> None:
        with self._down("wiped-disk"):
            shutil.rmtree(self._folder / "data")

    def _old_disk(self, seconds: float) -> None:
        with self._paused("pause"):
            time.sleep(0.1)
            shutil.copytree(self._folder / "data", self._folder / "data.old")
        time.sleep(seconds)
        with self._down("old-disk"):
            shutil.rmtree(self._folder / "data")
            (self._folder / "data.old").rename(self._folder / "data")

    def _fail_disk(self, seconds: float) -> None:
        self.begin("failed-disk")
        resource.prlimit(int(self._pid.read_text()), resource.RLIMIT_FSIZE, (0, 0))
        time.sleep(seconds)
        self._stop()
        self.start()

    def _stall(self, seconds: float) -> None:
        self.begin("stalled-disk")
        self._stalled.touch()
        time.sleep(seconds)
        self._stalled.unlink()
        self.start()

    @contextmanager
    def _down(self, what: str) -> Iterator[None]:
        self.begin(what)
        self._stop()
        yield
        self.start()

    @contextmanager
    def _paused(self, what: str) -> Iterator[None]:
        start = now()
        self._signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(signal.SIGCONT)
            self._note(start, what)

    def _launch(self) -> None:
        if not _STALL_LIBRARY.exists():  # The loader would only warn, and no disk would stall.
            raise SystemExit(f"first run: cc -shared -fPIC -o {_STALL_LIBRARY} {_STALL_LIBRARY.with_suffix('.c')}")
        stall = {"LD_PRELOAD": str(_STALL_LIBRARY), "STALL_WHILE": str(self._stalled)}
        self._pid.write_text(str(start_node(self._launcher, self._folder, stall).pid))

    def _stop(self) -> None:
        self._signal(signal.SIGKILL)
        while self._runs():
            time.sleep(0.02)
        time.sleep(0.2)  # Its threads let go of the data directory a moment after its command line is gone.

    def _signal(self, number: int) -> None:
        if self._runs():
            os.kill(int(self._pid.read_text()), number)

    def _runs(self) -> bool:
        """After a power loss, the id may be another process's."""
        with suppress(FileNotFoundError, ProcessLookupError):
            return bytes(self._folder) in Path(f"/proc/{self._pid.read_text()}/cmdline").read_bytes()
        return False

    def _leads(self) -> bool:
        return self._api.role(self._api.address(self.replica)) == "leader"

    def _note(self, start: float, what: str, clock_error: float = 0) -> None:
        timeline.append(self._launcher.out, Step(start, now(), what, self.ledger, [self.replica], "", clock_error))


def for_each(launcher: Launcher, nodes: Path, act: Callable[[Resident], None]) -> None:
    """Has all of this machine's replicas act at once."""
    launcher.out.mkdir(parents=True, exist_ok=True)
    residents = [Resident(launcher, folder) for folder in sorted(nodes.iterdir())]
    with ThreadPoolExecutor(len(residents) or 1) as pool:
        list(pool.map(act, residents))
