"""The parts of .ci/run, in the order in which they start: the longest first."""

import argparse
import os
import runpy
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

from schedule import Part, Seat, run_all

ROOT = Path(__file__).resolve().parent.parent
LOGS = ROOT / ".ci/logs"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tidewater-ci"
CPUS = sorted(os.sched_getaffinity(0))
UPGRADES = runpy.run_path(str(ROOT / ".ci/check-upgrade"))
MODULES = [module.text for module in ElementTree.parse(ROOT / "pom.xml").iterfind("{*}modules/{*}module")]

# The first run of Surefire downloads its parts, which Maven cannot safely do in several processes.
READY = MODULES[0]

# Maven itself does too little to repay the optimising compiler. In a namespace it would take root's home for its own.
MAVEN_OPTS = f"-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Duser.home={Path.home()}"

BUILD = "mvn -B -T 4 clean verify -DskipTests -DskipITs -Dspotless.check.skip '-P!analysis' && ./tidewater --version"

# In a copy, because the tests are using the classes.
ANALYSIS = """
copy=$(mktemp -d) && trap 'rm -rf "$copy"' EXIT && cp -R --parents pom.xml */pom.xml */src "$copy" && cd "$copy" || exit
mvn -B -fae -T $CORES test-compile; analysed=$?
mvn -B -fae spotless:check && exit $analysed
"""

# Old releases know nothing of the ports that stopped networks have reserved, and one test takes most ports.
OWN_LOOPBACK = "unshare --map-root-user --net sh -c 'ip link set lo up && exec \"$@\"' - "
HAS_NAMESPACES = subprocess.run(OWN_LOOPBACK + "true", shell=True, capture_output=True).returncode == 0

# Their tests read no clock.
COMPUTING = {"simulator": 6, "replica": 4}

# Their tests that are tagged "alone" are a part of their own, with so many cores for one JVM.
ALONE = {"rigs": 6, "server": 4, "cli": 1}

# The shares of cli's tests, of four to seven minutes each, with their cores. Each has one JVM, because
# a network that is starting would starve another on the same cores. The last has all that the others leave.
CLI = {
    "disasters": (4, "operate/Disaster*"),
    "runbooks": (4, "operate/Runbooks*"),
    "rebuild": (3, "operate/Rebuild*", "operate/PackedProcesses*"),
    "memory": (3, "operate/*Memory*", "operate/L*"),
    "operate": (3, "operate/*"),
    "membership": (4, "membership/Membership*", "membership/TwoMachinesGone*"),
    "members": (3, "membership/*", "audit/*"),
    "console-desks": (3, "console/ConsoleA*", "console/ConsoleC*", "console/ConsoleDesk*"),
    "console-others": (3, "console/*"),
    "client": (2, "client/*"),
    "files": (2, "files/*", "rulebook/*"),
    "manual": (3, "manual/*", "demo/*"),
    "rest": (2,),
}


def maven(module: str, options: str) -> str:
    return f"mvn -B verify -Dbuilt -Dbrowser.required -Dseaweedfs.required -pl {module} -am -Dmodule={module} {options}"


def tests(module: str, cores: int = 2, forks: int = 1, share: str = "", options: str = "") -> Part:
    name = f"{module}-{share}" if share else module
    skip = "-DskipAlone" if module in ALONE else ""
    command = maven(module, f"-DforkCount=$((({forks} * CORES + {cores - 1}) / {cores})) -DtempDir=surefire-{name} {skip} {options}")
    seat = Seat.IDLE if module in COMPUTING else Seat.PINNED
    return Part(name, command, cores, "build" if module == READY else READY, seat, runs_tests=True)


def apart(name: str, command: str, cores: int, after: str, runs_tests: bool = False) -> Part:
    """With ports of its own, or else with the machine to itself."""
    if HAS_NAMESPACES:
        return Part(name, OWN_LOOPBACK + command, cores, after, runs_tests=runs_tests)
    return Part(name, command, len(CPUS), after, Seat.LAST, runs_tests)


def alone(module: str, scratch: Path) -> Part:
    # The reservations of ports are kept in the temporary folder.
    (temporary := scratch / module).mkdir()
    options = f"-DskipForked -DskipITs -DtempDir=surefire-alone -Djava.io.tmpdir={temporary}"
    return apart(f"{module}-alone", maven(module, options), ALONE[module], READY, runs_tests=True)


def cli_shares() -> list[Part]:
    """Each leaves out the files of those before it, and the last names none, so every class runs once."""
    parts, taken = [], []
    for share, (cores, *files) in CLI.items():
        patterns = [f"**/cli/{file}Test.java" for file in files]
        # Surefire leaves nested classes to their outer ones only while nothing else is excluded.
        options = "'-Dsurefire.excludes=%s'" % ",".join(["**/*$*", *taken])
        options += " '-Dsurefire.includes=%s'" % ",".join(patterns) if patterns else ""
        parts.append(tests("cli", cores, 1, share, options))
        taken += patterns
    return parts


def upgrades(scratch: Path) -> tuple[list[Part], list[Part]]:
    """The parts that make the old releases, and those that check them."""
    builds, checks = [], []
    for commit in UPGRADES["RELEASES"]:
        if subprocess.run(["git", "cat-file", "-e", commit], capture_output=True).returncode != 0:
            print(f"SKIPPED: this checkout's history lacks {commit}, so no upgrade from it is checked")
            continue
        built, release = f"release-{commit}", f"{scratch}/{commit}/tidewater-*"
        builds.append(Part(built, f"python3 -B .ci/parts.py --unpack {commit} {scratch}/{commit}", 2, READY, Seat.IDLE))
        if commit == UPGRADES["CRASHING"]:
            checks.append(apart(f"crash-loops-{commit}", f".ci/check-crash-loops {release}", 4, built))
        if commit == UPGRADES["IGNORES_DENIALS"]:
            checks.append(apart(f"lost-match-{commit}", f".ci/check-lost-match {release}", 2, built))
        check = "check-switch" if commit in UPGRADES["SWITCHING"] else "check-upgrade"
        checks.append(apart(f"upgrade-{commit}", f".ci/{check} {release}", 4, built))
    return builds, checks


def all_parts(scratch: Path) -> list[Part]:
    releases, checks = upgrades(scratch)
    named = {READY, "ledger", *COMPUTING, *ALONE}
    return [
        Part("build", BUILD, 12),
        # Its searches take one core each and need no build, so they fill the machine from the start.
        Part("model", f"JOBS=$CORES CACHE='{CACHE}/model' model/check", max(1, len(CPUS) * 5 // 8), seat=Seat.IDLE),
        Part("outside-checker", "python3 -B -m unittest outside.tests.test_checks", 1),
        Part("alerts", "promtool test rules release/prometheus/alerts.test.yml", 1),
        tests(READY, 4, 2),
        *releases,
        tests("ledger", 6, 3),
        Part("upgrade-live", ".ci/check-roll", 6, after=READY),
        *cli_shares(),
        tests("rigs", 4, 2),
        *(alone(module, scratch) for module in ALONE),
        *checks,
        tests("server", 4, 2),
        *(tests(module) for module in MODULES if module not in named),
        *(tests(module, cores, cores // 2) for module, cores in COMPUTING.items()),
        Part("planted", "JOBS=$(((CORES + 3) / 4)) THREADS=$((CORES < 4 ? CORES : 4)) planted/check", 12, READY, Seat.IDLE),
        Part("analysis", ANALYSIS, 4, READY, Seat.IDLE),
    ]


def chosen(parts: list[Part], names: list[str]) -> list[Part]:
    """Those of these names or families, with all that they need."""
    wanted: set[str | None] = set()
    for name in names:
        family = [part.name for part in parts if f"{part.name}-".startswith(f"{name}-")]
        if not family:
            sys.exit(f"No part is named {name}. .ci/run --list names them all.")
        wanted.update(family)
    while needed := {part.after for part in parts if part.name in wanted} - wanted:
        wanted |= needed
    return [part for part in parts if part.name in wanted]


def unpack(commit: str, folder: Path) -> None:
    """Builds the release of a commit only if the cache lacks it."""
    cached = CACHE / "releases" / f"{commit}.tar.gz"
    folder.mkdir()
    if cached.exists():
        subprocess.run(["tar", "-xf", cached, "-C", folder], check=True)
        return
    UPGRADES["build"](commit, folder)
    cached.parent.mkdir(parents=True, exist_ok=True)
    partial = cached.with_name(f"{commit}.{os.getpid()}")
    shutil.copyfile(next(folder.glob("archive/*.tar.gz")), partial)
    partial.replace(cached)


def main() -> None:
    parser = argparse.ArgumentParser(prog=".ci/run")
    parser.add_argument("parts", nargs="*", help="only these, and what they need")
    parser.add_argument("--list", action="store_true", help="name the parts, and run none")
    parser.add_argument("--unpack", nargs=2, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    os.chdir(ROOT)
    if arguments.unpack:
        unpack(arguments.unpack[0], Path(arguments.unpack[1]))
        return
    os.environ["MAVEN_OPTS"] = f"{MAVEN_OPTS} {os.environ.get('MAVEN_OPTS', '')}"
    with tempfile.TemporaryDirectory() as scratch:
        parts = all_parts(Path(scratch))
        parts = chosen(parts, arguments.parts) if arguments.parts else parts
        if arguments.list:
            print("\n".join(part.name for part in parts))
            return
        shutil.rmtree(LOGS, ignore_errors=True)
        LOGS.mkdir()
        sys.exit(not run_all(parts, CPUS, LOGS))


if __name__ == "__main__":
    main()
