"""Runs commands side by side, whether or not some fail, and reports on each.

A part that depends on real time is pinned to cores of its own. It waits for much of that time, so the
parts that only compute run on all cores, in the kernel's idle class: they take what the others leave.

Linux may share a core out among sessions first, and only then among their threads. Every node has a session
of its own, so each part gets one too. In one with all the other parts, a test would be starved by its own nodes.
"""

import os
import re
import signal
import subprocess
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

TESTS_RAN = re.compile(r"Tests run: [1-9]\d*, Failures: \d+, Errors: \d+, Skipped: \d+$", re.MULTILINE)

# A line that names what failed: of Surefire, unittest, the model, the planted bugs, the upgrades or the compiler.
FAILURE = re.compile(
    r"^\[ERROR\] (?!Tests run)(\S.*?) -- Time elapsed.*<<<"
    r"|^((?:FAIL|ERROR)\b.*|\S+ +(?:MISSED|STALE|BROKEN) .*|FAILED: .*|\[(?:ERROR|WARNING)\] +\S+\.java\b(?::\[.*|$))",
    re.MULTILINE,
)
MOST_FAILURES_NAMED = 30

# What tells why: a case that the chaos checker names, or a test's message in Surefire's summary, with its next lines.
REASON = re.compile(r"^ +(! .*)|^\[ERROR\]   (\S.*(?:\n(?!\[).*){0,5})", re.MULTILINE)
MOST_REASONS = 10

# The idle class counts only within a session, so the session gives way too.
GIVE_WAY = "echo 19 2>/dev/null >/proc/self/autogroup\n"


class Seat(Enum):
    PINNED = auto()
    """On cores that no other pinned part has."""
    IDLE = auto()
    """On any core that would be idle. Its cores only limit how many such parts run at once."""
    LAST = auto()
    """At the end, beside nothing else."""


@dataclass(frozen=True)
class Part:
    name: str
    command: str
    """It finds its number of cores in $CORES."""
    cores: int
    """How many it gets, if there are so many."""
    after: str | None = None
    """The part that must have ended first."""
    seat: Seat = Seat.PINNED
    runs_tests: bool = False
    """It fails unless Surefire counts a test."""


@dataclass(frozen=True)
class Result:
    part: Part
    passed: bool
    started: float
    ended: float
    cpu_seconds: float
    """Without those of processes that outlived their parents, as the nodes that "up" starts do."""
    output: str

    def failures(self) -> list[str]:
        named = dict.fromkeys((test or line)[:200] for test, line in FAILURE.findall(self.output))
        reasons = dict.fromkeys(" ".join((case or message).split())[:900] for case, message in REASON.findall(self.output))
        return list(named)[:MOST_FAILURES_NAMED] + list(reasons)[:MOST_REASONS] or self.output.strip().splitlines()[-1:]


def run(part: Part, own: list[int], log: Path, sessions: set[int]) -> Result:
    seat = ["chrt", "--idle", "0"] if part.seat is Seat.IDLE else ["taskset", "-c", ",".join(map(str, own))]
    environment = os.environ | {"CORES": str(len(own))}
    started = time.monotonic()
    # A file, because a pipe stays open for as long as any process that the part has left behind.
    with log.open("wb") as file:
        command = [*seat, "bash", "-c", (GIVE_WAY if part.seat is Seat.IDLE else "") + part.command]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=environment, start_new_session=True)
        sessions.add(process.pid)
        _, status, usage = os.wait4(process.pid, 0)
        sessions.remove(process.pid)
        process.returncode = status
    output = log.read_text(errors="replace")
    if status == 0 and part.runs_tests and not TESTS_RAN.search(output):
        status, output = 1, output + "\nFAILED: it ran no test\n"
    return Result(part, status == 0, started, time.monotonic(), usage.ru_utime + usage.ru_stime, output)


def end_with_this_process(sessions: set[int]) -> None:
    """The terminal's signals do not reach other sessions."""

    def end(number: int, _: object) -> None:
        for session in list(sessions):
            with suppress(ProcessLookupError):
                os.killpg(session, signal.SIGTERM)
        raise SystemExit(128 + number)

    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, end)


def next_part(waiting: list[Part], running: list[Part], free: dict[Seat, list[int]], cores: int) -> Part | None:
    """The first that is ready and fits. A smaller one may overtake, so that no core waits."""
    unfinished = {part.name for part in waiting + running}
    ready = [part for part in waiting if part.after not in unfinished]
    if not running:
        return min(ready, key=lambda part: part.seat is Seat.LAST)
    if any(part.seat is Seat.LAST for part in running):
        return None
    return next((part for part in ready if part.seat is not Seat.LAST and len(free[part.seat]) >= min(part.cores, cores)), None)


def minutes(seconds: float) -> str:
    return "%d:%02d" % divmod(seconds, 60)


def report(results: list[Result], began: float) -> str:
    lines = [f"{'':6}  {'part':28} {'start':>6} {'time':>6} {'CPU':>6}"]
    for result in sorted(results, key=lambda result: (not result.passed, result.started)):
        times = (result.started - began, result.ended - result.started, result.cpu_seconds)
        lines.append(f"{'ok' if result.passed else 'FAILED':6}  {result.part.name:28} " + " ".join(f"{minutes(one):>6}" for one in times))
        lines += [f"          {failure}" for failure in ([] if result.passed else result.failures())]
    passed = sum(result.passed for result in results)
    lines += [f"It took {minutes(time.monotonic() - began)}.", f"parts: {passed} passed, {len(results) - passed} failed"]
    return "\n".join(lines)


def run_all(parts: list[Part], cpus: list[int], logs: Path) -> bool:
    """Prints each part's output when it ends, and all the verdicts at the end. Both stay in the folder of logs."""
    began = time.monotonic()
    waiting = list(parts)
    free = {Seat.PINNED: list(cpus), Seat.IDLE: list(cpus) * 2, Seat.LAST: list(cpus)}
    running: dict[Future[Result], tuple[Part, list[int]]] = {}
    results: list[Result] = []
    sessions: set[int] = set()
    end_with_this_process(sessions)
    with ThreadPoolExecutor(len(parts)) as pool:
        while waiting or running:
            if part := next_part(waiting, [part for part, _ in running.values()], free, len(cpus)):
                waiting.remove(part)
                cores = min(part.cores, len(cpus))
                own, free[part.seat] = free[part.seat][:cores], free[part.seat][cores:]
                running[pool.submit(run, part, own, logs / f"{part.name}.log", sessions)] = part, own
                continue
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                part, own = running.pop(future)
                free[part.seat] = sorted(free[part.seat] + own)
                results.append(future.result())
                print(f"===== {part.name}\n{results[-1].output}", flush=True)
    table = report(results, began)
    (logs / "times.txt").write_text(table + "\n")
    print(table)
    return all(result.passed for result in results)
