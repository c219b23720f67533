"""Follows the audit runbook for every ledger, and then offers the verifier a damaged export."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .launcher import Launcher
from .network import Network


def audit_all(launcher: Launcher, network: Network) -> None:
    with ThreadPoolExecutor(7) as pool:
        list(pool.map(lambda ledger: _audit(launcher, network, ledger), network.ledgers))


def _audit(launcher: Launcher, network: Network, ledger: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        export = Path(scratch, "export.twa")
        commands: list[list[str | Path]] = [["audit", "export", export, *launcher.profile(ledger)]]
        verify: list[str | Path] = ["audit", "verify", export]
        for parent in {parent for (child, _), parent in network.parents.items() if child == ledger}:
            statement = Path(scratch, f"{parent}.json")
            commands.append(["statement", f"@{ledger}", "--out", statement, *launcher.profile(parent)])
            verify += ["--parent", statement]
        launcher.perform("audit", ledger, *commands, verify)
        if export.exists():
            damaged = bytearray(export.read_bytes())
            damaged[len(damaged) // 2] ^= 1
            export.write_bytes(damaged)
            launcher.perform("audit-damaged", ledger, verify, exit_status=1)
