#!/usr/bin/env python3
"""LV4: `leave` exits 0 only if the old ledger is owed no dividend. It needs $PREVIOUS_RELEASE, the folder of 0.5.0.

An institution leaves a custodian on 0.5.0 after a record time, and is told to run `leave` again after the custodian's upgrade.
The depository is paused during that upgrade and that run. In the control it is not."""
import signal
import subprocess
import time

import kit
from kit import DIRECT, ISIN, ROOTS, need, say

SHAPE = {**ROOTS, "cust": ("custodian", "csd", ""), "alder": ("institution", "cust", "reserve"), "cedar": DIRECT}
LEAVE = ("leave", "--ledger", "alder", "--to", ".tidewater/clients/cedar.json")


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    net.start_mixed("cust")
    net.give("alder", kit.GROWTH, ISIN, 20000)
    net.must("csd", "corporate-actions", {"id": "div-1", "type": "dividend", "isin": ISIN, "currency": "USD", "rate": "0.25",
                                          "record_date": kit.ahead(17), "paying_ledger": "cedar"})
    need(kit.within(60, lambda: net.action("csd", "div-1").get("status") == "recorded"), "the dividend was not recorded")
    need("cannot tell" in net.cli(*LEAVE).stdout and net.balance("alder", None, ISIN) == 0, "the first run should move all, and be unsure")
    net.do("upgrade", "--ledger", "cust", "--stage-only")
    if not control:
        net.kill("csd", number=signal.SIGSTOP)
    try:
        net.cli("upgrade", "--ledger", "cust", timeout=120 if control else 35)
    except subprocess.TimeoutExpired:
        say("upgrade still waits for the keeper's cover, which needs the depository")
    need(kit.within(60, lambda: "hears_actions" in net.call("cust", "condition")[1]), "the custodian did not switch")
    time.sleep(3)
    say(f"alder hears actions: {net.must('alder', 'condition')['hears_actions']}, and lists {net.action('alder', 'div-1')}")
    left = net.cli(*LEAVE)
    closed = net.cli("close", "--ledger", "cust", "--child", "alder")
    net.kill("csd", number=signal.SIGCONT)
    say(f"later, at alder: {kit.within(20, lambda: net.action('alder', 'div-1'))}; at cust: {net.action('cust', 'div-1')}")
    return 0 in (left.returncode, closed.returncode), (
        f"alder held 20,000 shares at the record time and is unpaid; leave exits {left.returncode}, and close exits {closed.returncode}")


kit.main(case, SHAPE, seconds=500, up=False)
