#!/usr/bin/env python3
"""T6, T19, T24: absent counterparties hold an account up for at most 2 s, and a funded trade instructed 10 s ahead settles. No fault.

A purchase of priority 9 has just begun to wait for a seller that is on hold. Its security has a record time. The same cash buys another security,
with 12 s to go. Each account starts that at another moment. In the control there is no corporate action."""

import time

from kit import ISIN, USD, Net, dividend, flat, main, say, sleep_until, stamp

OTHER = "US0378331005"
MOMENTS = {f"desk{n}": moment for n, moment in enumerate(range(-12, 0))}


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"main": 10_000})
        net.fund("alder", OTHER, {"main": 10_000})
        net.fund("birch", USD, dict.fromkeys(MOMENTS, 10**6))
        net.introduce("alder", "birch")
        net.end_pauses("birch")
        record = time.time() + 28
        if not control:
            net.must("csd", "corporate-actions", dividend("div", stamp(record), paying_ledger="alder"))
        for n, account in enumerate(MOMENTS):
            net.trade("alder", "birch", f"absent-{account}", "deliver", "main", 100 + n, 10**6, deadline=stamp(record + 600), hold=True)
            net.trade("birch", "alder", f"absent-{account}", "receive", account, 100 + n, 10**6, deadline=stamp(record + 600), priority=9, hold=True)
        for account, moment in MOMENTS.items():
            sleep_until(record + moment)
            net.control("birch", f"absent-{account}", "release")
            terms = {"deadline": stamp(time.time() + 12), "isin": OTHER, "common_id": account}
            net.trade("alder", "birch", account, "deliver", "main", 100, 10**6, **terms)
            net.trade("birch", "alder", account, "receive", account, 100, 10**6, **terms)
        ends = {moment: net.outcome("birch", account)["status"] for account, moment in MOMENTS.items()}
        say(f"by seconds from the record time: {ends}")
        expired = list(ends.values()).count("expired")
        return expired > 0, f"{expired} of {len(ends)} funded purchases with 12 s to go expired"


main(case)
