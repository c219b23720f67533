#!/usr/bin/env python3
"""PT3: a trade stays whole if a side says NPAR, or was instructed under 0.5.0. It needs an upgrade, and $PREVIOUS_RELEASE.

A short sale with NPAR is accepted by 0.5.0. After the upgrade, the desk corrects its amount with `amend`. In the control the same sale is
first sent after the upgrade."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    net.fund("alder", "thin", shares=700)
    net.fund("birch", "rich", dollars=900_000)
    sale = kit.sese023("S-1", "DELI", 1000, "800000.00", "birch", "thin", parts="NPAR")
    if not control:
        kit.need(net.get("alder", "files", sale)["accepted"] == 1, "0.5.0 should accept the sale")
    for ledger in ("alder", "birch"):
        net.must("upgrade", "--ledger", ledger)
    for ledger in ("alder", "birch"):
        net.must("partials", "--ledger", ledger, "--on")
    net.send("alder", sale)
    net.must("amend", "--ledger", "alder", "S-1", "--amount", "810000.00")
    net.send("birch", kit.sese023("B-1", "RECE", 1000, "810000.00", "alder", "rich"))
    kit.need(kit.within(20, lambda: net.state("alder", "S-1")["matching"] == "matched"), "the trade should match")
    kit.within(20, lambda: net.balance("alder", "thin") < 700)
    left = net.balance("alder", "thin")
    return left < 700, f"the seller said NPAR for 1,000 shares, and has {left} left of its 700"


kit.main(case, previous=True)
