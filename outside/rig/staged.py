"""Faults that take the whole network, and so are played before the strikers begin."""

import time
from pathlib import Path

from .. import timeline
from ..network import Network, keeper_of, marker
from ..record import now
from ..timeline import BRIEF_CUT, BRIEF_PAUSE, EVERY_LINK_CUT, FAILOVER, PAUSE_IN_TURN, Step
from .processes import Group, Process
from .relays import Relays

_WARM_UP = 20
_CALM = 12
"""Between the two, so that the cut excuses no trade whose attempt the failovers delayed."""
_DECIDE, _CUT = 2, 14
"""Together long enough for a lock to become overdue."""
_BRIEF = 2.9
"""Just within the ladder's margins, so that it excuses nothing."""


class Stage:
    def __init__(self, out: Path, network: Network, relays: Relays, groups: list[Group]) -> None:
        self._out, self._network, self._relays = out, network, relays
        self._groups = {group[0].ledger: group for group in groups}

    def play(self) -> None:
        time.sleep(_WARM_UP)
        self._pause_leaders_in_turn()
        time.sleep(_CALM)
        self._take_out_briefly()
        self._cut_every_link()

    def _pause_leaders_in_turn(self) -> None:
        """Each is paused when the ledger before it has committed again, and none resumes until the last has."""
        turns, paused = [], []
        for ledger in self._network.longest_descent():
            leader = self._leader(ledger)
            follower = next(process for process in self._groups[ledger] if process is not leader)
            turns.append((leader, follower.api.prepare_a_write(follower.replica, f"{marker(ledger)}-failover")))
        for leader, write in turns:
            start = now()
            leader.pause()
            paused.append((leader, start))
            reply = write()
            result = str(reply["error"]) if "error" in reply else ""
            timeline.append(self._out, Step(start, now(), FAILOVER, leader.ledger, [], result))
        time.sleep(2)
        for leader, start in paused:
            leader.resume()
            timeline.append(self._out, Step(start, now(), PAUSE_IN_TURN, leader.ledger, [leader.replica]))

    def _leader(self, ledger: str) -> Process:
        for _ in range(100):
            for process in self._groups[ledger]:
                if process.role() == "leader":
                    return process
            time.sleep(0.1)
        raise RuntimeError(f"{ledger} has no leader, though nothing has struck it")

    def _take_out_briefly(self) -> None:
        """The ledger that decides, one that relays and one that is told, far enough apart not to add up."""
        descent = self._network.longest_descent()
        for what, ledger in ((BRIEF_PAUSE, descent[0]), (BRIEF_CUT, descent[2]), (BRIEF_PAUSE, descent[-2])):
            start, group = now(), self._groups[ledger]
            self._set_out(what, group, True)
            time.sleep(_BRIEF)
            self._set_out(what, group, False)
            timeline.append(self._out, Step(start, now(), what, ledger, [process.replica for process in group]))
            time.sleep(_CALM + _BRIEF)

    def _set_out(self, what: str, group: Group, out: bool) -> None:
        if what == BRIEF_CUT:
            inside = self._names(group[0].ledger)
            self._relays.set_cut(inside, self._relays.names_but(inside), out)
            self._relays.set_cut(self._relays.names_but(inside), inside, out)
        else:
            for process in group:
                (process.pause if out else process.resume)()

    def _cut_every_link(self) -> None:
        """Two links of the descent go first, downwards only, so that trades are decided and only their cash booked."""
        descent = self._network.longest_descent()
        links = [(descent[2], descent[3]), (descent[0], descent[1])]
        starts = {}
        for upper, lower in links:
            starts[lower] = now()
            self._relays.set_cut(self._names(upper), self._names(lower), True)
            time.sleep(_DECIDE)
        starts = dict.fromkeys(self._groups, now()) | starts
        self._set_every_cut(True)
        for upper, lower in links:
            self._relays.set_cut(self._names(upper), self._names(lower), False)
        time.sleep(_CUT)
        self._set_every_cut(False)
        for ledger, start in starts.items():
            replicas = [process.replica for process in self._groups[ledger]]
            timeline.append(self._out, Step(start, now(), EVERY_LINK_CUT, ledger, replicas))

    def _set_every_cut(self, cut: bool) -> None:
        for ledger in self._groups:
            inside = self._names(ledger)
            self._relays.set_cut(inside, self._relays.names_but(inside), cut)

    def _names(self, ledger: str) -> list[str]:
        return [keeper_of(ledger), *(process.name for process in self._groups[ledger])]
