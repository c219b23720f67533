"""What every run must meet beside the strikers' faults: lost keepers, disks, machines and power, and an upgrade."""

import json
import random
import shlex
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .. import timeline
from ..launcher import Launcher, failure
from ..network import TREES, Network
from ..record import Json, now
from ..timeline import POWER_LOSS_ALL, REBUILT, UPGRADE, WIPED_ALL, Step
from .fleet import Fleet
from .processes import Adopted, Group, Program, kill_together

_UNCOVERED = 4
"""How long a ledger trades on without its keeper."""
_PATIENCE = 90
_POSTINGS_DAYS = 3653


class Disasters:
    def __init__(self, launcher: Launcher, network: Network, fleet: Fleet, seed: int) -> None:
        self._launcher, self._network, self._fleet, self._random = launcher, network, fleet, random.Random(seed)

    def play(self, until: float, power_loss: bool) -> None:
        """As with the strikers, whole ledgers fail only in the second half."""
        network, draw, half = self._network, self._random, (now() + until) / 2
        roots = [network.root(tree) for tree in TREES]
        agent = draw.choice([name for name in network.ledgers if name not in (*roots, *network.institutions)])
        # This wipe is to need no command. One beside a rebuild may, so it is left to the last stage.
        wiped = draw.choice([name for name in network.institutions if name not in network.neighbours(agent)])
        dark = draw.choice([name for name in network.institutions if name != wiped])
        for ledger in (*roots, wiped):
            self.lose_the_keeper(ledger)
            if power_loss:
                self.cut_the_leaders_power(ledger)
        time.sleep(max(0, half - now()))
        with ThreadPoolExecutor(1) as pool:
            wipe = pool.submit(self.wipe, wiped)
            self.rebuild(agent)
            self.reopen(agent)
            wipe.result()
            if power_loss:
                cut = pool.submit(self.cut_all_power, dark, keeper_too=True)
                self.cut_all_power(draw.choice(roots), keeper_too=False)
                cut.result()

    def lose_the_keeper(self, ledger: str) -> None:
        with self._fleet.hold(ledger), self._noted("keeper-wiped", ledger, []):
            keeper = self._fleet.keepers[ledger]
            keeper.kill()
            shutil.rmtree(keeper.folder / "data", ignore_errors=True)  # A striker may just have done so.
            time.sleep(_UNCOVERED)
            keeper.start()

    def cut_the_leaders_power(self, ledger: str) -> None:
        """With a second replica's, in a group of five."""
        with self._fleet.hold(ledger) as group:
            victims = sorted(group, key=lambda process: process.role() != "leader")[: len(group) // 2]
            self._cut_power("power-loss", victims, [*victims])

    def cut_all_power(self, ledger: str, keeper_too: bool) -> None:
        with self._fleet.hold(ledger) as group:
            self._cut_power(POWER_LOSS_ALL, group, [*group, self._fleet.keepers[ledger]] if keeper_too else [*group])

    def _cut_power(self, what: str, victims: Group, programs: list[Program]) -> None:
        supplies = {program: program.supply for program in programs if program.supply}
        with self._noted(what, victims[0].ledger, victims):
            for supply in supplies.values():
                supply.falter()
            time.sleep(self._random.uniform(0.3, 0.8))
            kill_together(programs)
            for program, supply in supplies.items():
                if supply.drop_unsynced(program.folder):
                    timeline.append(self._launcher.out, Step(now(), now(), "writes-dropped", program.ledger, []))
                program.start()

    def wipe(self, ledger: str, not_before: float = 0) -> None:
        """No command follows: the replicas load what they lack from the keeper."""
        with self._fleet.hold(ledger) as group:
            time.sleep(max(0, not_before - now()))
            if self._await_cover(group, "covered"):
                self._wipe(group)

    def _wipe(self, group: Group) -> None:
        with self._noted(WIPED_ALL, group[0].ledger, group):
            kill_together(group)
            for process in group:
                process.wipe()
                process.start()

    def rebuild_beside_a_wipe(self, ledger: str) -> None:
        """A neighbour loses every disk at the same moment. Its operator rebuilds it too, if `next-step` says so."""
        neighbour = self._random.choice(sorted(self._network.neighbours(ledger)))
        with self._fleet.hold(neighbour) as group, ThreadPoolExecutor(1) as pool:
            self._await_cover(group, "covered")
            blows = list[Future[None]]()
            self.rebuild(ledger, lambda: blows.append(pool.submit(self._wipe_and_see_back, group)))
            blows[0].result()

    def _wipe_and_see_back(self, group: Group) -> None:
        ledger, start = group[0].ledger, now()
        self._wipe(group)
        while now() < start + _PATIENCE:
            time.sleep(2)
            advice = self._ask("next-step", ledger)
            if advice.get("step") in ("rebuild", "halted"):
                self._launcher.perform("rebuild", ledger, ["rebuild", *self._accepting_the_loss(ledger)])
                return
            if advice.get("step") == "done":
                return
        timeline.append(self._launcher.out, Step(start, now(), "next-step", ledger, [], f"it stayed at {advice}"))

    def rebuild(self, ledger: str, at_the_blow: Callable[[], None] = lambda: None) -> None:
        """It trades on without its keeper and then loses every machine, so only its neighbours know the end."""
        with self._fleet.hold(ledger) as group:
            keeper = self._fleet.keepers[ledger]
            self._await_cover(group, "covered")
            keeper.kill()
            self._await_cover(group, "uncovered")
            time.sleep(_UNCOVERED)
            with self._noted(REBUILT, ledger, group):
                kill_together(group)
                at_the_blow()
                for process in group:
                    process.wipe()
                    shutil.rmtree(process.folder / "known")
                keeper.start()
                keeper.await_its_port()  # Or `recover` would start another.
                self._recover(group)

    def _recover(self, group: Group) -> None:
        """`recover` starts the new replicas itself, since their addresses are this machine's."""
        ledger, start = group[0].ledger, now()
        self._fleet.recovered.add(ledger)
        ran = self._launcher.run("recover", "--rebuild", *self._accepting_the_loss(ledger), ledger=ledger)
        for process in group:
            with suppress(FileNotFoundError, ProcessLookupError):  # The checker will miss it.
                process.running = Adopted(process.folder)
        result = "ok" if ran.returncode == 0 and "is rebuilt" in ran.stdout else failure(ran)
        timeline.append(self._launcher.out, Step(start, now(), "recover", ledger, [], result))

    def _accepting_the_loss(self, ledger: str) -> list[str | Path]:
        funds = ["--funds", str(len(self._network.funds(ledger)))] if ledger in self._network.institutions else []
        return ["--accept-local-loss", *funds, "--wait", str(_PATIENCE), *self._launcher.operator(ledger)]

    def reopen(self, ledger: str) -> None:
        """Only a ledger that has accepted a loss is resumed, and it must be drained until then."""
        start, condition = now(), self._ask("condition", ledger)
        result = "ok" if condition.get("draining") and "loss" in condition else f"after its loss: {condition}"
        timeline.append(self._launcher.out, Step(start, now(), "closed", ledger, [], result))
        resume = ["resume", "--postings-days", str(_POSTINGS_DAYS), "--confirm-cards", *self._launcher.operator(ledger)]
        self._launcher.perform("reopen", ledger, resume, ["clear-alarms", *self._patiently(ledger)])

    def _ask(self, command: str, ledger: str) -> Json:
        """The first line of JSON, which for `next-step` is the first step. A warning may come before it."""
        ran = self._launcher.run(command, "--json", *self._launcher.operator(ledger), ledger=ledger)
        try:
            return dict(json.loads(next((line for line in ran.stdout.splitlines() if line.startswith("{")), "")))
        except ValueError:
            return {"failure": failure(ran)}

    def roll(self, release: Path) -> None:
        """Operators upgrade when they like, here three at a time, so neighbours of two releases trade under faults."""
        ledgers = self._random.sample(self._network.ledgers, len(self._network.ledgers))
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda ledger: self._upgrade(ledger, release / "bin" / "tidewater"), ledgers))

    def _upgrade(self, ledger: str, program: Path) -> None:
        with self._fleet.hold(ledger) as group:
            folders = " ".join(shlex.quote(str(process.folder)) for process in group)
            stage = f'set -- {folders}; shift "$REPLICA"; {shlex.quote(str(program))} stage --config "$1/node.json"'
            self._launcher.upgraded[ledger] = program
            options = ["--with", stage, "--wait", str(_PATIENCE)]
            self._launcher.perform(UPGRADE, ledger, ["upgrade", *options, *self._launcher.operator(ledger)])
            with self._noted("keeper-upgraded", ledger, []):
                self._fleet.keepers[ledger].kill()
                self._fleet.keepers[ledger].start()

    def _await_cover(self, group: Group, state: str) -> bool:
        start = now()
        while now() < start + _PATIENCE:
            for process in group:
                status = process.api.status(process.address)
                if status.get("role") == "leader" and status["keeper"]["state"] == state:
                    return True
            time.sleep(0.2)
        timeline.append(self._launcher.out, Step(start, now(), "cover", group[0].ledger, [], f"it was never {state}"))
        return False

    def _patiently(self, ledger: str) -> list[str | Path]:
        return ["--timeout", str(_PATIENCE), *self._launcher.profile(ledger)]

    @contextmanager
    def _noted(self, what: str, ledger: str, victims: Group) -> Iterator[None]:
        start = now()
        yield
        timeline.append(self._launcher.out, Step(start, now(), what, ledger, [victim.replica for victim in victims]))
