"""The replicas' processes, one for each, which this rig starts and ends itself."""

import http.client
import json
import os
import random
import resource
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from ..launcher import Launcher
from ..network import Network
from ..record import Json

HOSTS = tuple(f"127.0.0.{number}" for number in range(1, 6))


class Process:
    def __init__(self, launcher: Launcher, ledger: str, replica: int) -> None:
        self.ledger, self.replica, self._launcher = ledger, replica, launcher
        self.name = f"{ledger}-{replica}"
        self.start()

    @property
    def folder(self) -> Path:
        """The newest, since `replace` writes the successor's beside the old one."""
        folders = (self._launcher.network_folder / "nodes").glob(f"{self.name}*")
        return max(folders, key=lambda folder: int(folder.suffix[1:] or 0))

    @property
    def address(self) -> str:
        return str(self._profile()["addresses"][self.replica])

    def start(self) -> None:
        self.running = start_node(self._launcher, self.folder)
        (self._launcher.network_folder / f"{self.name}.pid").write_text(str(self.running.pid))

    def kill(self) -> None:
        self.running.kill()
        self.running.wait()

    def pause(self) -> None:
        self.running.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.running.send_signal(signal.SIGCONT)

    def refuse_writes(self) -> None:
        """As on a full disk, until the process is started again."""
        resource.prlimit(self.running.pid, resource.RLIMIT_FSIZE, (0, 0))

    def wipe(self) -> None:
        shutil.rmtree(self.folder / "data")

    def role(self, address: str | None = None) -> str | None:
        try:
            return str(self._connect(address or self.address, 2)("status", None)["role"])
        except (OSError, http.client.HTTPException, KeyError):
            return None

    def prepare_a_write(self, account: str) -> Callable[[], Json]:
        """Connects now, so that the write's time holds no handshake."""
        call = self._connect(self.address, 15)
        return lambda: call("accounts", json.dumps({"account": account}))

    def _connect(self, address: str, timeout: float) -> Callable[[str, str | None], Json]:
        """A connection for one call."""
        profile = self._profile()
        tls = ssl.create_default_context(cafile=self._launcher.network_folder / "clients" / profile["ca_file"])
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=tls)
        connection.connect()

        def call(path: str, body: str | None) -> Json:
            with closing(connection):
                headers = {"Authorization": f"Bearer {profile['token']}"}
                connection.request("POST" if body else "GET", f"/v1/ledgers/{self.ledger}/{path}", body, headers)
                return dict(json.load(connection.getresponse()))

        return call

    def _profile(self) -> Json:
        return dict(json.loads((self._launcher.network_folder / "clients" / f"{self.ledger}.json").read_text()))


def start_node(launcher: Launcher, folder: Path) -> subprocess.Popen[bytes]:
    options = " ".join((folder / "jvm.options").read_text().split())
    with (folder / "node.log").open("a") as log:
        command: list[str | Path] = [launcher.program, "node", "--config", folder / "node.json"]
        return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"TIDEWATER_JAVA_OPTS": options})


def provision(launcher: Launcher, ledgers: Path, replicas: int) -> None:
    port = free_ports(2 * len(Network.read(ledgers).ledgers))
    hosts = ["--hosts", ",".join(HOSTS[:replicas]), "--replicas", str(replicas), "--first-port", str(port)]
    made = launcher.run("provision", "--network", ledgers, "--dir", launcher.network_folder, *hosts)
    if made.returncode:
        raise RuntimeError(made.stdout)


def start_ledger(launcher: Launcher, ledger: str, replicas: int) -> list[Process]:
    return [Process(launcher, ledger, replica) for replica in range(replicas)]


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
