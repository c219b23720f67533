#!/usr/bin/env python3
"""T17, T18: a funded instruction whose counterparty is ready never loses its funds to a lower priority. No fault.

Two dated sales, of priority 0 and 9, wait for tomorrow with shares for one. The depository then extends today.
The seller's ledger has other dated instructions, which came between the two. In the control they came after both."""

import os
import time

from kit import ISIN, OTHER, USD, Net, Zone, flat, leg, main, need, say, until

OTHERS, ACCOUNTS = int(os.environ.get("OTHERS", 20_000)), [f"desk{n}" for n in range(5)]


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        zone = Zone()
        net.fund("alder", ISIN, {account: 100 for account in ACCOUNTS})
        net.fund("birch", USD, {"main": 10**9})
        net.introduce("alder", "birch")
        net.end_pauses("alder")
        net.publish(time.time() - 60, zone)
        until(10, lambda: all(net.must(ledger, "calendar")["edition"] for ledger in ("alder", "birch")), "the calendar")

        def sell(name: str, priority: int) -> None:
            for n, account in enumerate(ACCOUNTS):
                terms = {"settlement_date": zone.day(), "common_id": f"{name}{n}"}
                net.trade("alder", "birch", f"{name}{n}", "deliver", account, 100, 10_000, priority=priority, **terms)
                net.trade("birch", "alder", f"{name}{n}", "receive", "main", 100, 10_000, **terms)

        def others() -> None:
            terms = {"side": "deliver", "settlement_date": zone.day(time.time() + 2 * 86_400)} | leg(OTHER, {"desk0": 1}) | leg(USD, {"desk0": 100})
            net.batch("alder", "instructions", [{"reference": f"later{n}"} | terms for n in range(OTHERS)])

        sell("routine", 0)
        for step in (lambda: sell("urgent", 9), others)[::1 if control else -1]:
            step()
        names = [f"{name}{n}" for name in ("urgent", "routine") for n in range(len(ACCOUNTS))]
        until(30, lambda: all(net.state(at, one)["matching"] == "matched" for at in ("alder", "birch") for one in names), "the matches")
        need(all(net.state("alder", one)["status"] == "scheduled" for one in names), "the sales do not wait for tomorrow")
        time.sleep(3)
        net.publish(time.time() + 600, zone)
        until(30, lambda: sum(net.state("alder", one)["status"] == "settled" for one in names) == len(ACCOUNTS), "a sale from each account")
        say(str({one: net.state("alder", one)["status"] for one in names}))
        lost = sum(net.state("alder", one)["status"] == "settled" for one in names if one.startswith("routine"))
        return lost > 0, f"on {lost} of {len(ACCOUNTS)} accounts the sale of priority 0 took the shares, and that of priority 9 is short"


main(case)
