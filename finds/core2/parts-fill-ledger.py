#!/usr/bin/env python3
"""L7, L12: a ledger refuses work before it passes its memory limit, and what is open still ends. No fault.

Short dated sales fill about 60% of the seller's ledger. Both operators then allow parts, and no more is instructed.
The seller's desk then tries to move the shares to the selling account. In the control parts stay off."""

import os
import re
import time

from kit import ISIN, USD, Net, Zone, flat, main, need, order, say, until, within

MIB = int(os.environ.get("MIB", 24))


def percent(net: Net, ledger: str) -> int:
    used = re.findall(r"(?m)^tidewater\w*memory_used\w*(?:\{.*\})? (\S+)", net.must(ledger, "metrics")["text"])[0]
    return round(100 * float(used) / 2**20 / MIB)


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1, settings={"limits": {"memoryMib": MIB}}) as net:
        net.fund("alder", ISIN, {"store": 10**9})
        net.fund("birch", USD, {"main": 10**12})
        net.open("alder", "main")
        net.introduce("alder", "birch")
        zone, count = Zone(), 0
        net.publish(time.time() + 7200, zone)
        while percent(net, "alder") < 58:
            for ledger, other, side in (("alder", "birch", "deliver"), ("birch", "alder", "receive")):
                net.batch(ledger, "instructions", [order(other, f"T{n}", side, "main", 1600 + n, 20_000_000, settlement_date=zone.day()) for n in range(count, count + 500)])
            count += 500
        until(120, lambda: net.state("alder", f"T{count - 1}")["matching"] == "matched", "the matches")
        time.sleep(3)
        before = percent(net, "alder")
        need(before < 85, f"the ledger is {before}% full already")
        if not control:
            for ledger in ("alder", "birch"):
                net.allow_parts(ledger)
        within(40, lambda: percent(net, "alder") > 100, 1)
        time.sleep(10)
        move = {"reference": "cover", "from": "store", "to": "main", "asset": ISIN, "amount": str(10**9)}
        status, reply = net.call("alder", "moves", move, limit=15)
        say(f"the move that would fund them: {status} {reply.get('error', {}).get('message', '')}")
        say(f"the buyer's ledger, which is short of nothing, is {percent(net, 'birch')}% full")
        return status == 429, f"with {count} sales open the ledger went from {before}% to {percent(net, 'alder')}% of its limit, and the move got {status}"


main(case)
