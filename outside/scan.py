"""Lists the markers and ledger names in one process's configuration, disk and log, and the markers in its memory."""

import json
import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .network import MARKER, Network, card, marker

FILE = "scans.jsonl"
_BLOCK = 1 << 24
_PAGE, _CONTENT = 4096, 4076
_ALIAS = "institution:[0-9a-f]{64}:"
"""What comes before a ledger's name on its card."""


@dataclass
class Scan:
    ledger: str
    process: str
    size: int
    found: list[str]
    in_memory: list[str]

    def line(self) -> str:
        return json.dumps(vars(self)) + "\n"


def telltales(network: Network) -> re.Pattern[str]:
    return re.compile("|".join([MARKER.pattern, *map(re.escape, network.ledgers)]))


def on_its_card(ledger: str) -> str:
    return f"{ledger} on its card"


def scan(network: Network, process: Path, pid: int) -> Scan:
    pattern, found, size = telltales(network), set(), 0
    carded = re.compile(f"{_ALIAS}({'|'.join(map(re.escape, network.ledgers))})")
    for path in process.rglob("*"):
        try:
            content = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):  # A running node renames its files.
            continue
        size += len(content)
        text = _without_trailers(path, content).rstrip(b"\0").decode("latin-1")
        is_log = path.suffix == ".log"
        if not is_log:  # A card must be stored, but need not be logged.
            found.update(map(on_its_card, carded.findall(text)))
            text = carded.sub(" ", text)
        found.update(pattern.findall(text))
        if is_log:  # A log may not hold even its own ledger's markers.
            found.update(f"{mark} in a log" for mark in MARKER.findall(text))
    return Scan(process.name.rpartition("-")[0], process.stem, size, sorted(found), _in_memory(network, pid))


def _without_trailers(path: Path, content: bytes) -> bytes:
    """Each page of a log ends in a trailer, which would hide a name that it cuts, or complete it as another."""
    if not path.name.startswith(("wal-", "spare-")):
        return content
    return b"".join(content[start : start + _CONTENT] for start in range(0, len(content), _PAGE))


def _in_memory(network: Network, pid: int) -> list[str]:
    """What a neighbour sent stays for a while in buffers and garbage, even if the process had no use for it."""
    pattern, found = re.compile(MARKER.pattern.encode()), set()
    # A process that has died shows nothing, and fails other checks.
    with suppress(FileNotFoundError, ProcessLookupError), open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for mapping in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, permissions = mapping.split()[:2]
            start, end = (int(address, 16) for address in span.split("-"))
            for block in range(start, end, _BLOCK) if permissions.startswith("rw") else ():
                with suppress(OSError):  # A running node unmaps memory.
                    memory.seek(block)
                    found.update(pattern.findall(memory.read(min(_BLOCK, end - block))))
    return sorted({mark.decode() for mark in found} & {*map(marker, network.ledgers), *map(card, network.ledgers)})


def read(folder: Path) -> list[Scan]:
    paths = [*folder.glob(FILE), *sorted(folder.glob(f"*/{FILE}"))]
    return [Scan(**json.loads(line)) for path in paths for line in path.read_text().splitlines()]
