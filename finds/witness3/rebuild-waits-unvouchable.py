#!/usr/bin/env python3
"""K6, K7: a custodian is rebuilt from its neighbours' records, and a vouch at the depository stands in for a cash root that is down.

The cash root, which is no neighbour of the custodian's, is down. In the control it runs."""

import shutil
import subprocess
import time

import kit
from kit import ISIN, need, say, until

SHAPE = kit.ROOTS + [("cust", "custodian", "csd", ""), ("alder", "institution", "cust", "cb")]


def case(release: str, control: bool) -> tuple[bool, str]:
    with kit.Net(release, SHAPE) as net:
        def cli(*words: object) -> int:
            ran = subprocess.run([net.program, *map(str, words)], capture_output=True, text=True, cwd=net.scratch, timeout=120)
            lines = [line for line in (ran.stdout + ran.stderr).splitlines() if "hardware address" not in line]
            say(f"{words[0]}: exit {ran.returncode}: {' | '.join(lines)[-500:]}")
            return ran.returncode

        def rebuild() -> bool:
            return cli("rebuild", "--dir", net.folder, "--ledger", "cust", "--accept-local-loss", "--wait", 25) == 0

        net.fund("alder", ISIN, {"main": 1000})
        need(cli("backup", "--dir", net.folder, "--ledger", "cust", "--to", "cust.twb") == 0, "a backup")
        net.fund("alder", ISIN, {"main": 500})
        group = net.group("cust")
        for process in group + ([] if control else net.group("cb")):
            process.kill()
        for process in group:
            shutil.rmtree(process.folder / "data")
        need(cli("restore", "--from", "cust.twb", "--config", group[0].folder / "node.json", "--accept-local-loss") == 0, "a restore")
        for process in group:
            process.start()
        until(90, lambda: "behind_neighbours" in net.alarms("cust"), "the custodian to find that it is behind")
        if rebuild():
            return False, "HELD: the custodian is rebuilt"
        leader = net.leader("csd")
        say(f"the depository shows {net.alarms('csd')}, {net.once('csd', leader.replica, 'status')[1].get('keeper')}")
        cli("vouch", "--dir", net.folder, "--ledger", "csd", "--replica", leader.replica, "--disk-is-current")
        if rebuild():
            return False, "HELD: the custodian is rebuilt after a vouch"
        for process in net.group("cb"):
            process.start()
        time.sleep(10)
        need(rebuild(), "the rebuild fails with the cash root back too")
        return True, "BROKEN K6, K7: the rebuild waits for a root that is no neighbour, and a vouch at the depository does not end that"


kit.main(case)
