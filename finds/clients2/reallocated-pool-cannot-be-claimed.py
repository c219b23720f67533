#!/usr/bin/env python3
"""EP5: a claim books that instruction's own settlement. It needs one loss.

A pool of f1 and f2 is reallocated to f1 and f3, and settles, all in the lost span. It is claimed as disaster.md says, with its last
accounts and its reallocation's number. In the control the same block came as JSON."""

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    for fund in ("f1", "f2", "f3"):
        net.fund("alder", fund, shares=100)
    backup = net.backup("alder")
    pool = [kit.sese023(f"S-{n}", "DELI", 10, "100.00", "birch", f"f{n}", pool=("BLOCK", 2)) for n in (1, 2)]
    if control:
        net.get("alder", "instructions", {
            "reference": "BLOCK", "side": "deliver", "isin": kit.ISIN, "quantity": "20", "amount": "200.00", "currency": "USD",
            "settlement_date": kit.today(), "counterparty": "birch", "by_name": True,
            "securities_allocations": [{"account": fund, "amount": "10"} for fund in ("f1", "f2")],
            "cash_allocations": [{"account": fund, "amount": "100.00"} for fund in ("f1", "f2")]})
    else:
        net.send("alder", *pool)
    net.must("reallocate", "--ledger", "alder", "BLOCK", "--replace", "f2=f3")
    net.send("birch", kit.sese023("B-1", "RECE", 20, "200.00", "alder"))
    kit.need(net.outcome("alder", "BLOCK") == "settled", "the block should settle")
    last = net.state("alder", "BLOCK")["instruction"]

    desk = net.lose("alder", backup)
    status, answer = net.ask(desk, "claims", last)
    kit.say(f"the claim of {last}: {status} {answer}")
    if status != 201:
        kit.say("the only claim that is taken is that of the pool's messages:")
        net.run("claim", "--profile", net.file(desk), net.write("pool.xml", *pool))
    held = {fund: int(net.balance(desk, fund)) for fund in ("f1", "f2", "f3")}
    return status != 201 or held != {"f1": 90, "f2": 100, "f3": 90}, f"the claim got {status}. f1 and f3 had delivered 10 of 100 each, and the books end with {held}"


kit.main(case)
