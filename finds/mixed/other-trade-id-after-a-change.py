#!/usr/bin/env python3
"""iso20022.md: "A sese.023 with another TradId or UnqTxIdr than the first is no copy, and is rejected."
The first trade is reallocated, or amended, before the second comes under the same TxId. In the control it is left alone."""

import time
import kit
from kit import *

DAY = stamp(time.time() + 2 * 86400)[:10]


def prepare(net):
    net.open("alder", "a", "b", "c")
    net.open("birch", "a")
    net.introduce("alder", "birch")


def sale(ref, **more):
    return {"reference": ref, "side": "deliver", "isin": ISIN, "quantity": "100", "currency": USD, "amount": "1000.00", "securities_account": "a", "cash_account": "a", "by_name": True, "counterparty": "birch"} | more


def iso(body, trade):
    return sese023(body, DAY).replace("<TradDtls>", f"<TradDtls><TradId>{trade}</TradId>")


def send(net, *m):
    return [(processing(x), x.findtext(".//AddtlRsnInf")) for x in net.send("alder", *m)]


def case(release, control):
    with kit.Net(release, "flat", pack=4) as net:
        prepare(net)
        got = {}
        for ref, change in (("R", {"reallocation": 1, "securities_account": "b"}), ("A", {"amendment": 1, "amount": "1100.00"})):
            need(send(net, iso(sale(ref), "trade-1"))[0][0] == "AckdAccptd", "the first")
            if not control:
                need(send(net, iso(sale(ref, **change), "trade-1"))[0][0] == "AckdAccptd", "the change")
            got[next(iter(change))] = send(net, iso(sale(ref), "trade-2"))[0][0]
        return ("AckdAccptd" in got.values(), f"trade-2 is answered {got}")


kit.main(case)
