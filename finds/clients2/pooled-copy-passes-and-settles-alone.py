#!/usr/bin/env python3
"""A1, IS6: other content under a reference is a conflict, and messages with one PoolId settle as one block. There is no fault.

A fund's sale goes out without its pool's link. The desk sends the whole pool, with the link added to that message. In the control the
first sale was never sent."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2"):
        net.fund("alder", fund, shares=100)
    if not control:
        net.send("alder", kit.sese023("S-1", "DELI", 10, "100.00", "birch", "f1"))
    pool = [kit.sese023(f"S-{n}", "DELI", 10 * n, f"{n}00.00", "birch", f"f{n}", pool=("BLOCK", 2)) for n in (1, 2)]
    code = net.run("send", "--ledger", "alder", net.write("pool.xml", *pool)).code
    net.send("birch", kit.sese023("B-1", "RECE", 30, "300.00", "alder"))
    block = net.outcome("alder", "BLOCK", 12)
    alleged = [one.text(".//Unit") for one in kit.messages(net.get("birch", "allegements/notifications"))]
    return code == 0 and block != "settled", f"`send` of the whole pool exits {code}, the block is {block}, and the buyer is shown allegements of {alleged} shares"


kit.main(case)
