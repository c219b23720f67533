"""The command line: `python3 -m outside --help`."""

import argparse
import asyncio
import multiprocessing
import random
import resource
import shutil
import sys
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

from .audit import audit_all
from .checker import report
from .launcher import Launcher
from .network import Network
from .record import now
from .recorder.session import record
from .rig import dividends, features
from .rig.machine import Resident, for_each
from .rig.run import Plan, run

_HERE = Path(__file__).parent
_LEDGERS = _HERE / "ledgers.csv"
_PAYING_LEDGERS = _HERE / "dividends.csv"
_FEATURE_LEDGERS = _HERE / "features.csv"


def _parser() -> argparse.ArgumentParser:
    launching = argparse.ArgumentParser(add_help=False)
    launching.add_argument("--tidewater", type=Path, default=_HERE.parent / "tidewater", help="the launcher")
    load = argparse.ArgumentParser(add_help=False, parents=[launching])
    load.add_argument("out", type=Path, help="a new folder for the record")
    load.add_argument("--seed", type=int, default=random.randrange(10**9), help="fresh unless given")
    load.add_argument("--rate", type=float, default=100, help="stories a second (default 100)")
    load.add_argument("--seconds", type=float, default=275, help="how long the load lasts (default 275)")
    parser = argparse.ArgumentParser(prog="python3 -m outside", description="Checks Tidewater's promises from outside.")
    commands = parser.add_subparsers(dest="command", required=True)
    running = commands.add_parser(
        "run", parents=[load], help="starts a network here, records it under faults, and checks the record"
    )
    running.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="for each ledger (default 3)")
    running.add_argument("--wrong-clocks", action="store_true", help="also steps clocks, which needs libfaketime")
    running.add_argument("--power-loss", action="store_true", help="also cuts power, which needs a C compiler")
    running.add_argument("--roll", type=Path, metavar="RELEASE", help="also upgrades every ledger to this release")
    recording = commands.add_parser("record", parents=[load], help="records a new network that is running elsewhere")
    recording.add_argument("--network", type=Path, required=True, help="the folder that provision wrote")
    recording.add_argument("--local", action="store_true", help="sends only moves within institutions")
    short = argparse.ArgumentParser(add_help=False, parents=[launching])
    short.add_argument("out", type=Path, help="a new folder for the record")
    short.add_argument("--seed", type=int, default=random.randrange(10**9), help="fresh unless given")
    short.add_argument("--rate", type=float, default=20, help="stories a second (default 20)")
    short.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="for each ledger (default 3)")
    commands.add_parser("dividends", parents=[short], help="pays dividends under faults, and replays them")
    featuring = commands.add_parser("features", parents=[short], help="uses parts, ISO 20022 and leave under faults")
    featuring.add_argument("--seconds", type=float, default=60, help="for how long stories start (default 60)")
    _add_acts(commands.add_parser("machine", parents=[launching], help="starts or strikes this machine's replicas"))
    commands.add_parser("check", help="checks a record").add_argument("out", type=Path)
    return parser


def _add_acts(machine: argparse.ArgumentParser) -> None:
    """Each act is the method of `Resident` with that name, and `values` are its arguments."""
    machine.add_argument("--network", type=Path, required=True, help="with ledgers.csv and clients/")
    machine.add_argument("--nodes", type=Path, required=True, help="with a folder for each replica on this machine")
    machine.add_argument("--out", type=Path, required=True, help="for this machine's timeline and scans")
    acts = machine.add_subparsers(dest="act", required=True)
    for method, values in (
        (Resident.start, {}),
        (Resident.begin, {"FAULT": str}),
        (Resident.pause_in_turn, {}),
        (Resident.take_turns, {"SEED": int, "TURNS": int}),
        (Resident.pause, {"SECONDS": float}),
        (Resident.set_clock, {"SECONDS": float, "ERROR": float}),
        (Resident.before_power_loss, {}),
        (Resident.scan, {}),
    ):
        act = acts.add_parser(method.__name__.replace("_", "-"), help=method.__doc__)
        act.set_defaults(method=method, values=[])
        for name, kind in values.items():
            act.add_argument("values", metavar=name, type=kind, action="append")


def _prepare(arguments: argparse.Namespace, network_folder: Path, ledgers: Path, left_out: list[str]) -> Launcher:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    arguments.out.mkdir(parents=True)
    shutil.copy(ledgers, arguments.out / "ledgers.csv")
    (arguments.out / report.LEFT_OUT).write_text(" ".join(left_out))
    print(f"seed {arguments.seed}", flush=True)
    return Launcher(arguments.tidewater.absolute(), network_folder.absolute(), arguments.out)


def _announce() -> None:
    print(f"load began at {now():.0f}", flush=True)


def _run_and_judge(launcher: Launcher, plan: Plan) -> bool:
    verdicts = list[Future[bool]]()
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as judge:
        run(launcher, _LEDGERS, plan, lambda: verdicts.append(judge.submit(report.print_verdicts, launcher.out)))
    return verdicts[0].result() & report.print_loss(launcher.out)


def main() -> int:
    arguments = _parser().parse_args()
    match arguments.command:
        case "machine":
            launcher = Launcher(arguments.tidewater.absolute(), arguments.network.absolute(), arguments.out.absolute())
            for_each(launcher, arguments.nodes.absolute(), lambda each: arguments.method(each, *arguments.values))
            return 0
        case "record":
            left_out = ["disasters", "power", "upgrade", "rebuild"]
            launcher = _prepare(arguments, arguments.network, arguments.network / "ledgers.csv", left_out)
            load = arguments.seed, arguments.rate, arguments.seconds
            asyncio.run(record(arguments.network, arguments.out, *load, _announce, arguments.local))
            audit_all(launcher, Network.read(arguments.network / "ledgers.csv"))
            return 0
        case "dividends":
            launcher = _prepare(arguments, arguments.out / "network", _PAYING_LEDGERS, [])
            dividends.run(launcher, _PAYING_LEDGERS, arguments.replicas, arguments.seed, arguments.rate)
            return 0 if report.print_dividends(arguments.out) else 1
        case "features":
            launcher = _prepare(arguments, arguments.out / "network", _FEATURE_LEDGERS, [])
            load = arguments.seed, arguments.rate, arguments.seconds
            features.run(launcher, _FEATURE_LEDGERS, arguments.replicas, *load)
            return 0 if report.print_features(arguments.out) else 1
        case "run":
            load = arguments.seed, arguments.rate, arguments.seconds
            faults = arguments.wrong_clocks, arguments.power_loss, arguments.roll and arguments.roll.absolute()
            asked = {"power": arguments.power_loss, "upgrade": arguments.roll}
            launcher = _prepare(arguments, arguments.out / "network", _LEDGERS, [g for g in asked if not asked[g]])
            return 0 if _run_and_judge(launcher, Plan(arguments.replicas, *load, *faults)) else 1
    return 0 if report.print_again(arguments.out) else 1


if __name__ == "__main__":
    sys.exit(main())
