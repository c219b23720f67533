#!/usr/bin/env python3
"""SU3, A13: `load` does what is not yet done, and exits 0 only if it did all. It needs four eyes and one loss.

Two files wait for approval when the backup is made. A colleague approves them, they are booked, and the ledger is lost. The desk enters
them anew, as disaster.md says. In the control the backup is older than the files, so the ledger has never heard of them."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    net.fund("alder", "f1")
    net.issue("alder", "bob", "operator")
    net.must("four-eyes", "--ledger", "alder", "--moves")
    loads = [("load", "positions", net.write("positions.csv", "account,asset,amount\nf2,USD,200.00\n"), "--from", kit.INCOME),
             ("load", "moves", net.write("moves.csv", f"reference,from,to,asset,amount\nM-1,{kit.INCOME},f1,USD,100.00\n"))]
    backup = net.backup("alder") if control else ""
    for load in loads:
        net.run(*load, "--ledger", "alder")
    backup = backup or net.backup("alder")
    for waiting in net.get("bob", "approvals")["approvals"]:
        net.get("bob", "approvals", {"id": waiting["id"], "approve": True})
    kit.need([net.balance("alder", fund, "USD") for fund in ("f1", "f2")] == [100, 200], "the files should be booked")

    desk = net.lose("alder", backup)
    codes = [net.run(*load, "--profile", net.file(desk)).code for load in loads]
    codes.append(net.run("move", "--profile", net.file(desk), "--reference", "M-1", "--from", kit.INCOME, "--to", "f1",
                         "--asset", "USD", "--amount", "100.00").code)
    held = [net.balance(desk, fund, "USD") for fund in ("f2", "f1", "f1")]
    waits = len(net.get(desk, "approvals")["approvals"])
    return (any(code == 0 and not amount for code, amount in zip(codes, held)),
            f"`load positions`, `load moves` and `move` exit {codes}. f1 has {held[1]} of 100, f2 has {held[0]} of 200, and {waits} wait for approval")


kit.main(case)
