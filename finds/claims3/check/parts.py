#!/usr/bin/env python3
"""Trades in parts across a record time, from a fund ledger and an institution. Each claim must be the late parts' proceeds, at both parties."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, USD, Net, claims, dividend, flat, main, say, sleep_until, stamp, units


def case(release: str, _: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch") + [("fund", "institution", "alder", "alder")], pack=1) as net:
        names = {f"{seller}{n}": seller for n in range(6) for seller in ("fund", "alder")}
        net.fund("birch", USD, {"main": 10**11})
        for seller in ("fund", "alder"):
            net.fund(seller, ISIN, {"store": 10**6} | {name: 300 for name in names if names[name] == seller})
            net.introduce(seller, "birch")
        for ledger in ("fund", "alder", "birch"):
            net.allow_parts(ledger)
            net.end_pauses(ledger)
        record = time.time() + 25
        net.must("csd", "corporate-actions", dividend("div", stamp(record), "1", paying_ledger="alder"))
        for n, (name, seller) in enumerate(names.items()):
            terms = {"deadline": stamp(record + 25), "common_id": name}
            net.trade(seller, "birch", name, "deliver", name, 1600, 2 * 10**8, **terms)
            net.trade("birch", seller, name, "receive", "main", 1600, 2 * 10**8, **terms)
        for n, (name, seller) in enumerate(names.items()):
            sleep_until(record - 9 + n * 0.5)
            net.move(seller, "store", name, ISIN, 1300 if n % 3 else 900)
        ends = {name: (net.outcome(seller, name), net.outcome("birch", name)) for name, seller in names.items()}
        listed = {ledger: claims(net, ledger, "div") for ledger in ("fund", "alder", "birch")}
        say(f"{listed}")
        held = int(net.must("birch", "corporate-actions/entitlements", query={"id": "div"})["entitlements"][0]["position"])
        bought = sum(int(end[1]["parts"]["settled_quantity"]) for end in ends.values())
        due = sum(units(one) for one in listed["birch"].values()) // 100
        differ = [name for name, seller in names.items() if listed[seller].get(name, "")[1:] != listed["birch"].get(name, "")[1:]]
        return bool(differ) or held + due != bought, f"bought {bought}, held {held} at the record, claims {due}; lists differ for {differ}"


main(case)
