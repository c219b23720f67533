#!/usr/bin/env python3
"""SU3, A1: a rerun tries anew only a position "that was refused, rejected or lost". It needs four eyes, and no fault.

The maker sees a wrong figure while the file still waits, mends it and loads it again. That is answered like a first load, and both
figures now wait. Approving what waits books the wrong one for good. In the control the approver first rejects the wrong file."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    def load(amount: str) -> str:
        return net.run("load", "positions", net.write("p.csv", f"account,asset,amount\nf1,USD,{amount}\n"), "--ledger", "alder", "--from", kit.INCOME).text

    def decide(verdict: str) -> None:
        net.must("approvals", "--profile", net.file("bob"), "--out", "waiting.csv")
        net.run(verdict, "--profile", net.file("bob"), "--file", "waiting.csv")

    net.issue("alder", "bob", "operator")
    net.must("four-eyes", "--ledger", "alder", "--moves")
    load("1000.00")
    if control:
        decide("reject")
    is_taken = "awaiting_approval" in load("100.00")
    waiting = [one["text"] for one in net.get("bob", "approvals")["approvals"]]
    decide("approve")
    held = net.balance("alder", "f1", "USD")
    return is_taken and held != 100, f"the mended file was {'taken' if is_taken else 'refused'}, {waiting} waited, and f1 holds {held}"


kit.main(case)
