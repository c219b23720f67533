"""The command line: `python3 -m outside --help`."""

import argparse
import asyncio
import random
import resource
import shutil
import sys
from pathlib import Path

from .audit import audit_all
from .checker import report
from .launcher import Launcher
from .network import Network
from .record import now
from .recorder.session import record
from .rig.run import run
from .scan import scan

_HERE = Path(__file__).parent
_LEDGERS = _HERE / "ledgers.csv"


def _parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("out", type=Path, help="a new folder for the record")
    load.add_argument("--seed", type=int, default=random.randrange(10**9), help="fresh unless given")
    load.add_argument("--rate", type=float, default=100, help="stories a second (default 100)")
    load.add_argument("--seconds", type=float, default=220, help="how long the load lasts (default 220)")
    load.add_argument("--tidewater", type=Path, default=_HERE.parent / "tidewater", help="the launcher")
    parser = argparse.ArgumentParser(prog="python3 -m outside", description="Checks Tidewater's promises from outside.")
    commands = parser.add_subparsers(dest="command", required=True)
    running = commands.add_parser(
        "run", parents=[load], help="starts a network here, records it under faults, and checks the record"
    )
    running.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="for each ledger (default 3)")
    recording = commands.add_parser("record", parents=[load], help="records a new network that is running elsewhere")
    recording.add_argument("--network", type=Path, required=True, help="the folder that provision wrote")
    scanning = commands.add_parser("scan", help="prints one running process's line of scans.jsonl")
    scanning.add_argument("process", type=Path, help="its folder")
    scanning.add_argument("pid", type=int, help="its process id")
    commands.add_parser("check", help="checks a record").add_argument("out", type=Path)
    return parser


def _prepare(arguments: argparse.Namespace, network_folder: Path, ledgers: Path) -> Launcher:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    arguments.out.mkdir(parents=True)
    shutil.copy(ledgers, arguments.out / "ledgers.csv")
    print(f"seed {arguments.seed}", flush=True)
    return Launcher(arguments.tidewater.absolute(), network_folder.absolute(), arguments.out)


def main() -> int:
    arguments = _parser().parse_args()
    match arguments.command:
        case "scan":
            print(scan(Network.read(_LEDGERS), arguments.process, arguments.pid).line(), end="")
            return 0
        case "record":
            launcher = _prepare(arguments, arguments.network, arguments.network / "ledgers.csv")
            load = arguments.seed, arguments.rate, arguments.seconds
            asyncio.run(
                record(arguments.network, arguments.out, *load, lambda: print(f"load began at {now():.0f}", flush=True))
            )
            audit_all(launcher, Network.read(arguments.network / "ledgers.csv"))
            return 0
        case "run":
            run(
                _prepare(arguments, arguments.out / "network", _LEDGERS),
                _LEDGERS,
                arguments.replicas,
                arguments.seed,
                arguments.rate,
                arguments.seconds,
            )
    return 0 if report.print_verdicts(arguments.out) else 1


if __name__ == "__main__":
    sys.exit(main())
