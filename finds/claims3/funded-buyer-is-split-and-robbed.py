#!/usr/bin/env python3
"""T17, T18, PT1: a short purchase of priority 9 that one move funds in full is paid before one of priority 0. No fault.

The account is empty and expects nothing, so no part can help. Two purchases wait on it. In the control parts are off."""

import time

from kit import ISIN, USD, Net, flat, main, say, stamp, until


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"main": 10_000})
        net.fund("birch", USD, {"store": 10**9})
        net.open("birch", "desk")
        net.introduce("alder", "birch")
        for ledger in () if control else ("alder", "birch"):
            net.allow_parts(ledger)
        deadline = stamp(time.time() + 45)
        for name, quantity, cents, terms in (("urgent", 1600, 200_000_000, {"priority": 9}), ("routine", 1000, 125_000_000, {"whole": True})):
            net.trade("alder", "birch", name, "deliver", "main", quantity, cents, deadline=deadline)
            net.trade("birch", "alder", name, "receive", "desk", quantity, cents, deadline=deadline, **terms)
        until(15, lambda: all(net.state("birch", one)["matching"] == "matched" for one in ("urgent", "routine")), "the matches")
        time.sleep(7)
        say(f"before the move, the seller has parts {net.state('alder', 'urgent').get('parts')}, and the buyer {net.state('birch', 'urgent').get('parts')}")
        net.move("birch", "store", "desk", USD, 200_000_000)
        urgent, routine = (net.outcome("birch", one) for one in ("urgent", "routine"))
        parts = (urgent.get("parts") or {}).get("settled", [])
        return urgent["status"] != "settled", f"the fully funded purchase of priority 9 ended {urgent['status']} with {len(parts)} parts, and that of priority 0 {routine['status']}"


main(case)
