#!/usr/bin/env python3
"""T18: a funded instruction whose counterparty is ready keeps its funds from lower priorities, also while its own route takes no work.

The depository suspends alder for 7 s, or with CASE=drain it drains. Each account can pay for one of two trades, whose counterparties are ready
throughout. In the control the link to the depository is cut for as long instead."""

import os
import time
from collections.abc import Callable

from kit import ISIN, USD, Net, flat, main, need, say, stamp, until

ACCOUNTS = [f"desk{n}" for n in range(8)]


def close(net: Net) -> Callable[[], object]:
    verb = os.environ.get("CASE", "suspend")

    def change(path: str) -> None:
        condition = net.must("csd", "condition", query={"consistency": "fresh"})
        if verb == "drain":
            net.must("csd", path, {}, {"drain_revision": condition["drain_revision"]})
        else:
            link = next(link for link in condition["links"] if link["neighbour"] == "alder")
            net.must("csd", path, {"child": "alder"}, {"suspension_revision": link["suspension_revision"]})

    change(verb)
    return lambda: change("resume")


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch")) as net:
        for ledger, accounts, count in (("alder", ACCOUNTS, 100), ("birch", ["main"], 10**6)):
            net.fund(ledger, ISIN, {account: count for account in accounts})
            net.fund(ledger, USD, {account: count for account in accounts})
        net.introduce("alder", "birch")
        net.end_pauses("alder")
        deadline, names = stamp(time.time() + 300), [f"{account}-{name}" for account in ACCOUNTS for name in ("urgent", "routine")]
        for n, one in enumerate(names):
            own, theirs = ("deliver", "receive")[::1 if n % 4 < 2 else -1]
            net.trade("alder", "birch", one, own, one.split("-")[0], 100, 100, deadline=deadline, common_id=one, hold=True, priority=9 * one.endswith("urgent"))
            net.trade("birch", "alder", one, theirs, "main", 100, 100, deadline=deadline, common_id=one)
        until(30, lambda: all(net.state("alder", one)["matching"] == "matched" for one in names), "the matches")
        mend = net.cut(net.group("alder"), net.group("csd")) if control else close(net)
        for one in names[::2]:
            net.control("alder", one, "release")
        time.sleep(3.5)
        for one in names[1::2]:
            net.control("alder", one, "release")
        time.sleep(3.5)
        need(all(net.state("alder", one)["status"] != "settled" for one in names), "a trade settled meanwhile")
        mend()
        until(40, lambda: sum(net.state("alder", one)["status"] == "settled" for one in names) >= len(ACCOUNTS), "a trade of each account")
        lost = [one for one in names[1::2] if net.state("alder", one)["status"] == "settled"]
        say(str({one: net.state("alder", one)["status"] for one in names[::2]}))
        return bool(lost), f"on {len(lost)} of {len(ACCOUNTS)} accounts the trade of priority 0, released later, took the funds of that of priority 9"


main(case)
