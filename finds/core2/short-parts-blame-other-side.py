#!/usr/bin/env python3
"""D5, PT6: a fail has your own cause. `other_side` means "you were ready". No fault.

A seller has 100 of 1,600 shares at the cut-off, and its buyer is on hold. Parts are on, and none has settled. In the control they are off."""

import time

from kit import ISIN, USD, Net, Zone, flat, main, need, sleep_until, until


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"store": 99, "main": 1})
        net.fund("birch", USD, {"main": 10**6})
        net.introduce("alder", "birch")
        for ledger in ("alder", "birch"):
            net.end_pauses(ledger)
            if not control:
                net.allow_parts(ledger)
        zone, cut_off = Zone(), int(time.time()) + 25
        net.publish(cut_off, zone)
        for ledger, other, side in (("alder", "birch", "deliver"), ("birch", "alder", "receive")):
            net.trade(ledger, other, "T-1", side, "main", 1600, 10**6, settlement_date=zone.day(), least_part="100")
        time.sleep(7)
        net.control("birch", "T-1", "hold")
        net.move("alder", "store", "main", ISIN, 99)
        need(time.time() < cut_off - 9, "the set-up was too slow")
        sleep_until(cut_off)
        fail = until(10, lambda: net.must("alder", "fails")["fails"], "the fail")[0]
        return not fail["own"], f"the seller holds {net.balance('alder', ISIN, 'main')} shares, and its fail of {fail['quantity']} has the cause {fail['cause']}, own {fail['own']}"


main(case)
