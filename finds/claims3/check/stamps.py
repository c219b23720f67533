#!/usr/bin/env python3
"""A ticket that bears its time of issue is reallocated, repeated and looked up at both sides. It must not change, and has no claim."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from kit import ISIN, USD, Net, claims, dividend, flat, leg, main, say, stamp


def case(release: str, _: bool) -> tuple[bool, str]:
    with Net(release, flat("alder", "birch"), pack=1) as net:
        net.fund("alder", ISIN, {"a": 10**4, "b": 10**4})
        net.fund("birch", USD, {"a": 10**9, "b": 10**9})
        net.must("csd", "corporate-actions", dividend("div", stamp(time.time() + 16), paying_ledger="alder"))
        net.reach("alder", "div", "recorded")
        wrong = []
        for name, shares in (("one", {"b": 100}), ("block", {"a": 40, "b": 60})):
            sale = {"reference": name, "side": "deliver", "deadline": stamp(time.time() + 100), "hold": True} | leg(USD, {"a": 1000})
            ticket = net.must("alder", "instructions", sale | leg(ISIN, {"a": 100}))["ticket"]
            purchase = sale | {"side": "receive", "ticket": ticket}
            net.must("birch", "instructions", purchase | leg(ISIN, {"a": 100}))
            for ledger, body in (("alder", sale), ("birch", purchase)):
                for sent in (body | leg(ISIN, shares) | {"reallocation": 1},) * 2 + (body | leg(ISIN, {"a": 100}),):
                    status, reply = net.call(ledger, "instructions", sent)
                    say(f"{name} {ledger} {status} {reply.get('error', {}).get('code')} same ticket: {reply.get('ticket') == ticket}")
                    wrong += [(name, ledger, status)] if status >= 300 and "reallocation" in sent else []
                net.control(ledger, name, "release")
            end = net.outcome("alder", name)
            wrong += [(name, end)] if end["status"] != "settled" or end["ticket"] != ticket else []
            say(f"after the outcome: {net.call('alder', 'instructions', sale | leg(ISIN, shares) | {'reallocation': 1})[0]}")
        listed = [claims(net, ledger, "div") for ledger in ("alder", "birch")]
        return bool(wrong) or any(listed), f"wrong {wrong}, claims {listed}"


main(case)
