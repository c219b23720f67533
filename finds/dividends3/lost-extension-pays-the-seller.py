#!/usr/bin/env python3
"""The depository extends a record date, and every ledger hears the new record time. A trade settles within the extension.
The depository is then rebuilt from a backup that is older than the extension, before the new record time.

The buyer must be paid, or the payout must wait for the depository's operator. In the control the backup has the extension.
"""
import time

import kit
from kit import DIRECT, ISIN, ROOTS, need, say

SHAPE = {**ROOTS, "alder": DIRECT, "birch": DIRECT, "keel-paying": DIRECT}


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    first = int(time.time()) + 22
    extended = first + 75
    day = net.publish(first)
    net.must("csd", "corporate-actions", {"id": "div-1", "type": "dividend", "isin": ISIN, "currency": "USD", "rate": "0.25",
                                          "record_date": day, "paying_ledger": "keel-paying"})
    if control:
        net.publish(extended)
    backup = net.backup("csd")
    need(time.time() < first - 1, "the backup was too slow")
    if not control:
        net.publish(extended)
    time.sleep(first + 1 - time.time())
    promised = net.action("birch", "div-1")["terms"]
    say(f"the first cut-off was {kit.stamp(first)}, and birch is shown {promised}")
    net.sell("alder", "birch", "in-the-extension", 10000, 100)
    before = {ledger: net.balance(ledger, None, "USD") for ledger in ("alder", "birch")}
    need(time.time() < extended - 20, "the trade was too slow")

    net.lose(csd=backup)
    net.do("resume", "--ledger", "csd", "--postings-days", 400)
    net.epochs["csd"] = net.must("csd", "whoami")["loss"]["epoch"]
    say(f"calendar: {net.must('csd', 'calendar')}")
    net.cli("next-step", "--ledger", "csd")
    need(kit.within(90, lambda: net.action("csd", "div-1").get("status") == "recorded"), "it was not recorded")
    say(f"at csd: {net.action('csd', 'div-1')}; alarms {net.must('csd', 'condition')['alarms']}")
    net.pay("div-1")
    kit.within(45, lambda: all(net.has_stopped(ledger, "div-1") for ledger in before))
    for ledger in ("csd", *before):
        say(f"at {ledger}: {net.action(ledger, 'div-1')}")
    rows = net.must("csd", "corporate-actions/entitlements?id=div-1")["entitlements"]
    say(f"the depository's entitlements: {rows}")
    credited = {row["account"]: row["proceeds"] for row in rows if row["status"] == "paid"}
    paid = {ledger: str(net.balance(ledger, None, "USD") - before[ledger]) for ledger in before}
    return credited.get("@birch", "7500.00") != "7500.00", (
        f"the depository has credited {credited}, and the two ledgers have had {paid}; promised: 2500.00 for alder and 7500.00 for birch")


kit.main(case, SHAPE, seconds=420)
