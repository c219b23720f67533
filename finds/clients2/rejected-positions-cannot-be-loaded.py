#!/usr/bin/env python3
"""SU3, E3: a rerun of `load positions` does what is not yet done. It needs four eyes, and no fault.

The approver sees a wrong figure in a file of opening positions, and rejects the file. The maker corrects it and loads it again. In the
control the first file is right, and is approved."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    net.issue("alder", "bob", "operator")
    net.must("four-eyes", "--ledger", "alder", "--moves")

    def load(amount: str, verdict: str) -> int:
        net.write("positions.csv", f"account,asset,amount\nf1,USD,{amount}\nf2,USD,200.00\n")
        code = net.run("load", "positions", "positions.csv", "--ledger", "alder", "--from", kit.INCOME).code
        if net.get("bob", "approvals")["approvals"]:
            net.must("approvals", "--profile", net.file("bob"), "--out", "waiting.csv")
            net.must(verdict, "--profile", net.file("bob"), "--file", "waiting.csv")
        return code

    load(*(("100.00", "approve") if control else ("1000.00", "reject")))
    load("100.00", "approve")
    code = load("100.00", "approve")
    held = [int(net.balance("alder", fund, "USD")) for fund in ("f1", "f2")]
    return held != [100, 200], f"the right file now exits {code}, and the accounts hold {held} of [100, 200]"


kit.main(case)
