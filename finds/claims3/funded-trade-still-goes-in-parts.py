#!/usr/bin/env python3
"""PT1 as reworded: a trade settles whole if both sides are funded, past any pause and released. No fault.

One side was short for a moment while the other was on hold, and is funded long before the release. The release comes as a record time begins,
or with CASE=plain at an ordinary moment. In the control nobody was ever short."""

import os
import time

from kit import ISIN, USD, Net, dividend, flat, main, need, say, sleep_until, stamp, until

NAMES = [f"{short}{n}" for n in range(6) for short in ("buyer", "seller")]


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"store": 10**6})
        net.fund("birch", USD, {"store": 10**11})
        net.introduce("alder", "birch")
        for ledger in ("alder", "birch"):
            net.open(ledger, *NAMES)
            net.allow_parts(ledger)
            net.end_pauses(ledger)

        def fund(name: str, is_seller: bool) -> None:
            net.move(*(("alder", "store", name, ISIN, 1600) if is_seller else ("birch", "store", name, USD, 200_000_000)))

        deadline = stamp(time.time() + 200)
        for name in NAMES:
            short = name.startswith("seller")
            fund(name, not short)
            if control:
                fund(name, short)
            net.trade("alder", "birch", name, "deliver", name, 1600, 200_000_000, deadline=deadline, common_id=name, hold=not short)
            net.trade("birch", "alder", name, "receive", name, 1600, 200_000_000, deadline=deadline, common_id=name, hold=short)
        until(30, lambda: all(net.state("birch", name)["matching"] == "matched" for name in NAMES), "the matches")
        record = time.time() + 27
        if os.environ.get("CASE") != "plain":
            net.must("csd", "corporate-actions", dividend("div", stamp(record), paying_ledger="alder"))
        time.sleep(4)
        for name in () if control else NAMES:
            fund(name, name.startswith("seller"))
        sleep_until(record - 7)
        need(not any(net.state(ledger, name).get("parts") or net.state(ledger, name)["status"] == "short" for name in NAMES for ledger in ("alder", "birch")), "one is short or in parts")
        for name in NAMES:
            net.control("birch" if name.startswith("seller") else "alder", name, "release")
            time.sleep(0.3)
        ends = {name: net.outcome("alder", name) for name in NAMES}
        split = [name for name, end in ends.items() if end.get("parts")]
        say(f"in parts, by who had been short: {split}")
        return bool(split), f"{len(split)} of {len(NAMES)} trades that were funded on both sides 15 s before their release went in parts"


main(case)
