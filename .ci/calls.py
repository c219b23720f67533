"""What the checks of upgrades share: running a command, and calling a ledger."""

import http.client
import json
import ssl
import subprocess
import sys
import time
from pathlib import Path
from typing import Any


def require(holds: object, otherwise: str) -> None:
    if not holds:
        sys.exit(f"FAILED: {otherwise}")


def run(*command: object, succeeds: bool = True) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    output = done.stdout + done.stderr
    require((done.returncode == 0) == succeeds, f"{command} exited {done.returncode}:\n{output}")
    return output


def keeps(old: Any, new: Any) -> bool:
    """A later release may add fields to a document, but not drop or change one."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(keeps(value, new.get(field)) for field, value in old.items())
    if isinstance(old, list):
        return isinstance(new, list) and len(old) == len(new) and all(map(keeps, old, new))
    return old == new


class Api:
    """One connection to one replica of a ledger."""

    def __init__(self, profile_file: Path, replica: int = 0) -> None:
        profile = json.loads(profile_file.read_text())
        trust = ssl.create_default_context(cafile=profile_file.parent / profile["ca_file"])
        self.connection = http.client.HTTPSConnection(profile["addresses"][replica], context=trust, timeout=30)
        self.prefix = f"/v1/ledgers/{profile['ledger']}/"
        self.headers = {"Authorization": "Bearer " + profile["token"], "Content-Type": "application/json"}
        if "epoch" in profile:
            self.headers["Tidewater-Epoch"] = str(profile["epoch"])

    def send(self, path: str, body: object = None) -> Any:
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        self.connection.request(method, self.prefix + path, text, self.headers)
        return json.load(self.connection.getresponse())

    def call(self, path: str, body: object = None) -> Any:
        """Sends again for as long as the ledger says to."""
        for _ in range(60):
            answer = self.send(path, body)
            if not answer.get("error", {}).get("retry"):
                break
            time.sleep(0.5)
        return answer
