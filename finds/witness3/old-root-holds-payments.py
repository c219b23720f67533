#!/usr/bin/env python3
"""U1, T4, B2: each operator upgrades alone, and neighbours of different releases trade, from 0.4.0 on.

A network runs 0.4.0, whose folder is in OLD_RELEASE. The central bank upgrades, and pays an institution. Nothing fails.
In the control the depository upgrades too."""

import json
import os
import ssl
import subprocess
import time

import kit
from kit import USD, leg, need, say, stamp, within

SHAPE = kit.ROOTS + [("alder", "institution", "csd", "cb")]


def case(release: str, control: bool) -> tuple[bool, str]:
    net, old = kit.Net(release, SHAPE), os.environ["OLD_RELEASE"] + "/bin/tidewater"

    def cli(program: object, *words: object) -> bool:
        ran = subprocess.run([*map(str, (program, *words)), "--dir", net.folder], capture_output=True, text=True, cwd=net.scratch, timeout=240)
        say(f"{words[0]}: exit {ran.returncode}: {' | '.join((ran.stdout + ran.stderr).splitlines())[-300:]}")
        return ran.returncode == 0

    try:
        (net.scratch / "ledgers.csv").write_text("name,kind,securities_parent,cash_parent\n" + "".join(",".join(row) + "\n" for row in SHAPE))
        need(cli(old, "up", "--network", "ledgers.csv"), "a network of 0.4.0")
        for ledger in net.ledgers:
            net.profiles[ledger] = json.loads((net.folder / "clients" / f"{ledger}.json").read_text())
            net.tls[ledger] = ssl.create_default_context(cafile=net.folder / "clients" / net.profiles[ledger]["ca_file"])
        net.open("cb", "issuer")
        net.open("alder", "main")
        net.must("cb", "issues", {"reference": "I-1", "account": "issuer", "asset": USD, "amount": "100.00"})
        for ledger in ["cb", "csd"] if control else ["cb"]:
            need(cli(net.program, "upgrade", "--ledger", ledger), f"the upgrade of {ledger}")
        deadline = time.time() + 20
        ticket = net.must("alder", "instructions", {"reference": "P-1", "side": "receive", "deadline": stamp(deadline)} | leg(USD, {"main": 100}))["ticket"]
        net.must("cb", "instructions", {"reference": "P-1", "side": "deliver", "ticket": ticket} | leg(USD, {"issuer": 100}))
        need(net.outcome("cb", "P-1")["status"] == "settled", "the payer was not told `settled`")
        if within(deadline + 15 - time.time(), lambda: net.state("alder", "P-1")["status"] == "settled", 1):
            return False, "HELD: both sides have settled"
        say(f"the central bank has the alarms {net.alarms('cb')}, and the payee's balance reads {net.balance('alder', USD, 'main')}")
        return True, f"BROKEN U1, T4: the payer is `settled`, and 15 s past the deadline the payee is `{net.state('alder', 'P-1')['status']}`"
    finally:
        cli(old, "down")
        net.__exit__()


kit.main(case)
