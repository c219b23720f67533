#!/usr/bin/env python3
"""A13, IS2, AD4: a command exits 0 if it did all. It needs an overload of over 20 s, and no fault.

One run of `send` holds a sale, changes its account, releases it, and instructs another. The ledger is at its limit of open instructions,
and has room again after 28 s. In the control it has room after 5 s, within the ledger's own retries."""

import threading

import kit

LIMIT = 200_000


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2"):
        net.fund("alder", fund, shares=100)
    net.send("alder", kit.sese023("S-1", "DELI", 10, "100.00", "birch", "f1"))
    header, deadline = "reference,side,isin,quantity,amount,currency,deadline,securities_account,hold\n", kit.ahead(3000)
    for first in range(1, LIMIT, 50_000):
        rows = "".join(f"K{n},deliver,{kit.ISIN},1,1.00,USD,{deadline},f1,true\n" for n in range(first, min(first + 50_000, LIMIT)))
        kit.need(net.call("alder", "files?format=csv", header + rows, timeout=120)[0] == 200, "the ledger should fill")
    probe = {"reference": "probe", "side": "deliver", "isin": kit.ISIN, "quantity": "1", "amount": "1.00", "currency": "USD",
             "deadline": deadline, "securities_account": "f1"}
    kit.need(net.call("alder", "instructions", probe)[0] == 429, "the ledger should be full")

    file = net.write("day.xml", kit.sese030("M-1", "S-1", True),
                     kit.sese023("S-1", "DELI", 10, "100.00", "birch", "f2", notes="MATCH/NAME REALLOCATION/1"),
                     kit.sese030("M-2", "S-1", False), kit.sese023("S-2", "DELI", 12, "120.00", "birch"))
    room = threading.Timer(5 if control else 28, lambda: net.ask("alder", "instructions/K1/cancel", {}))
    room.start()
    ran = net.run("send", "--ledger", "alder", file)
    room.join()
    first_sale = net.state("alder", "S-1")
    kit.need(first_sale["hold_revision"] == 2 and net.state("alder", "S-2").get("status") == "pending", "every request should be carried out")
    return ran.code != 0, f"all four requests were carried out. `send` exits {ran.code}, with {[one.status() for one in kit.messages(ran.out)]}"


kit.main(case)
