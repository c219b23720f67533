#!/usr/bin/env python3
"""RA, PT3, PT5: a purchase that waits whole on an empty account can be reallocated to a block, and both sides report the same parts. No fault.

The account expects nothing, so no part can start. In the control parts are off."""

import time

from kit import ISIN, USD, Net, flat, leg, main, order, say, stamp, until


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"main": 10_000})
        net.fund("birch", USD, {"one": 10**8, "two": 10**8})
        net.open("birch", "unallocated")
        net.introduce("alder", "birch")
        for ledger in () if control else ("alder", "birch"):
            net.allow_parts(ledger)
        deadline = stamp(time.time() + 25)
        net.trade("alder", "birch", "T-1", "deliver", "main", 1600, 2 * 10**8, deadline=deadline)
        net.trade("birch", "alder", "T-1", "receive", "unallocated", 1600, 2 * 10**8, deadline=deadline)
        until(15, lambda: net.state("birch", "T-1")["matching"] == "matched", "the match")
        time.sleep(5)
        block = {key: value for key, value in order("alder", "T-1", "receive", "one", 1600, 2 * 10**8, deadline=deadline).items() if not key.endswith("_account")}
        status, reply = net.call("birch", "instructions", block | leg(ISIN, {"one": 800, "two": 800}) | leg(USD, {"one": 10**8, "two": 10**8}) | {"reallocation": 1})
        ends = [net.outcome(ledger, "T-1") for ledger in ("alder", "birch")]
        say(f"the seller and the buyer report parts: {[bool(end.get('parts')) for end in ends]}")
        return ends[1]["status"] != "settled", f"the reallocation got {status} {reply.get('error', {}).get('code', '')}, and the trade ended {ends[1]['status']}"


main(case)
