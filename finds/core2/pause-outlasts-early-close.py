#!/usr/bin/env python3
"""D1, T20, T24: a change of the calendar applies to open instructions, and "the pause of a dated trade by name ends before the next cut-off". No fault.

Short dated sales are funded, and pause. The depository then closes the day early. Their buyers stated a deadline, later that day. In the control they stated none."""

import time

from kit import ISIN, USD, Net, Zone, flat, main, need, say, seconds, sleep_until, stamp, until

ACCOUNTS = [f"desk{n}" for n in range(8)]


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        for _ in range(2):  # With no earlier credit to point to, nothing would pause.
            net.fund("alder", ISIN, {"store": 10_000})
        net.fund("birch", USD, {"main": 10**6})
        net.open("alder", *ACCOUNTS)
        net.introduce("alder", "birch")
        zone = Zone()
        net.publish(time.time() + 7200, zone)
        for account in ACCOUNTS:
            terms = {"settlement_date": zone.day(), "common_id": account}
            net.trade("alder", "birch", account, "deliver", account, 100, 10_000, **terms)
            net.trade("birch", "alder", account, "receive", "main", 100, 10_000, **terms, **({} if control else {"deadline": stamp(time.time() + 7200)}))
        until(20, lambda: all(net.state("alder", account)["matching"] == "matched" for account in ACCOUNTS), "the matches")
        time.sleep(20)
        for account in ACCOUNTS:
            net.move("alder", "store", account, ISIN, 100)
        cut_off = int(time.time()) + 30
        ends = [seconds(paused) for account in ACCOUNTS if (paused := net.state("alder", account).get("waiting", {}).get("paused_until"))]
        need(any(end > cut_off for end in ends), "no pause is long enough")
        net.publish(cut_off, zone)
        time.sleep(3)
        say(f"the pauses end {sorted(round(seconds(paused) - cut_off) for account in ACCOUNTS if (paused := net.state('alder', account).get('waiting', {}).get('paused_until')))} s after the new cut-off")
        sleep_until(cut_off + 1)
        missed = [state["status"] for account in ACCOUNTS if (state := net.state("alder", account))["status"] != "settled"]
        return bool(missed), f"{len(missed)} of {len(ACCOUNTS)} trades that were funded 30 s before the cut-off missed it: {missed}"


main(case)
