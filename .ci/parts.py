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
CPUS = sorted(os.sched_getaffinity(0))
UPGRADES = runpy.run_path(str(ROOT / ".ci/check-upgrade"))
MODULES = [module.text for module in ElementTree.parse(ROOT / "pom.xml").iterfind("{*}modules/{*}module")]

# The first run of Surefire downloads its parts, which Maven cannot safely do in several processes.
READY = f"tests of {MODULES[0]}"

# The cores for the modules whose tests take longest, in that order. The others get two.
CORES = {"cli": 10, "simulator": 8, "rigs": 4, "server": 4, "ledger": 4, "replica": 4}

# Before anything runs ./tidewater: Maven would keep the classes of its quick build, and Error Prone would see none.
# If the analysis fails, the other parts still get something to test.
BUILD = """
verify='mvn -B -T 4 verify -DskipTests -DskipITs -Dspotless.check.skip'
mvn -B -q clean && $verify || { failed=1 && $verify '-P!analysis'; }
./tidewater --version && exit ${failed:-0}
"""

# Old releases know nothing of the ports that stopped networks have reserved, so they get a loopback of their own.
OWN_LOOPBACK = "unshare --map-root-user --net sh -c 'ip link set lo up && exec \"$@\"' - "


def tests(module: str) -> Part:
    command = f"mvn -B verify -Dbuilt -Dbrowser.required -Dseaweedfs.required -DskipAlone -DforkCount=0.5C -pl {module} -am -Dmodule={module}"
    first = "build" if module == MODULES[0] else READY
    return Part(f"tests of {module}", command, CORES.get(module, 2), after=first, runs_tests=True)


def upgrades(scratch: Path) -> list[Part]:
    alone = subprocess.run(OWN_LOOPBACK + "true", shell=True, capture_output=True).returncode != 0
    prefix = "" if alone else OWN_LOOPBACK
    parts = []
    for commit in UPGRADES["RELEASES"]:
        if subprocess.run(["git", "cat-file", "-e", commit], capture_output=True).returncode != 0:
            print(f"SKIPPED: this checkout's history lacks {commit}, so no upgrade from it is checked")
            continue
        built, release = f"release {commit}", f"{scratch}/{commit}/tidewater-*"
        parts.append(Part(built, f"python3 -B .ci/parts.py --build {commit} {scratch}/{commit}", 4, after=READY))
        if commit == UPGRADES["CRASHING"]:
            parts.append(Part(f"crash loops of {commit}", f"{prefix}.ci/check-crash-loops {release}", 4, built, alone))
        check = "check-switch" if commit in UPGRADES["SWITCHING"] else "check-upgrade"
        parts.append(Part(f"upgrade from {commit}", f"{prefix}.ci/{check} {release}", 4, built, alone))
    return parts


def all_parts(scratch: Path) -> list[Part]:
    longest, second, *long = CORES
    alone = "mvn -B -fae verify -Dbuilt -Dbrowser.required -DskipForked -DskipITs"
    return [
        # Its searches take one core each, and need no build, so most are over when the build is.
        Part("model", f"JOBS={max(1, len(CPUS) // 2)} nice -n 19 model/check", 0),
        Part("build", BUILD, 14),
        Part("outside checker", "python3 -B -m unittest outside.tests.test_checks", 1),
        Part("alerts", "promtool test rules release/prometheus/alerts.test.yml", 1),
        tests(MODULES[0]),
        tests(longest),
        Part("planted bugs", "planted/check", 10, after=READY),
        tests(second),
        Part("live upgrade", ".ci/check-roll", 6, after=READY),
        *upgrades(scratch),
        *map(tests, long),
        *(tests(module) for module in MODULES[1:] if module not in CORES),
        Part("format", "mvn -B spotless:check", 2, after=READY),
        Part("tests that run alone", alone, len(CPUS), after=READY, alone=True, runs_tests=True),
    ]


def main() -> None:
    os.chdir(ROOT)
    if sys.argv[1:2] == ["--build"]:
        folder = Path(sys.argv[3])
        folder.mkdir()
        print(UPGRADES["build"](sys.argv[2], folder))
        return
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not run_all(all_parts(Path(scratch)), CPUS, Path(scratch)))


if __name__ == "__main__":
    main()
