#!/usr/bin/env python3
"""A custodian runs 0.5.0 at a record time. Its client alder, which held nothing, then buys shares from outside. The custodian upgrades,
and its operator says `confirm`. The manual: it pays "provided that its positions add up to the holding for which its parent has paid it".

They add up to twice that, so nobody may be paid. In the control the operator corrects alder's position first.
"""
import time

import kit
from kit import DIRECT, GROWTH, ISIN, ROOTS, need, say

CLIENT = ("institution", "cust", "reserve")
SHAPE = {**ROOTS, "cust": ("custodian", "csd", ""), "alder": CLIENT, "birch": CLIENT, "keel": DIRECT}


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    net.start_mixed("cust")
    net.give("birch", GROWTH, ISIN, 20000)
    net.announce("div-1", payer="keel")
    net.give("keel", "paying-agent", "USD", "50000.00")
    net.recorded("div-1")
    time.sleep(2)
    net.give("alder", GROWTH, ISIN, 20000)
    net.must("csd", "corporate-actions/pay", {"id": "div-1", "total": "5000.00"})
    net.do("upgrade", "--ledger", "cust")
    need(kit.within(60, lambda: net.has_stopped("cust", "div-1")), f"neither paid nor held: {net.action('cust', 'div-1')}")
    say(f"before confirm: {net.action('cust', 'div-1')}")
    if control:
        net.do("corporate-action", "correct", "div-1", "--ledger", "cust", "--account", "@alder", "--position", 0)
    net.cli("corporate-action", "confirm", "div-1", "--ledger", "cust")
    kit.within(35, lambda: any(net.balance(ledger, None, "USD") == 5000 for ledger in ("alder", "birch")))
    for ledger in ("cust", "alder", "birch"):
        say(f"at {ledger}: {net.action(ledger, 'div-1')}")
    if not control:
        net.cli("corporate-action", "correct", "div-1", "--ledger", "cust", "--account", "@alder", "--position", 0)
    cash = {ledger: net.balance(ledger, None, "USD") for ledger in ("alder", "birch")}
    need(not control or cash["birch"] == 5000, "the holder was not paid")
    return cash["alder"] != 0, f"alder, which held nothing at the record time, has USD {cash['alder']}, and birch, which held all, has USD {cash['birch']}"


kit.main(case, SHAPE, previous="mixed", seconds=420)
