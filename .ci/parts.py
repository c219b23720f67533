"""The parts of .ci/run, in the order in which they start: the longest first."""

import os
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

from schedule import Part, run_all

ROOT = Path(__file__).resolve().parent.parent
CORES = len(os.sched_getaffinity(0))
UPGRADES = runpy.run_path(str(ROOT / ".ci/check-upgrade"))
MODULES = [module.text for module in ElementTree.parse(ROOT / "pom.xml").iterfind("{*}modules/{*}module")]

# How many of 32 cores a module's tests keep busy. The others take one.
BUSY = {"cli": 10, "rigs": 5, "simulator": 8, "server": 4, "ledger": 3, "replica": 3}

# Before anything runs ./tidewater: Maven would keep the classes of its quick build, and Error Prone would see none.
# If the analysis fails, the other parts still get something to test.
BUILD = """
verify='mvn -B -T 4 verify -DskipTests -DskipITs -Dspotless.check.skip'
mvn -B -q clean && $verify || { failed=1 && $verify '-P!analysis'; }
./tidewater --version && exit ${failed:-0}
"""

# Old releases know nothing of the ports that stopped networks have reserved, so they get a loopback of their own.
OWN_LOOPBACK = "unshare --map-root-user --net sh -c 'ip link set lo up && exec \"$@\"' - "


def share(of_32: int) -> int:
    return max(1, of_32 * CORES // 32)


def tests(module: str) -> Part:
    command = f"mvn -B verify -Dbuilt -Dbrowser.required -DskipAlone -pl {module} -am -Dmodule={module}"
    # The first run of Surefire downloads its parts, which Maven cannot safely do in several processes.
    first = "build" if module == MODULES[0] else f"tests of {MODULES[0]}"
    return Part(f"tests of {module}", command, BUSY.get(module, 1), after=first, runs_tests=True)


def upgrades(scratch: Path) -> list[Part]:
    alone = subprocess.run(OWN_LOOPBACK + "true", shell=True, capture_output=True).returncode != 0
    prefix = "" if alone else OWN_LOOPBACK
    parts = []
    for commit in UPGRADES["RELEASES"]:
        if subprocess.run(["git", "cat-file", "-e", commit], capture_output=True).returncode != 0:
            print(f"SKIPPED: this checkout's history lacks {commit}, so no upgrade from it is checked")
            continue
        built, release = f"release {commit}", f"{scratch}/{commit}/tidewater-*"
        parts.append(Part(built, f"python3 -B .ci/parts.py --build {commit} {scratch}/{commit}", 2, after="build"))
        if commit == UPGRADES["CRASHING"]:
            parts.append(Part(f"crash loops of {commit}", f"{prefix}.ci/check-crash-loops {release}", 3, built, alone))
        parts.append(Part(f"upgrade from {commit}", f"{prefix}.ci/check-upgrade {release}", 3, built, alone))
    return parts


def all_parts(scratch: Path) -> list[Part]:
    longest = [module for module in BUSY if module in MODULES]
    return [
        Part("build", BUILD, 8),
        # On a small machine it claims no core, and takes what the others leave.
        Part("model", f"JOBS={share(10)} nice -n 19 model/check", CORES // 8),
        Part("outside checker", "python3 -B -m unittest outside.tests.test_checks", 1),
        Part("alerts", "promtool test rules release/prometheus/alerts.test.yml", 1),
        tests(MODULES[0]),
        *map(tests, longest[:3]),
        Part("planted bugs", f"JOBS={share(4)} nice -n 19 planted/check", 6, after="build"),
        *upgrades(scratch),
        *map(tests, longest[3:]),
        *(tests(module) for module in MODULES[1:] if module not in longest),
        Part("format", "mvn -B spotless:check", 2, after="build"),
        Part("tests that run alone", "mvn -B -fae verify -Dbuilt -Dbrowser.required -DskipForked -DskipITs", CORES, "build", alone=True, runs_tests=True),
    ]


def main() -> None:
    os.chdir(ROOT)
    if sys.argv[1:2] == ["--build"]:
        folder = Path(sys.argv[3])
        folder.mkdir()
        print(UPGRADES["build"](sys.argv[2], folder))
        return
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not run_all(all_parts(Path(scratch)), CORES, Path(scratch)))


if __name__ == "__main__":
    main()
