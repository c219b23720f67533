#!/usr/bin/env python3
"""This release's `amend` (and LedgerClient.amend) fails at every ledger that still runs 0.6.0. The control uses 0.6.0's command.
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


def sale(ref, **more):
    return {"reference": ref, "side": "deliver", "isin": ISIN, "quantity": "100", "currency": USD, "amount": "1000.00", "securities_account": "a", "cash_account": "a", "by_name": True, "counterparty": "birch"} | more


def case(release, control):
    with kit.Net(OLD, "flat", pack=4) as net:
        prepare(net)
        net.must("alder", "instructions", sale("S", settlement_date=DAY))
        ran = cli(net, OLD if control else release, "amend", "S", "--amount", "1100.00")
        return (ran[0] != 0, str(ran))


kit.main(case)
