#!/usr/bin/env python3
"""matching.md: an amendment with no `seen_reallocation` "gets revision_conflict if the instruction has been reallocated and the
amendment names other accounts". A desk reallocates a sale from a to b, and amends its price. The back office, which knows only a,
then sends amendment 2. In the control the desk does not amend."""

import time
import kit
from kit import *


def prepare(net):
    net.open("alder", "a", "b", "c")
    net.open("birch", "a")
    net.introduce("alder", "birch")


def sale(ref, **more):
    return {"reference": ref, "side": "deliver", "isin": ISIN, "quantity": "100", "currency": USD, "amount": "1000.00", "securities_account": "a", "cash_account": "a", "by_name": True, "counterparty": "birch"} | more


def shown(net, ref):
    return net.state("alder", ref)["instruction"]


def case(release, control):
    with kit.Net(release, "flat", pack=4) as net:
        prepare(net)
        net.fund("alder", ISIN, {"a": 100, "b": 100})
        net.fund("birch", USD, {"a": 10 ** 6})
        first = sale("S", deadline=stamp(time.time() + 600))
        net.must("alder", "instructions", first)
        moved = first | {"securities_account": "b", "cash_account": "b"}
        net.must("alder", "instructions", moved | {"reallocation": 1})
        if not control:
            net.must("alder", "instructions", moved | {"amendment": 1, "amount": "1100.00"}, {"seen_reallocation": 1})
        row = first | {"amendment": 2, "amount": "1200.00", "by_name": "true"}
        say(str(net.call("alder", "files", ",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n"))[:400])
        now = shown(net, "S")
        net.must("birch", "instructions", first | {"side": "receive", "counterparty": "alder", "amount": now["amount"]})
        status = net.outcome("alder", "S")["status"]
        held = {one: net.balance("alder", ISIN, one) for one in "ab"}
        return (held["a"] == 0, f"{status}; the shares left are {held}, and the desk had chosen b to deliver")


kit.main(case)
