#!/usr/bin/env python3
"""The depository extends a record date, and is rebuilt from an older backup before even the first cut-off. It has the extended calendar
again. A trade then settles within the extension, so the buyer must be paid. In the control the backup has the extension.
"""
import time

import kit
from kit import DIRECT, ISIN, ROOTS, need, say

SHAPE = {**ROOTS, "alder": DIRECT, "birch": DIRECT, "keel-paying": DIRECT}


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    first = int(time.time()) + 85
    extended = first + 35
    net.must("csd", "corporate-actions", {"id": "div-1", "type": "dividend", "isin": ISIN, "currency": "USD", "rate": "0.25",
                                          "record_date": net.publish(first), "paying_ledger": "keel-paying"})
    if control:
        net.publish(extended)
    backup = net.backup("csd")
    if not control:
        net.publish(extended)
    need(kit.within(10, lambda: net.action("birch", "div-1").get("terms", {}).get("record_date") == kit.stamp(extended)), "birch did not hear")
    net.lose(csd=backup)
    net.do("resume", "--ledger", "csd", "--postings-days", 400)
    net.epochs["csd"] = net.must("csd", "whoami")["loss"]["epoch"]
    need(time.time() < first, "the rebuild was too slow")
    say(f"the day's cut-off is {net.must('csd', 'calendar')['cut_off_at']}, and the record time {net.action('birch', 'div-1')['terms']['record_date']}")
    time.sleep(first + 2 - time.time())
    net.sell("alder", "birch", "in-the-extension", 10000, 100)
    need(time.time() < extended - 10, "the trade was too slow")
    before = {ledger: net.balance(ledger, None, "USD") for ledger in ("alder", "birch")}
    net.recorded("div-1")
    if net.action("csd", "div-1").get("unconfirmed"):
        net.do("corporate-action", "confirm", "div-1", "--ledger", "csd")
    net.pay("div-1")
    need(kit.within(45, lambda: all(net.has_stopped(ledger, "div-1") for ledger in before)), "it is neither paid nor held")
    paid = {ledger: str(net.balance(ledger, None, "USD") - before[ledger]) for ledger in before}
    states = {ledger: (net.action(ledger, "div-1")["status"], net.must(ledger, "condition")["alarms"]) for ledger in before}
    return paid["alder"] == "5000.00", f"paid: {paid}; status and alarms: {states}; promised: 2500.00 for alder and 7500.00 for birch"


kit.main(case, SHAPE, seconds=330)
