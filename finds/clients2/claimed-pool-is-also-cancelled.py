#!/usr/bin/env python3
"""T3, CH2, IS7: `settled` is final, and the outcome comes last. It needs one loss, and a desk that sends a file again before it claims.

A pool settles in the lost span. The desk sends it again, is told to claim it first, and does. One message still shows as waiting, so the
desk cancels it. In the control the desk claims at once, and sends the same cancel."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2"):
        net.fund("alder", fund, shares=100)
    net.get("alder", "changes/start", {})
    backup = net.backup("alder")
    pool = [kit.sese023(f"S-{n}", "DELI", 10, "100.00", "birch", f"f{n}", pool=("BLOCK", 2)) for n in (1, 2)]
    net.send("alder", *pool)
    net.send("birch", kit.sese023("B-1", "RECE", 20, "200.00", "alder"))
    kit.need(net.outcome("alder", "BLOCK") == "settled", "the block should settle")

    desk = net.lose("alder", backup)
    if not control:
        net.send(desk, *pool)
    net.must("claim", "--profile", net.file(desk), net.write("pool.xml", *pool))
    kit.need(net.balance(desk, "f1") == 90, "the claim should book the block")
    queried = [answer.status("SttlmSts") or answer.status() for answer in net.send(desk, kit.sese021("S-1"), kit.sese021("S-2"))]
    kit.say(f"semt.018 lists {[name for name in ('S-1', 'S-2') if name in net.get(desk, 'pending')]} as open")
    cancel = net.send(desk, kit.sese020("S-1"))[0].status()
    pushed = [repr(one) for one in kit.messages(net.get(desk, "changes?iso=true")) if one.reference == "S-1"]
    return (queried != ["Prtry/SETT"] * 2 or cancel.startswith("Canc"),
            f"the block is booked. Queries of its messages say {queried}, the cancel of S-1 gets {cancel}, and its changes are {pushed}")


kit.main(case)
