#!/usr/bin/env python3
"""DV1, DV4, D1: a record date that is a business day "stands for its last cut-off for securities", and announcing is safe to repeat. No fault.

The depository extends the record date before its cut-off. A trade then settles on that date, well before the new cut-off.
In the control the day is extended before the announcement."""

import time

from kit import ISIN, USD, Net, Zone, dividend, flat, main, need, say, seconds, sleep_until, text


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch", "keel"), pack=1) as net:
        net.fund("alder", ISIN, {"main": 1000})
        net.fund("birch", USD, {"main": 10**6})
        net.fund("keel", USD, {"paying-agent": 10**6})
        net.introduce("alder", "birch")
        zone, first = Zone(), int(time.time()) + 20
        terms, extended = dividend("div", zone.day()), first + 30
        net.publish(extended if control else first, zone)
        net.must("csd", "corporate-actions", terms)
        net.publish(extended, zone)
        status, again = net.call("csd", "corporate-actions", terms)
        say(f"the same announcement again: {status} {again.get('error', {}).get('code', '')}")
        sleep_until(first + 3)
        for ledger, other, side in (("alder", "birch", "deliver"), ("birch", "alder", "receive")):
            net.trade(ledger, other, "T-1", side, "main", 1000, 10**6, settlement_date=zone.day())
        trade = net.outcome("birch", "T-1")
        need(trade["status"] == "settled" and seconds(trade["timeline"]["cutoff_at"]) < extended, "the trade did not settle on the record date")
        net.pay("div")
        for ledger in ("alder", "birch"):
            net.reach(ledger, "div", "paid")
        seller, buyer = net.balance("alder", USD, "main") - 10**6, net.balance("birch", USD, "main")
        claims = [net.must(ledger, "corporate-actions/claims", query={"id": "div"})["claims"] for ledger in ("alder", "birch")]
        return buyer == 0 or status != 200, (f"the buyer, which held the shares at the record date's cut-off, was paid {text(USD, buyer)}, and the seller {text(USD, seller)}; "
                                             f"market claims: {claims}; the repeated announcement got {status}")


main(case)
