#!/usr/bin/env python3
"""A block that was ever reallocated takes no new price or quantity from a file or from 0.6.0's `amend`, though it names the present
accounts. New totals need new shares, so matching.md's "give it the present accounts" cannot be followed. The control has no reallocation.
It needs $PREVIOUS_RELEASE, the folder of 0.6.0."""

import os
import re
import subprocess
import time
import kit
from kit import *

OLD = os.environ["PREVIOUS_RELEASE"]
DAY = stamp(time.time() + 2 * 86400)[:10]


def cli(net, release, *a):
    r = subprocess.run([f"{release}/bin/tidewater", *map(str, a), "--ledger", "alder", "--dir", net.folder], capture_output=True, text=True, timeout=120)
    return (r.returncode, " ".join(re.sub(".*usable hardware.*", "", r.stdout + r.stderr).split())[:420])


def prepare(net):
    net.open("alder", "a", "b", "c")
    net.open("birch", "a")
    net.introduce("alder", "birch")


def block(ref, shares, cash, **more):
    return {"reference": ref, "side": "deliver", "by_name": True, "counterparty": "birch", "settlement_date": DAY} | leg(ISIN, shares) | leg(USD, cash) | more


def case(release, control):
    with kit.Net(release, "flat", pack=4) as net:
        prepare(net)
        x = "c" if control else "a"
        net.must("alder", "instructions", block("B", {x: 60, "b": 40}, {x: 60000, "b": 40000}))
        if not control:
            net.must("alder", "instructions", block("B", {"c": 60, "b": 40}, {"c": 60000, "b": 40000}, reallocation=1))
        tries = [cli(net, OLD, "amend", "B", "--amount", "1100.00", "--allocate-cash", "c=660.00", "--allocate-cash", "b=440.00") for _ in range(2)]
        return (tries[-1][0] != 0, f"0.6.0's amend, twice: {tries}")


kit.main(case)
