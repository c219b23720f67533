"""The processes of replicas and keepers, one for each, which this rig starts and ends itself."""

import http.client
import json
import os
import random
import resource
import select
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from ..launcher import Launcher
from ..network import Network, keeper_of
from ..record import Json
from .clocks import Clock
from .power import Supply

HOSTS = tuple(f"127.0.0.{number}" for number in range(1, 6))


class Adopted:
    """A process that `recover` started."""

    def __init__(self, folder: Path) -> None:
        self.pid = int((folder / "node.pid").read_text())
        self._handle = os.pidfd_open(self.pid)

    def send_signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._handle, number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)

    def poll(self) -> int | None:
        ended = select.poll()
        ended.register(self._handle, select.POLLIN)
        return 0 if ended.poll(0) else None

    def wait(self) -> None:
        while self.poll() is None:
            time.sleep(0.01)


class Program:
    running: subprocess.Popen[bytes] | Adopted

    def __init__(self, launcher: Launcher, ledger: str, name: str, power: Path | None) -> None:
        """`power` is the library that lets its power be cut."""
        self.ledger, self.name, self._launcher = ledger, name, launcher
        self.supply = Supply(power, launcher.network_folder / f"{name}.power") if power else None

    @property
    def folder(self) -> Path:
        raise NotImplementedError

    def start(self) -> None:
        raise NotImplementedError

    def kill(self) -> None:
        self.running.kill()
        self.running.wait()

    def pause(self) -> None:
        self.running.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.running.send_signal(signal.SIGCONT)


class Keeper(Program):
    def __init__(self, launcher: Launcher, ledger: str, power: Path | None) -> None:
        super().__init__(launcher, ledger, keeper_of(ledger), power)
        self.start()

    @property
    def folder(self) -> Path:
        return self._launcher.network_folder / "keepers" / self.name

    def start(self) -> None:
        self.running = start_node(self._launcher, self.folder, _variables(self.supply), kind="keeper")

    def await_its_port(self) -> None:
        address = json.loads((self.folder / "keeper.json").read_text())["listen"].split(":")
        while self.running.poll() is None:
            with suppress(OSError), socket.create_connection((address[0], int(address[1]))):
                return
            time.sleep(0.2)


class Process(Program):
    def __init__(self, launcher: Launcher, ledger: str, replica: int, own_clock: bool, power: Path | None) -> None:
        super().__init__(launcher, ledger, f"{ledger}-{replica}", power)
        self.replica, self.api = replica, Api(launcher.network_folder, ledger)
        self.clock = Clock(launcher.network_folder / f"{self.name}.clock") if own_clock else None
        self.start()

    @property
    def folder(self) -> Path:
        """The newest, since `replace` writes the successor's beside the old one."""
        folders = (self._launcher.network_folder / "nodes").glob(f"{self.name}*")
        return max(folders, key=lambda folder: int(folder.suffix[1:] or 0))

    @property
    def address(self) -> str:
        return self.api.address(self.replica)

    def start(self) -> None:
        self.running = start_node(self._launcher, self.folder, _variables(self.clock, self.supply))
        (self._launcher.network_folder / f"{self.name}.pid").write_text(str(self.running.pid))

    def refuse_writes(self) -> None:
        """As on a full disk, until the process is started again."""
        resource.prlimit(self.running.pid, resource.RLIMIT_FSIZE, (0, 0))

    def wipe(self) -> None:
        shutil.rmtree(self.folder / "data")

    def role(self, address: str | None = None) -> str | None:
        return self.api.role(address or self.address)


Group = list[Process]


def kill_together(programs: Sequence[Program]) -> None:
    for program in programs:
        program.running.kill()
    for program in programs:
        program.running.wait()


def _variables(*fittings: Clock | Supply | None) -> dict[str, str]:
    wanted = [fitting.variables for fitting in fittings if fitting]
    preloaded = {"LD_PRELOAD": " ".join(variables["LD_PRELOAD"] for variables in wanted)}
    return {name: value for variables in wanted for name, value in variables.items()} | preloaded


class Api:
    """The few calls that whoever strikes a ledger makes to it."""

    def __init__(self, network_folder: Path, ledger: str) -> None:
        self._clients, self._ledger = network_folder / "clients", ledger
        self.size = len(self._profile()["addresses"])

    def address(self, replica: int) -> str:
        return str(self._profile()["addresses"][replica])

    def role(self, address: str) -> str | None:
        return self.status(address).get("role")

    def status(self, address: str) -> Json:
        try:
            return self._call(self._connect(address, 2), "status")
        except (OSError, http.client.HTTPException):
            return {}

    def newest_event(self, replica: int) -> int:
        return int(self._call(self._connect(self.address(replica), 15), "whoami")["last_event"])

    def prepare_a_write(self, replica: int, account: str) -> Callable[[], Json]:
        """Connects now, so that the write's time holds no handshake."""
        connection = self._connect(self.address(replica), 15)
        return lambda: self._call(connection, "accounts", json.dumps({"account": account}))

    def await_a_new_leader(self) -> None:
        """Asks a follower, since the leader is about to be paused."""
        follower = next(a for a in map(self.address, range(self.size)) if self.role(a) == "follower")
        connection, give_up = self._connect(follower, 15), time.monotonic() + 20
        term = self._call(connection, "status")["term"]
        while (status := self._call(connection, "status"))["term"] == term or status.get("leader") is None:
            if time.monotonic() > give_up:
                raise RuntimeError(f"{self._ledger} chose no new leader")
            time.sleep(0.02)

    def _connect(self, address: str, timeout: float) -> http.client.HTTPSConnection:
        tls = ssl.create_default_context(cafile=self._clients / self._profile()["ca_file"])
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=tls)
        connection.connect()
        return connection

    def _call(self, connection: http.client.HTTPSConnection, path: str, body: str | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self._profile()['token']}"}
        connection.request("POST" if body else "GET", f"/v1/ledgers/{self._ledger}/{path}", body, headers)
        return dict(json.load(connection.getresponse()))

    def _profile(self) -> Json:
        return dict(json.loads((self._clients / f"{self._ledger}.json").read_text()))


def start_node(
    launcher: Launcher, folder: Path, variables: dict[str, str] | None = None, kind: str = "node"
) -> subprocess.Popen[bytes]:
    options = {"TIDEWATER_JAVA_OPTS": " ".join((folder / "jvm.options").read_text().split())}
    with (folder / f"{kind}.log").open("a") as log:
        program = launcher.program_of(folder.name.rpartition("-")[0])
        command: list[str | Path] = [program, kind, "--config", folder / f"{kind}.json"]
        return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | options | (variables or {}))


def provision(launcher: Launcher, ledgers: Path, replicas: int) -> None:
    port = free_ports(3 * len(Network.read(ledgers).ledgers))
    hosts = ["--hosts", ",".join(HOSTS[:replicas]), "--replicas", str(replicas), "--first-port", str(port)]
    made = launcher.run("provision", "--network", ledgers, "--dir", launcher.network_folder, *hosts)
    if made.returncode:
        raise RuntimeError(made.stdout)


def free_ports(count: int) -> int:
    """The first of a run of free ports, below those that the kernel hands out."""
    while True:
        first = random.randrange(17000, 30000)
        try:
            for host in HOSTS:
                for port in range(first, first + count):
                    socket.create_server((host, port)).close()
            return first
        except OSError:
            continue
