#!/usr/bin/env python3
"""DV8: a listed market claim stays listed, at both parties. No fault.

A trade is struck on the ex-date and settles before the record date, so the buyer owes the dividend. Over a day later the depository extends the
record date by a minute. `keepMillis` shortens that day to 2 s. The buyer's ledger has other work meanwhile. The control leaves the calendar alone."""

import time

from kit import ISIN, USD, Net, Zone, claims, dividend, flat, main, need, stamp, text


def case(release: str, control: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1, settings={"limits": {"keepMillis": 2000}}) as net:
        net.fund("alder", ISIN, {"main": 1000})
        net.fund("birch", USD, {"main": 10**6, "store": 10**6})
        net.introduce("alder", "birch")
        zone, cut_off = Zone(), int(time.time()) + 3600
        net.publish(cut_off, zone)
        net.must("csd", "corporate-actions", dividend("div", zone.day(), paying_ledger="alder", ex_date=zone.day()))
        net.reach("birch", "div", "announced")
        terms = {"trade_date": zone.day(), "deadline": stamp(time.time() + 15), "common_id": "T-1"}
        net.trade("alder", "birch", "T-1", "deliver", "main", 1000, 10**6, **terms)
        net.trade("birch", "alder", "T-1", "receive", "main", 1000, 10**6, **terms)
        need(all(net.outcome(one, "T-1")["status"] == "settled" for one in ("alder", "birch")), "the trade did not settle")
        before = [claims(net, one, "div") for one in ("alder", "birch")]
        need(all(before), "no claim was listed")
        for _ in range(25):
            net.batch("birch", "moves", [{"reference": net.reference("m"), "from": "store", "to": "main", "asset": USD, "amount": text(USD, 1)} for _ in range(400)])
            time.sleep(1)
        need([claims(net, one, "div") for one in ("alder", "birch")] == before, "the claims changed by themselves")
        if not control:
            net.publish(cut_off + 60, zone)
        time.sleep(3)
        after = [claims(net, one, "div") for one in ("alder", "birch")]
        return after != before, f"the seller and the buyer listed {before}, and now list {after}"


main(case)
