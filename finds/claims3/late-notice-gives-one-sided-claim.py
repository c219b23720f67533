#!/usr/bin/env python3
"""DV8: a market claim is listed at both parties or at neither, and a trade that was matched after the record time has none.

The buyer is cut off from the depository from before the announcement until after it has instructed. In the control it is cut off just after it has heard."""

import time

from kit import ISIN, USD, Net, claims, dividend, flat, main, need, say, sleep_until, stamp, until


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch")) as net:
        net.fund("alder", ISIN, {"main": 1000})
        net.fund("birch", USD, {"main": 10**6})
        net.introduce("alder", "birch")
        deadline = stamp(time.time() + 300)
        net.trade("alder", "birch", "T-1", "deliver", "main", 1000, 10**6, deadline=deadline)
        until(20, lambda: net.must("birch", "allegements")["allegements"], "the allegement")
        if not control:
            mend = net.cut(net.group("birch"), net.group("csd"))
        record = time.time() + 17
        net.must("csd", "corporate-actions", dividend("div", stamp(record)) | {"paying_ledger": "alder"})
        if control:
            net.reach("birch", "div", "announced")
            mend = net.cut(net.group("birch"), net.group("csd"))
        sleep_until(record + 2)
        net.trade("birch", "alder", "T-1", "receive", "main", 1000, 10**6, deadline=deadline)
        time.sleep(3)
        say(f"matching: {[net.state(one, 'T-1')['matching'] for one in ('alder', 'birch')]}")
        mend()
        need(all(net.outcome(one, "T-1")["status"] == "settled" for one in ("alder", "birch")), "the trade did not settle")
        seller, buyer = (claims(net, one, "div").get("T-1") for one in ("alder", "birch"))
        say(f"the seller's claim_due is {net.state('alder', 'T-1').get('claim_due')}")
        return bool(seller or buyer), f"the buyer instructed 2 s after the record time. The seller lists {seller}, and the buyer {buyer}"


main(case)
