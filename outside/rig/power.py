"""A power cut on one machine, where a killed process would keep its page cache: unsynced writes are undone."""

import struct
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

_HEAD = struct.Struct("4q")
_SYNCED = -1


class _Write(NamedTuple):
    noted_at: int
    place: int
    size_before: int
    replaced: bytes


def build_library(folder: Path) -> Path:
    library = folder / "power.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return library


class Supply:
    """One process's. Writes from before `falter`, and the names of files, always survive."""

    def __init__(self, library: Path, journal: Path) -> None:
        self._journal = journal
        self.variables = {"LD_PRELOAD": str(library), "POWER_JOURNAL": str(journal)}
        journal.write_bytes(b"\0")

    def falter(self) -> None:
        with self._journal.open("r+b") as journal:
            journal.write(b"\1")

    def drop_unsynced(self, disk: Path) -> int:
        """Once the process is dead. Returns how many writes were lost."""
        unsynced, lost = self._unsynced(), 0
        for path in disk.rglob("*"):
            for write in reversed(unsynced.pop(path.stat().st_ino, []) if path.is_file() else []):
                with path.open("r+b") as file:
                    file.seek(write.place)
                    file.write(write.replaced)
                    file.truncate(write.size_before)
                lost += 1
                if not write.size_before:  # Earlier ones may be of a deleted file that had this inode.
                    break
        self._journal.write_bytes(b"\0")
        return lost

    def _unsynced(self) -> dict[int, list[_Write]]:
        journal, at = self._journal.read_bytes(), 1
        writes: dict[int, list[_Write]] = defaultdict(list)
        while at + _HEAD.size <= len(journal):
            inode, place, size, length = _HEAD.unpack_from(journal, at)
            end = at + _HEAD.size + length
            if size == _SYNCED:
                writes[inode] = [write for write in writes[inode] if write.noted_at >= place]
            elif end <= len(journal):
                writes[inode].append(_Write(at, place, size, journal[end - length : end]))
            at = end
        return writes
