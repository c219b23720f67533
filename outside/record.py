"""The record: every call and every streamed event, timed by one clock, as gzipped JSON lines."""

import gzip
import json
import time
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FILE = "record.jsonl.gz"
LOSS = "after/loss"
"""The folder of a second record, that of an institution's rebuild. It lies below those of other machines."""
LEAVE = "after/leave"
"""The same for an institution's change of custodian."""
IN_THE_DARK = "div-dark"
"""The dividend whose record time passes while the depository has lost every disk."""
_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps."""
    return _EPOCH + time.monotonic()


def to_rfc3339(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def from_rfc3339(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@dataclass
class Call:
    """One request to one replica. `status` is 0 if no whole reply came, and `purpose` says why it was made."""

    purpose: str
    ledger: str
    replica: int
    client: str
    path: str
    query: dict[str, str]
    body: Any
    sent: float
    done: float
    status: int
    reply: Any
    asked: str = ""
    """Which of the two headers that ask for heartbeats it had: `both`, `one` or none."""
    heartbeats: int = 0
    epoch: int = 0

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    @property
    def error(self) -> str | None:
        return self.reply["error"]["code"] if self.status >= 400 and isinstance(self.reply, dict) else None

    @property
    def definite(self) -> bool:
        """Whether the reply is an answer, and not a reason to try again."""
        return self.status not in (0, 429, 503, 504)

    def __str__(self) -> str:
        return f"{self.path} {self.query or ''} at {self.ledger}-{self.replica}, sent {to_rfc3339(self.sent)}"


@dataclass
class Event:
    """One outcome, as a client's stream delivered it."""

    ledger: str
    replica: int
    client: str
    heard: float
    outcome: Json


class Writer:
    def __init__(self, folder: Path) -> None:
        self._file = gzip.open(folder / FILE, "wt", compresslevel=1)

    def add(self, entry: Call | Event) -> None:
        self._file.write(json.dumps(vars(entry), separators=(",", ":")) + "\n")

    def go_on_in(self, folder: Path) -> None:
        self.close()
        self._file = gzip.open(folder / FILE, "wt", compresslevel=1)

    def close(self) -> None:
        self._file.close()


def read(folder: Path) -> tuple[list[Call], list[Event]]:
    with gzip.open(folder / FILE, "rt") as lines:
        entries = [json.loads(line) for line in lines]
    calls = sorted((Call(**e) for e in entries if "path" in e), key=lambda call: call.sent)
    return calls, [Event(**e) for e in entries if "outcome" in e]
