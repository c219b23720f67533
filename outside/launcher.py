"""Runs the product's commands, as an operator would, and notes each in the timeline."""

import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from . import timeline
from .record import now


def failure(ran: subprocess.CompletedProcess[str]) -> str:
    return f"exit {ran.returncode}: {' '.join(ran.stdout.split())[-400:]}"


@dataclass(frozen=True)
class Launcher:
    program: Path
    network_folder: Path
    out: Path
    upgraded: dict[str, Path] = field(default_factory=dict)
    """The launcher of each operator that has gone on to the next release."""

    def program_of(self, ledger: str) -> Path:
        return self.upgraded.get(ledger, self.program)

    def operator(self, ledger: str) -> list[str | Path]:
        return ["--dir", self.network_folder, "--ledger", ledger]

    def profile(self, ledger: str) -> list[str | Path]:
        return ["--profile", self.network_folder / "clients" / f"{ledger}.json"]

    def run(self, *arguments: str | Path, ledger: str = "") -> subprocess.CompletedProcess[str]:
        command = [self.program_of(ledger), *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def perform(self, what: str, ledger: str, *commands: list[str | Path], exit_status: int = 0) -> None:
        """Runs the commands in turn, until one ends with another status than the one expected."""
        start, result = now(), "ok"
        for command in commands:
            ran = self.run(*command, ledger=ledger)
            if ran.returncode != exit_status:
                result = failure(ran)
                break
        timeline.append(self.out, timeline.Step(start, now(), what, ledger, [], result))
