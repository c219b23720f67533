"""Gives a process a clock of its own, through libfaketime, since all on one machine share the real one."""

from pathlib import Path

CATCHES_ON = 2.0
"""The library reads the error again once a second has passed, which it counts in whole seconds."""


class Clock:
    def __init__(self, file: Path) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if library is None:  # The loader would only warn, and no clock would move.
            raise SystemExit("--wrong-clocks needs Debian's libfaketime")
        self._file = file
        self.variables = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        self.set_error(0)

    def set_error(self, seconds: int) -> None:
        draft = self._file.with_suffix(".draft")
        draft.write_text(f"{seconds:+d}\n")
        draft.replace(self._file)
