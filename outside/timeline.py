"""The timeline: what was done to which replica and when, as a CSV file that any fault driver can write."""

import csv
from dataclasses import dataclass
from pathlib import Path

FILE = "timeline.csv"
COLUMNS = "start,end,what,ledger,replicas,result,clock_error"
PAUSE_IN_TURN, FAILOVER, EVERY_LINK_CUT = "pause-in-turn", "failover", "every-link-cut"
SITE_LOST = "site-lost"
BRIEF_PAUSE, BRIEF_CUT = "brief-pause-all", "brief-partition-all"
KEEPER_FAULTS = "keeper-paused", "keeper-killed", "keeper-wiped"
WIPED_ALL, POWER_LOSS_ALL, REBUILT, UPGRADE = "wiped-all", "power-loss-all", "rebuilt", "upgrade"


@dataclass
class Step:
    """A fault or an operator's command. Times are Unix seconds, and `replicas` are those that it takes out."""

    start: float
    end: float
    what: str
    ledger: str
    replicas: list[int]
    result: str = ""
    clock_error: float = 0
    """By how many seconds their clocks were set ahead, or behind if negative."""

    @property
    def cuts_only_links(self) -> bool:
        """Whether the ledger lost its neighbours, while its replicas ran and reached each other."""
        return self.what in (EVERY_LINK_CUT, BRIEF_CUT, "partition-all", "one-way-in-all", "one-way-out-all")

    @property
    def needs_no_restart(self) -> bool:
        return self.what == EVERY_LINK_CUT or any(kind in self.what for kind in ("pause", "partition", "one-way"))


def append(folder: Path, step: Step) -> None:
    with (folder / FILE).open("a", newline="") as file:
        if file.tell() == 0:
            file.write(COLUMNS + "\n")
        replicas = " ".join(map(str, step.replicas))
        row = [
            f"{step.start:.3f}",
            f"{step.end:.3f}",
            step.what,
            step.ledger,
            replicas,
            step.result,
            step.clock_error or "",
        ]
        csv.writer(file, lineterminator="\n").writerow(row)


def read(folder: Path) -> list[Step]:
    """With the timelines of other machines, if their folders have been copied into this one."""
    return [
        Step(
            float(r["start"]),
            float(r["end"]),
            r["what"],
            r["ledger"],
            [*map(int, r["replicas"].split())],
            r["result"],
            float(r["clock_error"] or 0),
        )
        for path in [folder / FILE, *sorted(folder.glob(f"*/{FILE}"))]
        for r in csv.DictReader(path.read_text().splitlines())
        if r["start"] != "start"  # Two processes can each find the file empty, and write its heading.
    ]
