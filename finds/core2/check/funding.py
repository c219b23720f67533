#!/usr/bin/env python3
"""T18 through each kind of outage. Each account can pay for one of two instructions, whose counterparties are ready throughout.

`isolated funding.py RELEASE [FAULT...]` prints how often priority 0 beat priority 9."""

import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, ROOTS, USD, Net, leg, say, stamp, until, within

ROWS = ROOTS + [("cust", "custodian", "csd", ""), ("bank", "bank", "", "cb"), ("alder", "institution", "cust", "bank"), ("birch", "institution", "csd", "cb")]
FAULTS = "none suspend:cust suspend:bank drain:cust cut:csd:cb cut:alder:cust cut:bank:cb cut:cust:csd pause:cb restart:cust restart:alder leaders".split()
KINDS = ("sale", "purchase", "payment", "delivery")


def strike(net: Net, fault: str) -> Callable[[], object]:
    kind, *at = fault.split(":")
    if kind in ("suspend", "drain"):
        def change(path: str) -> None:
            condition = net.must(at[0], "condition", query={"consistency": "fresh"})
            link = next(link for link in condition["links"] if link["neighbour"] == "alder")
            net.must(at[0], path, *(({"child": "alder"}, {"suspension_revision": link["suspension_revision"]}) if kind == "suspend" else ({}, {"drain_revision": condition["drain_revision"]})))
        change(kind)
        return lambda: change("resume")
    if kind == "cut":
        return net.cut(net.group(at[0]), net.group(at[1]))
    victims = [net.leader(ledger) for ledger in ("alder", "cust", "cb")] if kind == "leaders" else net.group(at[0]) if at else []
    for victim in victims:
        victim.send(signal.SIGSTOP) if kind == "pause" else victim.kill()
    return lambda: [victim.send(signal.SIGCONT) if kind == "pause" else victim.start() for victim in victims]


def trial(net: Net, fault: str) -> Counter[str]:
    accounts = {net.reference(kind): kind for kind in KINDS for _ in range(4)}
    net.open("alder", *accounts)
    deadline = stamp(time.time() + 90)
    for account, kind in accounts.items():
        net.move("alder", "store", account, ISIN if kind in ("sale", "delivery") else USD, 100)
        for name, priority in (("routine", 0), ("urgent", 9)):
            for ledger, other, own, sells in (("alder", "birch", account, kind != "purchase"), ("birch", "alder", "store", kind == "purchase")):
                legs = (leg(ISIN, {own: 100}) if kind != "payment" else {}) | (leg(USD, {own: 100}) if kind != "delivery" else {})
                net.must(ledger, "instructions", {"reference": f"{account}-{name}", "common_id": f"{account}-{name}", "side": "deliver" if sells else "receive", "by_name": True,
                                                  "counterparty": other, "deadline": deadline} | legs | ({"priority": priority, "hold": True} if ledger == "alder" else {}))
    until(20, lambda: all(net.state("alder", f"{account}-{name}")["matching"] == "matched" for account in accounts for name in ("routine", "urgent")), "the matches")
    mend = strike(net, "cut:alder:cust" if fault == "restart:alder" else fault)
    for name in ("urgent", "routine"):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda account: net.control("alder", f"{account}-{name}", "release"), accounts))
    if fault == "restart:alder":
        start = strike(net, fault)
        mend()
        mend = start
    time.sleep(0 if fault in ("none", "leaders") else 7)
    mend()
    within(45, lambda: all(any(net.state("alder", f"{account}-{name}")["status"] == "settled" for name in ("routine", "urgent")) for account in accounts), 0.5)
    until(90, lambda: all(map(net.is_ready, net.processes)), "all to be ready")
    return Counter(f"{kind} {name}" for account, kind in accounts.items() for name in ("routine", "urgent") if net.state("alder", f"{account}-{name}")["status"] == "settled")


if __name__ == "__main__":
    with Net(sys.argv[1], ROWS) as network:
        for holder in ("alder", "birch"):
            network.fund(holder, ISIN, {"store": 10**7})
            network.fund(holder, USD, {"store": 10**9})
            network.end_pauses(holder)
        network.introduce("alder", "birch")
        lost = 0
        for chosen in sys.argv[2:] or FAULTS:
            winners = trial(network, chosen)
            lost += sum(count for what, count in winners.items() if what.endswith("routine"))
            say(f"{chosen}: {dict(sorted(winners.items()))}")
    sys.exit(1 if lost else 0)
