"""A small network in the current folder, which is called while its replicas come and go."""

import http.client
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from calls import Api, require, run

NETWORK = Path(".tidewater")
ISIN = "XS0000000017"
ACCOUNT = "growth/equities"
LEDGERS = """name,kind,securities_parent,cash_parent
csd,depository,,
reserve,central-bank,,
alder,institution,csd,reserve
birch,institution,csd,reserve
"""


def await_that(what: str, holds: Callable[[], Any], evidence: Callable[[], object] = str) -> Any:
    end = time.monotonic() + 300
    while not (found := holds()):
        if time.monotonic() >= end:
            require(False, f"it never came about that {what} {evidence()}")
        time.sleep(0.1)
    return found


def ask(ledger: str, replica: int, path: str, body: object = None) -> dict[str, Any]:
    """Empty if the replica is away, or says to try again."""
    try:
        answer = Api(NETWORK / f"clients/{ledger}.json", replica).send(path, body)
    except (OSError, http.client.HTTPException, json.JSONDecodeError):
        return {}
    return {} if answer.get("error", {}).get("retry") else answer


def call(ledger: str, path: str, body: object = None) -> dict[str, Any]:
    answers = lambda: (ask(ledger, replica, path, body) for replica in range(3))
    answer = await_that(f"{ledger} answered {path}", lambda: next(filter(None, answers()), None))
    require("error" not in answer, f"{ledger} refused {path}: {answer}")
    return answer


def kill(process: Path) -> None:
    os.kill(int((process / "node.pid").read_text()), signal.SIGKILL)


def renew_profile(ledger: str, release: Path | str) -> None:
    """After a loss, so that the calls from here on count as new."""
    renewed = NETWORK / "clients/renewed.json"
    run(release, "new-profile", "--ledger", ledger, "--out", renewed)
    renewed.replace(NETWORK / f"clients/{ledger}.json")


def lose_and_rebuild(ledger: str, release: Path | str) -> None:
    for process in NETWORK.glob(f"nodes/{ledger}-*"):
        kill(process)
        (process / "data").rename(process / "data.aside")
    [config] = NETWORK.glob(f"nodes/{ledger}-0*/node.json")
    counts = "--funds" in run(release, "restore", "--help")
    accept = ["--accept-local-loss", *(["--funds", "0"] if counts else [])]
    run(release, "restore", "--from", f"{ledger}.twb", "--config", config, *accept)
    subprocess.run([release, "up"], capture_output=True)
    run(release, "rebuild", "--ledger", ledger, *accept)
