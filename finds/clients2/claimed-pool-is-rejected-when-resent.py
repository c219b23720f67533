#!/usr/bin/env python3
"""IS9, A1, F3: sending a message again is safe, and gives its state. It needs one loss.

A pool settles in the lost span, and is claimed. Its file is then sent again. In the control the two messages are not pooled."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2"):
        net.fund("alder", fund, shares=100)
    backup = net.backup("alder")
    sales = [kit.sese023(f"S-{n}", "DELI", 10 * n, f"{n}00.00", "birch", f"f{n}", pool=None if control else ("BLOCK", 2)) for n in (1, 2)]
    net.send("alder", *sales)
    net.send("birch", *(kit.sese023(f"B-{n}", "RECE", 10 * n, f"{n}00.00", "alder") for n in ((1, 2) if control else (3,))))
    kit.need(net.outcome("alder", "S-1") == net.outcome("alder", "S-2") == "settled", "the sales should settle")

    desk = net.lose("alder", backup)
    net.must("claim", "--profile", net.file(desk), net.write("sales.xml", *sales))
    kit.need((net.balance(desk, "f1"), net.balance(desk, "f2")) == (90, 80), "the claim should book the sales")
    answers = [answer.status() for answer in net.send(desk, *sales)]
    return any(status.startswith("Rjctd") for status in answers), f"both messages have settled, and their copies get {answers}"


kit.main(case)
