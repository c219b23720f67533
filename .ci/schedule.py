"""Runs commands side by side, whether or not some fail, and reports on each.

Each is pinned to cores of its own. A JVM sizes its threads by the cores that it sees, so unpinned
parts would each take the whole machine.
"""

import re
import subprocess
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

TESTS_RAN = re.compile(r"Tests run: [1-9]\d*, Failures: \d+, Errors: \d+, Skipped: \d+$", re.MULTILINE)

# A line that names what failed: of Surefire, unittest, the model, the planted bugs, the upgrades or the compiler.
FAILURE = re.compile(
    r"^\[ERROR\] (?!Tests run)(\S.*?) -- Time elapsed.*<<<"
    r"|^((?:FAIL|ERROR)\b.*|\S+ +(?:MISSED|STALE|BROKEN) .*|FAILED: .*|\[(?:ERROR|WARNING)\] +\S+\.java\b(?::\[.*|$))",
    re.MULTILINE,
)
MOST_FAILURES_NAMED = 30


@dataclass(frozen=True)
class Part:
    name: str
    command: str
    cores: int
    """How many it gets, if there are so many. With 0 it claims none, and may run on any."""
    after: str | None = None
    """The part that must have ended first."""
    alone: bool = False
    """It runs at the end, beside nothing else."""
    runs_tests: bool = False
    """It fails unless Surefire counts a test."""


@dataclass(frozen=True)
class Result:
    part: Part
    passed: bool
    started: float
    ended: float
    output: str

    def failures(self) -> list[str]:
        named = dict.fromkeys((test or line)[:200] for test, line in FAILURE.findall(self.output))
        return list(named)[:MOST_FAILURES_NAMED] or self.output.strip().splitlines()[-1:]


def run(part: Part, cpus: list[int], log: Path) -> Result:
    command = ["taskset", "-c", ",".join(map(str, cpus)), "bash", "-c", part.command]
    started = time.monotonic()
    # A file, because a pipe stays open for as long as any process that the part has left behind.
    with log.open("wb") as file:
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file)
    output = log.read_text(errors="replace")
    if status == 0 and part.runs_tests and not TESTS_RAN.search(output):
        status, output = 1, output + "\nFAILED: it ran no test\n"
    return Result(part, status == 0, started, time.monotonic(), output)


def next_part(waiting: list[Part], running: list[Part]) -> Part | None:
    """The first that is ready. None overtakes it while it waits for cores, since it is the longest."""
    unfinished = {part.name for part in waiting + running}
    ready = [part for part in waiting if part.after not in unfinished]
    if not running:
        return min(ready, key=lambda part: part.alone)
    if any(part.alone for part in running):
        return None
    return next((part for part in ready if not part.alone), None)


def minutes(seconds: float) -> str:
    return "%d:%02d" % divmod(seconds, 60)


def report(results: list[Result], began: float) -> None:
    print(f"{'':6}  {'part':28} {'start':>6} {'time':>6}")
    for result in sorted(results, key=lambda result: (not result.passed, result.started)):
        times = f"{minutes(result.started - began):>6} {minutes(result.ended - result.started):>6}"
        print(f"{'ok' if result.passed else 'FAILED':6}  {result.part.name:28} {times}")
        for failure in [] if result.passed else result.failures():
            print(f"          {failure}")
    passed = sum(result.passed for result in results)
    print(f"It took {minutes(time.monotonic() - began)}.\nparts: {passed} passed, {len(results) - passed} failed")


def run_all(parts: list[Part], cpus: list[int], logs: Path) -> bool:
    """Prints each part's output when it ends, and all the verdicts at the end."""
    began = time.monotonic()
    waiting, free = list(parts), list(cpus)
    running: dict[Future[Result], tuple[Part, list[int]]] = {}
    results: list[Result] = []
    with ThreadPoolExecutor(len(parts)) as pool:
        while waiting or running:
            part = next_part(waiting, [part for part, _ in running.values()])
            if part and len(free) >= min(part.cores, len(cpus)):
                waiting.remove(part)
                own, free = free[: part.cores], free[part.cores :]
                running[pool.submit(run, part, own or cpus, logs / f"{part.name}.log")] = part, own
                continue
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                part, own = running.pop(future)
                free = sorted(free + own)
                results.append(future.result())
                print(f"===== {part.name}\n{results[-1].output}", flush=True)
    report(results, began)
    return all(result.passed for result in results)
